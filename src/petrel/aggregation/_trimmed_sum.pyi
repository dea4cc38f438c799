import numpy as np
from numpy.typing import NDArray

def list_variants() -> list[str]:
    """Return the names of the instruction sets that this CPU supports, fastest first."""

def fill_trimmed_sums(
    variant_index: int,
    votes: NDArray[np.uint8],
    is_eligible: NDArray[np.bool_],
    tables: NDArray[np.uint8],
    trim_counts: NDArray[np.int32],
    lower_bounds: NDArray[np.uint8],
    upper_bounds: NDArray[np.uint8],
    sums: NDArray[np.int32],
    vote_counts: NDArray[np.int32],
    /,
) -> None:
    """Write `sums` and `vote_counts`, without the GIL. All but `votes` must be contiguous."""
