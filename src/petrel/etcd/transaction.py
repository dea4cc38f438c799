"""Typed tables over etcd's keys, and optimistic transactions on a snapshot of them.

A decision is a pure function of a Transaction. The Transaction records what the function read,
and etcd applies its writes only if none of that has changed since.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from types import MappingProxyType
from typing import Any, Generic, TypeVar, TypeVarTuple

import msgspec

from petrel.etcd.checksums import append_checksum, has_checksum
from petrel.etcd.client import KeyChange

ROOT_PREFIX = "/petrel/"
MAX_DERIVED_VALUE_COUNT = 16

Arguments = TypeVarTuple("Arguments")
Record = TypeVar("Record")
Value = TypeVar("Value")
Name = str | int


@dataclass(frozen=True)
class Table(Generic[Record]):
    """The JSON records under one key prefix. A table with one record uses the empty name."""

    path: str
    record_type: type[Record]

    @property
    def prefix(self) -> str:
        return f"{ROOT_PREFIX}{self.path}/"

    def select_round(self, round_number: int) -> "Table[Record]":
        return Table(f"{self.path}/{round_number}", self.record_type)


def _join_key(prefix: str, name: Name) -> str:
    """A slash ends the prefix, so one in `name` is stored as a backslash, which no name has."""
    return prefix + str(name).replace("/", "\\")


def _split_key(key: str) -> tuple[str, str]:
    path, _, name = key.rpartition("/")
    return f"{path}/", name.replace("\\", "/")


def get_table_path(key: str) -> str:
    """Return the `path` of the table that has `key`, without a round number."""
    return key.removeprefix(ROOT_PREFIX).partition("/")[0]


@dataclass
class _Entry:
    value: bytes
    revision: int
    record: Any = None

    def decode(self, table: Table[Record]) -> Record:
        if self.record is None:
            self.record = msgspec.json.decode(self.value, type=table.record_type)
        record: Record = self.record
        return record


@dataclass
class _TableVersion:
    """One table's entries, which every snapshot shares until the table's next change."""

    entries: dict[str, _Entry]
    derived_values: dict[Hashable, Any] = field(default_factory=dict)


def _decode_table(snapshot: "Snapshot", table: Table[Record]) -> Mapping[str, Record]:
    entries = snapshot._get_entries(table).items()
    return MappingProxyType({name: entry.decode(table) for name, entry in entries})


@dataclass(frozen=True, eq=False)
class Snapshot:
    """Every table as of `revision`. Immutable; callers must not modify its records either."""

    revision: int = 0
    _tables: Mapping[str, _TableVersion] = field(default_factory=dict, repr=False)

    def apply_changes(self, changes: Iterable[KeyChange]) -> "Snapshot":
        """Return the snapshot after `changes`. Only the tables that they change are copied."""
        revision, changed = self.revision, dict[str, dict[str, _Entry]]()
        for change in changes:
            revision = max(revision, change.revision)
            prefix, name = _split_key(change.key)
            if (entries := changed.get(prefix)) is None:
                previous = self._tables.get(prefix)
                entries = changed[prefix] = dict(previous.entries) if previous else {}
            if change.value is None:
                entries.pop(name, None)
            else:
                entries[name] = _Entry(change.value, change.revision)
        tables = {**self._tables, **{p: _TableVersion(entries) for p, entries in changed.items()}}
        return Snapshot(revision, {p: version for p, version in tables.items() if version.entries})

    def derive_value(
        self,
        table: Table[Any],
        compute: Callable[["Snapshot", *Arguments], Value],
        *arguments: *Arguments,
    ) -> Value:
        """Return `compute(self, *arguments)`, cached until `table` changes. It reads no other."""
        if (version := self._tables.get(table.prefix)) is None:
            return compute(self, *arguments)
        if (key := (compute, *arguments)) not in version.derived_values:
            if len(version.derived_values) >= MAX_DERIVED_VALUE_COUNT:
                version.derived_values.clear()
            version.derived_values[key] = compute(self, *arguments)
        value: Value = version.derived_values[key]
        return value

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        entry = self._get_entries(table).get(str(name))
        return None if entry is None else entry.decode(table)

    def get_all(self, table: Table[Record]) -> Mapping[str, Record]:
        return self.derive_value(table, _decode_table, table)

    def get_all_encoded(self, table: Table[Record]) -> dict[str, bytes]:
        return {name: entry.value for name, entry in self._get_entries(table).items()}

    def get_values(self) -> dict[str, bytes]:
        """Return the encoded records of all tables, by key."""
        return {
            _join_key(prefix, name): entry.value
            for prefix, version in self._tables.items()
            if prefix.startswith(ROOT_PREFIX)
            for name, entry in version.entries.items()
        }

    def list_records_without_checksum(self) -> list[tuple[Table[Any], str, bytes]]:
        """Return the table, the name and the value of each."""
        return [
            (Table(prefix.removeprefix(ROOT_PREFIX).removesuffix("/"), object), name, entry.value)
            for prefix, version in self._tables.items()
            if prefix.startswith(ROOT_PREFIX)
            for name, entry in version.entries.items()
            if not has_checksum(entry.value)
        ]

    def count_records(self, table: Table[Record]) -> int:
        return len(self._get_entries(table))

    def get_revision(self, table: Table[Record], name: Name = "") -> int:
        """Return the revision of the record's last write, or 0 if it is absent."""
        return self.get_key_revision(_join_key(table.prefix, name))

    def get_key_revision(self, key: str) -> int:
        """Like `get_revision`, for any key of etcd."""
        prefix, name = _split_key(key)
        version = self._tables.get(prefix)
        return version.entries[name].revision if version and name in version.entries else 0

    def list_keys(self, prefix: str) -> list[str]:
        """`prefix` ends with a slash."""
        return [
            _join_key(table_prefix, name)
            for table_prefix, version in self._tables.items()
            if table_prefix.startswith(prefix)
            for name in version.entries
        ]

    def _get_entries(self, table: Table[Record]) -> Mapping[str, _Entry]:
        version = self._tables.get(table.prefix)
        return version.entries if version else {}


