"""Limits the growth of the proxy set beyond the sets that the sites score.

Screening reads a sample of the round's set. A site votes only on its own set's images, so too
few of its votes would be in the sample if those were a small share of the set.
"""

from collections.abc import Mapping

import numpy as np

from petrel.aggregation.inputs import compute_fault_budgets, get_trusted_vote_count
from petrel.etcd.transaction import Snapshot
from petrel.metadata.rounds.queries import (
    get_enrolled_sites,
    get_newest_round,
    get_rosters,
    get_settings,
)
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.errors import ConflictError

MAX_GROWTH_FACTOR = 6
"""The default sample then keeps over 300 scored images, which a rare finding needs."""
MAX_INITIAL_GROWTH_FACTOR = 48
"""Applies before the first version. The default sample keeps about 40 scored images."""


def check_growth(snapshot: Snapshot, image_count: int, kept_counts: Mapping[str, int]) -> None:
    """Raise ConflictError if a set of `image_count` images could cost a finding its quorum.

    `kept_counts` has, for each active site, the images of that set that the site last scored.
    """
    round_, settings = get_newest_round(snapshot), get_settings(snapshot).aggregation
    _, rosters = get_rosters(snapshot, round_)
    names = get_enrolled_sites(snapshot, round_.number)
    counts = np.array([kept_counts.get(name, 0) for name in names], np.int64)
    max_factor = MAX_GROWTH_FACTOR if get_latest_teacher(snapshot) else MAX_INITIAL_GROWTH_FACTOR
    is_dropped = (counts > 0) & (max_factor * counts < image_count)
    if not (settings.enable_screening and is_dropped.any()):
        return
    for roster, budget in zip(rosters.T, compute_fault_budgets(rosters, settings), strict=True):
        voter_count, dropped = int((roster & (counts > 0)).sum()), counts[roster & is_dropped]
        quorum = get_trusted_vote_count(voter_count, budget, settings)
        if len(dropped) > budget and voter_count - len(dropped) < quorum + budget:
            raise ConflictError(
                f"the new set has {image_count:,} images, of which {len(dropped)} sites have "
                f"scored at most {dropped.max():,}; expected at least 1 in {max_factor}. "
                "Their votes would not count, and the kept images would lose their labels. Add "
                f"the images in steps of at most {max_factor} times the scored ones, and "
                "let the sites upload on each new set before the next step"
            )
