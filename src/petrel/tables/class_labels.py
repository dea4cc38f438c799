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
from petrel.tables.source import EMPTY_CELLS, NUMBER

CLASS_COLUMN_NAMES = ("label", "class", "grade")
NO_CLASS = -1
MISSING_VALUE_SPELLINGS = ("None", "NA", "N/A", "#N/A", "<NA>", "NaN", "nan", "NULL", "null")
"""As programs write a missing value."""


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
    for position, cell in enumerate(spellings := distinct_cells.to_pylist()):
        index = _find_class(cell, classes)
        if index is None and cell.lower() not in (*EMPTY_CELLS, *uncertain_words):
            row_index = int((positions == position).argmax())
            raise TableError(
                f"{table.describe_cell(row_index, column)}: unknown class; expected one of "
                f"{format_names(classes)}, or an empty cell"
            )
        class_indices.append(NO_CLASS if index is None else index)
    if (ambiguous := _find_ambiguous_cell(spellings, class_indices, classes)) is not None:
        raise TableError(
            f"{table.describe_cell(int((positions == ambiguous).argmax()), column)}: the cell may "
            f"be the class {classes[class_indices[ambiguous]]!r} or a missing value; spell the "
            "class exactly so, or leave the cell empty"
        )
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
    if (number := _parse_number(cell)) is not None:
        indices = [index for index, name in enumerate(classes) if _parse_number(name) == number]
        return indices[0] if len(indices) == 1 else None
    return find_name(cell, classes) if normalize_name(cell) else None


def _parse_number(text: str) -> float | None:
    text = text.lower().replace(",", ".")
    return float(text) if re.fullmatch(NUMBER, text) else None


def _find_ambiguous_cell(
    cells: list[str], class_indices: list[int], classes: Sequence[str]
) -> int | None:
    """Return the index of a cell such as `None` that may be a missing value or the class "none".

    It is the class only if it is that class's one spelling, and another class is respelled too.
    """
    respelled_cells = {
        cell
        for cell, index in zip(cells, class_indices, strict=True)
        if index != NO_CLASS and cell != classes[index]
    }
    for cell in sorted(respelled_cells.intersection(MISSING_VALUE_SPELLINGS)):
        position = cells.index(cell)
        if len(respelled_cells) == 1 or class_indices.count(class_indices[position]) > 1:
            return position
    return None


def complete_class_labels(
    labels: NDArray[np.floating],
    describe_row: Callable[[int], str],
    has_column: NDArray[np.bool_] | None = None,
) -> NDArray[np.float32]:
    """Return `labels` [image, class] with one 1 and otherwise 0, or only NaN, in each row.

    An image has the class that is marked 1. If two classes have one column, 0 marks the other.
    By default, a class `has_column` if it has any label. Raises TableError if a row has several
    classes, or 0 in every column.
    """
    if has_column is None:
        has_column = np.asarray(~np.isnan(labels).all(axis=0))
    if has_column.tolist() in ([True, False], [False, True]):
        labels = np.where(has_column, labels, 1 - labels[:, ::-1])
    is_positive = labels == 1
    has_class = is_positive.any(axis=1)
    is_zero_row = has_column.any() & (labels[:, has_column] == 0).all(axis=1)
    if (is_invalid := (is_positive.sum(axis=1) > 1) | (is_zero_row & ~has_class)).any():
        raise TableError(
            f"{describe_row(int(is_invalid.argmax()))}: the task's classes exclude each other, so "
            "exactly one must have the label 1; leave the row empty if its class is unknown, or "
            "add the column of its class"
        )
    return np.where(has_class[:, None], is_positive, np.nan).astype(np.float32)
