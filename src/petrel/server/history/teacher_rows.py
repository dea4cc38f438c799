"""Reading some images of a published teacher."""

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import Codes
from petrel.protocol.messages import Manifest
from petrel.server.blobs.teacher_codes import TeacherCodes

READ_SIZE = 2**21


async def read_teacher_rows(
    codes: TeacherCodes, manifest: Manifest, image_indices: NDArray[np.int64]
) -> Codes:
    """Return the trusted codes [image, finding] of `image_indices`. Raises ApiError."""
    row_size = len(manifest.findings)
    rows_per_read = READ_SIZE // row_size
    read_indices, row_indices = np.divmod(image_indices, rows_per_read)
    rows = np.empty((len(image_indices), row_size), np.uint8)
    for read_index in np.unique(read_indices).tolist():
        start = read_index * rows_per_read * row_size
        content = await codes.read_range(manifest, start, start + rows_per_read * row_size)
        is_read = read_indices == read_index
        rows[is_read] = np.frombuffer(content, np.uint8).reshape(-1, row_size)[row_indices[is_read]]
    return rows
