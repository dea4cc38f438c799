import numpy as np
from numpy.typing import NDArray

def list_variants() -> list[str]: ...
def add_clipped_sums(
    variant_index: int,
    window_count: int,
    votes: NDArray[np.uint8],
    tables: NDArray[np.uint8],
    rows: NDArray[np.int32],
    weights: NDArray[np.int32],
    lower_bounds: NDArray[np.uint8],
    upper_bounds: NDArray[np.uint8],
    output: NDArray[np.int32],
    /,
) -> None: ...
def fill_unpacked(
    pairs: NDArray[np.uint8],
    tables: NDArray[np.uint8],
    image_count: int,
    output: NDArray[np.uint8],
    /,
) -> None: ...
