"""One table of the mirror at one revision, and its difference from an earlier revision."""

from collections.abc import Callable, Hashable, ItemsView, Iterator, KeysView, Mapping, ValuesView
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, TypeVar

import msgspec

MIN_CHANGE_LOG_LENGTH = 1024

Record = TypeVar("Record")


class Entry(msgspec.Struct, gc=False, eq=False):
    """No record refers to its entry, so the cyclic garbage collector need not track it."""

    value: bytes
    revision: int
    record: Any = None

    def decode_record(self, record_type: type[Record]) -> Record:
        if self.record is None:
            self.record = msgspec.json.decode(self.value, type=record_type)
        record: Record = self.record
        return record


@dataclass(eq=False)
class TableVersion:
    """A table's entries, which every snapshot shares until the table's next change.

    Successive versions append the names of their changes to one `change_log`, of which the first
    `change_count` precede this version.
    """

    entries: dict[str, Entry] = field(default_factory=dict)
    change_log: list[str] = field(default_factory=list)
    change_count: int = 0
    derived_values: dict[Hashable, Any] = field(default_factory=dict)
    name_indexes: dict[Callable[[str], str], dict[str, str]] = field(default_factory=dict)

    def apply_changes(self, changes: Mapping[str, Entry | None]) -> "TableVersion":
        successor = TableVersion(self.entries.copy())
        for name, entry in changes.items():
            if entry is None:
                successor.entries.pop(name, None)
            else:
                successor.entries[name] = entry
        max_length = max(MIN_CHANGE_LOG_LENGTH, 2 * len(successor.entries))
        # A longer log belongs to another successor of this version.
        if len(self.change_log) == self.change_count <= max_length:
            self.change_log.extend(changes)
            successor.change_log, successor.change_count = self.change_log, len(self.change_log)
        if self.name_indexes and None not in changes.values():
            for normalize, index in self.name_indexes.items():
                successor.name_indexes[normalize] = index | {normalize(n): n for n in changes}
        return successor

    def get_name_index(self, normalize: Callable[[str], str]) -> Mapping[str, str]:
        if normalize not in self.name_indexes:
            self.name_indexes[normalize] = {normalize(name): name for name in self.entries}
        return self.name_indexes[normalize]

    def list_changed_names(self, other: "TableVersion") -> list[str]:
        """Compare all entries only if the versions have no common log, as after a reload."""
        if self.change_log is other.change_log:
            start, end = sorted((other.change_count, self.change_count))
            names: Mapping[str, object] = dict.fromkeys(self.change_log[start:end])
        else:
            names = other.entries | self.entries
        return [n for n in names if not _are_equal(self.entries.get(n), other.entries.get(n))]


def _are_equal(first: Entry | None, second: Entry | None) -> bool:
    if first is None or second is None:
        return first is second
    return first.revision == second.revision and first.value == second.value


class RecordView(Mapping[str, Record]):
    """A table's records by name. Only `values` and `items` decode all of them."""

    def __init__(self, entries: Mapping[str, Entry], record_type: type[Record]) -> None:
        self._entries = entries
        self._record_type = record_type

    def __getitem__(self, name: str) -> Record:
        return self._entries[name].decode_record(self._record_type)

    def __contains__(self, name: object) -> bool:
        return name in self._entries

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __len__(self) -> int:
        return len(self._entries)

    def keys(self) -> KeysView[str]:
        return self._entries.keys()

    def values(self) -> ValuesView[Record]:
        return self._records.values()

    def items(self) -> ItemsView[str, Record]:
        return self._records.items()

    @cached_property
    def _records(self) -> dict[str, Record]:
        return {n: entry.decode_record(self._record_type) for n, entry in self._entries.items()}
