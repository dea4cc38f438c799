"""Typed tables over etcd's keys, and optimistic transactions on a snapshot of them.

A decision is a pure function of a Transaction. The Transaction records what the function read,
and etcd applies its writes only if none of that has changed since.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

import msgspec

from petrel.etcd.client import KeyChange

ROOT_PREFIX = "/petrel/"

Record = TypeVar("Record")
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


class Snapshot:
    """Every table as of `revision`. Callers must not modify the records that it returns."""

    def __init__(self) -> None:
        self.revision = 0
        self._entries: dict[str, dict[str, _Entry]] = {}

    def apply_changes(self, changes: Iterable[KeyChange]) -> None:
        for change in changes:
            self.revision = max(self.revision, change.revision)
            path, _, name = change.key.rpartition("/")
            entries = self._entries.setdefault(f"{path}/", {})
            if change.value is not None:
                entries[name] = _Entry(change.value, change.revision)
            else:
                entries.pop(name, None)
            if not entries:
                del self._entries[f"{path}/"]

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        entry = self._entries.get(table.prefix, {}).get(str(name))
        return None if entry is None else entry.decode(table)

    def get_all(self, table: Table[Record]) -> dict[str, Record]:
        entries = self._entries.get(table.prefix, {})
        return {name: entry.decode(table) for name, entry in entries.items()}

    def get_all_encoded(self, table: Table[Record]) -> dict[str, bytes]:
        return {name: entry.value for name, entry in self._entries.get(table.prefix, {}).items()}

    def count_records(self, table: Table[Record]) -> int:
        return len(self._entries.get(table.prefix, {}))

    def get_revision(self, table: Table[Record], name: Name = "") -> int:
        """Return the revision of the record's last write, or 0 if it is absent."""
        entry = self._entries.get(table.prefix, {}).get(str(name))
        return 0 if entry is None else entry.revision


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
        self.key_conditions[f"{table.prefix}{name}"] = self.snapshot.get_revision(table, name)

    def get(self, table: Table[Record], name: Name = "") -> Record | None:
        self.require_unchanged(table, name)
        return self.snapshot.get(table, name)

    def get_all(self, table: Table[Record]) -> dict[str, Record]:
        """Conflicts with a later creation or update in `table`, but not with a deletion."""
        self.prefix_conditions[table.prefix] = self.snapshot.revision
        return self.snapshot.get_all(table)

    def put(self, table: Table[Record], name: Name, record: Record) -> None:
        self.writes[f"{table.prefix}{name}"] = msgspec.json.encode(record)

    def delete(self, table: Table[Record], name: Name) -> None:
        self.writes[f"{table.prefix}{name}"] = None

    def delete_all(self, table: Table[Record]) -> None:
        self.deleted_prefixes.append(table.prefix)

    def get_writes(self, table: Table[Record]) -> dict[str, Record | None]:
        """Return the records that this transaction puts into `table`, and None for a deletion."""
        return {
            key.removeprefix(table.prefix): (
                None if value is None else msgspec.json.decode(value, type=table.record_type)
            )
            for key, value in self.writes.items()
            if key.startswith(table.prefix)
        }

    @property
    def has_writes(self) -> bool:
        return bool(self.writes or self.deleted_prefixes)
