from typing import Any

from numpy.typing import NDArray

def fill_residual_products(
    votes: NDArray[Any], images: NDArray[Any], residuals: NDArray[Any], output: NDArray[Any], /
) -> None: ...
def add_member_rows(
    site_count: int, masks: NDArray[Any], matrix: NDArray[Any], output: NDArray[Any], /
) -> None: ...
def fill_largest(
    bound: float, values: NDArray[Any], sizes: NDArray[Any], output: NDArray[Any], /
) -> None: ...
