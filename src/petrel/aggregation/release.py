"""From eligible votes to the next state: withhold, trim, clip, add noise and smooth.

All arithmetic is integer, so the result is identical on every CPU. Noiseless sums and vote counts
do not leave this module.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.noise import sample_noise
from petrel.aggregation.smoothing import State, get_clip_bounds, update_state
from petrel.aggregation.trimmed_sum import compute_trimmed_sums
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, NAN_CODE, Codes


def get_quorum(fault_budget: int, settings: AggregationSettings) -> int:
    """Return the smallest number of eligible votes with which a cell is published."""
    return max(settings.min_contributors, 2 * fault_budget + settings.quorum_margin)


def get_clip_radius_codes(settings: AggregationSettings) -> int:
    return min(max(1, round(settings.clip_radius_logits * CODES_PER_LOGIT)), MAX_CODE)


def compute_trim_counts(
    site_count: int, fault_budget: int, settings: AggregationSettings
) -> NDArray[np.int32]:
    """Return the votes dropped from each tail, indexed by the number of votes in a cell."""
    vote_counts = np.arange(site_count + 1, dtype=np.int32)
    trim_counts = np.maximum((vote_counts - settings.max_kept_votes) // 2, fault_budget)
    return np.minimum(trim_counts, vote_counts // 2)


def release_shard(
    votes: Codes,
    is_eligible: NDArray[np.bool_],
    tables: Codes,
    fault_budgets: Sequence[int],
    settings: AggregationSettings,
    noise_key: bytes,
    first_image_index: int,
    parent_state: State,
    is_weak: NDArray[np.bool_] | None = None,
) -> State:
    """Return the state [image, finding] that follows `parent_state`.

    `votes` is [site, finding, image] and `is_eligible` is [site, finding]. `tables`
    [site, finding, 256] maps each code to its calibrated code, and NAN_CODE to itself. `is_weak`
    [site, finding] marks eligible sites whose votes do not count toward min_contributors.
    `noise_key` (32 bytes) must change whenever any other argument of any shard changes: two
    results with the same noise can be subtracted to remove it.
    """
    site_count, finding_count, image_count = votes.shape
    if (tables[:, :, NAN_CODE][is_eligible] != NAN_CODE).any():
        raise ValueError(f"tables must map NAN_CODE ({NAN_CODE}) to itself for each eligible site")
    lower_bounds, upper_bounds = get_clip_bounds(
        np.ascontiguousarray(parent_state.T), get_clip_radius_codes(settings)
    )
    sums = np.empty((image_count, finding_count), np.int32)
    kept_counts = np.empty_like(sums)
    is_released = np.empty_like(sums, np.bool_)
    for finding_index, fault_budget in zip(range(finding_count), fault_budgets, strict=True):
        trim_counts = compute_trim_counts(site_count, fault_budget, settings)
        sums[:, finding_index], vote_counts = compute_trimmed_sums(
            votes[:, finding_index],
            is_eligible[:, finding_index],
            tables[:, finding_index],
            trim_counts,
            lower_bounds[finding_index],
            upper_bounds[finding_index],
        )
        kept_counts[:, finding_index] = vote_counts - 2 * trim_counts.take(vote_counts)
        is_released[:, finding_index] = vote_counts >= get_quorum(fault_budget, settings)
        if is_weak is not None and is_weak[:, finding_index].any():
            weak_counts = (votes[is_weak[:, finding_index], finding_index] != NAN_CODE).sum(axis=0)
            is_released[:, finding_index] &= vote_counts - weak_counts >= settings.min_contributors
    noise = sample_noise(
        noise_key, first_image_index * finding_count, kept_counts.ravel(), settings
    )
    sums += noise.reshape(sums.shape)
    return update_state(parent_state, sums, kept_counts, is_released, settings.smoothing_factor)
