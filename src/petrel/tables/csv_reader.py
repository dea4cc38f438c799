"""Reading delimited text as spreadsheets and scripts save it.

Arrow parses the body. The `csv` module, which is slower but knows line numbers, finds the header,
evens out irregular rows and locates errors.
"""

import codecs
import csv
import io
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from petrel.protocol.names import normalize_name
from petrel.tables.columns import describe_other_header, find_value_name, strip_probability_prefix
from petrel.tables.id_columns import describe_missing_header, resembles_ids
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import LABEL_WORDS, SourceTable

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 30
MAX_HEADER_BYTES = 2**18
MAX_COLUMN_COUNT = 1024
LINE = re.compile(rb"([^\r\n]*)(?:\r*\n|\r|$)")
NUMBER = re.compile(r"[\d.,_e+]*")
FRACTION = re.compile(r"-?\d*[.,]\d+(e[+-]?\d+)?")
ENCODING_REMEDY = "the text is not UTF-8; save the file as CSV UTF-8, or convert it with iconv"


@dataclass(frozen=True)
class Record:
    """One row. A quoted cell can span several lines."""

    cells: list[str]
    delimiter: str
    line_number: int
    next_line_number: int
    next_offset: int


def read_csv(content: bytes, schema: TableSchema, options: ColumnOptions) -> SourceTable:
    header = _find_header(content, schema, options)
    if len(header.cells) > MAX_COLUMN_COUNT:
        raise TableError(
            f"line {header.line_number} has more than {MAX_COLUMN_COUNT} columns; if the table is "
            "transposed, write one row per image and one column per finding"
        )
    if header.next_offset == len(content):
        raise TableError("the file is empty below its header; expected one row per ID")
    _check_first_lines(content, header, schema)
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


def _read_records(
    content: bytes, delimiter: str, header: Record | None = None, *, is_strict: bool = False
) -> Iterator[Record]:
    """Yield the records after `header`, or else those that could be the header."""
    start = len(codecs.BOM_UTF8) if content.startswith(codecs.BOM_UTF8) else 0
    offset, stop = (header.next_offset, len(content)) if header else (start, MAX_HEADER_BYTES)
    line_number = next_line_number = header.next_line_number if header else 1

    def read_lines() -> Iterator[str]:
        nonlocal offset, next_line_number
        for line in LINE.finditer(content, offset, stop):
            if not line[0]:
                return
            try:
                text = line[1].decode()
            except UnicodeDecodeError:
                raise TableError(f"line {next_line_number}: {ENCODING_REMEDY}") from None
            offset, next_line_number = line.end(), next_line_number + 1
            yield text + "\n"

    reader = csv.reader(read_lines(), delimiter=delimiter, skipinitialspace=True, strict=is_strict)
    try:
        for cells in reader:
            yield Record(cells, delimiter, line_number, next_line_number, offset)
            line_number = next_line_number
    except csv.Error as error:
        if header:
            raise TableError(
                f"line {line_number}: a quoted cell is not closed properly ({error}); write a "
                'quote inside a quoted cell as ""'
            ) from None


def _find_line_number(content: bytes, header: Record, row_index: int) -> int:
    if content.find(b'"', header.next_offset) < 0:
        return header.next_line_number + row_index
    records = islice(_read_records(content, header.delimiter, header), row_index, None)
    return next((record.line_number for record in records), header.next_line_number + row_index)


def _even_out_rows(content: bytes, header: Record, schema: TableSchema) -> bytes:
    """Return the body with as many cells in each row as in `header`. Raises TableError."""
    column_count = len(header.cells)
    min_count = 0 if schema.allows_short_rows else _count_used_cells(header.cells)
    output = io.StringIO()
    writer = csv.writer(output, delimiter=header.delimiter)
    for record in _read_records(content, header.delimiter, header, is_strict=True):
        used_count = _count_used_cells(record.cells)
        if used_count > column_count or (used_count and len(record.cells) < min_count):
            raise TableError(_describe_irregular_row(content, header, record, schema))
        writer.writerow(record.cells[:used_count] + [""] * (column_count - used_count))
    return output.getvalue().encode()


def _describe_irregular_row(
    content: bytes, header: Record, record: Record, schema: TableSchema
) -> str:
    column_count = len(header.cells)
    header_keys = set(map(normalize_name, header.cells))
    if any(key in header_keys for key in map(normalize_name, record.cells) if not _is_number(key)):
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
    elif _count_used_cells(record.cells) > column_count:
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


