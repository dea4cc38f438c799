"""Applying the column options, finding the ID column, and dropping what holds no data."""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from petrel.protocol.names import find_name, is_unnamed, normalize_name
from petrel.tables.id_columns import check_id_header, check_other_id_columns
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import SourceTable

PROBABILITY_PREFIX = re.compile(r"(?i)^(prob|proba|probability)_")
MAX_LISTED_NAME_COUNT = 30

IdColumnFinder = Callable[[SourceTable, list[int]], int]
"""Selects one of the candidates if none has a customary name, or raises TableError."""


@dataclass(frozen=True)
class Selection:
    """`table` has no empty rows or repeated headers."""

    table: SourceTable
    id_column: int
    names: dict[int, str]
    """The name to read each other column as, without the ignored and the filler columns."""
    renamed_columns: set[int]
    ignored_columns: list[int]

    def format_labels(self, column_indices: Sequence[int]) -> str:
        return format_names([self.table.get_label(index) for index in column_indices])


def select_columns(
    table: SourceTable, schema: TableSchema, options: ColumnOptions, find_id_column: IdColumnFinder
) -> Selection:
    if not table.row_count:
        raise TableError("the table is empty; expected one row per ID")
    renamed = {
        _find_columns(table, source, "--column")[0]: name
        for source, name in options.columns.items()
    }
    ignored = {
        index
        for name in options.ignored_columns
        for index in _find_columns(table, name, "--ignore-column")
    }
    names = {i: name for i, name in enumerate(table.names) if i not in ignored} | renamed
    skipped = [index for index in sorted(ignored - set(renamed)) if table.is_scalar(index)]
    if options.id_column is not None:
        id_column = _find_columns(table, options.id_column, "--id-column")[0]
    else:
        candidates = [
            index
            for index, name in names.items()
            if index not in renamed and find_value_name(name, schema.value_names) is None
        ]
        keys = {normalize_name(names[index]): index for index in reversed(candidates)}
        customary = [keys[name] for name in schema.id_names if name in keys]
        id_column = customary[0] if customary else find_id_column(table, candidates)
        others = [index for index in candidates if index != id_column]
        check_other_id_columns(table, id_column, others, skipped, schema)
    check_id_header(table, id_column, schema)
    names.pop(id_column, None)
    named_columns = [index for index, name in names.items() if not is_unnamed(name)]
    table = _drop_filler_rows(table, id_column, named_columns, schema)
    names = {i: name for i, name in names.items() if i in named_columns or not _is_filler(table, i)}
    return Selection(table, id_column, names, set(renamed), [i for i in skipped if i != id_column])


def strip_probability_prefix(name: str) -> str:
    return PROBABILITY_PREFIX.sub("", normalize_name(name))


def find_value_name(name: str, value_names: Sequence[str]) -> int | None:
    for spelling in (name, strip_probability_prefix(name)):
        if (index := find_name(spelling, value_names)) is not None:
            return index
    number = re.sub(r"^([+-]?\d+),(\d+)$", r"\1.\2", PROBABILITY_PREFIX.sub("", name))
    if "," in name and number in value_names:
        return value_names.index(number)
    r_names = [_convert_to_r_name(each) for each in value_names]
    return r_names.index(name) if r_names.count(name) == 1 else None


def _convert_to_r_name(name: str) -> str:
    """Return the name that R's `read.csv` gives the column."""
    prefix = "" if re.match(r"[^\W\d_]|\.(?!\d)", name) else "X"
    return prefix + re.sub(r"\W", ".", name)


def map_findings(selection: Selection, findings: Sequence[str]) -> tuple[dict[int, int], list[int]]:
    """Return column index -> finding index, and the columns that are no finding."""
    sources: dict[int, int] = {}
    other_columns = []
    for column_index, name in selection.names.items():
        if (finding_index := find_value_name(name, findings)) is None:
            if column_index in selection.renamed_columns:
                raise TableError(
                    f"--column names the finding {name!r}; expected one of {format_names(findings)}"
                )
            other_columns.append(column_index)
        elif (first_index := sources.setdefault(finding_index, column_index)) != column_index:
            first, second = (selection.format_labels([i]) for i in (first_index, column_index))
            raise TableError(
                f"columns {first} and {second} both hold the finding {findings[finding_index]!r}; "
                f"they are column-{first_index + 1} and column-{column_index + 1}. Check which one "
                "is meant, and remove the other or skip it with --ignore-column"
            )
    return {column: finding for finding, column in sources.items()}, other_columns


