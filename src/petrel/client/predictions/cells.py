"""Turning the cells of a table into numbers and image IDs."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.client.errors import PredictionError
from petrel.client.predictions.arrow import SourceTable
from petrel.client.proxy_set import ProxySet

ABSTENTIONS = pa.array(["", "na", "n/a", "#n/a", "<na>", "nan", "null", "none"])
NUMBER = r"^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)$"


def convert_to_text(table: SourceTable, column_index: int) -> Any:
    """Return the cells as trimmed text; a null is empty."""
    column = table.columns[column_index]
    try:
        return pc.utf8_trim_whitespace(column.cast(pa.string())).fill_null("")
    except pa.ArrowException:
        raise PredictionError(
            f"column {table.names[column_index]!r} has type {column.type}; expected one number or "
            "one image ID per cell"
        ) from None


def find_empty_cells(table: SourceTable, column_index: int) -> NDArray[np.bool_]:
    text = pc.ascii_lower(convert_to_text(table, column_index))
    return np.asarray(pc.is_in(text, ABSTENTIONS))


def parse_numbers(table: SourceTable, column_index: int) -> NDArray[np.float32]:
    """Return the column as float32, with NaN for an abstention."""
    try:
        return np.asarray(table.columns[column_index].cast(pa.float32(), safe=False))
    except pa.ArrowException:
        text = pc.ascii_lower(convert_to_text(table, column_index))
    text = pc.if_else(pc.is_in(text, ABSTENTIONS), None, pc.replace_substring(text, ",", "."))
    try:
        return np.asarray(text.cast(pa.float32()))
    except pa.ArrowInvalid:
        row_index = pc.index(pc.match_substring_regex(text, NUMBER), False).as_py()
    raise PredictionError(
        f"{table.describe_cell(row_index, column_index)}: the cell is not a number; write a "
        "probability such as 0.25, or leave it empty or NA to abstain"
    )


def _canonicalize_ids(image_ids: Any) -> Any:
    """Undo what spreadsheets and pandas do to IDs: letter case, leading zeros, a trailing `.0`."""
    lowercase_ids = pc.utf8_lower(pc.utf8_normalize(image_ids, "NFD"))
    return pc.replace_substring_regex(lowercase_ids, r"^0*(\d+)([.,]0)?$", r"\1")


class ImageIndex:
    """Finds the proxy set's row for each ID of a column."""

    def __init__(self, proxy_set: ProxySet) -> None:
        lines = pa.array([proxy_set.image_id_file[:-1]], pa.large_string())
        self._image_ids = pc.split_pattern(lines, "\n").flatten()

    def find_exact_rows(self, image_ids: Any) -> NDArray[np.int32]:
        """Return -1 for an unknown ID."""
        is_complete = len(image_ids) == len(self._image_ids)
        if is_complete and pc.all(pc.equal(image_ids, self._image_ids)).as_py():
            # A table in the template's order needs no hash table of the IDs.
            return np.arange(len(image_ids), dtype=np.int32)
        return _find_indices(image_ids, self._image_ids)

    def find_rows(self, image_ids: Any) -> NDArray[np.int32]:
        """Also accept another spelling of an ID, if only one ID of the proxy set has it."""
        row_indices = self.find_exact_rows(image_ids)
        if (is_unknown := row_indices < 0).any():
            keys = _canonicalize_ids(self._image_ids)
            unknown_keys = _canonicalize_ids(image_ids.filter(is_unknown))
            first_rows = _find_indices(unknown_keys, keys)
            last_rows = len(keys) - 1 - _find_indices(unknown_keys, keys[::-1])
            row_indices[is_unknown] = np.where(first_rows == last_rows, first_rows, -1)
        return row_indices


def _find_indices(values: Any, candidates: Any) -> NDArray[np.int32]:
    return np.asarray(pc.index_in(values.cast(pa.large_string()), candidates).fill_null(-1)).copy()
