"""The rows of a part of a proxy set.

Each *stratum* of `count` consecutive rows has one row of every part, so a part is representative of
a sorted set. A public pseudorandom rotation per stratum keeps it so for a periodic set.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.parts import WHOLE_SET, Part
from petrel.protocol.proxy_set import Cell
from petrel.protocol.votes import list_range_images

ROTATION_SEED = b"petrel parts"


def list_part_rows(part: Part, image_count: int) -> NDArray[np.int64]:
    """Return the part's ascending rows in a set of `image_count` images."""
    starts = np.arange(0, image_count, part.count, dtype=np.int64)
    stream = hashlib.shake_128(ROTATION_SEED).digest(2 * len(starts))
    rotations = np.frombuffer(stream, "<u2").astype(np.int64)
    rows = starts + (rotations + part.index) % part.count
    return rows[rows < image_count]


def list_range_rows(image_count: int, finding_count: int, part_count: int) -> NDArray[np.int64]:
    """Return the rows that are range images of the whole set, or of one of `part_count` parts."""
    parts = {WHOLE_SET, *(Part(index, part_count) for index in range(part_count))}
    row_lists = [list_part_rows(part, image_count) for part in parts]
    selected = [
        rows[list_range_images(len(rows), finding_count)] for rows in row_lists if len(rows)
    ]
    return np.unique(np.concatenate(selected))


def select_part_rows(part: Part, array: NDArray[Cell]) -> NDArray[Cell]:
    """Return the part's rows of `array` [image, ...]; for the whole set, `array` itself."""
    return array if part.is_whole else array[list_part_rows(part, len(array))]
