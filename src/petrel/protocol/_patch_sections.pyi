import numpy as np
from numpy.typing import NDArray

def apply_section(
    cells: NDArray[np.uint8],
    permutation: NDArray[np.uint8],
    offset: int,
    cell_count: int,
    bitmap: NDArray[np.uint8],
    packed: NDArray[np.uint8],
    /,
) -> bool:
    """Add a section's differences to `cells`, a flat block [image, finding]. Releases the GIL.

    The section starts at `offset` of the transposed block, whose findings have the order of
    `permutation`. Returns False, and leaves `cells` undefined, unless `packed` has exactly one
    difference per set bit. All arrays must be C-contiguous.
    """
