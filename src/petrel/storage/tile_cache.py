"""Decrypted slices of one round in memory, arranged as the tiles of their shards."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.placement.geometry import Geometry


class CachedMatrix(NamedTuple):
    """`slices[row_indices[i]]` belongs to upload i. It must not be modified."""

    slices: NDArray[np.uint8]
    row_indices: list[int]


class TileCache:
    """One matrix [upload, byte] per slice index, whose pages are allocated on first use.

    One writer fills the rows that `reserve_slice` returns. A row is read only after
    `confirm_slice`, and never changes afterwards, so `copy_slices` may run in any thread.
    """

    def __init__(self, geometry: Geometry, max_upload_count: int) -> None:
        self.size = 0
        self._geometry = geometry
        self._max_upload_count = max_upload_count
        self._matrices: dict[int, NDArray[np.uint8]] = {}
        self._reserved_rows: dict[int, dict[str, int]] = {}
        """Slice index -> attempt ID -> row."""
        self._confirmed_rows: dict[int, dict[str, int]] = {}

    def has_slice(self, attempt_id: str, slice_index: int) -> bool:
        return attempt_id in self._confirmed_rows.get(slice_index, ())

    def count_slices(self, slice_index: int) -> int:
        return len(self._confirmed_rows.get(slice_index, ()))

    def reserve_slice(
        self, attempt_id: str, slice_index: int, free_bytes: int
    ) -> memoryview | None:
        """Return the slice's row, or None if a new one does not fit. Idempotent."""
        rows = self._reserved_rows.setdefault(slice_index, {})
        if attempt_id not in rows:
            slice_size = self._geometry.get_slice_size(slice_index)
            if slice_size > free_bytes or len(rows) == self._max_upload_count:
                return None
            if not rows:
                shape = (self._max_upload_count, slice_size)
                self._matrices[slice_index] = np.empty(shape, np.uint8)
            rows[attempt_id] = len(rows)
            self.size += slice_size
        row: NDArray[np.uint8] = self._matrices[slice_index][rows[attempt_id]]
        return row.data

    def confirm_slice(self, attempt_id: str, slice_index: int) -> None:
        row = self._reserved_rows[slice_index][attempt_id]
        self._confirmed_rows.setdefault(slice_index, {})[attempt_id] = row

    def add_slice(
        self, attempt_id: str, slice_index: int, content: memoryview, free_bytes: int
    ) -> None:
        """Reserve, fill and confirm a row, unless the writer has reserved it or it does not fit."""
        if attempt_id not in self._reserved_rows.get(slice_index, ()) and (
            row := self.reserve_slice(attempt_id, slice_index, free_bytes)
        ):
            row[:] = content
            self.confirm_slice(attempt_id, slice_index)

    def get_matrix(self, attempt_ids: Sequence[str], slice_index: int) -> CachedMatrix | None:
        """Return the slices without a copy, if the matrix has exactly those of `attempt_ids`."""
        confirmed = self._confirmed_rows.get(slice_index, {})
        rows = [confirmed.get(attempt_id, -1) for attempt_id in attempt_ids]
        if not rows or sorted(rows) != list(range(len(rows))):
            return None
        return CachedMatrix(self._matrices[slice_index][: len(rows)], rows)

    def copy_slices(
        self, attempt_ids: Sequence[str], slice_index: int, tile: NDArray[np.uint8]
    ) -> list[int]:
        """Fill `tile` [upload, byte], and return the indices of the rows that are not cached."""
        confirmed = self._confirmed_rows.get(slice_index, {})
        rows = [confirmed.get(attempt_id, -1) for attempt_id in attempt_ids]
        missing = [index for index, row in enumerate(rows) if row < 0]
        if len(missing) < len(rows):
            # Only with mode="raise" would NumPy write through a temporary copy.
            np.take(self._matrices[slice_index], rows, axis=0, out=tile, mode="clip")
        return missing
