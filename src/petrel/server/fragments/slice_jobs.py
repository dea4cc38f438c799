"""What a worker does with stored votes: decrypting them into the cache or into a tile."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, TypeVar

import numpy as np

from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments.reader import FragmentReader, SliceRead
from petrel.server.processes.job_buffer import get_job_buffer
from petrel.server.processes.shared_memory import SharedMemory, SharedValue
from petrel.server.round_plans import StoredUpload
from petrel.storage.encryption import SliceCipher
from petrel.storage.fragment_store import AttemptKey, FragmentStore
from petrel.storage.layout import Layout

Result = TypeVar("Result")


class SliceKey(NamedTuple):
    upload: StoredUpload
    slice_index: int
    finding_indices: tuple[int, ...] | None = None
    """The findings whose rows are needed; None is all."""

    @property
    def stored_size(self) -> int:
        return self.upload.layout.geometry.get_slice_size(self.slice_index)

    @property
    def size(self) -> int:
        if self.finding_indices is None:
            return self.stored_size
        return (
            len(self.finding_indices)
            * self.stored_size
            // self.upload.layout.geometry.finding_count
        )

    def select_findings(self, plaintext: memoryview) -> bytes | memoryview:
        if self.finding_indices is None or self.size == len(plaintext):
            return plaintext
        size = len(plaintext) // self.upload.layout.geometry.finding_count
        return b"".join(plaintext[index * size :][:size] for index in self.finding_indices)


class UploadList:
    """Plain tuples are fast to pickle, and a job with a cached tile restores only one."""

    def __init__(self, uploads: list[StoredUpload]) -> None:
        self._rows: list[tuple[Any, Layout, Any]] = [
            ((*each.name,), each.layout, each.cipher.__reduce__()[1]) for each in uploads
        ]

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, row: int) -> StoredUpload:
        name, layout, cipher = self._rows[row]
        return StoredUpload(AttemptKey(*name), layout, SliceCipher(*cipher))


@dataclass(frozen=True)
class TileSource:
    """A *tile* is one slice of every upload of a round. Its rows are in the order of `uploads`."""

    store: FragmentStore
    uploads: SharedValue[UploadList]
    slice_index: int
    findings: range
    """The part of the tile that the job reads."""
    shared_rows: list[tuple[SharedMemory, dict[int, int]]]
    """For each row of the tile that is in memory, the offset that finding 0 has or would have."""
    disk_rows: list[int]

    def add_shared_rows(self, memory: SharedMemory, offsets: dict[int, int]) -> "TileSource":
        disk_rows = [row for row in self.disk_rows if row not in offsets]
        return replace(
            self, shared_rows=[*self.shared_rows, (memory, offsets)], disk_rows=disk_rows
        )


class MissingRows(list[int]):
    """The rows whose fragments the disk has lost."""


@dataclass(frozen=True)
class SliceFetch:
    """A byte worker's job: writing `slices` from the peers to their offsets in `memory`."""

    memory: SharedMemory
    slices: dict[int, SliceKey]
    is_urgent: bool
    """An urgent read avoids the shard's owner, which would otherwise have combined it."""
    preferred_nodes: list[int]
    """Those of `FragmentRead`."""


async def fetch_slices(reader: FragmentReader, fetch: SliceFetch) -> None:
    """Raises ApiError."""

    def create_read(key: SliceKey) -> SliceRead:
        owner = key.upload.layout.placement.get_owner(key.slice_index)
        plaintext = np.empty(key.stored_size, np.uint8).data
        return SliceRead(*key[:2], plaintext, owner if fetch.is_urgent else None)

    def write_slices() -> None:
        for (offset, key), read in zip(fetch.slices.items(), reads, strict=True):
            fetch.memory.write_bytes(offset, key.select_findings(read.plaintext))

    reads = list(map(create_read, fetch.slices.values()))
    await reader.read_remote_slices(reads, fetch.is_urgent, fetch.preferred_nodes)
    await run_on_cpu(write_slices)


def cache_slices(
    store: FragmentStore, memory: SharedMemory, slices: dict[int, SliceKey]
) -> list[int]:
    """Decrypt `slices` from the disk to their offsets; return the offsets of the lost ones."""
    buffer = memoryview(bytearray(max(key.stored_size for key in slices.values())))
    reads = [SliceRead(*key[:2], buffer[: key.stored_size]) for key in slices.values()]
    missing = []
    for offset, plaintext in zip(slices, _read_slices(store, reads), strict=True):
        if plaintext is None:
            missing.append(offset)
        else:
            memory.write_bytes(offset, slices[offset].select_findings(plaintext))
    return missing


def apply_to_tile(
    source: TileSource, function: Callable[..., Result], args: tuple[object, ...]
) -> Result | MissingRows:
    """Return `function(tile, findings, *args)`. The next job overwrites the tile."""
    uploads = source.uploads.load_value()
    geometry = uploads[0].layout.geometry
    slice_size = geometry.get_slice_size(source.slice_index)
    findings, finding_size = source.findings, slice_size // geometry.finding_count
    start, row_size = findings.start * finding_size, len(findings) * finding_size
    is_whole = row_size == slice_size
    tile = get_job_buffer(len(uploads) * row_size).reshape(len(uploads), row_size)
    buffer = memoryview(bytearray(slice_size))
    reads = [
        SliceRead(uploads[row], source.slice_index, tile[row].data if is_whole else buffer)
        for row in source.disk_rows
    ]
    missing = MissingRows()
    for row, plaintext in zip(source.disk_rows, _read_slices(source.store, reads), strict=True):
        if plaintext is None:
            missing.append(row)
        elif not is_whole:
            tile[row] = plaintext[start : start + row_size]
    if missing:
        return missing
    for memory, offsets in source.shared_rows:
        memory.read_parts((offset + start, tile[row].data) for row, offset in offsets.items())
    return function(tile.reshape(len(tile), len(findings), -1), findings, *args)


def _read_slices(store: FragmentStore, reads: list[SliceRead]) -> Iterator[memoryview | None]:
    """Fill and yield one plaintext after another, or None for a missing or corrupt fragment."""
    stripes = [read.upload.layout.locate_slice(read.slice_index)[0] for read in reads]
    pairs = list(zip(reads, stripes, strict=True))
    fragments = store.read_fragments([(read.upload.name, stripe.extent) for read, stripe in pairs])
    for (read, stripe), fragment in zip(pairs, fragments, strict=True):
        if fragment is not None:
            read.decrypt_slice(fragment[stripe.code.header_size :])
        yield None if fragment is None else read.plaintext
