"""Reading delimited text as spreadsheets and scripts save it. Every cell is kept as text."""

import codecs
import csv
import re
from dataclasses import dataclass
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv

from petrel.client.errors import PredictionError
from petrel.client.predictions.arrow import SourceTable
from petrel.client.predictions.names import ID_COLUMN_NAMES, PROBABILITY_PREFIX
from petrel.client.predictions.options import ReadOptions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.names import normalize_name

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 30
MAX_HEADER_BYTES = 2**18
MAX_COLUMN_COUNT = 1024
LINE = re.compile(rb"([^\r\n]*)(?:\r*\n|\r|$)")
ENCODING_REMEDY = "the file is not UTF-8 text; save it as CSV UTF-8, .npy, .npz or Parquet"


@dataclass(frozen=True)
class Header:
    line_number: int
    end_offset: int
    delimiter: str
    names: list[str]


def read_csv(content: bytes, proxy_set: ProxySet, options: ReadOptions) -> SourceTable:
    header = _find_header(content, proxy_set, options)
    if len(header.names) > MAX_COLUMN_COUNT:
        raise PredictionError(
            f"line {header.line_number} has more than {MAX_COLUMN_COUNT} columns; if the table is "
            "transposed, write one row per image and one column per finding"
        )
    if header.end_offset == len(content):
        raise PredictionError("the file is empty below its header; check the job that writes it")
    irregular_rows = []

    def handle_irregular_row(row: Any) -> str:
        irregular_rows.append(row)
        return "error" if row.text.strip(f' \t"{header.delimiter}') else "skip"

    keys = [str(index) for index in range(len(header.names))]

    def parse_rows(use_threads: bool) -> Any:
        return pyarrow.csv.read_csv(
            pa.BufferReader(pa.py_buffer(content)[header.end_offset :]),
            pyarrow.csv.ReadOptions(column_names=keys, use_threads=use_threads),
            pyarrow.csv.ParseOptions(
                delimiter=header.delimiter,
                ignore_empty_lines=False,
                invalid_row_handler=None if use_threads else handle_irregular_row,
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(keys, pa.string())),
        )

    try:
        try:
            table = parse_rows(use_threads=True)
        except pa.ArrowInvalid:
            # Only the serial reader reports the number of an irregular row.
            table = parse_rows(use_threads=False)
    except pa.ArrowInvalid as error:
        # Arrow's message quotes the row, so it is not passed on.
        if "UTF8" in str(error) or not irregular_rows:
            raise PredictionError(ENCODING_REMEDY) from None
        row = irregular_rows[-1]
        remedy = (
            "the file may be truncated, so write it again"
            if row.actual_columns < row.expected_columns
            else "with decimal commas, separate the columns with semicolons"
        )
        raise PredictionError(
            f"line {header.line_number + row.number} has {row.actual_columns} columns, but the "
            f"header on line {header.line_number} has {row.expected_columns}; {remedy}"
        ) from None
    row_numbers = np.arange(1, table.num_rows + len(irregular_rows) + 1) + header.line_number
    row_numbers = np.delete(row_numbers, [row.number - 1 for row in irregular_rows])
    may_be_truncated = not content.endswith((b"\n", b"\r"))
    return SourceTable(header.names, table.columns, row_numbers, "line", may_be_truncated)


def _find_header(content: bytes, proxy_set: ProxySet, options: ReadOptions) -> Header:
    """Return the first line and delimiter that give the most known names, then the most cells."""
    known_names = {*proxy_set.findings, *options.columns, *ID_COLUMN_NAMES}
    known_names = set(map(normalize_name, known_names))
    start = len(codecs.BOM_UTF8) if content.startswith(codecs.BOM_UTF8) else 0
    lines = islice(LINE.finditer(content, start, MAX_HEADER_BYTES), MAX_TITLE_LINE_COUNT + 1)
    candidates = []
    for line_number, line in enumerate(lines, start=1):
        for delimiter in DELIMITERS:
            try:
                cells = next(csv.reader([line[1].decode()[: 2**16]], delimiter=delimiter))
            except (UnicodeDecodeError, csv.Error):
                raise PredictionError(f"line {line_number}: {ENCODING_REMEDY}") from None
            names = [cell.strip().strip('"') for cell in cells]
            candidates.append(Header(line_number, line.end(), delimiter, names))

    def score_header(header: Header) -> tuple[int, int]:
        keys = [normalize_name(name) for name in header.names[:MAX_COLUMN_COUNT] if name]
        known_count = sum(
            not known_names.isdisjoint([key, PROBABILITY_PREFIX.sub("", key)]) for key in keys
        )
        # A row of a transposed table starts with one finding, and has only numbers after it.
        text_count = sum(re.fullmatch(r"[\d.,_e+]*", key) is None for key in keys)
        return known_count, text_count

    return max(candidates, key=score_header)
