"""Giving each image of a successor proxy set the key that it has in the earlier sets."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.protocol.errors import InvalidInputError
from petrel.protocol.proxy_set import MAX_IMAGE_COUNT, MAX_IMAGE_ID_BYTES, Indices
from petrel.tables.image_index import match_moved_paths, match_respelled_ids, match_rounded_numbers

MAX_EXAMPLE_COUNT = 3
MIN_BATCH_ID_COUNT = 2**16
"""Matching copies its IDs several times, so batches bound a node's memory."""


class ImageKeyAssigner:
    """`keys` has -1 for each image that no set so far contains. Raises InvalidInputError."""

    def __init__(self, image_id_file: bytes) -> None:
        if not 1 <= image_id_file.count(b"\n") <= MAX_IMAGE_COUNT or image_id_file[-1:] != b"\n":
            raise InvalidInputError(
                f"the image ID file must have 1 to {MAX_IMAGE_COUNT:,} lines, each with a newline"
            )
        self._image_ids = _split_lines(image_id_file)
        try:
            self._image_ids.validate(full=True)
        except pa.ArrowInvalid:
            raise InvalidInputError("the image ID file is not UTF-8") from None
        sizes = pc.binary_length(self._image_ids).to_numpy()
        if not 1 < sizes.min() <= sizes.max() <= MAX_IMAGE_ID_BYTES:
            raise InvalidInputError(f"each image ID must have 1 to {MAX_IMAGE_ID_BYTES - 1} bytes")
        rows = self._find_rows(self._image_ids)
        if len(repeated_rows := np.flatnonzero(rows != np.arange(len(rows)))):
            raise InvalidInputError(f"image ID {self.get_image_id(repeated_rows[0])!r} is repeated")
        self.keys: Indices = np.full(len(rows), -1, np.int32)

    def get_image_id(self, row_index: int) -> str:
        return str(self._image_ids[row_index].as_py()[:-1])

    def copy_keys(self, image_id_file: bytes, keys: Indices, min_key: int) -> None:
        """Take over the keys from `min_key` on of an earlier set."""
        is_selected = keys >= min_key
        rows = self._find_rows(_split_lines(image_id_file).filter(is_selected))
        self.keys[rows[rows >= 0]] = keys[is_selected][rows >= 0]

    def find_respellings(
        self,
        is_added: NDArray[np.bool_],
        image_id_file: bytes,
        was_used: NDArray[np.bool_],
        is_withdrawn: NDArray[np.bool_],
    ) -> tuple[Indices, list[str]]:
        """Return the added rows that respell an ID of an earlier set, and a few examples.

        The last two masks select from `image_id_file`. Two files of one set can share a stem, so
        another directory, extension or rounding counts only if the earlier image is withdrawn.
        """
        rows, earlier_ids = np.flatnonzero(is_added), _split_lines(image_id_file)
        added_ids, earlier_rows = self._image_ids.take(rows), np.full(len(rows), -1)
        for match_ids, mask in [
            (match_rounded_numbers, is_withdrawn),
            (match_moved_paths, is_withdrawn),
            (match_respelled_ids, was_used),
        ]:
            candidates, step = np.flatnonzero(mask), max(len(rows), MIN_BATCH_ID_COUNT)
            for start in range(0, len(candidates), step):
                batch = candidates[start : start + step]
                found = match_ids(added_ids, earlier_ids.take(batch))
                earlier_rows[found >= 0] = batch[found[found >= 0]]
        pa.default_memory_pool().release_unused()
        rows, earlier_rows = rows[earlier_rows >= 0], earlier_rows[earlier_rows >= 0]
        return rows, [
            f"{self.get_image_id(row)!r} for {earlier_ids[earlier_row].as_py()[:-1]!r}"
            for row, earlier_row in zip(rows[:MAX_EXAMPLE_COUNT], earlier_rows, strict=False)
        ]

    def _find_rows(self, image_ids: pa.Array) -> Indices:
        rows = pc.index_in(image_ids, self._image_ids, memory_pool=pa.system_memory_pool())
        return np.asarray(rows.fill_null(-1))


def _split_lines(content: bytes) -> pa.Array:
    """Return the lines with their newlines, without a copy."""
    offsets = np.append(0, np.flatnonzero(np.frombuffer(content, np.uint8) == ord("\n")) + 1)
    buffers = pa.py_buffer(offsets), pa.py_buffer(content)
    return pa.LargeStringArray.from_buffers(len(offsets) - 1, *buffers)
