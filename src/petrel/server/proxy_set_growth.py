"""Limits the growth of the proxy set beyond the sets that the sites have accepted.

Screening reads a sample of the round's set. A site votes only on its accepted images, so it would
count on none of them if they were a small share of the set.
"""

from collections.abc import Mapping

import numpy as np

from petrel.aggregation.analysis import MIN_VOTE_SHARE
from petrel.aggregation.inputs import compute_fault_budgets, get_trusted_vote_count
from petrel.etcd.transaction import Snapshot
from petrel.metadata import rounds
from petrel.protocol.errors import ConflictError

MAX_GROWTH_FACTOR = round(0.75 / MIN_VOTE_SHARE)
"""The margin is five standard errors of a site's share of the default sample."""


def check_growth(snapshot: Snapshot, image_count: int, kept_counts: Mapping[str, int]) -> None:
    """Raise ConflictError if a set of `image_count` images could cost a finding its quorum.

    `kept_counts` has, for each active site, the images of that set that the site has accepted.
    """
    round_, settings = rounds.get_newest_round(snapshot), rounds.get_settings(snapshot).aggregation
    _, rosters = rounds.get_rosters(snapshot, round_)
    names = rounds.get_enrolled_sites(snapshot, round_.number)
    counts = np.array([kept_counts.get(name, 0) for name in names], np.int64)
    is_dropped = (counts > 0) & (MAX_GROWTH_FACTOR * counts < image_count)
    if not (settings.enable_screening and is_dropped.any()):
        return
    for roster, budget in zip(rosters.T, compute_fault_budgets(rosters, settings), strict=True):
        voter_count, dropped = int((roster & (counts > 0)).sum()), counts[roster & is_dropped]
        quorum = get_trusted_vote_count(voter_count, budget, settings)
        if len(dropped) > budget and voter_count - len(dropped) < quorum + budget:
            raise ConflictError(
                f"the new set has {image_count:,} images, of which {len(dropped)} sites have "
                f"accepted at most {dropped.max():,}; expected at least 1 in {MAX_GROWTH_FACTOR}. "
                "Their votes would not count, and the kept images would lose their labels. Add "
                f"the images in steps of at most {MAX_GROWTH_FACTOR} times the accepted ones, and "
                "have the sites run `petrel proxy-set accept` after each"
            )
