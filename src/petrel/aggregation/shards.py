"""The teacher state of one shard, from its votes and the round's site statistics."""

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.release import release_shard
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import Codes


def combine_shard(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    noise_key: bytes,
    first_image_index: int,
    votes: Codes,
    parent_state: NDArray[np.uint16],
) -> NDArray[np.uint16]:
    """Return the state [image, finding] that follows from votes [site, finding, image].

    Integer arithmetic makes the result identical on every node. Safe to call from threads.
    """
    return release_shard(
        votes,
        statistics.is_eligible,
        statistics.tables,
        inputs.fault_budgets,
        inputs.settings,
        noise_key,
        first_image_index,
        parent_state,
        statistics.is_weak,
    )
