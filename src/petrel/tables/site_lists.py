"""Reading site names, and the findings that each is approved for, from an operator's table."""

import difflib
import logging
import re
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from petrel.protocol.errors import ApiError
from petrel.protocol.names import fold_name, match_findings, normalize_name
from petrel.protocol.operator.fields import check_name
from petrel.protocol.operator.sites import Rosters
from petrel.tables.columns import (
    Selection,
    find_value_name,
    format_names,
    map_findings,
    select_columns,
)
from petrel.tables.files import prefix_errors, read_table
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.remarks import (
    find_detached_row,
    find_irregular_name_row,
    find_remark_row,
    find_summary_row,
)
from petrel.tables.source import LABEL_WORDS, SourceTable

LIST_COLUMN_NAME = "findings"
SCHEMA = TableSchema(
    ("name", "site", "site_name", "hospital_name"),
    [LIST_COLUMN_NAME],
    allows_short_rows=True,
)
MAX_FILE_SIZE = 2**26
APPROVALS = {"": False} | {word: value == "1" for word, value in LABEL_WORDS.items()}
APPROVAL_NAME = re.compile("(?i)finding|approv|allow|permit|exclu|except|deni|deny|restrict")
CONTACT_NAME = re.compile(
    r"((site|hospital|contact)_)?(city|town|region|state|country|address|location|zip|postcode"
    r"|contact|person|e_?mail|phone|time_?zone|id|code|number)"
)
"""The only columns that are ignored unasked in a table that approves every finding."""

logger = logging.getLogger(__name__)


def read_site_list(path: Path, findings: Sequence[str], options: ColumnOptions) -> Rosters:
    """Read the columns `name`, `name,findings` or `name,FINDING,...`. Raises TableError."""
    with prefix_errors(path):
        table = read_table(path, SCHEMA, options, MAX_FILE_SIZE)
        selection = select_columns(table, SCHEMA, options, _refuse_missing_names)
        table = selection.table
        cells = table.get_text(selection.id_column).to_pylist()
        site_names = [re.sub("[\xa0\t\r\n]+", " ", cell) for cell in cells]
        _check_last_rows(selection, site_names, findings)
        _check_site_names(table, site_names)
        return dict(zip(site_names, _read_rosters(selection, findings), strict=True))


def _refuse_missing_names(table: SourceTable, candidates: list[int]) -> int:
    raise TableError(
        "no column is named 'name'; if the file has a header, give that name to the column of site "
        "names, and otherwise add a header line"
    )


def _check_last_rows(selection: Selection, site_names: list[str], findings: Sequence[str]) -> None:
    table = selection.table
    columns = [index for index in selection.names if table.is_scalar(index)]
    flag_columns = [i for i in columns if find_value_name(selection.names[i], findings) is not None]
    is_last_row_empty = all(table.find_empty_cells(index)[-1] for index in columns)
    for row_index in (
        find_remark_row(site_names),
        find_summary_row(table, flag_columns),
        find_detached_row(table, columns) if columns == list(selection.names) else None,
        table.row_count - 1 if flag_columns and is_last_row_empty else None,
    ):
        if row_index is not None:
            raise TableError(
                f"{table.describe_row(row_index)}: {site_names[row_index][:40]!r} looks like a "
                "total or a note, not a site; delete the row. A site's row must follow the others "
                "directly, and be filled in as they are"
            )
    if is_last_row_empty and (row_index := find_irregular_name_row(site_names)) is not None:
        raise TableError(
            f"{table.describe_row(row_index)}: {site_names[row_index][:40]!r} differs in form from "
            "all names above it. Delete the row if it is a note and not a site; otherwise move it "
            "between other sites"
        )


def _check_site_names(table: SourceTable, site_names: list[str]) -> None:
    first_rows: dict[str, int] = {}
    for row_index, name in enumerate(site_names):
        try:
            check_name(name)
        except ApiError as error:
            raise TableError(f"{table.describe_row(row_index)}: {error}") from error
        if (first_row := first_rows.setdefault(fold_name(name), row_index)) != row_index:
            raise TableError(
                f"{table.describe_row(row_index)}: the name {name!r} repeats "
                f"{table.describe_row(first_row)}; keep one row per site"
            )


