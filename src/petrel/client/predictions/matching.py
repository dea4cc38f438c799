"""Matching a table to the proxy set by image ID and finding name, never by position."""

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.client.predictions.files import build_schema
from petrel.client.predictions.options import ReadOptions
from petrel.client.predictions.values import convert_to_probabilities, round_to_float16
from petrel.client.proxy_set import ProxySet
from petrel.protocol.names import find_name, is_unnamed, normalize_name
from petrel.tables.columns import (
    Selection,
    describe_unmapped_columns,
    map_findings,
    select_columns,
)
from petrel.tables.id_columns import (
    METADATA_INDEX_PROBLEM,
    describe_metadata_indices,
    describe_two_id_columns,
    is_row_counter,
    sample_cells,
)
from petrel.tables.image_index import AMBIGUOUS_ROW, ImageIndex
from petrel.tables.options import IMAGE_ID_NAMES, ColumnOptions, TableError
from petrel.tables.source import SourceTable, convert_table

MAX_THREAD_COUNT = 4
MAX_CANDIDATE_COUNT = 8
ROW_NUMBER = r"^(0|[1-9]\d{0,8})$"
IMAGE_COLUMN_NAME = re.compile("^id$|image|img|file|path|study")
"""A column of small integers with any other name may number the rows."""
REPEAT_TOLERANCE = 2e-3
"""Relative. Scoring one image on two GPUs can differ by a float16 rounding step."""


@dataclass(frozen=True)
class MatchedTable:
    values: NDArray[np.float16]
    """[finding, image], with NaN where the table has no value."""
    is_missing: NDArray[np.bool_]
    repeated_row_count: int


def match_predictions(source: Any, proxy_set: ProxySet, options: ReadOptions) -> MatchedTable:
    def parse_probabilities(table: SourceTable, column_index: int) -> NDArray[Any]:
        describe_cell = partial(table.describe_cell, column_index=column_index)
        values = table.parse_numbers(column_index)
        return convert_to_probabilities(values, options.input_scale, describe_cell)

    table = convert_table(source)
    matched = match_table(table, proxy_set, options, parse_probabilities)
    if matched.is_missing.any():
        _check_missing_rows(table, matched.is_missing, proxy_set, options)
    return matched


def match_table(
    table: SourceTable,
    proxy_set: ProxySet,
    options: ColumnOptions,
    parse_column: Callable[[SourceTable, int], NDArray[Any]],
    convert_selection: Callable[[Selection], Selection] | None = None,
) -> MatchedTable:
    _check_orientation(table, proxy_set)
    image_index = ImageIndex(proxy_set.image_id_file)
    find_id_column = partial(_find_id_column, proxy_set, image_index)
    selection = select_columns(table, build_schema(proxy_set), options, find_id_column)
    selection = convert_selection(selection) if convert_selection else selection
    finding_indices, other_columns = map_findings(selection, proxy_set.findings)
    if options.id_column is None:
        _check_id_column(selection, other_columns, image_index)
    if other_columns or not finding_indices:
        raise TableError(describe_unmapped_columns(selection, other_columns, proxy_set.findings))
    table = selection.table
    row_indices = _find_rows(table, selection.id_column, proxy_set, image_index)
    if options.id_column is None:
        _check_row_numbers(table, selection.id_column, proxy_set.image_count)

    source_rows = np.full(proxy_set.image_count, -1)
    source_rows[row_indices[::-1]] = np.arange(len(row_indices))[::-1]
    first_rows = source_rows[row_indices]
    repeated_rows = np.flatnonzero(first_rows != np.arange(len(row_indices)))
    is_missing = source_rows < 0

    matched_values = np.full(proxy_set.shape[::-1], np.nan, np.float16)

    def convert_column(column_index: int) -> None:
        values = parse_column(table, column_index)
        first_values = values[first_rows[repeated_rows]]
        is_equal = np.isclose(values[repeated_rows], first_values, REPEAT_TOLERANCE, equal_nan=True)
        if not is_equal.all():
            row_index = repeated_rows[is_equal.argmin()]
            raise TableError(
                f"{table.describe_cell(row_index, column_index)}: the image ID is a duplicate of "
                f"{table.describe_row(first_rows[row_index])} with a different value; keep one row "
                "per image, or average them"
            )
        matched_values[finding_indices[column_index]] = round_to_float16(values)[source_rows]

    with ThreadPoolExecutor(min(MAX_THREAD_COUNT, pa.cpu_count())) as pool:
        list(pool.map(convert_column, finding_indices))
    if is_missing.any():
        matched_values[:, is_missing] = np.nan
    return MatchedTable(matched_values, is_missing, len(repeated_rows))


def _check_orientation(table: SourceTable, proxy_set: ProxySet) -> None:
    if not 0 < table.row_count <= len(proxy_set.findings) or len(table.names) < 2:
        return
    for column_index in (0, len(table.names) - 1):
        cells = [table.names[column_index], *table.columns[column_index].to_pylist()]
        finding_count = sum(find_name(str(cell), proxy_set.findings) is not None for cell in cells)
        if finding_count > 1 or finding_count == len(proxy_set.findings) < len(table.names) - 2:
            raise TableError(
                "the table is transposed; write one row per image and one column per finding"
            )


