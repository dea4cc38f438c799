"""Reading the true classes of images: one column of class names, or a column per class."""

import re
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from petrel.protocol.names import find_name, normalize_name
from petrel.tables.columns import Selection, find_value_name, format_names
from petrel.tables.options import TableError
from petrel.tables.source import EMPTY_CELLS

CLASS_COLUMN_NAMES = ("label", "class", "grade")
NO_CLASS = -1


def expand_class_column(
    selection: Selection, classes: Sequence[str], uncertain_words: Collection[str] = ()
) -> Selection:
    """Replace a column of class names, if there is one, by a column of 0 and 1 for each class.

    Raises TableError. No message quotes a cell, which may be a patient's data.
    """
    table, names = selection.table, dict(selection.names)
    class_columns = [i for i, name in names.items() if find_value_name(name, classes) is not None]
    columns = [
        index
        for index, name in names.items()
        if index not in class_columns and normalize_name(name) in CLASS_COLUMN_NAMES
    ]
    if not columns:
        return selection
    if len(columns) > 1 or class_columns:
        raise TableError(
            f"the columns {selection.format_labels(columns + class_columns)} each state a class; "
            "keep one column of class names or one column per class, and skip the others with "
            "--ignore-column"
        )
    [column] = columns
    cells, class_indices = table.get_text(column), []
    positions = np.asarray(pc.index_in(cells, distinct_cells := pc.unique(cells)))
    for position, cell in enumerate(distinct_cells.to_pylist()):
        index = _find_class(cell, classes)
        if index is None and cell.lower() not in (*EMPTY_CELLS, *uncertain_words):
            row_index = int((positions == position).argmax())
            raise TableError(
                f"{table.describe_cell(row_index, column)}: unknown class; expected one of "
                f"{format_names(classes)}, or an empty cell"
            )
        class_indices.append(NO_CLASS if index is None else index)
    row_classes = np.array(class_indices)[positions]
    values = [
        pa.array(np.where(row_classes == NO_CLASS, np.nan, row_classes == index), pa.float32())
        for index in range(len(classes))
    ]
    del names[column]
    names.update(enumerate(classes, len(table.names)))
    source_names = [*table.names, *[table.names[column]] * len(classes)]
    table = replace(table, names=source_names, columns=[*table.columns, *values])
    return replace(selection, table=table, names=names)


def _find_class(cell: str, classes: Sequence[str]) -> int | None:
    """A class may be named "none". pandas writes the class 2 as 2.0 in a column with gaps."""
    if not cell or cell in classes:
        return classes.index(cell) if cell else None
    if re.fullmatch(r"[+-]?[\d.,]+", cell):
        integer = re.sub(r"[.,]0+$", "", cell)
        return classes.index(integer) if integer in classes else None
    return find_name(cell, classes) if normalize_name(cell) else None


def complete_class_labels(
    labels: NDArray[np.floating], describe_row: Callable[[int], str]
) -> NDArray[np.float32]:
    """Return `labels` [image, class] with one 1 and otherwise 0, or only NaN, in each row.

    An image has the class that is marked 1, or the only one that is not marked 0. Raises
    TableError if it has several or none.
    """
    is_positive, is_possible = labels == 1, labels != 0
    is_possible = np.where(is_positive.any(axis=1, keepdims=True), is_positive, is_possible)
    is_invalid = (is_positive.sum(axis=1) > 1) | ~is_possible.any(axis=1)
    if is_invalid.any():
        raise TableError(
            f"{describe_row(int(is_invalid.argmax()))}: the task's classes exclude each other, so "
            "exactly one must have the label 1; leave the row empty if its class is unknown"
        )
    is_known = is_possible.sum(axis=1, keepdims=True) == 1
    return np.where(is_known, is_possible, np.nan).astype(np.float32)
