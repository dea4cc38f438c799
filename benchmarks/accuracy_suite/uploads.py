"""Benchmarks and tests keep votes as 8-bit codes, and `Aggregator` takes probabilities."""

from collections.abc import Sequence

import numpy as np

from petrel.protocol.codes import decode_codes


def decode_uploads(votes: np.ndarray, site_indices: Sequence[int] | None = None) -> dict:
    """Return the `predictions` of `combine_round` for codes [site, finding, image]."""
    site_indices = range(len(votes)) if site_indices is None else site_indices
    return dict(zip(site_indices, decode_codes(votes).swapaxes(1, 2), strict=True))