def describe_unmapped_columns(
    selection: Selection, column_indices: Sequence[int], findings: Sequence[str]
) -> str:
    labels = selection.format_labels(column_indices)
    return (
        f"the table has {f'unmapped columns {labels}' if labels else 'no finding'}; map a column "
        "with --column SOURCE=FINDING or skip it with --ignore-column. The findings are "
        f"{format_names(findings)}"
    )


def format_names(names: Sequence[str]) -> str:
    text = ", ".join(map(repr, names[:MAX_LISTED_NAME_COUNT]))
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    return f"{text} and {omitted_count} more" if omitted_count > 0 else text


def _find_columns(table: SourceTable, name: str, option: str) -> list[int]:
    """Return the columns with exactly this name, or else a similar name, or else this position."""
    positions = [f"column_{index + 1}" for index in range(len(table.names))]
    for key, candidates in [
        (name, table.names),
        (normalize_name(name), list(map(normalize_name, table.names))),
        (normalize_name(name), positions),
    ]:
        if indices := [index for index, candidate in enumerate(candidates) if candidate == key]:
            return indices
    labels = [table.get_label(index) for index in range(len(table.names))]
    raise TableError(f"{option} names the column {name!r}; expected one of {format_names(labels)}")


def _is_filler(table: SourceTable, column_index: int) -> bool:
    """Whether an unnamed column is empty, or a saved DataFrame's integer index."""
    cells = table.get_text(column_index)
    if not pc.all(pc.match_substring_regex(cells, r"^\d*$")).as_py():
        return False
    # In a text file, the index comes first; 0 and 1 elsewhere are labels that lack a name.
    is_inner_column = table.find_line_number is not None and column_index > 0
    return not is_inner_column or set(pc.unique(cells).to_pylist()) - {""} != {"0", "1"}


def _drop_filler_rows(
    table: SourceTable, id_column: int, value_columns: list[int], schema: TableSchema
) -> SourceTable:
    """Drop empty rows, and the headers that concatenating several files repeats."""
    header_names = [name for name in _fold_cells(pa.array(table.names)).to_pylist() if name]
    text_names = [name for name in [*header_names, *schema.id_names] if not name.isdecimal()]
    ids = _fold_cells(table.get_text(id_column))
    is_filler = np.array(pc.is_in(ids, pa.array(["", *text_names])))
    if not is_filler.any():
        return table
    candidates = table.select_rows(is_filler)
    has_id = np.asarray(pc.not_equal(ids.filter(is_filler), ""))
    for index in [id_column, *value_columns]:
        if not table.is_scalar(index):
            continue
        cells = _fold_cells(candidates.get_text(index))
        is_header = np.asarray(pc.equal(cells, _fold_cells(pa.array([table.names[index]]))[0]))
        if not (is_empty := is_header | candidates.find_empty_cells(index)).all():
            row_index = int(is_empty.argmin())
            if has_id[row_index] or cells[row_index].as_py() in text_names:
                raise TableError(describe_other_header(candidates.describe_row(row_index)))
            raise TableError(
                f"{candidates.describe_cell(row_index, id_column)}: the row has values but no ID; "
                "add the ID, or delete the row if it is a total or a note"
            )
    if is_filler.all():
        raise TableError("the table is empty; expected one row per ID")
    return table.select_rows(~is_filler)


def describe_other_header(location: str) -> str:
    return (
        f"{location} is a header with other columns, or another order, than the first one, so the "
        "rows below it would be misread; write all parts of the file with the same columns"
    )


def _fold_cells(cells: pa.Array) -> pa.Array:
    return pc.utf8_lower(pc.utf8_ltrim(cells, "\ufeff"))
