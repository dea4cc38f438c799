"""A teacher version as a table with image IDs. Separate because pyarrow is slow to import."""

from typing import TYPE_CHECKING, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from petrel.protocol.codes import get_decoding_table

if TYPE_CHECKING:
    from petrel.client.teachers.teacher import Teacher


def write_teacher_table(teacher: "Teacher", file: BinaryIO, *, is_csv: bool) -> None:
    """Write `image_id` and one float32 column per finding; a withheld cell is null."""
    probabilities = pa.array(get_decoding_table().astype(np.float32), from_pandas=True)
    if is_csv:
        # Formats 256 numbers instead of one per cell.
        probabilities = probabilities.cast(pa.string())
    columns = [probabilities.take(np.ascontiguousarray(codes)) for codes in teacher.codes.T]
    table = pa.table(
        [pa.array(teacher.proxy_set.ordered_image_ids), *columns], ["image_id", *teacher.findings]
    )
    if not is_csv:
        pyarrow.parquet.write_table(table, file)
        return
    quoting_style = "needed" if teacher.proxy_set.needs_csv_quotes else "none"
    options = pyarrow.csv.WriteOptions(quoting_style=quoting_style)
    pyarrow.csv.write_csv(table, file, options)
