"""Calibration, trimming, clipping and summation of the votes of one finding."""

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import NAN_CODE, Codes

Integers = NDArray[np.int32]


def compute_trimmed_sums(
    votes: Codes,
    is_eligible: NDArray[np.bool_],
    tables: Codes,
    trim_counts: Integers,
    lower_bounds: Codes,
    upper_bounds: Codes,
) -> tuple[Integers, Integers]:
    """Return (trimmed sums, vote counts) per image, for `votes` [site, image].

    Each eligible site's votes are mapped through its row of `tables` [site, 256]; a result of
    NAN_CODE is an abstention. Of an image's n votes, the `trim_counts[n]` <= n / 2 lowest and
    highest are dropped, and the rest are clipped to the image's bounds.
    """
    site_indices = np.flatnonzero(is_eligible)
    calibrated = np.empty((len(site_indices), votes.shape[1]), np.uint8)
    for row, site_index in zip(calibrated, site_indices, strict=True):
        tables[site_index].take(votes[site_index], out=row, mode="wrap")
    vote_counts = (calibrated != NAN_CODE).sum(axis=0, dtype=np.int32)
    # NumPy's sort is vectorized for 16-bit integers, but not for 8-bit ones.
    ordered = calibrated.T.astype(np.uint16, order="C")
    ordered.sort(axis=1)
    starts = trim_counts[vote_counts]
    stops = vote_counts - starts
    ranks = np.arange(starts.min(), stops.max(), dtype=np.int32)
    central = ordered[:, starts.min() : stops.max()]
    clipped = central.clip(lower_bounds[:, None], upper_bounds[:, None])
    clipped *= (ranks >= starts[:, None]) & (ranks < stops[:, None])
    return clipped.sum(axis=1, dtype=np.int32), vote_counts