def _is_number(key: str) -> bool:
    return NUMBER.fullmatch(key) is not None


def _check_first_lines(content: bytes, header: Record, schema: TableSchema) -> None:
    """Raise TableError if the delimiter is a space, or a row would be skipped as a title."""
    first_line = LINE.match(content, header.next_offset)
    words = first_line[1].decode(errors="replace").split() if first_line else []
    names = header.cells[0].replace('"', " ").split()
    if len(header.cells) == 1 and 1 < len(names) <= len(words):
        has_value = _is_number(words[-1].lstrip("-")) or words[-1].lower() in LABEL_WORDS
        has_id_name = normalize_name(names[0]) in schema.id_names
        has_value_name = find_value_name(names[-1], schema.value_names) is not None
        is_one_name = normalize_name(header.cells[0]) in schema.id_names
        if (has_value_name or (has_id_name and has_value)) and not is_one_name:
            raise TableError(
                f"line {header.line_number}: the columns are separated by spaces; separate them "
                "with commas, semicolons or tabs"
            )
    # A header with fractions is a row of a transposed table, which the caller reports.
    if header.line_number == 1 or any(map(FRACTION.fullmatch, header.cells)):
        return
    rows = islice(_read_records(content, header.delimiter, header), MAX_TITLE_LINE_COUNT)
    ids = [row.cells[0].strip() for row in rows if row.cells]
    for record in _read_records(content, header.delimiter):
        if record.line_number >= header.line_number:
            return
        used_count = 0 if record.cells[:1] == ["sep="] else _count_used_cells(record.cells)
        is_full = used_count >= _count_used_cells(header.cells)
        if used_count and (is_full or resembles_ids(record.cells[0].strip(), ids)):
            raise TableError(
                f"line {record.line_number} looks like a row, but the header is on line "
                f"{header.line_number}; move the header to line 1, and delete any title"
            )


def _count_used_cells(cells: list[str]) -> int:
    """Return the count without the blank cells at the end."""
    return next((count for count in range(len(cells), 0, -1) if cells[count - 1].strip()), 0)


def _find_header(content: bytes, schema: TableSchema, options: ColumnOptions) -> Record:
    """Return the first line and delimiter that give the most known names, then the most names."""
    if b"\0" in content[:64]:
        raise TableError(f"line 1: {ENCODING_REMEDY}")
    user_names = [*options.columns, *options.ignored_columns, options.id_column or ""]
    known_names = set(map(normalize_name, [*schema.id_names, *schema.value_names, *user_names]))

    def score_header(record: Record) -> tuple[int, int, int]:
        keys = [normalize_name(cell) for cell in record.cells[:MAX_COLUMN_COUNT]]
        known_count = sum(
            not known_names.isdisjoint([key, strip_probability_prefix(key)]) for key in keys if key
        )
        # The first cell tells nothing: a header may leave it empty, and a row starts with its ID.
        text_count = sum(not _is_number(key) for key in keys[1:])
        return known_count, text_count, -record.line_number

    candidates = [
        record
        for delimiter in DELIMITERS
        for record in islice(_read_records(content, delimiter), MAX_TITLE_LINE_COUNT + 1)
        if record.cells
    ]
    if not candidates:
        raise TableError("the file has no header line")
    header = max(candidates, key=score_header)
    # The user's names do not count here: they may be values that an earlier error has listed.
    schema_names = set(map(normalize_name, [*schema.id_names, *schema.value_names]))
    text_names = {name for name in schema_names if not _is_number(name)}
    if text_names.isdisjoint(map(strip_probability_prefix, header.cells)):
        other_names = [cell for cell in header.cells if normalize_name(cell) not in schema_names]
        first_lines = [record for record in candidates if record.line_number == 1]
        if any(map(FRACTION.fullmatch, other_names)) or any(map(_is_data_row, first_lines)):
            raise TableError(describe_missing_header(schema))
    return header


def _is_data_row(record: Record) -> bool:
    """Consecutive integers are the names that pandas gives the columns of an array."""
    values = [cell.strip() for cell in record.cells[1:] if cell.strip()]
    is_counter = values == [str(index) for index in range(len(values))]
    has_numbers = any(re.fullmatch(r"-?\d[\d.,e+-]*", value) for value in values)
    return has_numbers and not is_counter and bool(re.search(r"\d", record.cells[0]))