def _read_rosters(selection: Selection, findings: Sequence[str]) -> list[list[str] | None]:
    table, row_indices = selection.table, range(selection.table.row_count)
    lists = {i: n for i, n in selection.names.items() if normalize_name(n) == LIST_COLUMN_NAME}
    list_columns = map_findings(replace(selection, names=lists), [LIST_COLUMN_NAME])[0]
    others = {index: name for index, name in selection.names.items() if index not in lists}
    finding_indices, other_columns = map_findings(replace(selection, names=others), findings)
    _check_unread_columns(selection, other_columns, findings, bool(lists or finding_indices))
    approvals = {
        findings[finding_indices[index]]: _parse_approvals(table, index)
        for index in sorted(finding_indices, key=finding_indices.__getitem__)
    }
    rosters: list[list[str] | None] = [None] * table.row_count
    if list_columns:
        [column_index] = list_columns
        rosters = [_parse_list(table, index, column_index, findings) for index in row_indices]
    elif approvals:
        rosters = [[name for name, flags in approvals.items() if flags[i]] for i in row_indices]
    for index, finding_index in finding_indices.items():
        finding = findings[finding_index]
        _check_agreement(table, rosters, index, finding, dict(enumerate(approvals[finding])))
    for index in selection.ignored_columns:
        if (similar := _find_similar_name(table.names[index], findings)) is not None:
            cells = table.get_text(index).to_pylist()
            denials = [i for i in row_indices if cells[i] and APPROVALS.get(cells[i].lower()) == 0]
            _check_agreement(table, rosters, index, similar, dict.fromkeys(denials, False))
    if other_columns:
        logger.warning("Ignored the columns %s.", selection.format_labels(other_columns))
    return rosters


def _check_agreement(
    table: SourceTable,
    rosters: list[list[str] | None],
    column_index: int,
    finding: str,
    approvals_by_row: dict[int, bool],
) -> None:
    for row_index, is_approved in approvals_by_row.items():
        roster = rosters[row_index]
        if (roster is None or finding in roster) != is_approved:
            raise TableError(
                f"{table.describe_cell(row_index, column_index)}: the cell "
                f"{'approves' if is_approved else 'denies'} {finding!r}, and another column of the "
                "row says the opposite; correct the row so that they agree"
            )


def _check_unread_columns(
    selection: Selection, other_columns: list[int], findings: Sequence[str], has_approvals: bool
) -> None:
    """Raise TableError if leaving a column unread could approve a site for too much."""
    table = selection.table
    mapping_remedy = (
        f"--column SOURCE={LIST_COLUMN_NAME} reads a column that lists the approved findings, and "
        f"--column SOURCE=FINDING one with yes or no. The findings are {format_names(findings)}"
    )
    suspect_columns = other_columns if has_approvals else other_columns + selection.ignored_columns
    if unmapped := [i for i in suspect_columns if _may_hold_approvals(table, i, findings)]:
        remedy = (
            "skip a column that restricts no site with --ignore-column"
            if has_approvals
            else f"if they restrict no site, add a column {LIST_COLUMN_NAME!r} with * in each row"
        )
        raise TableError(
            f"the unmapped columns {selection.format_labels(unmapped)} could hold approvals; "
            f"{remedy}. {mapping_remedy}"
        )
    unknown = [
        i for i in other_columns if not CONTACT_NAME.fullmatch(normalize_name(table.names[i]))
    ]
    if unknown and not has_approvals:
        raise TableError(
            f"the columns {selection.format_labels(unknown)} are unmapped, so every site would be "
            f"approved for every finding; if that is right, add a column {LIST_COLUMN_NAME!r} "
            f"with * in each row. {mapping_remedy}"
        )


def _find_similar_name(name: str, candidates: Sequence[str]) -> str | None:
    keys = {normalize_name(candidate): candidate for candidate in candidates}
    matches = difflib.get_close_matches(normalize_name(name), keys, 1, 0.8)
    return keys[matches[0]] if matches else None


def _may_hold_approvals(table: SourceTable, column_index: int, findings: Sequence[str]) -> bool:
    """Whether the column has only yes and no, or its name or a cell mentions a finding."""
    name = table.names[column_index]
    if CONTACT_NAME.fullmatch(normalize_name(name)):
        return False
    if _find_similar_name(name, [*findings, LIST_COLUMN_NAME]) or APPROVAL_NAME.search(name):
        return True
    cells = {str(cell).strip().casefold() for cell in table.columns[column_index].to_pylist()}
    cells -= {"", "none"}
    words = "_".join(re.findall(r"[^\W_]+", normalize_name(" ".join([name, *cells]))))
    keys = ("_".join(re.findall(r"[^\W_]+", normalize_name(finding))) for finding in findings)
    has_finding = any(f"_{key}_" in f"_{words}_" for key in keys if not key.isdecimal())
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
            "or * for all. Delete the row if it is a note"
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
