"""Matching a table to the proxy set by image ID and finding name, never by position."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.client.errors import PredictionError
from petrel.client.predictions import names
from petrel.client.predictions.arrow import SourceTable, convert_table
from petrel.client.predictions.cells import (
    ImageIndex,
    convert_to_text,
    find_empty_cells,
    parse_numbers,
)
from petrel.client.predictions.options import ReadOptions
from petrel.client.predictions.values import convert_to_probabilities, round_to_float16
from petrel.client.proxy_set import ProxySet
from petrel.protocol.names import find_name, is_unnamed, normalize_name
from petrel.protocol.votes import Probabilities

MAX_THREAD_COUNT = 4
REPEAT_TOLERANCE = 2e-3
"""Relative. Scoring one image on two GPUs can differ by a float16 rounding step."""


@dataclass(frozen=True)
class MatchedTable:
    probabilities: Probabilities
    missing_row_count: int
    repeated_row_count: int


def match_table(source: Any, proxy_set: ProxySet, options: ReadOptions) -> MatchedTable:
    table = convert_table(source)
    if not len(table.row_numbers):
        raise PredictionError("the table is empty; expected one row per image")
    image_index = ImageIndex(proxy_set)
    id_column, finding_indices = _assign_columns(table, proxy_set, image_index, options)
    table = _drop_filler_rows(table, id_column, list(finding_indices))
    row_indices = _find_rows(table, id_column, image_index)

    source_rows = np.full(proxy_set.image_count, -1)
    source_rows[row_indices[::-1]] = np.arange(len(row_indices))[::-1]
    first_rows = source_rows[row_indices]
    repeated_rows = np.flatnonzero(first_rows != np.arange(len(row_indices)))
    is_missing = source_rows < 0

    probabilities = np.full(proxy_set.shape[::-1], np.nan, np.float16)

    def convert_column(column_index: int) -> None:
        describe_cell = partial(table.describe_cell, column_index=column_index)
        values = parse_numbers(table, column_index)
        if (
            options.is_binary
            and (is_invalid := (values != 0) & (values != 1) & ~np.isnan(values)).any()
        ):
            raise PredictionError(
                f"{describe_cell(int(is_invalid.argmax()))}: the label is not 0 or 1; leave the "
                "cell of an uncertain label empty"
            )
        values = convert_to_probabilities(values, options.input_scale, describe_cell)
        first_values = values[first_rows[repeated_rows]]
        is_equal = np.isclose(values[repeated_rows], first_values, REPEAT_TOLERANCE, equal_nan=True)
        if not is_equal.all():
            row_index = repeated_rows[is_equal.argmin()]
            raise PredictionError(
                f"{describe_cell(row_index)}: the image ID is a duplicate of "
                f"{table.describe_row(first_rows[row_index])} with a different value; keep one row "
                "per image, or average them"
            )
        probabilities[finding_indices[column_index]] = round_to_float16(values)[source_rows]

    with ThreadPoolExecutor(min(MAX_THREAD_COUNT, pa.cpu_count())) as pool:
        list(pool.map(convert_column, finding_indices))
    if is_missing.any():
        if not options.is_binary:
            _check_missing_rows(table, is_missing, proxy_set, options)
        probabilities[:, is_missing] = np.nan
    return MatchedTable(probabilities, int(is_missing.sum()), len(repeated_rows))


def _assign_columns(
    table: SourceTable, proxy_set: ProxySet, image_index: ImageIndex, options: ReadOptions
) -> tuple[int, dict[int, int]]:
    """Return the ID column, and the finding index of each value column."""
    _check_orientation(table, proxy_set)
    finding_indices, other_columns = names.map_columns(table.names, proxy_set.findings, options)
    if options.id_column is not None:
        id_column: int | None = names.find_column(options.id_column, table.names, "--id-column")
    else:
        id_column = _select_id_column(table, other_columns, image_index)
    if id_column is None:
        raise PredictionError(
            "no column holds the image IDs, and rows are never matched by position; add a column "
            f"'image_id' with IDs such as {proxy_set.image_ids[0]!r}, or pass --id-column"
        )
    unmapped = [
        table.names[index] or f"(unnamed column {index + 1})"
        for index in other_columns
        if index != id_column and not _is_filler_column(table, index)
    ]
    if unmapped or not finding_indices:
        cause = f"unmapped columns {names.format_names(unmapped)}" if unmapped else "no finding"
        raise PredictionError(
            f"the table has {cause}; map a column with --column SOURCE=FINDING or skip it with "
            f"--ignore-column. The findings are {names.format_names(proxy_set.findings)}"
        )
    return id_column, finding_indices


def _check_orientation(table: SourceTable, proxy_set: ProxySet) -> None:
    if len(table.row_numbers) > len(proxy_set.findings) or len(table.names) < 2:
        return
    for column_index in (0, len(table.names) - 1):
        cells = [table.names[column_index], *table.columns[column_index].to_pylist()]
        finding_count = sum(find_name(str(cell), proxy_set.findings) is not None for cell in cells)
        if finding_count > 1 or finding_count == len(proxy_set.findings) < len(table.names) - 2:
            raise PredictionError(
                "the table is transposed; write one row per image and one column per finding"
            )


def _select_id_column(
    table: SourceTable, candidates: list[int], image_index: ImageIndex
) -> int | None:
    """Prefer a customary name, then a named column with known IDs, then an unnamed one."""
    for id_name in names.ID_COLUMN_NAMES:
        for index in candidates:
            if normalize_name(table.names[index]) == id_name:
                return index
    for index in sorted(candidates, key=lambda index: is_unnamed(table.names[index]))[:8]:
        cells = convert_to_text(table, index)[:1000]
        cells = cells.filter(pc.not_equal(cells, ""))
        # A row counter must not match IDs such as 0000, 0001: that would match by position.
        # pandas counts from 0, and R writes an unnamed column that counts from 1.
        start = int(is_unnamed(table.names[index]) and cells[:1].to_pylist() == ["1"])
        row_counter = pa.array(np.arange(start, start + len(cells))).cast(pa.string())
        is_row_counter = pc.all(pc.equal(cells, row_counter)).as_py()
        find_rows = image_index.find_exact_rows if is_row_counter else image_index.find_rows
        if 2 * len(set(find_rows(cells).tolist()) - {-1}) >= max(1, len(cells)):
            return index
    return None


def _is_filler_column(table: SourceTable, column_index: int) -> bool:
    """Whether the column is unnamed, and empty or a saved DataFrame's integer index."""
    if not is_unnamed(table.names[column_index]):
        return False
    text = convert_to_text(table, column_index)
    return bool(pc.all(pc.match_substring_regex(text, r"^\d*$")).as_py())


