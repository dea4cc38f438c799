"""The CSV file of `--from-csv`: site names and the findings that each is approved for."""

import re
from collections.abc import Sequence
from pathlib import Path

from petrel.protocol.admin_messages import check_name
from petrel.protocol.csv_rows import TableError, read_csv_rows
from petrel.protocol.errors import ApiError
from petrel.protocol.names import find_name

Rosters = dict[str, list[str] | None]
"""By site name; None approves every finding."""

APPROVALS = {
    **dict.fromkeys(["1", "1.0", "x", "y", "yes", "true"], True),
    **dict.fromkeys(["0", "0.0", "", "n", "no", "false"], False),
}


def read_site_table(path: Path, findings: Sequence[str]) -> Rosters:
    """Read the columns `name`, `name,findings` or `name,FINDING,...`. Raises TableError."""
    rows = read_csv_rows(path, "name", "site")
    columns = [cell.strip() for cell in next(rows)[1][1:]]
    while columns and not columns[-1]:
        columns.pop()
    rosters: Rosters = {}
    line_numbers: dict[str, int] = {}
    for line_number, cells in rows:
        name, *values = (cell.strip() for cell in cells)
        try:
            check_name(name)
            if line_numbers.setdefault(name.casefold(), line_number) != line_number:
                raise TableError(f"the name {name!r} repeats line {line_numbers[name.casefold()]}")
            rosters[name] = _parse_row(columns, values, findings)
        except (ApiError, TableError) as error:
            raise TableError(f"{path}, line {line_number}: {error}") from error
    if not rosters:
        raise TableError(f"{path} has no rows after its header; expected one row per site")
    return rosters


def match_findings(names: Sequence[str], findings: Sequence[str]) -> list[str]:
    """Return the named findings in the proxy set's order and spelling. Raises TableError."""
    return [findings[i] for i in sorted({_find_finding(name, findings) for name in names})]


def _find_finding(name: str, findings: Sequence[str]) -> int:
    if (index := find_name(name, findings)) is None:
        raise TableError(f"unknown finding {name!r}; expected one of {', '.join(findings)}")
    return index


def _parse_row(columns: list[str], values: list[str], findings: Sequence[str]) -> list[str] | None:
    if any(values[len(columns) :]):
        raise TableError("the row has more cells than the header; quote a list of findings")
    cells = dict(zip(map(str.casefold, columns), values + [""] * len(columns), strict=False))
    if len(cells) < len(columns):
        raise TableError("the header repeats a column name")
    if not columns or cells.get("findings") == "*":
        return None
    if "findings" in cells:
        names = [name.strip() for name in re.split("[;|]", cells["findings"]) if name.strip()]
        if not names:
            raise TableError("findings is empty; expected names separated by ; or * for all")
        return match_findings(names, findings)
    if len(match_findings(columns, findings)) < len(columns):
        raise TableError("the header repeats a finding")
    for column in columns:
        if (value := cells[column.casefold()]).casefold() not in APPROVALS:
            raise TableError(f"the column {column} has {value!r}; expected yes, no, 1 or 0")
    approved = [column for column in columns if APPROVALS[cells[column.casefold()].casefold()]]
    return match_findings(approved, findings)
