"""Finding the header of delimited text, and its delimiter."""

import re
from itertools import islice

from petrel.protocol.names import normalize_name
from petrel.tables.columns import find_value_name, strip_probability_prefix
from petrel.tables.csv_records import ENCODING_REMEDY, LINE, Record, count_used_cells, read_records
from petrel.tables.id_columns import describe_missing_header, resembles_ids
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import LABEL_WORDS

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 30
MAX_COLUMN_COUNT = 1024
NUMBER = re.compile(r"[\d.,_e+]*")
FRACTION = re.compile(r"-?\d*[.,]\d+(e[+-]?\d+)?")


def find_header(content: bytes, schema: TableSchema, options: ColumnOptions) -> Record:
    """Return the first line and delimiter that give the most known names, then the most names.

    A row's cells can be names of classes, so a line that also names the ID column comes first.
    """
    if b"\0" in content[:64]:
        raise TableError(f"line 1: {ENCODING_REMEDY}")
    user_names = [*options.columns, *options.ignored_columns, options.id_column or ""]
    known_names = set(map(normalize_name, [*schema.id_names, *schema.value_names, *user_names]))
    id_names = set(map(normalize_name, [*schema.id_names, options.id_column or ""])) - {""}

    def score_header(record: Record) -> tuple[bool, int, int, int]:
        keys = [normalize_name(cell) for cell in record.cells[:MAX_COLUMN_COUNT]]
        known_count = sum(
            not known_names.isdisjoint([key, strip_probability_prefix(key)]) for key in keys if key
        )
        # The first cell tells nothing: a header may leave it empty, and a row starts with its ID.
        text_count = sum(not is_number(key) for key in keys[1:])
        has_id_and_values = known_count > 1 and not id_names.isdisjoint(keys)
        return has_id_and_values, known_count, text_count, -record.line_number

    candidates = [
        record
        for delimiter in DELIMITERS
        for record in islice(read_records(content, delimiter), MAX_TITLE_LINE_COUNT + 1)
        if record.cells
    ]
    if not candidates:
        raise TableError("the file has no header line")
    header = max(candidates, key=score_header)
    # The user's names do not count here: they may be values that an earlier error has listed.
    schema_names = set(map(normalize_name, [*schema.id_names, *schema.value_names]))
    text_names = {name for name in schema_names if not is_number(name)}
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


def is_number(key: str) -> bool:
    return NUMBER.fullmatch(key) is not None


def check_first_lines(content: bytes, header: Record, schema: TableSchema) -> None:
    """Raise TableError if the delimiter is a space, or a row would be skipped as a title."""
    first_line = LINE.match(content, header.next_offset)
    words = first_line[1].decode(errors="replace").split() if first_line else []
    names = header.cells[0].replace('"', " ").split()
    if len(header.cells) == 1 and 1 < len(names) <= len(words):
        has_value = is_number(words[-1].lstrip("-")) or words[-1].lower() in LABEL_WORDS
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
    rows = islice(read_records(content, header.delimiter, header), MAX_TITLE_LINE_COUNT)
    ids = [row.cells[0].strip() for row in rows if row.cells]
    for record in read_records(content, header.delimiter):
        if record.line_number >= header.line_number:
            return
        used_count = 0 if record.cells[:1] == ["sep="] else count_used_cells(record.cells)
        is_full = used_count >= count_used_cells(header.cells)
        if used_count and (is_full or resembles_ids(record.cells[0].strip(), ids)):
            raise TableError(
                f"line {record.line_number} looks like a row, but the header is on line "
                f"{header.line_number}; move the header to line 1, and delete any title"
            )
