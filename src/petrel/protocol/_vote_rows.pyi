import numpy as np
from numpy.typing import NDArray

def fill_rows(
    source: bytes | memoryview,
    row_indices: NDArray[np.int64],
    rows: NDArray[np.uint8],
    row_size: int,
    /,
) -> None: ...
def add_vote_counts(
    rows: NDArray[np.uint8], image_count: int, counts: NDArray[np.int64], /
) -> None: ...
def fill_selection(
    rows: NDArray[np.uint8],
    row_size: int,
    image_indices: NDArray[np.int64],
    selection: NDArray[np.uint8],
    /,
) -> None: ...
