"""The privacy loss of one site's value for one cell, in zero-concentrated differential privacy.

Changing one vote moves a trimmed sum by at most the width of the clipping window, and discrete
Gaussian noise of scale sigma then gives rho = (width / sigma)^2 / 2. Losses add over versions.
"""

import math
from collections.abc import Sequence

from petrel.aggregation.noise import KEPT_COUNT_PER_TIER, MAX_TIER, get_sigma_codes
from petrel.aggregation.release import get_clip_radius_codes, get_quorum
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE
from petrel.protocol.messages import PrivacyParameters

MECHANISM = "clipped-trimmed-sum+discrete-gaussian"


def describe_privacy(
    settings: AggregationSettings, fault_budgets: Sequence[int], parent: PrivacyParameters | None
) -> PrivacyParameters:
    """Return the worst case over all cells; it depends on no vote and on no vote count.

    A cell's first release is unclipped and costs more. It happens once, but in any version, so
    `cumulative_rho` includes the largest surcharge of any version so far, once. `rho` is the
    increase of `cumulative_rho`.
    """
    min_kept_count = min(get_quorum(budget, settings) - 2 * budget for budget in fault_budgets)
    min_kept_count = min(min_kept_count, settings.max_kept_votes)
    min_tier = min(max(min_kept_count // KEPT_COUNT_PER_TIER, 1), MAX_TIER)
    sigma = get_sigma_codes(settings, min_tier)
    window_width = min(2 * get_clip_radius_codes(settings), MAX_CODE)
    update_rho = float((window_width / sigma) ** 2 / 2)
    first_release_rho = float((MAX_CODE / sigma) ** 2 / 2)
    parent_surcharge = parent.parameters["first_release_surcharge_rho"] if parent else 0.0
    surcharge = max(first_release_rho - update_rho, parent_surcharge)
    rho = update_rho + (surcharge - parent_surcharge)
    return PrivacyParameters(
        mechanism=MECHANISM,
        parameters={
            "noise_sigma_logits": settings.noise_sigma_logits,
            "clip_radius_logits": settings.clip_radius_logits,
            "smoothing_factor": settings.smoothing_factor,
            "min_tier": float(min_tier),
            "update_rho": update_rho,
            "first_release_rho": first_release_rho,
            "first_release_surcharge_rho": surcharge,
        },
        rho=rho,
        cumulative_rho=rho + (parent.cumulative_rho if parent else 0.0),
    )


def compute_epsilon(rho: float, delta: float) -> float:
    """Return the epsilon of (epsilon, delta)-differential privacy that rho-zCDP implies."""
    # Imported here because it takes longer to import than the rest of a node.
    from dp_accounting.rdp import compute_epsilon as convert_renyi_divergences

    if not 0 < delta < 1:
        raise ValueError(f"delta is {delta}; expected a value in (0, 1)")
    orders = [1 + math.exp(exponent / 20) for exponent in range(-90, 200)]
    epsilon, _ = convert_renyi_divergences(orders, [order * rho for order in orders], delta)
    return float(epsilon)
