"""Reading a prediction file. The format is recognized by its content, not by its name."""

import gzip
import io
import math
import zipfile
import zlib
from pathlib import Path
from typing import Any

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from petrel.client.errors import PredictionError
from petrel.client.predictions.options import ReadOptions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.upload_body import read_npy_header

GZIP_MAGIC = b"\x1f\x8b"
ZIP_MAGICS = (b"PK\x03\x04", b"PK\x05\x06")
PARQUET_MAGIC = b"PAR1"
PICKLE_MAGIC = b"\x80"
FORMATS = "save the predictions as .npy, .npz, CSV or Parquet"


def get_max_file_size(proxy_set: ProxySet) -> int:
    """Return the limit on uncompressed bytes: 64 per cell, with room for eight more columns."""
    return 2**24 + 64 * proxy_set.image_count * (len(proxy_set.findings) + 8)


def read_file(path: Path, proxy_set: ProxySet, options: ReadOptions) -> Any:
    """Return an array, a mapping of columns or a table. Never unpickles."""
    max_size = get_max_file_size(proxy_set)
    try:
        _check_size(path.stat().st_size, max_size)
        with path.open("rb") as file:
            is_compressed = file.peek(2).startswith(GZIP_MAGIC)
            content = _read_gzip(file, max_size + 1) if is_compressed else file.read(max_size + 1)
    except OSError as error:
        raise PredictionError(f"cannot read the file: {error.strerror}") from error
    _check_size(len(content), max_size)
    if not content or content.isspace():
        raise PredictionError("the file is empty; check the job that writes it")
    if content.startswith(PICKLE_MAGIC):
        raise PredictionError(f"the file is a pickle, which could run code when read; {FORMATS}")
    if content.startswith(npy_format.MAGIC_PREFIX):
        return _read_npy(content)
    if content.startswith(ZIP_MAGICS):
        return _read_npz(content, proxy_set)
    if content.startswith(PARQUET_MAGIC):
        from petrel.client.predictions.arrow import read_parquet

        return read_parquet(content, max_cell_count=max_size // 8)
    from petrel.client.predictions.csv_reader import read_csv

    return read_csv(content, proxy_set, options)


def _read_gzip(file: io.BufferedReader, max_size: int) -> bytes:
    """ISA-L takes about half of zlib's time, which is the largest part of reading such a file."""
    from isal import igzip, isal_zlib

    try:
        return igzip.GzipFile(fileobj=file).read(max_size)  # type: ignore[no-untyped-call]
    except (EOFError, isal_zlib.error, gzip.BadGzipFile) as error:  # type: ignore[misc]
        raise PredictionError("the gzip file is truncated or damaged; write it again") from error


def _check_size(size: int, max_size: int) -> None:
    if size > max_size:
        raise PredictionError(
            f"the uncompressed content exceeds {max_size} bytes, the limit for this proxy set; "
            "keep only the image IDs and the findings"
        )


def _read_npy(content: bytes) -> NDArray[Any]:
    stream = io.BytesIO(content)
    try:
        shape, is_fortran_order, dtype = read_npy_header(stream)
    except ValueError as error:
        raise PredictionError("the .npy header is truncated or damaged; write it again") from error
    if dtype.hasobject:
        raise PredictionError(
            "the array holds pickled objects, which could run code when read; save numbers with "
            "astype('float32') and text with astype(str)"
        )
    expected_size = stream.tell() + math.prod(shape) * dtype.itemsize
    if len(content) != expected_size:
        raise PredictionError(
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
                raise PredictionError(f"the file is a pickle written by torch.save; {FORMATS}")
            if not names or not all(name.endswith(".npy") for name in names):
                raise PredictionError(f"the file is a workbook or ZIP archive; {FORMATS}")
            total_size = sum(member.file_size for member in archive.infolist())
            _check_size(total_size, get_max_file_size(proxy_set))
            members = {name.removesuffix(".npy"): archive.read(name) for name in names}
    except PredictionError:
        raise
    except (zipfile.BadZipFile, zlib.error, EOFError, ValueError, RuntimeError) as error:
        raise PredictionError("the .npz file is truncated or damaged; write it again") from error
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
        raise PredictionError(
            f"the .npz file has the arrays {names}; expected one [image, finding] array, "
            "optionally with image_ids and findings, or one array per column"
        )
    matrix = arrays.popitem()[1]
    row_names = np.array(proxy_set.image_ids) if image_ids is None else image_ids.reshape(-1)
    column_names = proxy_set.findings if findings is None else findings.astype(str).ravel().tolist()
    expected_shape = (len(row_names), len(column_names))
    if matrix.shape != expected_shape:
        remedy = "it is transposed" if matrix.shape == expected_shape[::-1] else "name its axes"
        raise PredictionError(
            f"shape is {matrix.shape}; expected (image_ids, findings) = {expected_shape}: {remedy}"
        )
    if len(set(column_names)) < len(column_names):
        raise PredictionError("the array findings repeats a name; keep one column per finding")
    return {"image_id": row_names, **dict(zip(column_names, matrix.T, strict=True))}
