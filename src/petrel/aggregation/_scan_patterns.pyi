import numpy as np
from numpy.typing import NDArray

def fill_patterns(
    votes: NDArray[np.uint8],
    sites: NDArray[np.float32],
    min_deviation: float,
    limit: float,
    output: NDArray[np.float32],
    /,
) -> None: ...
def add_clipped_cubes(
    values: NDArray[np.float32],
    scales: NDArray[np.float32],
    limit: float,
    sums: NDArray[np.float32],
    /,
) -> None: ...
