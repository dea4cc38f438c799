"""Reading delimited text as spreadsheets and scripts save it.

Arrow parses the body. The `csv` module, which is slower but knows line numbers, finds the header,
evens out irregular rows and locates errors.
"""

import codecs
import csv
import io
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from petrel.protocol.names import normalize_name
from petrel.tables.columns import describe_other_header, find_value_name
from petrel.tables.csv_header import MAX_COLUMN_COUNT, check_first_lines, find_header, is_number
from petrel.tables.csv_records import MAX_HEADER_BYTES, Record, count_used_cells, read_records
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import SourceTable


def read_csv(content: bytes, schema: TableSchema, options: ColumnOptions) -> SourceTable:
    # Each part of a concatenated file can begin with a byte order mark, which hides a quote.
    while 2 * codecs.BOM_UTF8 in content:
        content = content.replace(2 * codecs.BOM_UTF8, codecs.BOM_UTF8)
    for line_end in (b"\n", b"\r"):
        content = content.replace(line_end + codecs.BOM_UTF8, line_end)
    header = find_header(content, schema, options)
    if len(header.cells) > MAX_COLUMN_COUNT:
        raise TableError(
            f"line {header.line_number} has more than {MAX_COLUMN_COUNT} columns; if the table is "
            "transposed, write one row per image and one column per finding"
        )
    if header.next_offset == len(content):
        raise TableError("the file is empty below its header; expected one row per ID")
    check_first_lines(content, header, schema)
    names = [" ".join(cell.strip().splitlines()) for cell in header.cells]
    body = pa.py_buffer(content)[header.next_offset :]
    table = _parse_plain_body(body, header, names, schema)
    if table is None:
        table = _parse_body(body, header)
    # Arrow keeps quotes that follow a space, and reads all after an unclosed quote as one cell.
    has_padded_quotes = f'{header.delimiter} "'.encode() in content[:MAX_HEADER_BYTES]
    if table is None or has_padded_quotes or _has_line_break(table.columns[-1][-1:]):
        table = _parse_body(pa.py_buffer(_even_out_rows(content, header, schema)), header)
    if table is None:
        raise TableError("a row is longer than 1 MiB; keep only the IDs and the findings")
    return SourceTable(
        names,
        table.columns,
        np.arange(table.num_rows),
        partial(_find_line_number, content, header),
        may_be_truncated=not content.endswith((b"\n", b"\r")),
    )


def _parse_plain_body(body: Any, header: Record, names: list[str], schema: TableSchema) -> Any:
    """Return None unless the values are plain numbers, and no cell spans lines.

    Then Arrow needs no serial scan for quotes, and never stores the values as text.
    """
    numeric_columns = [
        index
        for index, name in enumerate(names)
        if schema.has_numeric_values and find_value_name(name, schema.value_names) is not None
    ]
    table = _parse_body(body, header, numeric_columns, has_multiline_cells=False)
    return None if table is None or any(map(_has_line_break, table.columns)) else table


def _has_line_break(column: Any) -> bool:
    is_text = column.type == pa.string()
    return is_text and bool(pc.any(pc.match_substring_regex(column, "[\r\n]")).as_py())


def _parse_body(
    body: Any,
    header: Record,
    numeric_columns: Collection[int] = (),
    *,
    has_multiline_cells: bool = True,
) -> Any:
    """Return None if a row is irregular or not UTF-8, or a numeric column has other text."""
    types = {
        str(index): pa.float32() if index in numeric_columns else pa.string()
        for index in range(len(header.cells))
    }
    with suppress(pa.ArrowInvalid):
        return pyarrow.csv.read_csv(
            pa.BufferReader(body),
            pyarrow.csv.ReadOptions(column_names=list(types)),
            pyarrow.csv.ParseOptions(
                delimiter=header.delimiter,
                ignore_empty_lines=False,
                newlines_in_values=has_multiline_cells,
            ),
            pyarrow.csv.ConvertOptions(column_types=types, null_values=["", "NA"]),
        )
    return None


def _find_line_number(content: bytes, header: Record, row_index: int) -> int:
    if content.find(b'"', header.next_offset) < 0:
        return header.next_line_number + row_index
    records = islice(read_records(content, header.delimiter, header), row_index, None)
    return next((record.line_number for record in records), header.next_line_number + row_index)


def _even_out_rows(content: bytes, header: Record, schema: TableSchema) -> bytes:
    """Return the body with as many cells in each row as in `header`. Raises TableError."""
    column_count = len(header.cells)
    min_count = 0 if schema.allows_short_rows else count_used_cells(header.cells)
    output = io.StringIO()
    writer = csv.writer(output, delimiter=header.delimiter)
    for record in read_records(content, header.delimiter, header, is_strict=True):
        used_count = count_used_cells(record.cells)
        if used_count > column_count or (used_count and len(record.cells) < min_count):
            raise TableError(_describe_irregular_row(content, header, record, schema))
        writer.writerow(record.cells[:used_count] + [""] * (column_count - used_count))
    return output.getvalue().encode()


def _describe_irregular_row(
    content: bytes, header: Record, record: Record, schema: TableSchema
) -> str:
    column_count = len(header.cells)
    header_keys = set(map(normalize_name, header.cells))
    if any(key in header_keys for key in map(normalize_name, record.cells) if not is_number(key)):
        return describe_other_header(f"line {record.line_number}")
    is_first_row_longer = (
        record.line_number == header.next_line_number and len(record.cells) == column_count + 1
    )
    is_quoted = (
        content.startswith(b'"', header.next_offset) and header.delimiter not in (record.cells[0])
    )
    if is_first_row_longer and (is_quoted or header_keys.isdisjoint(schema.id_names)):
        remedy = (
            "the first column has no name, as R's write.table saves row names. Put the IDs in a "
            f"column {schema.id_names[0]!r}, and write the table with row.names = FALSE"
        )
    elif count_used_cells(record.cells) > column_count:
        remedy = (
            f"quote each cell that contains {header.delimiter!r}, and with decimal commas, "
            "separate the columns with semicolons"
        )
    else:
        remedy = "the file may be truncated, so write it again; delete a row that is a note"
    return (
        f"line {record.line_number} has {len(record.cells)} columns, but the header on "
        f"line {header.line_number} has {column_count}; {remedy}"
    )