def _drop_filler_rows(table: SourceTable, id_column: int, value_columns: list[int]) -> SourceTable:
    """Drop empty rows, and the headers that concatenating several files repeats."""
    image_ids = pc.utf8_ltrim(convert_to_text(table, id_column), "\ufeff")
    is_filler = np.array(pc.is_in(image_ids, pa.array(["", table.names[id_column]])))
    if not is_filler.any():
        return table
    candidates = table.select_rows(is_filler)
    for index in value_columns:
        is_header = np.asarray(pc.equal(convert_to_text(candidates, index), table.names[index]))
        if not (is_empty := is_header | find_empty_cells(candidates, index)).all():
            raise PredictionError(
                f"{candidates.describe_cell(int(is_empty.argmin()), id_column)}: the row has "
                "values but no image ID; add the ID or delete the row"
            )
    if is_filler.all():
        raise PredictionError("the table is empty; expected one row per image")
    return table.select_rows(~is_filler)


def _find_rows(table: SourceTable, id_column: int, image_index: ImageIndex) -> NDArray[np.int32]:
    row_indices = image_index.find_rows(convert_to_text(table, id_column))
    if (is_unknown := row_indices < 0).any():
        # The ID may identify a patient, so it stays out of the message and the job's logs.
        raise PredictionError(
            f"{table.describe_cell(int(is_unknown.argmax()), id_column)}: unknown image ID "
            f"({is_unknown.sum()} of {len(is_unknown)} rows are not in the proxy set); delete "
            "those rows, or take the IDs from `petrel proxy-set export`. Nothing was sent"
        )
    return row_indices


def _check_missing_rows(
    table: SourceTable, is_missing: NDArray[np.bool_], proxy_set: ProxySet, options: ReadOptions
) -> None:
    summary = (
        f"rows are missing for {is_missing.sum()} of {proxy_set.image_count} images, first for "
        f"{proxy_set.image_ids[is_missing.argmax()]!r}"
    )
    if table.may_be_truncated:
        raise PredictionError(
            f"{summary}, and {table.describe_row(-1)} has no line ending, so the file may be "
            "truncated; write it again, or end that line and pass --allow-partial"
        )
    if not options.allow_partial:
        raise PredictionError(
            f"{summary}; if the file is not truncated, pass --allow-partial to abstain on them"
        )
