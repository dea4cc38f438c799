"""Reading a prediction file. The format is recognized by its content, not by its name."""

import io
import math
import zipfile
import zlib
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from petrel.client.predictions.options import ReadOptions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.upload_body import read_npy_header
from petrel.tables.files import ZIP_MAGICS, check_size, parse_table, read_content
from petrel.tables.options import IMAGE_ID_NAMES, TableError, TableSchema

FORMATS = "save the predictions as .npy, .npz, CSV or Parquet"


class PositionalColumns(dict[str, NDArray[Any]]):
    """Columns whose image IDs or names were taken from the proxy set, by position."""


def build_schema(proxy_set: ProxySet) -> TableSchema:
    return TableSchema(IMAGE_ID_NAMES, proxy_set.findings, has_numeric_values=True)


def get_max_file_size(proxy_set: ProxySet) -> int:
    """Return the limit on uncompressed bytes: 64 per cell, with room for eight more columns."""
    return 2**24 + 64 * proxy_set.image_count * (len(proxy_set.findings) + 8)


def read_file(path: Path, proxy_set: ProxySet, options: ReadOptions) -> Any:
    """Return an array, a mapping of columns or a table. Never unpickles."""
    max_size = get_max_file_size(proxy_set)
    content = read_content(path, max_size)
    if content.startswith(npy_format.MAGIC_PREFIX):
        return _read_npy(content)
    if content.startswith(ZIP_MAGICS):
        return _read_npz(content, proxy_set)
    return parse_table(content, build_schema(proxy_set), options, max_size)


def _read_npy(content: bytes) -> NDArray[Any]:
    stream = io.BytesIO(content)
    try:
        shape, is_fortran_order, dtype = read_npy_header(stream)
    except ValueError as error:
        raise TableError("the .npy header is truncated or damaged; write it again") from error
    if dtype.hasobject:
        raise TableError(
            "the array holds pickled objects, which could run code when read; save numbers with "
            "astype('float32') and text with astype(str)"
        )
    expected_size = stream.tell() + math.prod(shape) * dtype.itemsize
    if len(content) != expected_size:
        raise TableError(
            f"the .npy file has {len(content)} bytes; expected {expected_size}: it is "
            f"{'truncated' if len(content) < expected_size else 'followed by other data'}, so "
            "write it again"
        )
    return np.ndarray(shape, dtype, content, stream.tell(), order="F" if is_fortran_order else "C")


def _read_npz(content: bytes, proxy_set: ProxySet) -> NDArray[Any] | dict[str, NDArray[Any]]:
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            names = archive.namelist()
            if any(name.endswith(".pkl") for name in names):
                raise TableError(f"the file is a pickle written by torch.save; {FORMATS}")
            if not names or not all(name.endswith(".npy") for name in names):
                raise TableError(f"the file is a workbook or ZIP archive; {FORMATS}")
            total_size = sum(member.file_size for member in archive.infolist())
            check_size(total_size, get_max_file_size(proxy_set))
            members = {name.removesuffix(".npy"): archive.read(name) for name in names}
    except (zipfile.BadZipFile, zlib.error, EOFError, ValueError, RuntimeError) as error:
        raise TableError("the .npz file is truncated or damaged; write it again") from error
    arrays = {name: _read_npy(member) for name, member in members.items()}
    if len(arrays) == 1:
        return arrays.popitem()[1]
    if all(array.ndim == 1 for array in arrays.values()):
        return arrays
    return _label_matrix(arrays, proxy_set)


def _label_matrix(arrays: dict[str, NDArray[Any]], proxy_set: ProxySet) -> dict[str, NDArray[Any]]:
    """Turn one matrix, with `image_ids` or `findings` beside it, into columns."""
    names = ", ".join(arrays)
    image_ids = arrays.pop("image_ids", None)
    findings = arrays.pop("findings", None)
    if [array.ndim for array in arrays.values()] != [2]:
        raise TableError(
            f"the .npz file has the arrays {names}; expected one [image, finding] array, "
            "optionally with image_ids and findings, or one array per column"
        )
    matrix = arrays.popitem()[1]
    row_names = (
        np.array(proxy_set.ordered_image_ids) if image_ids is None else image_ids.reshape(-1)
    )
    column_names = proxy_set.findings if findings is None else findings.astype(str).ravel().tolist()
    expected_shape = (len(row_names), len(column_names))
    if matrix.shape != expected_shape:
        remedy = "it is transposed" if matrix.shape == expected_shape[::-1] else "name its axes"
        raise TableError(
            f"shape is {matrix.shape}; expected (image_ids, findings) = {expected_shape}: {remedy}"
        )
    if len(set(column_names)) < len(column_names):
        raise TableError("the array findings repeats a name; keep one column per finding")
    columns = {"image_id": row_names, **dict(zip(column_names, matrix.T, strict=True))}
    return PositionalColumns(columns) if image_ids is None or findings is None else columns
