"""Recognizing containers that must not be read by position, without importing their libraries."""

from collections.abc import KeysView, Mapping, Sequence, Set
from typing import Any

import numpy as np
from numpy.typing import NDArray

COORDINATES_PROBLEM = (
    "has coordinates, which reading by position would ignore; make the image IDs the index of its "
    "first dimension, with set_index if necessary, and pass to_pandas()"
)


def is_table(source: Any) -> bool:
    return isinstance(source, Mapping) or hasattr(source, "columns") or hasattr(source, "to_frame")


def is_pandas_object(source: Any) -> bool:
    return hasattr(source, "reset_index") and hasattr(source, "iloc")


def is_row_sequence(source: Any) -> bool:
    """A memoryview with two dimensions is a Sequence that only NumPy can read."""
    return isinstance(source, Sequence) and not isinstance(source, memoryview)


def convert_with_masks(source: Any) -> NDArray[Any]:
    """Return an array that has the mask of `source`, or those of its rows."""
    has_masks = is_row_sequence(source) and any(map(np.ma.isMaskedArray, source))
    return np.ma.array(list(source)) if has_masks else np.asanyarray(source)


def describe_array_labels(source: Any) -> str | None:
    """Return a problem if converting `source`, which is no table, to an array would drop labels."""
    row_types = set(map(type, source)) if is_row_sequence(source) else set()
    has_labels = any(is_pandas_object(each) or hasattr(each, "_fields") for each in row_types)
    if any(hasattr(each, "dims") for each in row_types):
        has_labels |= any(getattr(row, "coords", None) for row in source)
    if has_labels:
        return (
            "the rows are Series, DataArrays or named tuples, whose labels an array would ignore; "
            "pass pandas.DataFrame(rows) with the image IDs"
        )
    return f"the DataArray {COORDINATES_PROBLEM}" if _has_coordinates(source) else None


def describe_column_problem(column: Any) -> str | None:
    """Return why the positions in `column` cannot stand for rows, if that is so."""
    if isinstance(column, Mapping):
        return "is a mapping, whose keys would be read as its cells; pass pandas.DataFrame(columns)"
    if isinstance(column, Set) and not isinstance(column, KeysView | Sequence):
        return "is a set, which has no order; pass a list in the order of the other columns"
    return COORDINATES_PROBLEM if _has_coordinates(column) else None


def _has_coordinates(source: Any) -> bool:
    """A scalar coordinate of xarray labels neither rows nor columns."""
    coordinates = getattr(source, "coords", None)
    return isinstance(coordinates, Mapping) and any(each.ndim for each in coordinates.values())
