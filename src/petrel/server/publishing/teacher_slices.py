"""A shard's new state, encoded as its part of each file of the version.

The `residuals` file is the smoothing state without what `codes` and `provisional` already say.
Each section (see `protocol.teacher_files`) has byte 1 of the states XOR the codes, which is 0 for
every published cell, and then bytes 0 and 2. Versions 3 to 5 of the rule stored no byte 2.
Byte 3 is 0 unless the cell is published, so it replaces that 0.
"""

from dataclasses import dataclass

import numpy as np

from petrel.aggregation import get_teacher_codes
from petrel.aggregation.state import PROJECTION_SHIFT, STATE_DTYPE, State, convert_16_bit_state
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.teacher_files import (
    encode_patch,
    encode_patch_by_finding,
    encode_section,
    read_sections,
)
from petrel.storage.blob_store import BlobKind

MAX_VERSION_BYTES_PER_CELL = 5
"""If nothing compresses: one of codes, three of residuals, and one in the two patches."""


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
    low_bytes, code_bytes, high_bytes = ((state >> bits).astype(np.uint8) for bits in (0, 8, 16))
    code_bytes ^= all_codes ^ (state >> PROJECTION_SHIFT).astype(np.uint8)
    trusted_counts = np.count_nonzero(codes != NAN_CODE, axis=0)
    return TeacherSlice(
        {
            "patch": encode_patch_by_finding(codes, parent_codes),
            "provisional": encode_patch(all_codes, codes),
            "residuals": encode_section(state.size, code_bytes, low_bytes, high_bytes),
        },
        trusted_counts.tolist(),
        (np.count_nonzero(all_codes != NAN_CODE, axis=0) - trusted_counts).tolist(),
    )


def decode_state(all_codes: Codes, residuals: bytes) -> State:
    """Return the flat state of a version whose flat codes, with the provisional ones, are given."""
    state = np.empty(all_codes.size, STATE_DTYPE)
    for cells, code_bytes, other_bytes in read_sections(residuals, state.size):
        low_bytes, high_bytes = np.split(other_bytes, [len(code_bytes)])
        projections = code_bytes * (all_codes[cells] != NAN_CODE)
        values = (code_bytes ^ projections ^ all_codes[cells]).astype(STATE_DTYPE) << 8 | low_bytes
        if projections.any():
            values |= projections.astype(STATE_DTYPE) << PROJECTION_SHIFT
        if len(high_bytes):
            state[cells] = high_bytes.astype(STATE_DTYPE) << 16 | values
        else:
            state[cells] = convert_16_bit_state(values)
    return state
