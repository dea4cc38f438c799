"""Reading site names, and the findings that each is approved for, from an operator's table."""

import difflib
import logging
import re
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from petrel.protocol.admin_messages import Rosters, check_name
from petrel.protocol.errors import ApiError
from petrel.protocol.names import find_name, match_findings, normalize_name
from petrel.tables.columns import (
    REMARK,
    Selection,
    describe_unmapped_columns,
    format_names,
    map_findings,
    select_columns,
)
from petrel.tables.files import prefix_errors, read_table
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import LABEL_WORDS, SourceTable

LIST_COLUMN_NAME = "findings"
SCHEMA = TableSchema(
    ("name", "site", "site_name", "hospital_name"),
    [LIST_COLUMN_NAME],
    allows_short_rows=True,
)
MAX_FILE_SIZE = 2**26
APPROVALS = {"": False} | {word: value == "1" for word, value in LABEL_WORDS.items()}

logger = logging.getLogger(__name__)


def read_site_list(path: Path, findings: Sequence[str], options: ColumnOptions) -> Rosters:
    """Read the columns `name`, `name,findings` or `name,FINDING,...`. Raises TableError."""
    with prefix_errors(path):
        table = read_table(path, SCHEMA, options, MAX_FILE_SIZE)
        selection = select_columns(table, SCHEMA, options, _refuse_missing_names)
        table = selection.table
        cells = table.get_text(selection.id_column).to_pylist()
        site_names = [re.sub("[\xa0\t\r\n]+", " ", cell) for cell in cells]
        _check_site_names(table, site_names)
        return dict(zip(site_names, _read_rosters(selection, findings), strict=True))


def _refuse_missing_names(table: SourceTable, candidates: list[int]) -> int:
    raise TableError(
        "no column is named 'name'; add a header line with that name, or pass --id-column with "
        f"one of {format_names([table.get_label(index) for index in candidates])}"
    )


def _check_site_names(table: SourceTable, site_names: list[str]) -> None:
    first_rows: dict[str, int] = {}
    for row_index, name in enumerate(site_names):
        if REMARK.fullmatch(name):
            raise TableError(
                f"{table.describe_row(row_index)}: {name[:40]!r} looks like a total or a note, not "
                "a site; delete the row"
            )
        try:
            check_name(name)
        except ApiError as error:
            raise TableError(f"{table.describe_row(row_index)}: {error}") from error
        if (first_row := first_rows.setdefault(name.casefold(), row_index)) != row_index:
            raise TableError(
                f"{table.describe_row(row_index)}: the name {name!r} repeats "
                f"{table.describe_row(first_row)}; keep one row per site"
            )


def _read_rosters(selection: Selection, findings: Sequence[str]) -> list[list[str] | None]:
    table, row_indices = selection.table, range(selection.table.row_count)
    lists = {i: n for i, n in selection.names.items() if normalize_name(n) == LIST_COLUMN_NAME}
    if list_columns := map_findings(replace(selection, names=lists), [LIST_COLUMN_NAME])[0]:
        [column_index] = list_columns
        return [_parse_list(table, index, column_index, findings) for index in row_indices]
    finding_indices, other_columns = map_findings(selection, findings)
    if unmapped := [i for i in other_columns if _may_hold_approvals(table, i, findings)]:
        raise TableError(
            f"{describe_unmapped_columns(selection, unmapped, findings)}; for a column that lists "
            f"them, pass --column SOURCE={LIST_COLUMN_NAME}"
        )
    if other_columns:
        logger.warning("Ignored the columns %s.", selection.format_labels(other_columns))
    if not finding_indices:
        return [None] * table.row_count
    approvals = {
        findings[finding_indices[index]]: _parse_approvals(table, index)
        for index in sorted(finding_indices, key=finding_indices.__getitem__)
    }
    return [[name for name, flags in approvals.items() if flags[index]] for index in row_indices]


def _may_hold_approvals(table: SourceTable, column_index: int, findings: Sequence[str]) -> bool:
    """Ignoring such a column could approve a site for more or fewer findings than intended."""
    name = normalize_name(table.names[column_index])
    if difflib.get_close_matches(name, map(normalize_name, [*findings, LIST_COLUMN_NAME]), 1, 0.8):
        return True
    cells = {cell.casefold() for cell in table.get_text(column_index).to_pylist()} - {""}
    items = {item for cell in cells for item in _split_list(cell, findings)}
    has_finding = any(find_name(item, findings) is not None for item in items)
    return has_finding or (bool(cells) and cells <= APPROVALS.keys())


def _split_list(cell: str, findings: Sequence[str]) -> list[str]:
    separators = "[;|\n]" if any("," in finding for finding in findings) else "[;|\n,]"
    return [item.strip() for item in re.split(separators, cell) if item.strip()]


def _parse_list(
    table: SourceTable, row_index: int, column_index: int, findings: Sequence[str]
) -> list[str] | None:
    cell = table.columns[column_index][row_index].as_py() or ""
    names = list(map(str, cell)) if isinstance(cell, list) else _split_list(str(cell), findings)
    if not names:
        raise TableError(
            f"{table.describe_row(row_index)}: findings is empty; expected names separated by ; "
            "or * for all"
        )
    try:
        return None if names == ["*"] else match_findings(names, findings)
    except ApiError as error:
        raise TableError(f"{table.describe_row(row_index)}: {error}") from error


def _parse_approvals(table: SourceTable, column_index: int) -> list[bool]:
    cells = table.get_text(column_index).to_pylist()
    for row_index, cell in enumerate(cells):
        if cell.casefold() not in APPROVALS:
            raise TableError(
                f"{table.describe_cell(row_index, column_index)}: the cell is {cell[:40]!r}; "
                "expected yes, no, 1 or 0"
            )
    return [APPROVALS[cell.casefold()] for cell in cells]
