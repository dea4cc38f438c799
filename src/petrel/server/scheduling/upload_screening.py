"""Decides, before the close, which uploads count toward `round.min_uploads`.

An upload is compared with each other upload, not with their consensus. A further upload therefore
never makes one fail, and faulty sites within the budget cannot pass by agreeing with each other.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import NAN_CODE, Codes

MIN_PAIR_CORRELATION = 0.1
"""4.5 standard deviations of the correlation of independent votes on the default sample."""


def screen_uploads(
    samples: Codes, may_vote: NDArray[np.bool_], min_peer_counts: Sequence[int]
) -> NDArray[np.bool_]:
    """Return whether each upload of `samples` [site, finding, image] passes on any finding.

    It passes on a finding for which it `may_vote` [site, finding] if its votes vary, and correlate
    with those of that finding's `min_peer_counts` other uploads.
    """
    has_passed = np.zeros(len(samples), np.bool_)
    for finding_index, min_peer_count in enumerate(min_peer_counts):
        rows = np.flatnonzero(may_vote[:, finding_index])
        is_pending = ~has_passed[rows]
        if is_pending.any():
            scores = _normalize_votes(samples[rows, finding_index])
            # Votes that vary correlate with themselves.
            match_counts = (scores[is_pending] @ scores.T >= MIN_PAIR_CORRELATION).sum(axis=1)
            has_passed[rows[is_pending]] = match_counts > min_peer_count
    return has_passed


def _normalize_votes(codes: Codes) -> NDArray[np.float32]:
    """Return rows with mean 0 and norm 1. Abstentions and constant rows become 0."""
    has_voted = codes != NAN_CODE
    scores: NDArray[np.float32] = (codes * has_voted).astype(np.float32)
    scores -= scores.sum(axis=1, keepdims=True) / np.maximum(has_voted.sum(1, keepdims=True), 1)
    scores *= has_voted
    scores /= np.maximum(np.linalg.norm(scores, axis=1, keepdims=True), 1e-3)
    return scores
