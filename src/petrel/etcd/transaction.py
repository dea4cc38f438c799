"""Typed tables over etcd's keys, and optimistic transactions on a snapshot of them.

A decision is a pure function of a Transaction. The Transaction records what the function read,
and etcd applies its writes only if none of that has changed since.

Each snapshot is a view of one task: it reads that task's copy of a table with the scope "task",
and a Transaction on it writes that copy. A decision therefore need not know its task.
"""

import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, Generic, Literal, TypeVar, TypeVarTuple

import msgspec

from petrel.etcd.checksums import append_checksum, has_checksum
from petrel.etcd.client import KeyChange
from petrel.etcd.table_versions import Entry, RecordView, TableVersion
from petrel.protocol.tasks import DEFAULT_TASK

ROOT_PREFIX = "/petrel/"
TASKS_PATH = "tasks"
ANY_TASK = "*"
"""In a subscription: every task other than the default one."""
MAX_DERIVED_VALUE_COUNT = 16
_MISSING: Any = object()

Arguments = TypeVarTuple("Arguments")
Record = TypeVar("Record")
Value = TypeVar("Value")
Name = str | int


@dataclass(frozen=True)
class Table(Generic[Record]):
    """The JSON records under one key prefix. A table with one record uses the empty name."""

    path: str
    record_type: type[Record]
    scope: Literal["cluster", "task"]

    @property
    def prefix(self) -> str:
        """That of the default task's copy. `Snapshot.get_prefix` returns any task's."""
        return f"{ROOT_PREFIX}{self.path}/"

    def select_round(self, round_number: int) -> "Table[Record]":
        return Table(f"{self.path}/{round_number}", self.record_type, self.scope)

    def get_path(self, task: str) -> str:
        if task == DEFAULT_TASK or self.scope == "cluster":
            return self.path
        return f"{TASKS_PATH}/{task}/{self.path}"

    def select_task(self, task: str) -> "Table[Record]":
        """Return the copy of `task`, which is the same table in the snapshots of all tasks."""
        return Table(self.get_path(task), self.record_type, "cluster")


def _join_key(prefix: str, name: Name) -> str:
    """A slash ends the prefix, so one in `name` is stored as a backslash, which no name has."""
    return prefix + str(name).replace("/", "\\")


def _split_key(key: str) -> tuple[str, str]:
    path, _, name = key.rpartition("/")
    return f"{path}/", name.replace("\\", "/")


def get_table_path(key: str) -> str:
    """Return the `get_path` of the table and task that have `key`, without a round number."""
    parts = key.removeprefix(ROOT_PREFIX).split("/", 3)
    return "/".join(parts[:3]) if parts[0] == TASKS_PATH else parts[0]


def _create_view(snapshot: "Snapshot", table: Table[Record]) -> Mapping[str, Record]:
    return RecordView(snapshot._get_entries(table), table.record_type)


