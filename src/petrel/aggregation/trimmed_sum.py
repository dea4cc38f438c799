"""Calibration, trimming, clipping and summation of the votes of one finding, in C."""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation._trimmed_sum import fill_trimmed_sums, list_variants
from petrel.protocol.codes import Codes

Integers = NDArray[np.int32]

VARIANTS = list_variants()
"""The instruction sets that this CPU supports, fastest first. All give identical results."""


def compute_trimmed_sums(
    votes: Codes,
    is_eligible: NDArray[np.bool_],
    tables: Codes,
    trim_counts: Integers,
    lower_bounds: Codes,
    upper_bounds: Codes,
    variant: str = VARIANTS[0],
) -> tuple[Integers, Integers]:
    """Return (trimmed sums, vote counts) per image, for `votes` [site, image]. Releases the GIL.

    Each eligible site's votes are mapped through its row of `tables` [site, 256]; a result of
    NAN_CODE is an abstention. Of an image's n votes, the `trim_counts[n]` <= n / 2 lowest and
    highest are dropped, and the rest are clipped to the image's bounds, which are below NAN_CODE.
    """
    sums, vote_counts = np.empty((2, votes.shape[1]), np.int32)
    fill_trimmed_sums(
        VARIANTS.index(variant),
        votes if votes.strides[1] == 1 else np.ascontiguousarray(votes),
        np.ascontiguousarray(is_eligible),
        np.ascontiguousarray(tables),
        trim_counts,
        lower_bounds,
        upper_bounds,
        sums,
        vote_counts,
    )
    return sums, vote_counts