@dataclass
class Transaction:
    """Reads see `snapshot`, not this transaction's own writes.

    Reading `snapshot` directly adds no condition; use that for facts that cannot become false.
    """

    snapshot: Snapshot
    key_conditions: dict[str, int] = field(default_factory=dict)
    """The key was last written at exactly this revision; 0 if it is absent."""
    prefix_conditions: dict[str, int] = field(default_factory=dict)
    """No key under the prefix was written after this revision."""
    writes: dict[str, bytes | None] = field(default_factory=dict)
    deleted_prefixes: list[str] = field(default_factory=list)

    def require_unchanged(self, table: Table[Record], name: Name = "") -> None:
        self.key_conditions[_join_key(table.prefix, name)] = self.snapshot.get_revision(table, name)

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        self.require_unchanged(table, name)
        return self.snapshot.get(table, name)

    def require_no_puts(self, table: Table[Record]) -> None:
        """Conflict with a later creation or update in `table`, but not with a deletion."""
        self.prefix_conditions[table.prefix] = self.snapshot.revision

    def get_all(self, table: Table[Record]) -> Mapping[str, Record]:
        self.require_no_puts(table)
        return self.snapshot.get_all(table)

    def put(self, table: Table[Record], name: Name, record: Record) -> None:
        key = _join_key(table.prefix, name)
        self.writes[key] = append_checksum(key, msgspec.json.encode(record))

    def delete(self, table: Table[Record], name: Name) -> None:
        self.writes[_join_key(table.prefix, name)] = None

    def delete_all(self, table: Table[Record]) -> None:
        self.deleted_prefixes.append(table.prefix)

    def discard_writes(self) -> None:
        self.writes.clear()
        self.deleted_prefixes.clear()

    def get_writes(self, table: Table[Record]) -> dict[str, Record | None]:
        """Return the records that this transaction puts into `table`, and None for a deletion."""
        return {
            _split_key(key)[1]: (
                None if value is None else msgspec.json.decode(value, type=table.record_type)
            )
            for key, value in self.writes.items()
            if key.startswith(table.prefix)
        }

    @property
    def has_writes(self) -> bool:
        return bool(self.writes or self.deleted_prefixes)
