"""The functions of the C module `_codes` in NumPy, for the site distribution, which has no C."""

import numpy as np
from numpy.typing import NDArray

BLOCK_CELL_COUNT = 2**16
"""NumPy widens a block's indices to 64 bits; at this size they stay in the CPU cache."""


def fill_codes(
    values: NDArray[np.float16],
    column_count: int,
    table: NDArray[np.uint16],
    codes: NDArray[np.uint8],
) -> int:
    entries = table[values.view(np.uint16)]
    codes[:] = entries.T.astype(np.uint8)
    return int(np.bitwise_or.reduce(entries, axis=None))


def fill_values(
    codes: NDArray[np.uint8], table: NDArray[np.float16], values: NDArray[np.float16]
) -> None:
    codes, values = codes.reshape(-1), values.reshape(-1)
    for start in range(0, codes.size, BLOCK_CELL_COUNT):
        block = slice(start, start + BLOCK_CELL_COUNT)
        table.take(codes[block], out=values[block], mode="wrap")
