"""Withholds the first labels that stored uploads of vote version 1 would make wrong.

It reads only the ranges, the site statistics and the noisy state, so it adds no privacy loss.
"""

import numpy as np

from petrel.aggregation import RoundInputs, SiteStatistics
from petrel.aggregation.levels import Floats
from petrel.aggregation.state import (
    State,
    convert_16_bit_state,
    get_teacher_codes,
    select_previously_trusted_cells,
)
from petrel.aggregation.tile import Tile
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.vote_version_1 import list_capped_votes

CAPPED_CELL_FLAGS = 0b100
"""With a code in bits 8..15, release 0.4.0's state of such a cell."""


def withhold_capped_cells(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    votes: Codes,
    levels: Floats,
    parent: State,
    state: State,
) -> State:
    """Withhold a newly trusted cell if more sites than the fault budget are capped at its code."""
    tables = Tile.from_votes(inputs, statistics, votes, levels).tables.astype(np.float32)
    codes, is_capped = get_teacher_codes(state).astype(np.int32), np.zeros(state.shape, np.bool_)
    ranks = np.minimum(inputs.fault_budgets, len(tables) - 1)
    for sign in (1, -1):
        thresholds = np.full(tables.shape[:2], np.inf)
        for vote, has_cap in list_capped_votes(levels, sign):
            midpoints = sign * (tables[..., vote] + tables[..., vote - sign]) / 2
            np.minimum(
                thresholds, midpoints, out=thresholds, where=has_cap & (statistics.weights > 0)
            )
        is_capped |= sign * codes >= np.sort(thresholds, axis=0)[ranks, np.arange(len(ranks))]
    is_capped &= (codes != NAN_CODE) & ~select_previously_trusted_cells(parent)
    return np.where(is_capped, convert_16_bit_state(codes << 8 | CAPPED_CELL_FLAGS), state)
