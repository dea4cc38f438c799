"""Storing a slice without the rows of the findings that its body omits.

The plaintext is then one byte per finding, 1 if its row follows, and those rows. So only the number
of stored rows, which the size of the body also shows, is outside the ciphertext.
"""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from petrel.placement.geometry import Geometry
from petrel.protocol.votes import Rows, build_abstained_row


def join_rows(stored_rows: Rows, is_stored: NDArray[np.bool_]) -> memoryview:
    return memoryview(b"".join([is_stored.data, stored_rows.data]))


def restore_rows(geometry: Geometry, slice_index: int, plaintext: Rows, output: memoryview) -> None:
    """Fill `output` with the whole slice of which `plaintext` is the result of `join_rows`."""
    rows = np.frombuffer(output, np.uint8).reshape(geometry.finding_count, -1)
    is_stored = plaintext[: len(rows)].view(np.bool_)
    rows[is_stored] = plaintext[len(rows) :].reshape(-1, rows.shape[1])
    if slice_index == geometry.sample_slice_index:
        rows[~is_stored] = _build_abstained_sample(geometry)
    else:
        rows[~is_stored] = build_abstained_row(len(geometry.get_image_range(slice_index)))


@lru_cache(maxsize=16)
def _build_abstained_sample(geometry: Geometry) -> Rows:
    row, vote_format = build_abstained_row(1)[None], geometry.vote_format
    counts = filter(None, [geometry.sample_image_count, geometry.reference_image_count])
    parts = (vote_format.extract_votes(row, np.zeros(count, np.int64)) for count in counts)
    return np.concatenate([vote_format.build_sample([part]) for part in parts], axis=-1)
