"""All arrays must be C-contiguous. Both functions release the GIL."""

import numpy as np
from numpy.typing import NDArray

def fill_codes(
    values: NDArray[np.float16],
    column_count: int,
    table: NDArray[np.uint16],
    codes: NDArray[np.uint8],
    /,
) -> int:
    """Set codes[column, row] to the low byte of table[bits of values[row, column]].

    Returns the bitwise OR of all entries that were looked up.
    """

def fill_values(
    codes: NDArray[np.uint8], table: NDArray[np.float16], values: NDArray[np.float16], /
) -> None:
    """Set values[index] to table[codes[index]]."""
