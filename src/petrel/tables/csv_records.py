"""Splitting delimited text into records that know their line numbers."""

import codecs
import csv
import re
from collections.abc import Iterator
from dataclasses import dataclass

from petrel.tables.options import TableError

MAX_HEADER_BYTES = 2**18
LINE = re.compile(rb"([^\r\n]*)(?:\r*\n|\r|$)")
ENCODING_REMEDY = "the text is not UTF-8; save the file as CSV UTF-8, or convert it with iconv"


@dataclass(frozen=True)
class Record:
    """One row. A quoted cell can span several lines."""

    cells: list[str]
    delimiter: str
    line_number: int
    next_line_number: int
    next_offset: int


def read_records(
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


def count_used_cells(cells: list[str]) -> int:
    """Return the count without the blank cells at the end."""
    return next((count for count in range(len(cells), 0, -1) if cells[count - 1].strip()), 0)
