"""What a compute worker does with stored votes: decrypting them into the cache or into a tile."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from petrel.server.fragments.reader import SliceRead
from petrel.server.processes.shared_memory import SharedMemory, SharedValue
from petrel.server.processes.task_buffer import get_task_buffer
from petrel.server.round_plans import StoredUpload
from petrel.storage.fragment_store import FragmentStore

Result = TypeVar("Result")


class SliceKey(NamedTuple):
    upload: StoredUpload
    slice_index: int

    @property
    def size(self) -> int:
        return self.upload.layout.geometry.get_slice_size(self.slice_index)


@dataclass(frozen=True)
class TileSource:
    """A *tile* is one slice of every upload of a round. Its rows are in the order of `uploads`."""

    store: FragmentStore
    uploads: SharedValue[list[StoredUpload]]
    slice_index: int
    finding_index: int | None
    """Selects one finding, for a tile [site, byte] instead of [site, finding, byte]."""
    shared_rows: list[tuple[SharedMemory, dict[int, int]]]
    """The offset of each row that is in memory."""
    disk_rows: list[int]


class MissingRows(list[int]):
    """The rows whose fragments the disk has lost."""


def cache_slices(
    store: FragmentStore, memory: SharedMemory, slices: dict[int, SliceKey]
) -> list[int]:
    """Decrypt `slices` from the disk to their offsets; return the offsets of the lost ones."""
    buffer = memoryview(bytearray(max(key.size for key in slices.values())))
    reads = [SliceRead(*key, buffer[: key.size]) for key in slices.values()]
    missing = []
    for offset, plaintext in zip(slices, _read_slices(store, reads), strict=True):
        if plaintext is None:
            missing.append(offset)
        else:
            memory.write_bytes(offset, plaintext)
    return missing


def apply_to_tile(
    source: TileSource, function: Callable[..., Result], args: tuple[object, ...]
) -> Result | MissingRows:
    """Return `function(tile, *args)`. The next task overwrites the tile."""
    uploads = source.uploads.load_value()
    geometry = uploads[0].layout.geometry
    slice_size = geometry.get_slice_size(source.slice_index)
    is_whole = source.finding_index is None
    row_size = slice_size if is_whole else slice_size // geometry.finding_count
    start = (source.finding_index or 0) * row_size
    tile = get_task_buffer(len(uploads) * row_size).reshape(len(uploads), row_size)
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
    return function(
        tile.reshape(len(tile), geometry.finding_count, -1) if is_whole else tile, *args
    )


def _read_slices(store: FragmentStore, reads: list[SliceRead]) -> Iterator[memoryview | None]:
    """Fill and yield one plaintext after another, or None for a missing or corrupt fragment."""
    stripes = [read.upload.layout.locate_slice(read.slice_index)[0] for read in reads]
    pairs = list(zip(reads, stripes, strict=True))
    fragments = store.read_fragments([(read.upload.name, stripe.extent) for read, stripe in pairs])
    for (read, stripe), fragment in zip(pairs, fragments, strict=True):
        if fragment is not None:
            read.decrypt_slice(fragment[stripe.code.header_size :])
        yield None if fragment is None else read.plaintext
