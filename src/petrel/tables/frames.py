"""Converting in-memory tables to Arrow, without losing an index that labels their rows."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from petrel.tables.containers import describe_column_problem, is_pandas_object
from petrel.tables.options import TableError


def convert_to_arrow(source: Any) -> Any:
    """Convert a DataFrame, an Arrow table or a mapping of columns."""
    if is_pandas_object(source):
        columns = [source.iloc[:, index] for index in range(len(source.columns))]
        table = _convert_columns(list(map(str, source.columns)), columns, source.index)
    elif isinstance(source, Mapping):
        table = _convert_mapping(source)
    elif indexes := _list_range_indexes(table := pa.table(source)):
        raise TableError(
            f"the Arrow table has the index {indexes[0]['name']!r} only as pandas metadata, which "
            "sorting and filtering leave unchanged; convert the DataFrame with "
            "pyarrow.Table.from_pandas(frame, preserve_index=True)"
        )
    return pa.table(list(map(_replace_views, table.columns)), table.column_names)


def restore_range_indexes(table: Any) -> Any:
    """Read a Parquet file's index as pandas does."""
    for index in _list_range_indexes(table):
        values = range(index["start"], index["stop"], index["step"])
        if len(values) != table.num_rows:
            raise TableError(
                f"the pandas metadata has {len(values)} values of the index {index['name']!r} for "
                f"{table.num_rows} rows; write that index as a column"
            )
        table = table.append_column(str(index["name"]), [np.array(values)])
    return table


def _list_range_indexes(table: Any) -> list[dict[str, Any]]:
    """pandas stores a named index of evenly spaced integers as metadata, not as a column."""
    return [
        index
        for index in (table.schema.pandas_metadata or {}).get("index_columns", [])
        if isinstance(index, dict)
        and index["name"] is not None
        and str(index["name"]) not in table.column_names
    ]


def _replace_views(column: Any) -> Any:
    """Arrow can neither filter the view types of polars nor decode dictionaries of them."""
    if pa.types.is_dictionary(column.type) and pa.types.is_string_view(column.type.value_type):
        chunks = [c.dictionary.cast(pa.large_string()).take(c.indices) for c in column.chunks]
        return pa.chunked_array(chunks, pa.large_string())
    if pa.types.is_binary_view(column.type):
        return column.cast(pa.large_binary())
    return column.cast(pa.large_string()) if pa.types.is_string_view(column.type) else column


def _convert_mapping(source: Mapping[Any, Any]) -> Any:
    """The index of its pandas Series labels the rows, as that of a DataFrame does."""
    names, columns = list(map(str, source)), list(source.values())
    for name, column in zip(names, columns, strict=True):
        if problem := describe_column_problem(column):
            raise TableError(f"column {name!r} {problem}")
    indexes = {str(name): c.index for name, c in source.items() if is_pandas_object(c)}
    if not indexes:
        return _convert_columns(names, columns, None)
    first_name, index = next(iter(indexes.items()))
    is_position = index.tolist() == list(range(len(index)))
    for name, column in zip(names, columns, strict=True):
        if name in indexes:
            is_aligned = index.equals(indexes[name])
        else:
            is_aligned = is_position or not _is_reordering(column, index.tolist())
        if not is_aligned:
            raise TableError(
                f"the rows of column {name!r} differ from the index of the Series {first_name!r}, "
                "and rows are never matched by position; index each finding's Series by image ID, "
                "and pass pandas.DataFrame(those Series)"
            )
    return _convert_columns(names, columns, index)


def _list_cells(column: Any) -> list[str]:
    return list(map(str, column.to_pylist()))


def _is_reordering(column: Any, labels: list[Any]) -> bool:
    values, expected = _list_cells(_convert_column(column)), list(map(str, labels))
    return values != expected and set(values) == set(expected)


def _convert_columns(names: list[str], columns: list[Any], index: Any) -> Any:
    """Append each level of a pandas `index`, except an unnamed RangeIndex, which counts rows."""
    arrays = list(map(_convert_column, columns))
    for level, name in enumerate([] if index is None else index.names):
        if name is None and type(index).__name__ == "RangeIndex":
            continue
        labels = _convert_column(index.get_level_values(level))
        if name not in names:
            names, arrays = [*names, "" if name is None else str(name)], [*arrays, labels]
        elif _list_cells(arrays[names.index(name)]) != _list_cells(labels):
            raise TableError(
                f"the index and the column {name!r} have different values, and either could "
                "identify the rows; drop the one that does not"
            )
    return pa.table(arrays, names)


def _convert_column(values: Any) -> Any:
    if hasattr(values, "detach"):
        values = values.detach().cpu()
        values = (values.float() if values.is_floating_point() else values).numpy()
    elif hasattr(type(values), "dims"):
        values = np.asarray(values)
    try:
        return pa.array(values, from_pandas=True)
    except (pa.ArrowInvalid, pa.ArrowTypeError):
        # Numbers mixed with text, such as "NA": the text parser names any invalid cell.
        return pa.array([str(value) for value in values])