def _find_id_column(
    proxy_set: ProxySet, image_index: ImageIndex, table: SourceTable, candidates: list[int]
) -> int:
    """Prefer a named column with known IDs to an unnamed one, and either to a row counter."""

    def rank_column(index: int) -> tuple[bool, bool]:
        return is_row_counter(table, index), is_unnamed(table.names[index])

    for index in sorted(filter(table.is_scalar, candidates[:MAX_CANDIDATE_COUNT]), key=rank_column):
        if _match_sample(table, index, image_index) is not None:
            return index
    raise TableError(
        "no column holds the image IDs, and rows are never matched by position; add a column "
        f"'image_id' with IDs such as {proxy_set.ordered_image_ids[0]!r}"
    )


def _match_sample(
    table: SourceTable, column_index: int, image_index: ImageIndex
) -> NDArray[np.int32] | None:
    """Return the proxy set's rows for the first cells, if at least half are distinct images."""
    row_indices = image_index.find_rows(sample_cells(table, column_index))
    match_count = len(set(row_indices[row_indices >= 0])) + sum(row_indices == AMBIGUOUS_ROW)
    return row_indices if 2 * match_count >= max(1, len(row_indices)) else None


def _check_id_column(
    selection: Selection, other_columns: list[int], image_index: ImageIndex
) -> None:
    """Raise TableError if the selected column could be a number that matches IDs by chance."""
    table, id_column = selection.table, selection.id_column
    ids = sample_cells(table, id_column)
    is_numeric = pc.all(pc.utf8_is_digit(ids)).as_py()
    ignored = [i for i in selection.ignored_columns if is_numeric and not is_row_counter(table, i)]
    for index in [*filter(table.is_scalar, other_columns), *ignored][:MAX_CANDIDATE_COUNT]:
        rows = _match_sample(table, index, image_index)
        if rows is not None and not np.array_equal(rows, image_index.find_rows(ids)):
            raise TableError(describe_two_id_columns(table, id_column, index))
    name = normalize_name(table.names[id_column])
    if (name == "id" or name not in IMAGE_ID_NAMES) and is_row_counter(table, id_column):
        label = table.get_label(id_column)
        raise TableError(
            f"column {label!r} counts the rows, and rows are never matched by position; write each "
            f"image's ID in a column 'image_id', or confirm the IDs with --id-column {label!r}"
            f"{describe_metadata_indices(table, id_column)}"
        )


def _check_row_numbers(table: SourceTable, id_column: int, image_count: int) -> None:
    """Raise TableError if the IDs could be row numbers, in any order, or could ignore a sort."""
    name, cells = table.names[id_column], table.get_text(id_column)
    is_index = not IMAGE_COLUMN_NAME.search(normalize_name(name))
    if name in table.metadata_index_names:
        problem = METADATA_INDEX_PROBLEM
    elif (
        is_index
        and pc.all(pc.match_substring_regex(cells, ROW_NUMBER)).as_py()
        and pc.max(cells.cast(pa.int64())).as_py() <= max(image_count, table.row_count)
    ):
        problem = "could hold row numbers, and rows are never matched by position"
    else:
        return
    label = table.get_label(id_column)
    raise TableError(
        f"column {label!r} {problem}; write each image's ID in a column 'image_id', as "
        f"reset_index() does with an index of that name, or confirm it with --id-column {label!r}"
    )


def _find_rows(
    table: SourceTable, id_column: int, proxy_set: ProxySet, image_index: ImageIndex
) -> NDArray[np.int32]:
    row_indices = image_index.find_rows(table.get_text(id_column))
    if not (is_unknown := row_indices < 0).any():
        return row_indices
    row_index = int(is_unknown.argmax())
    if row_indices[row_index] == AMBIGUOUS_ROW:
        cause = "the image ID fits several images of the proxy set; write it in full"
    elif is_unknown.all():
        cause = (
            "unknown image ID, as in every row; the column has another spelling or other images. "
            f"Write IDs such as {proxy_set.ordered_image_ids[0]!r}"
        )
    else:
        cause = (
            f"unknown image ID ({is_unknown.sum()} of {len(is_unknown)} rows are not in the proxy "
            "set); delete those rows, or correct them"
        )
    # The ID may identify a patient, so it stays out of the message and the job's logs.
    raise TableError(
        f"{table.describe_cell(row_index, id_column)}: {cause}. `petrel proxy-set export` lists "
        "the IDs. Nothing was sent"
    )


def _check_missing_rows(
    table: SourceTable, is_missing: NDArray[np.bool_], proxy_set: ProxySet, options: ReadOptions
) -> None:
    summary = (
        f"rows are missing for {is_missing.sum()} of {proxy_set.image_count} images, first for "
        f"{proxy_set.ordered_image_ids[int(is_missing.argmax())]!r}"
    )
    if table.may_be_truncated:
        raise TableError(
            f"{summary}, and {table.describe_row(-1)} has no line ending, so the file may be "
            "truncated; write it again, or end that line and pass --allow-partial"
        )
    if not options.allow_partial:
        raise TableError(
            f"{summary}; if the file is not truncated, pass --allow-partial to abstain on them"
        )
