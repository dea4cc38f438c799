import numpy as np
from numpy.typing import NDArray

def fill_patterns_or_scores(
    variant_index: int,
    votes: NDArray[np.uint8],
    sites: NDArray[np.float32],
    min_deviation: float,
    max_pattern: float,
    output: NDArray[np.float32],
    scales: NDArray[np.float32] = ...,
    analysis: NDArray[np.float32] = ...,
    synthesis: NDArray[np.float32] = ...,
    directions: NDArray[np.float32] = ...,
    extreme_group_count: int = ...,
    max_skew_deviations: float = ...,
    /,
) -> None: ...
def fill_selected_votes(
    pairs: NDArray[np.uint8],
    tables: NDArray[np.uint8],
    rows: NDArray[np.intp],
    images: NDArray[np.intp],
    output: NDArray[np.uint8],
    /,
) -> None: ...
