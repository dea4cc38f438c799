"""The common form of every table: Arrow columns that remember where each row came from."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from petrel.client.errors import PredictionError


@dataclass(frozen=True)
class SourceTable:
    """`row_numbers` holds the line of a text file, or else the row index."""

    names: list[str]
    columns: list[Any]
    row_numbers: NDArray[np.int64]
    row_unit: str = "row"
    may_be_truncated: bool = False

    def describe_cell(self, row_index: int, column_index: int) -> str:
        return f"{self.describe_row(row_index)}, column {self.names[column_index]!r}"

    def describe_row(self, row_index: int) -> str:
        return f"{self.row_unit} {self.row_numbers[row_index]}"

    def select_rows(self, is_selected: NDArray[np.bool_]) -> Self:
        columns = [column.filter(is_selected) for column in self.columns]
        return replace(self, columns=columns, row_numbers=self.row_numbers[is_selected])


def convert_table(source: Any) -> SourceTable:
    """Convert a DataFrame, an Arrow table or a mapping of columns."""
    if isinstance(source, SourceTable):
        return source
    try:
        if hasattr(source, "reset_index"):
            table = _convert_data_frame(source)
        elif isinstance(source, Mapping):
            table = pa.table([_convert_column(c) for c in source.values()], list(map(str, source)))
        else:
            table = _restore_range_index(pa.table(source))
    except (pa.ArrowException, ValueError, TypeError, KeyError) as error:
        raise PredictionError(
            f"the table cannot be read ({type(error).__name__}); expected columns of equal length "
            "that each hold numbers or text"
        ) from error
    return SourceTable(table.column_names, table.columns, np.arange(table.num_rows))


def _convert_column(values: Any) -> Any:
    if hasattr(values, "detach"):
        values = values.detach().cpu()
        values = (values.float() if values.is_floating_point() else values).numpy()
    try:
        return pa.array(values, from_pandas=True)
    except (pa.ArrowInvalid, pa.ArrowTypeError):
        # Numbers mixed with text, such as "NA": the text parser names any invalid cell.
        return pa.array([str(value) for value in values])


def _convert_data_frame(frame: Any) -> Any:
    """An unnamed RangeIndex only counts the rows, so it is not a column."""
    names = [str(name) for name in frame.columns]
    columns = [frame.iloc[:, index] for index in range(len(names))]
    for level, name in enumerate(frame.index.names):
        is_position = name is None and type(frame.index).__name__ == "RangeIndex"
        if not is_position and name not in names:
            names.append("" if name is None else str(name))
            columns.append(frame.index.get_level_values(level))
    return pa.table([_convert_column(column) for column in columns], names)


def _restore_range_index(table: Any) -> Any:
    """pandas stores an index of consecutive integers as Parquet metadata, not as a column."""
    for index in (table.schema.pandas_metadata or {}).get("index_columns", []):
        if isinstance(index, dict) and index["name"] not in (None, *table.column_names):
            values = np.arange(index["start"], index["stop"], index["step"])
            table = table.append_column(str(index["name"]), [values])
    return table


def read_parquet(content: bytes, max_cell_count: int) -> Any:
    import pyarrow.parquet

    try:
        file = pyarrow.parquet.ParquetFile(pa.BufferReader(content))
        if file.metadata.num_rows * file.metadata.num_columns > max_cell_count:
            raise PredictionError(
                f"the table has more than {max_cell_count} cells, the limit for this proxy set; "
                "keep only the image IDs and the findings"
            )
        table = file.read()
        table.validate(full=True)
        return table
    except (pa.ArrowException, OSError, UnicodeError) as error:
        raise PredictionError("the Parquet file is truncated or damaged; write it again") from error
