from typing import Any

from numpy.typing import NDArray

def fill_site_tables(
    levels: NDArray[Any], sites: NDArray[Any], constants: NDArray[Any], output: NDArray[Any], /
) -> None: ...
def fill_products(
    row_length: int, rows: NDArray[Any], columns: NDArray[Any], output: NDArray[Any], /
) -> None: ...
def add_code_counts(row_length: int, rows: NDArray[Any], output: NDArray[Any], /) -> None: ...
