import numpy as np
from numpy.typing import NDArray

def fill_pairs(
    values: NDArray[np.float16], thresholds: NDArray[np.int16], pairs: NDArray[np.uint8], /
) -> None: ...
