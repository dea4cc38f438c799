"""A shard's new state, encoded as its part of each file of the version.

The `residuals` file is the smoothing state without what `codes` and `provisional` already say, in a
third of the bytes. Each section (see `protocol.teacher_files`) has the states' high bytes XOR the
codes, which is 0 for every published cell, and then the low bytes.
"""

from dataclasses import dataclass

import numpy as np

from petrel.aggregation import get_teacher_codes
from petrel.aggregation.state import State
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.teacher_files import encode_patch, encode_section, read_sections
from petrel.storage.blob_store import BlobKind

STATE_DTYPE = np.dtype("<u2")


@dataclass(frozen=True)
class TeacherSlice:
    """The parts of consecutive shards concatenate to files. The counts are by finding."""

    parts: dict[BlobKind, bytes | memoryview]
    trusted_counts: list[int]
    provisional_counts: list[int]


def encode_slice(state: State, parent_state: State) -> TeacherSlice:
    """States are [image, finding]."""
    codes, parent_codes = get_teacher_codes(state), get_teacher_codes(parent_state)
    all_codes = get_teacher_codes(state, include_provisional=True)
    high_bytes, low_bytes = (state >> 8).astype(np.uint8), state.astype(np.uint8)
    trusted_counts = np.count_nonzero(codes != NAN_CODE, axis=0)
    return TeacherSlice(
        {
            "patch": encode_patch(codes, parent_codes),
            "provisional": encode_patch(all_codes, codes),
            "residuals": encode_section(state.size, high_bytes ^ all_codes, low_bytes),
        },
        trusted_counts.tolist(),
        (np.count_nonzero(all_codes != NAN_CODE, axis=0) - trusted_counts).tolist(),
    )


def decode_state(all_codes: Codes, residuals: bytes) -> State:
    """Return the flat state of a version whose flat codes, with the provisional ones, are given."""
    state = np.empty(all_codes.size, STATE_DTYPE)
    for cells, high_bytes, low_bytes in read_sections(residuals, state.size):
        state[cells] = (high_bytes ^ all_codes[cells]).astype(STATE_DTYPE) << 8 | low_bytes
    return state
