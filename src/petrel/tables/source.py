"""The common form of every table: Arrow columns that remember where each row came from."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.protocol.names import is_unnamed
from petrel.tables.frames import convert_to_arrow, restore_range_indexes
from petrel.tables.options import TableError

EMPTY_CELLS = ["", "na", "n/a", "#n/a", "<na>", "nan", "null", "none"]
LABEL_WORDS = {
    **dict.fromkeys(["1", "1.0", "1,0", "x", "y", "yes", "true"], "1"),
    **dict.fromkeys(["0", "0.0", "0,0", "n", "no", "false"], "0"),
}
NUMBER = r"^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)$"
MAX_LABEL_LENGTH = 60


class CellError(TableError):
    def __init__(self, location: str, problem: str) -> None:
        super().__init__(f"{location}: {problem}")
        self.location = location


@dataclass(frozen=True)
class SourceTable:
    """`row_indices` are those of the source. Only a text file has `find_line_number`."""

    names: list[str]
    columns: list[Any]
    row_indices: NDArray[np.int64]
    find_line_number: Callable[[int], int] | None = None
    may_be_truncated: bool = False
    metadata_index_names: tuple[str, ...] = ()
    """The columns that were rebuilt from a Parquet file's pandas metadata."""

    @property
    def row_count(self) -> int:
        return len(self.row_indices)

    def get_label(self, column_index: int) -> str:
        """Return a name to print, which the column options accept."""
        name = self.names[column_index]
        is_usable = 0 < len(name) <= MAX_LABEL_LENGTH and name.isprintable()
        return name if is_usable and not is_unnamed(name) else f"column-{column_index + 1}"

    def describe_cell(self, row_index: int, column_index: int) -> str:
        return f"{self.describe_row(row_index)}, column {self.get_label(column_index)!r}"

    def describe_row(self, row_index: int) -> str:
        index = int(self.row_indices[row_index])
        return f"line {self.find_line_number(index)}" if self.find_line_number else f"row {index}"

    def select_rows(self, is_selected: NDArray[np.bool_]) -> Self:
        columns = [column.filter(is_selected) for column in self.columns]
        return replace(self, columns=columns, row_indices=self.row_indices[is_selected])

    def get_text(self, column_index: int, max_row_count: int | None = None) -> Any:
        """Return the cells as trimmed text; a null is empty."""
        column = self.columns[column_index][:max_row_count]
        try:
            return pc.utf8_trim_whitespace(column.cast(pa.string())).fill_null("")
        except pa.ArrowException:
            raise TableError(
                f"column {self.get_label(column_index)!r} has type {column.type}; expected one "
                "number or one ID per cell, or skip it with --ignore-column"
            ) from None

    def is_scalar(self, column_index: int) -> bool:
        """Whether the cells are text or numbers, as opposed to lists or an image's bytes."""
        column_type = self.columns[column_index].type
        return not pa.types.is_nested(column_type) and "binary" not in str(column_type)

    def find_empty_cells(self, column_index: int) -> NDArray[np.bool_]:
        text = pc.ascii_lower(self.get_text(column_index))
        return np.asarray(pc.is_in(text, pa.array(EMPTY_CELLS)))

    def parse_labels(self, column_index: int) -> NDArray[np.float32]:
        """Like `parse_numbers`, but also read words such as yes and false."""
        return self.parse_numbers(column_index, LABEL_WORDS)

    def parse_numbers(
        self, column_index: int, words: Mapping[str, str] | None = None
    ) -> NDArray[np.float32]:
        """Return the column as float32, with NaN for an empty cell."""
        try:
            return np.asarray(self.columns[column_index].cast(pa.float32(), safe=False))
        except pa.ArrowException:
            text = pc.ascii_lower(self.get_text(column_index))
        if words:
            numbers = pa.array(words.values()).take(pc.index_in(text, pa.array(words.keys())))
            text = pc.coalesce(numbers, text)
        is_empty = pc.is_in(text, pa.array(EMPTY_CELLS))
        text = pc.if_else(is_empty, None, pc.replace_substring(text, ",", "."))
        try:
            return np.asarray(text.cast(pa.float32()))
        except pa.ArrowInvalid:
            row_index = pc.index(pc.match_substring_regex(text, NUMBER), False).as_py()
        expected = "0 or 1" if words else "a probability such as 0.25"
        raise CellError(
            self.describe_cell(row_index, column_index),
            f"the cell is not a number; write {expected}, or leave it empty or NA for no value",
        )


def convert_table(source: Any) -> SourceTable:
    """Convert a DataFrame, an Arrow table or a mapping of columns."""
    if isinstance(source, SourceTable):
        return source
    try:
        table = convert_to_arrow(source)
    except (pa.ArrowException, ValueError, TypeError, KeyError, RuntimeError) as error:
        raise TableError(
            f"the table cannot be read ({type(error).__name__}); expected columns of equal length "
            "that each hold numbers or text"
        ) from error
    return SourceTable(table.column_names, table.columns, np.arange(table.num_rows))


def read_parquet(content: bytes, max_cell_count: int) -> SourceTable:
    import pyarrow.parquet

    try:
        file = pyarrow.parquet.ParquetFile(pa.BufferReader(content))
        if file.metadata.num_rows * file.metadata.num_columns > max_cell_count:
            raise TableError(
                f"the table has more than {max_cell_count} cells, the limit; "
                "keep only the IDs and the findings"
            )
        table = file.read()
        table.validate(full=True)
        source = convert_table(restore_range_indexes(table))
        return replace(source, metadata_index_names=tuple(source.names[table.num_columns :]))
    except (pa.ArrowException, OSError, ValueError, TypeError, KeyError, OverflowError) as error:
        raise TableError("the Parquet file is truncated or damaged; write it again") from error
