import numpy as np
from numpy.typing import NDArray

_Integers = NDArray[np.int32]

def fill_ramps(
    parameters: _Integers,
    fields: _Integers,
    codes: _Integers,
    widths: _Integers,
    ranks: _Integers,
    excesses: _Integers,
    lower_bounds: NDArray[np.uint8],
    upper_bounds: NDArray[np.uint8],
) -> None: ...
def fill_guarded_sums(
    parameters: _Integers,
    fields: _Integers,
    widths: _Integers,
    ranks: _Integers,
    excesses: _Integers,
    sums: _Integers,
) -> None: ...
