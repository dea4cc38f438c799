"""A stored vote is an index into its site's *levels*: logits, with NaN for an abstention.

The rule reads votes only through lookup tables that it derives from the levels, so it does not
depend on how many levels an encoding has, or on where they are.
"""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import unpack_votes
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, NAN_CODE, Codes

Doubles = NDArray[np.float64]
Floats = NDArray[np.float32]
Mask = NDArray[np.bool_]

CODE_LEVELS: Floats = np.append(
    MIN_LOGIT + np.arange(MAX_CODE + 1) / CODES_PER_LOGIT, np.nan
).astype(np.float32)
"""The levels of the 8-bit logit code."""


def build_tables(
    levels: Floats, gains: NDArray[np.floating], offsets: NDArray[np.floating]
) -> Codes:
    """Return gain * level + offset as a code, for `levels` [..., 16 or 256].

    Each step is one IEEE operation per element, so every CPU gets the same tables.
    """
    values = levels * gains[..., None].astype(np.float32)
    values += offsets[..., None].astype(np.float32)
    return round_to_codes(values)


def build_raw_tables(levels: Floats) -> Codes:
    """Return the uncalibrated code of each of `levels`."""
    return round_to_codes((levels - MIN_LOGIT) * np.float32(CODES_PER_LOGIT))


def round_to_codes(values: Floats) -> Codes:
    """Overwrites `values`. NaN becomes NAN_CODE."""
    np.rint(values.clip(0, MAX_CODE, out=values), out=values)
    return np.fmin(values, NAN_CODE, out=values).astype(np.uint8)


def apply_tables(tables: Codes, votes: Codes) -> Codes:
    """Map each row of `votes` [site, image] through its row of `tables` [site, 256]."""
    if not votes.size:
        return np.empty(votes.shape, np.uint8)
    rows = votes if votes.strides[1] == 1 else np.ascontiguousarray(votes)
    return unpack_votes(rows, tables, votes.shape[1])


def compute_probabilities(logits: Doubles) -> Doubles:
    return np.asarray(1 / (1 + np.exp(-logits.clip(-30, 30))))


def solve_level(logits: Doubles, mean_probability: float) -> float:
    """Return the offset with which `logits` have `mean_probability`."""
    level, stride = 0.0, 16.0
    while stride > 1e-4:
        is_high = compute_probabilities(logits + level).mean() > mean_probability
        level, stride = level + (-stride if is_high else stride), stride / 2
    return level
