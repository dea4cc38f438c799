"""Recognizing columns that only seem to identify the rows."""

import re
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from petrel.protocol.names import is_unnamed, normalize_name
from petrel.tables.options import TableError, TableSchema
from petrel.tables.source import SourceTable

SAMPLE_ROW_COUNT = 1000
TEMPLATE_ID_NAME = "image_id"
ID_NAME = re.compile(r"^id_|id$|name$|path$|image|img|file")
IMAGE_EXTENSION = r"\.(png|jpe?g|dcm|dicom|tiff?|bmp|gif|webp|npy|nii(\.gz)?)$"
FILE_NAME = re.compile(f"(?i).+{IMAGE_EXTENSION}")
NUMBER_RUN = re.compile(r"[\da-fA-F]*\d[\da-fA-F]*")
METADATA_INDEX_PROBLEM = "exists only as pandas metadata, which a sort in Arrow leaves unchanged"


def sample_cells(table: SourceTable, column_index: int) -> pa.Array:
    """Return the first cells of a column as text, without empty cells and repeated headers."""
    cells = table.get_text(column_index, SAMPLE_ROW_COUNT)
    return cells.filter(pc.invert(pc.is_in(cells, pa.array(["", table.names[column_index]]))))


def is_row_counter(table: SourceTable, column_index: int) -> bool:
    """Whether the column counts from 0, as pandas does, or from 1, as R and spreadsheets do."""
    cells = sample_cells(table, column_index).to_pylist()
    start = int(cells[:1] == ["1"])
    return bool(cells) and cells == list(map(str, np.arange(start, start + len(cells))))


def resembles_ids(text: str, ids: Sequence[str]) -> bool:
    """Whether `text` is an image's file name, or differs from one of `ids` only in its numbers."""
    pattern = NUMBER_RUN.sub("0", text)
    is_numbered = "0" in pattern and any(NUMBER_RUN.sub("0", other) == pattern for other in ids)
    return is_numbered or FILE_NAME.fullmatch(text) is not None


def describe_missing_header(schema: TableSchema) -> str:
    example = ",".join([schema.id_names[0], *(schema.value_names or ["FINDING", "..."])])
    return (
        "line 1 holds values, so the file has no header; name the columns in a new first line "
        f"such as {example}"
    )


def check_id_header(table: SourceTable, id_column: int, schema: TableSchema) -> None:
    """Raise TableError if the name of a text file's ID column is really its first ID."""
    name = table.names[id_column]
    if table.find_line_number is None or is_unnamed(name):
        return
    if resembles_ids(name, sample_cells(table, id_column).to_pylist()):
        raise TableError(describe_missing_header(schema))


def check_other_id_columns(
    table: SourceTable,
    id_column: int,
    other_columns: Sequence[int],
    ignored_columns: Sequence[int],
    schema: TableSchema,
) -> None:
    """Raise TableError unless `id_column` is clearly the one that identifies the rows.

    An ignored column counts only against a row counter, which any table can have.
    """
    if normalize_name(table.names[id_column]) == TEMPLATE_ID_NAME:
        return
    is_counter = is_row_counter(table, id_column)
    for index in [*other_columns, *ignored_columns]:
        name = normalize_name(table.names[index])
        is_customary = name in schema.id_names
        if is_counter:
            is_candidate = is_customary or ID_NAME.search(name) or _has_file_names(table, index)
            if is_candidate and not is_row_counter(table, index):
                raise TableError(describe_two_id_columns(table, id_column, index))
        elif is_customary and index in other_columns:
            raise TableError(describe_two_id_columns(table, id_column, index))


def describe_metadata_indices(table: SourceTable, *column_indices: int) -> str:
    """Return a clause for each such column. --id-column overrides that check too."""
    return "".join(
        f"; column {table.get_label(index)!r} also {METADATA_INDEX_PROBLEM}"
        for index in column_indices
        if table.names[index] in table.metadata_index_names
    )


def describe_two_id_columns(table: SourceTable, first_column: int, second_column: int) -> str:
    first, second = map(table.get_label, (first_column, second_column))
    problem = f"columns {first!r} and {second!r} could both identify the rows"
    counters = [index for index in (first_column, second_column) if is_row_counter(table, index)]
    suffix = describe_metadata_indices(table, first_column, second_column)
    if len(counters) != 1:
        return (
            f"{problem}{', and both seem to count them' if counters else ''}; select one with "
            f"--id-column, and skip the other with --ignore-column{suffix}"
        )
    counter, other = (first, second) if counters == [first_column] else (second, first)
    return (
        f"{problem}, and {counter!r} seems to count them; if so, pass --id-column {other!r} "
        f"--ignore-column {counter!r}{suffix}"
    )


def _has_file_names(table: SourceTable, column_index: int) -> bool:
    cells = table.columns[column_index][:1].to_pylist()
    return FILE_NAME.fullmatch(str(cells[0])) is not None
