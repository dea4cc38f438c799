"""Reading the image IDs and findings of a proxy set from an operator's table."""

import re
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from petrel.protocol.names import has_formula, is_unnamed, normalize_name
from petrel.protocol.proxy_set import MAX_FINDING_COUNT, MAX_IMAGE_COUNT
from petrel.tables.columns import PROBABILITY_PREFIX, Selection, select_columns
from petrel.tables.files import prefix_errors, read_table
from petrel.tables.id_columns import FILE_NAME, ID_NAME, check_id_header
from petrel.tables.options import IMAGE_ID_NAMES, ColumnOptions, TableError, TableSchema
from petrel.tables.remarks import (
    find_inner_note_rows,
    find_irregular_id_row,
    find_remark_row,
    find_summary_row,
)
from petrel.tables.source import CellError, SourceTable

SCHEMA = TableSchema(IMAGE_ID_NAMES, allows_short_rows=True)
MAX_FILE_SIZE = 2**31 - 1
MAX_NAME_LENGTH = 256
NAME_RULE = (
    f"expected 1 to {MAX_NAME_LENGTH} printable characters, with no =, +, - or @ at the start or "
    "after a semicolon, where a spreadsheet would read a formula"
)
METADATA_NAME = re.compile(
    r"(patient_?)?(sex|gender|age(_approx)?|id)|.+_u?id|fold|split|view(_position)?|index|comments?"
    r"|notes?"
)
"""Such a column can be empty or hold only 0 and 1, as a finding does."""


def read_proxy_table(
    path: Path,
    options: ColumnOptions,
    findings: Sequence[str] = (),
    allow_irregular_ids: bool = False,
) -> tuple[list[str], list[str]]:
    """Return the image IDs, and `findings` or else the other columns' names. Raises TableError."""
    with prefix_errors(path):
        table = read_table(path, SCHEMA, options, MAX_FILE_SIZE)
        selection = select_columns(table, SCHEMA, options, _find_id_column)
        image_ids = _read_image_ids(selection)
        if not allow_irregular_ids and (rows := find_inner_note_rows(image_ids)):
            cells = (f"{selection.table.describe_row(i)}: {image_ids[i][:40]!r}" for i in rows)
            raise TableError(
                f"{' and '.join(cells)} {'differ' if rows[1:] else 'differs'} in form from the "
                "other IDs. Delete each row that is a note; if every row is an image, pass "
                "--allow-irregular-ids"
            )
        if not findings:
            _check_finding_columns(selection)
            findings = [
                name if index in selection.renamed_columns else PROBABILITY_PREFIX.sub("", name)
                for index, name in selection.names.items()
            ]
        check_finding_names(findings)
        return image_ids, list(findings)


def _find_id_column(table: SourceTable, candidates: list[int]) -> int:
    """Accept only the first column after any row counter, if its name suggests IDs."""
    for index in candidates:
        if not is_unnamed(table.names[index]):
            check_id_header(table, index, SCHEMA)
            # With a digit, it is more probably the first ID of a file without a header.
            name = normalize_name(table.names[index])
            if ID_NAME.search(name) and not re.search(r"[\d.]", name):
                return index
            break
        if not pc.all(pc.match_substring_regex(table.get_text(index), r"^\d*$")).as_py():
            return index
    raise TableError(
        "no column is named 'image_id'; if the file has a header, give that name to the column of "
        "image IDs, and otherwise add a header line"
    )


def _check_finding_columns(selection: Selection) -> None:
    reasons = {
        index: reason
        for index in selection.names
        if index not in selection.renamed_columns
        and (reason := _describe_metadata(selection.table, index))
    }
    if reasons:
        raise TableError(
            f"the columns {selection.format_labels(list(reasons))} do not look like findings "
            f"({next(iter(reasons.values()))}); skip each with --ignore-column NAME, keep it with "
            "--column NAME=FINDING, or list the findings with --finding NAME"
        )


def _describe_metadata(table: SourceTable, column_index: int) -> str | None:
    """Return why the column is probably no finding."""
    name = table.names[column_index]
    if is_unnamed(name) or METADATA_NAME.fullmatch(normalize_name(name)):
        return f"{table.get_label(column_index)!r} is not the name of a finding"
    try:
        is_invalid = np.abs(table.parse_labels(column_index)) > 1
    except CellError as error:
        return f"{error.location} holds text"
    if not is_invalid.any():
        return None
    return f"{table.describe_cell(int(is_invalid.argmax()), column_index)} is outside [-1, 1]"


def check_finding_names(findings: Sequence[str]) -> None:
    if not 1 <= len(findings) <= MAX_FINDING_COUNT:
        raise TableError(
            f"the table has {len(findings)} finding columns; expected 1 to {MAX_FINDING_COUNT}, "
            "or list the findings with --finding NAME"
        )
    # Sites' files are matched to findings in any letter case.
    name_counts = Counter(name.casefold() for name in ["image_id", *findings])
    for finding in findings:
        if not is_valid_name(finding):
            raise TableError(f"a finding is named {finding[:40]!r}; {NAME_RULE}")
        if name_counts[finding.casefold()] > 1:
            raise TableError(f"the column name {finding!r} occurs more than once")


def _read_image_ids(selection: Selection) -> list[str]:
    table, id_column = selection.table, selection.id_column
    if table.row_count > MAX_IMAGE_COUNT:
        raise TableError(f"the table has more than the limit of {MAX_IMAGE_COUNT:,} images")
    image_ids: list[str] = table.get_text(id_column).to_pylist()

    def describe_id(row_index: int) -> str:
        label = table.get_label(id_column)
        return f"{table.describe_row(row_index)}: {label} {image_ids[row_index][:40]!r}"

    first_rows: dict[str, int] = {}
    for row_index, image_id in enumerate(image_ids):
        if not is_valid_name(image_id):
            raise TableError(f"{describe_id(row_index)} is invalid; {NAME_RULE}")
        if (first_row := first_rows.setdefault(image_id, row_index)) != row_index:
            raise TableError(
                f"{describe_id(row_index)} repeats {table.describe_row(first_row)}; keep one row "
                "per image, or select another column with --id-column"
            )
    if (row := find_remark_row(image_ids)) is not None:
        raise TableError(
            f"{describe_id(row)} looks like a total or a note, not an image; delete the row"
        )
    row = find_irregular_id_row(image_ids)
    if row is None:
        finding_columns = [
            index
            for index, name in selection.names.items()
            if table.is_scalar(index) and not METADATA_NAME.fullmatch(normalize_name(name))
        ]
        row = find_summary_row(table, finding_columns)
    if row is not None and not FILE_NAME.fullmatch(image_ids[row]):
        raise TableError(
            f"{describe_id(row)} differs from the other rows, so it is probably a total or a note, "
            "not an image; delete the row. An image with such a row must stand between others"
        )
    return image_ids


def is_valid_name(name: str) -> bool:
    return 0 < len(name) <= MAX_NAME_LENGTH and name.isprintable() and not has_formula(name)
