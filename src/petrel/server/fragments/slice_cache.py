"""The slices that this node has prepared for aggregation: in memory, or else in a spill file.

They count towards no promise, and end with the process.
"""

import math
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from petrel.server.round_plans import StoredUpload
from petrel.storage.spill_file import SpillFile
from petrel.storage.stripe_code import Buffer
from petrel.storage.tile_cache import CachedMatrix, TileCache


class SliceCache:
    """One task reserves slices. The methods that block may run in any thread."""

    def __init__(self, max_memory_bytes: int, temporary_directory: Path) -> None:
        self.peak_memory_bytes = 0
        self._max_memory_bytes = max_memory_bytes
        self._temporary_directory = temporary_directory
        self._tiles: dict[int, TileCache] = {}
        """By round number, as is `_spills`."""
        self._spills: dict[int, SpillFile] = {}

    @property
    def memory_bytes(self) -> int:
        return sum(tiles.size for tiles in self._tiles.values())

    @property
    def spilled_bytes(self) -> int:
        return sum(spill.size for spill in self._spills.values())

    def get_capacity(self, round_number: int) -> int:
        """Return the bytes of memory that other rounds leave for this one."""
        others = (tiles.size for number, tiles in self._tiles.items() if number != round_number)
        return self._max_memory_bytes - sum(others)

    def has_round(self, round_number: int) -> bool:
        return round_number in self._tiles

    def count_slices(self, round_number: int, slice_index: int) -> int:
        """Return how many uploads have this slice in memory."""
        tiles = self._tiles.get(round_number)
        return tiles.count_slices(slice_index) if tiles else 0

    def evict_rounds(self, is_needed: Callable[[int], bool], is_disk_full: bool) -> bool:
        """Return whether anything was evicted."""
        count = len(self._tiles) + len(self._spills)
        self._tiles = {number: tiles for number, tiles in self._tiles.items() if is_needed(number)}
        self._spills = {n: s for n, s in self._spills.items() if is_needed(n) and not is_disk_full}
        return len(self._tiles) + len(self._spills) < count

    def has_slice(self, upload: StoredUpload, slice_index: int) -> bool:
        number, attempt_id = upload.name
        if number in self._tiles and self._tiles[number].has_slice(attempt_id, slice_index):
            return True
        return (attempt_id, slice_index) in self._spills.get(number, ())

    def list_missing(self, uploads: list[StoredUpload], slice_index: int) -> list[StoredUpload]:
        return [upload for upload in uploads if not self.has_slice(upload, slice_index)]

    def reserve_slice(
        self, upload: StoredUpload, slice_index: int, max_upload_count: int
    ) -> memoryview | None:
        """Return the memory for the plaintext, if there is any; `confirm_slice` must follow."""
        number, attempt_id = upload.name
        if number not in self._tiles:
            # More rows would only reserve address space, which a strict overcommit policy counts.
            geometry, membership = upload.layout.geometry, upload.layout.placement.membership
            owned_bytes = geometry.shard_count * geometry.max_slice_size / membership.node_count
            row_count = min(max_upload_count, math.ceil(self._max_memory_bytes / owned_bytes))
            self._tiles[number] = TileCache(geometry, row_count)
        free_bytes = self._max_memory_bytes - self.memory_bytes
        return self._tiles[number].reserve_slice(attempt_id, slice_index, free_bytes)

    def confirm_slice(self, upload: StoredUpload, slice_index: int) -> None:
        self.peak_memory_bytes = max(self.peak_memory_bytes, self.memory_bytes)
        self._tiles[upload.name.round_number].confirm_slice(upload.name.attempt_id, slice_index)

    def add_slice(self, upload: StoredUpload, slice_index: int, content: memoryview) -> None:
        """Add to a round that is cached. It is safe beside the task that reserves slices."""
        number, attempt_id = upload.name
        if number in self._tiles:
            free_bytes = self._max_memory_bytes - self.memory_bytes
            self._tiles[number].add_slice(attempt_id, slice_index, content, free_bytes)
            self.peak_memory_bytes = max(self.peak_memory_bytes, self.memory_bytes)

    def get_matrix(self, uploads: list[StoredUpload], slice_index: int) -> CachedMatrix | None:
        tiles = self._tiles.get(uploads[0].name.round_number) if uploads else None
        attempt_ids = [upload.name.attempt_id for upload in uploads]
        return tiles.get_matrix(attempt_ids, slice_index) if tiles else None

    def copy_slices(
        self, uploads: list[StoredUpload], slice_index: int, tile: NDArray[np.uint8]
    ) -> list[int]:
        """Fill `tile` from memory; return the indices of the uploads that are not there. Blocks."""
        tiles = self._tiles.get(uploads[0].name.round_number) if uploads else None
        if tiles is None:
            return list(range(len(uploads)))
        return tiles.copy_slices([upload.name.attempt_id for upload in uploads], slice_index, tile)

    def spill_slice(self, upload: StoredUpload, slice_index: int, ciphertext: Buffer) -> None:
        """Blocks. Raises ApiError."""
        number, attempt_id = upload.name
        if number not in self._spills:
            self._spills = self._spills | {number: SpillFile(self._temporary_directory)}
        self._spills[number].add_slice((attempt_id, slice_index), ciphertext)

    def read_spilled_slice(self, upload: StoredUpload, slice_index: int) -> bytes | None:
        """Return the ciphertext, which the caller authenticates. Blocks."""
        spill = self._spills.get(upload.name.round_number)
        return spill.read_slice((upload.name.attempt_id, slice_index)) if spill else None