@dataclass(frozen=True, eq=False)
class Snapshot:
    """Every table as of `revision`. Immutable; callers must not modify its records either."""

    revision: int = 0
    _tables: Mapping[str, TableVersion] = field(default_factory=dict, repr=False)
    task: str = DEFAULT_TASK

    def select_task(self, task: str) -> "Snapshot":
        return self if task == self.task else Snapshot(self.revision, self._tables, task)

    def get_prefix(self, table: Table[Any]) -> str:
        return f"{ROOT_PREFIX}{table.get_path(self.task)}/"

    def apply_changes(self, changes: Iterable[KeyChange]) -> "Snapshot":
        """Return the snapshot after `changes`. Only the tables that they change are copied."""
        revision, changed = self.revision, defaultdict[str, dict[str, Entry | None]](dict)
        for change in changes:
            revision = max(revision, change.revision)
            prefix, name = _split_key(change.key)
            entry = None if change.value is None else Entry(change.value, change.revision)
            changed[prefix][name] = entry
        tables = dict(self._tables)
        for prefix, entries in changed.items():
            tables[prefix] = (tables.get(prefix) or TableVersion()).apply_changes(entries)
        return Snapshot(revision, {p: v for p, v in tables.items() if v.entries}, self.task)

    def derive_value(
        self,
        table: Table[Any],
        compute: Callable[["Snapshot", *Arguments], Value],
        *arguments: *Arguments,
    ) -> Value:
        """Return `compute(self, *arguments)`, cached until `table` changes. It reads no other."""
        if (version := self._tables.get(self.get_prefix(table))) is None:
            return compute(self, *arguments)
        # A thread may read a snapshot too, so the cache can be cleared between any two statements.
        value: Value = version.derived_values.get(key := (compute, *arguments), _MISSING)
        if value is _MISSING:
            if len(version.derived_values) >= MAX_DERIVED_VALUE_COUNT:
                version.derived_values.clear()
            value = version.derived_values[key] = compute(self, *arguments)
        return value

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        entry = self._get_entries(table).get(str(name))
        return None if entry is None else entry.decode_record(table.record_type)

    def get_all(self, table: Table[Record]) -> Mapping[str, Record]:
        return self.derive_value(table, _create_view, table)

    def get_changes(self, table: Table[Record], previous: "Snapshot") -> dict[str, Record | None]:
        """Return the records that differ from those in `previous`, with None for a deletion.

        The time is proportional to their count. With `Snapshot()`, all records are returned.
        """
        previous_version = previous.select_task(self.task)._get_version(table)
        names = self._get_version(table).list_changed_names(previous_version)
        records = self.get_all(table)
        return {name: records.get(name) for name in names}

    def get_name_index(
        self, table: Table[Any], normalize_name: Callable[[str], str]
    ) -> Mapping[str, str]:
        """Return the table's names by `normalize_name(name)`. Later snapshots extend the index."""
        return self._get_version(table).get_name_index(normalize_name)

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
            (
                Table(prefix.removeprefix(ROOT_PREFIX).removesuffix("/"), object, "cluster"),
                name,
                entry.value,
            )
            for prefix, version in self._tables.items()
            if prefix.startswith(ROOT_PREFIX)
            for name, entry in version.entries.items()
            if not has_checksum(entry.value)
        ]

    def count_records(self, table: Table[Record]) -> int:
        return len(self._get_entries(table))

    def get_revision(self, table: Table[Record], name: Name = "") -> int:
        """Return the revision of the record's last write, or 0 if it is absent."""
        return self.get_key_revision(_join_key(self.get_prefix(table), name))

    def get_key_revision(self, key: str) -> int:
        """Like `get_revision`, for any key of etcd."""
        prefix, name = _split_key(key)
        version = self._tables.get(prefix)
        return version.entries[name].revision if version and name in version.entries else 0

    def list_keys(self, prefix: str, after_revision: int = 0) -> list[str]:
        """Return the keys that were written after `after_revision`. `prefix` ends with a slash."""
        return [
            _join_key(table_prefix, name)
            for table_prefix, version in self._tables.items()
            if table_prefix.startswith(prefix)
            for name, entry in version.entries.items()
            if entry.revision > after_revision
        ]

    def _get_version(self, table: Table[Record]) -> TableVersion:
        return self._tables.get(self.get_prefix(table)) or TableVersion()

    def _get_entries(self, table: Table[Record]) -> Mapping[str, Entry]:
        version = self._tables.get(self.get_prefix(table))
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
    id: int = field(default_factory=lambda: secrets.randbits(63), compare=False)
    """etcd stores it with the conditions, so that the node finds the outcome in its mirror."""

    def select_task(self, task: str) -> "Transaction":
        """Return a view of `task`, whose conditions and writes are part of this transaction."""
        return replace(self, snapshot=self.snapshot.select_task(task))

    def require_unchanged(self, table: Table[Record], name: Name = "") -> None:
        self.key_conditions[self._get_key(table, name)] = self.snapshot.get_revision(table, name)

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        self.require_unchanged(table, name)
        return self.snapshot.get(table, name)

    def require_no_puts(self, table: Table[Record]) -> None:
        """Conflict with a later creation or update in `table`, but not with a deletion."""
        self.prefix_conditions[self.snapshot.get_prefix(table)] = self.snapshot.revision

    def get_all(self, table: Table[Record]) -> Mapping[str, Record]:
        self.require_no_puts(table)
        return self.snapshot.get_all(table)

    def put(self, table: Table[Record], name: Name, record: Record) -> None:
        key = self._get_key(table, name)
        self.writes[key] = append_checksum(key, msgspec.json.encode(record))

    def delete(self, table: Table[Record], name: Name) -> None:
        self.writes[self._get_key(table, name)] = None

    def delete_all(self, table: Table[Record]) -> None:
        self.deleted_prefixes.append(self.snapshot.get_prefix(table))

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
            if key.startswith(self.snapshot.get_prefix(table))
        }

    @property
    def has_writes(self) -> bool:
        return bool(self.writes or self.deleted_prefixes)

    def _get_key(self, table: Table[Record], name: Name) -> str:
        return _join_key(self.snapshot.get_prefix(table), name)
