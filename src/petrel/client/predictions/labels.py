"""Reading an operator's reference labels, which are matched to the proxy set as predictions are."""

from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from petrel.client.predictions.files import build_schema, get_max_file_size
from petrel.client.predictions.matching import match_table
from petrel.client.proxy_set import ProxySet
from petrel.tables.class_labels import (
    CLASS_COLUMN_NAMES,
    complete_class_labels,
    expand_class_column,
)
from petrel.tables.files import prefix_errors, read_table
from petrel.tables.options import ColumnOptions, TableError, TableSchema
from petrel.tables.source import SourceTable


def read_reference_labels(
    path: Path, proxy_set: ProxySet, options: ColumnOptions
) -> NDArray[np.float16]:
    """Return [image, finding] with 0, 1, or NaN for no label. Raises TableError."""
    schema = build_schema(proxy_set)
    if proxy_set.has_classes:  # Otherwise a row with a class's name would pass for the header.
        schema = TableSchema(schema.id_names, [*schema.value_names, *CLASS_COLUMN_NAMES])
    with prefix_errors(path):
        table = read_table(path, schema, options, get_max_file_size(proxy_set))
        if not proxy_set.has_classes:
            return match_table(table, proxy_set, options, _parse_labels).values.T
        expand_column = partial(expand_class_column, classes=proxy_set.findings)
        labels = match_table(table, proxy_set, options, _parse_labels, expand_column).values.T
        image_ids = proxy_set.ordered_image_ids
        labels[:] = complete_class_labels(labels, lambda row: f"image {image_ids[row]!r}")
    labels[:, ~(labels == 1).any(axis=0)] = np.nan  # The cluster refuses negatives alone.
    return labels


def _parse_labels(table: SourceTable, column_index: int) -> NDArray[np.float32]:
    labels = table.parse_labels(column_index)
    if (is_invalid := (labels != 0) & (labels != 1) & ~np.isnan(labels)).any():
        raise TableError(
            f"{table.describe_cell(int(is_invalid.argmax()), column_index)}: the label is not 0 "
            "or 1; leave the cell of an uncertain label empty"
        )
    return labels
