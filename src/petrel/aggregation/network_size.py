"""The uploads that a network's quorum needs, and settings for a small network."""

from functools import lru_cache

import numpy as np

from petrel.aggregation.inputs import (
    compute_fault_budgets,
    get_min_testable_count,
    get_min_vote_count,
    get_trusted_vote_count,
)
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ApiError, ErrorCode

CONTRIBUTOR_SHARE = 0.4
MIN_CONTRIBUTORS = 3
SITES_FOR_DEFAULT_NOISE = 100


@lru_cache(maxsize=8)
def compute_default_min_uploads(site_count: int, settings: AggregationSettings) -> int:
    """Return the fewest uploads that are the quorum of a finding without a roster.

    If not even all `site_count` sites are one, return the fewest that outvote the fault budget.
    """
    [budget] = compute_fault_budgets(np.ones((site_count, 1), np.bool_), settings)
    count = min_count = get_min_vote_count(budget, settings)
    # The quorum never decreases with the count, so no count below it can reach its own quorum.
    while (quorum := get_trusted_vote_count(count, budget, settings)) > count:
        count = quorum
    return count if count <= site_count else min_count


def check_noise_level(site_count: int, settings: AggregationSettings) -> None:
    """Raise INVALID_SETTING if `min_contributors` votes could not outweigh the noise."""
    [budget] = compute_fault_budgets(np.ones((site_count, 1), np.bool_), settings)
    min_count = get_min_testable_count(budget, settings)
    if get_min_vote_count(budget, settings) < min_count:
        size = max(site_count, settings.min_contributors, MIN_CONTRIBUTORS)
        noise = choose_network_settings(size)["noise_sigma_logits"]
        raise ApiError(
            ErrorCode.INVALID_SETTING,
            f"invalid setting: with {site_count} sites, aggregation.noise_sigma_logits = "
            f"{settings.noise_sigma_logits:g} makes many labels of fewer than {min_count} votes "
            f"wrong, and aggregation.min_contributors is {settings.min_contributors}. Set it to at "
            f"least {min_count}, or lower the noise: `petrel cluster init --sites {size}` and "
            f"choose_network_settings({size}) choose {noise:g}",
        )


def choose_network_settings(site_count: int) -> dict[str, int | float]:
    """Return the `aggregation.*` settings, without that prefix, for about `site_count` sites.

    The noise is proportional to the number of sites, so it does the same harm to their mean.
    Raises ValueError if there are too few sites to hide one among the others.
    """
    if site_count < MIN_CONTRIBUTORS:
        raise ValueError(f"site_count is {site_count}; expected at least {MIN_CONTRIBUTORS}")
    defaults = AggregationSettings()
    min_contributors = max(round(CONTRIBUTOR_SHARE * site_count), MIN_CONTRIBUTORS)
    noise_share = min(site_count / SITES_FOR_DEFAULT_NOISE, 1)
    return {
        "min_contributors": min(min_contributors, defaults.min_contributors),
        "noise_sigma_logits": round(noise_share * defaults.noise_sigma_logits, 2),
    }
