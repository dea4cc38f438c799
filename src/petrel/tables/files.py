"""Reading a table file. Its format is recognized by its content, not by its name."""

import gzip
import io
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

from petrel.tables.options import ColumnOptions, TableError, TableSchema

if TYPE_CHECKING:
    from petrel.tables.source import SourceTable

GZIP_MAGIC = b"\x1f\x8b"
PARQUET_MAGIC = b"PAR1"
PICKLE_MAGIC = b"\x80"
ZIP_MAGICS = (b"PK\x03\x04", b"PK\x05\x06")
WORKBOOK_MAGICS = (*ZIP_MAGICS, b"\xd0\xcf\x11\xe0")
FORMAT_REMEDY = "save the table as CSV UTF-8 or Parquet"


def require_table_support() -> None:
    if find_spec("pyarrow") is None:
        raise TableError(
            "tables (CSV, Parquet, DataFrames) need pyarrow; install the extra "
            "petrel-distill-client[tables], or use an array in a .npy file"
        )


@contextmanager
def prefix_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except TableError as error:
        raise TableError(f"{path}: {error}") from error


def read_table(
    path: Path, schema: TableSchema, options: ColumnOptions, max_size: int
) -> "SourceTable":
    """Read a CSV or Parquet file of at most `max_size` uncompressed bytes. Raises TableError."""
    return parse_table(read_content(path, max_size), schema, options, max_size)


def read_content(path: Path, max_size: int) -> bytes:
    """Return the uncompressed bytes. Raises TableError."""
    try:
        check_size(path.stat().st_size, max_size)
        with path.open("rb") as file:
            is_compressed = file.peek(2).startswith(GZIP_MAGIC)
            content = _read_gzip(file, max_size + 1) if is_compressed else file.read(max_size + 1)
    except OSError as error:
        raise TableError(f"cannot read the file: {error.strerror}") from error
    check_size(len(content), max_size)
    if not content or content.isspace():
        raise TableError("the file is empty; check the job that writes it")
    if content.startswith(PICKLE_MAGIC):
        raise TableError(f"the file is a pickle, which could run code when read; {FORMAT_REMEDY}")
    return content


def parse_table(
    content: bytes, schema: TableSchema, options: ColumnOptions, max_size: int
) -> "SourceTable":
    if content.startswith(WORKBOOK_MAGICS):
        raise TableError(f"the file is a workbook or ZIP archive; {FORMAT_REMEDY}")
    require_table_support()
    from petrel.tables.csv_reader import read_csv
    from petrel.tables.source import read_parquet

    if content.startswith(PARQUET_MAGIC):
        return read_parquet(content, max_cell_count=max_size // 8)
    return read_csv(content, schema, options)


def check_size(size: int, max_size: int) -> None:
    if size > max_size:
        raise TableError(
            f"the uncompressed content exceeds the limit of {max_size} bytes; keep only the IDs "
            "and the findings"
        )


def _read_gzip(file: io.BufferedReader, max_size: int) -> bytes:
    """ISA-L takes about half of zlib's time, which is the largest part of reading such a file."""
    from isal import igzip, isal_zlib

    try:
        return igzip.GzipFile(fileobj=file).read(max_size)  # type: ignore[no-untyped-call]
    except (EOFError, isal_zlib.error, gzip.BadGzipFile) as error:  # type: ignore[misc]
        raise TableError("the gzip file is truncated or damaged; write it again") from error
