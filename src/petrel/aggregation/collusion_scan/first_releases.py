"""Which findings must be scanned before their publication.

No step limits an attack on a cell's first release. Whether a cell has one follows from its vote
count and its parent state alone, so neither a score nor a limit changes the result.
"""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.state import State, select_released_cells
from petrel.aggregation.statistics import SiteStatistics
from petrel.aggregation.support import count_support
from petrel.aggregation.tile import Tile
from petrel.protocol.codes import MAX_CODE, Codes


def select_candidate_cells(
    inputs: RoundInputs, statistics: SiteStatistics, parent_state: State
) -> Mask:
    """Return [image, finding]: a cell would have a first release if no counted site abstained."""
    voter_counts = np.count_nonzero(statistics.weights, axis=0).astype(np.int32)
    return _select_cells(inputs, statistics, parent_state, voter_counts[:, None])


def list_first_release_findings(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    parent_state: State,
    votes: Codes,
    levels: Floats | None,
) -> set[int]:
    """Return the findings on which `combine_shard` of these arguments makes a first release."""
    tile = Tile.from_votes(inputs, statistics, votes, levels)
    vote_counts = np.zeros(parent_state.T.shape, np.int32)
    is_candidate = select_candidate_cells(inputs, statistics, parent_state)
    for index in np.flatnonzero(is_candidate.any(axis=0)):
        voters, centers = statistics.voters[index].counted, np.zeros(len(parent_state), np.int32)
        vote_counts[index] = count_support(
            votes[:, index], tile.tables[:, index], voters, centers, radius=MAX_CODE
        )
    is_first_release = _select_cells(inputs, statistics, parent_state, vote_counts)
    return set(np.flatnonzero(is_first_release.any(axis=0)).tolist())


def add_limits(inputs: RoundInputs, pairs: Iterable[tuple[int, int]]) -> RoundInputs:
    """Return `inputs` with the (site index, finding index) `pairs` limited too."""
    if not (pairs := list(pairs)):
        return inputs  # Each finding's job would otherwise copy [site, finding].
    is_limited = inputs.is_limited.copy()
    for site_index, finding_index in pairs:
        is_limited[inputs.site_indices.index(site_index), finding_index] = True
    return replace(inputs, is_limited=is_limited)


def _select_cells(
    inputs: RoundInputs, statistics: SiteStatistics, parent_state: State, vote_counts: Integers
) -> Mask:
    tiers = Tile(inputs, statistics, *np.empty((3, 0), np.uint8)).get_tiers(vote_counts)
    return select_released_cells(parent_state.T, tiers)[1].T
