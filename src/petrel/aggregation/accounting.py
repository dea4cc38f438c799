"""The privacy loss of one site's value for one cell, in zero-concentrated differential privacy.

Changing one vote moves a trimmed sum by at most the width of the clipping window, and discrete
Gaussian noise of scale sigma then gives rho = (width / sigma)^2 / 2. Losses add over versions.
"""

import math
from statistics import NormalDist

import msgspec
import numpy as np

from petrel.aggregation.noise import KEPT_COUNT_PER_TIER, MAX_TIER, get_sigma_codes
from petrel.aggregation.release import get_clip_radius_codes
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE
from petrel.protocol.messages import PrivacyParameters

MECHANISM = "clipped-trimmed-sum+discrete-gaussian"
DEFAULT_DELTA = 1e-6


class TierLoss(msgspec.Struct, frozen=True):
    """The loss of one value of a cell that kept at least `min_kept_votes` whenever published.

    `max_guess_accuracy` is how often the best reader of all versions tells two equally likely
    values apart (0.5 is chance), in the continuous Gaussian approximation.
    """

    min_kept_votes: int
    update_epsilon: float
    first_release_epsilon: float
    cumulative_epsilon: float
    max_guess_accuracy: float


class PrivacyReport(msgspec.Struct, frozen=True):
    """`tiers[0]` holds for every cell; later tiers are tighter bounds for cells with more votes."""

    delta: float
    cumulative_rho: float
    tiers: list[TierLoss]


def describe_privacy(
    settings: AggregationSettings, parent: PrivacyParameters | None
) -> PrivacyParameters:
    """Return the worst case over all cells; it depends on no vote and on no vote count.

    A cell's first release is unclipped and costs more. It happens once, but in any version, so
    `cumulative_rho` includes the largest surcharge of any version so far, once. `rho` is the
    increase of `cumulative_rho`.
    """
    sigma = get_sigma_codes(settings, tier=1)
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
            "update_rho": update_rho,
            "first_release_rho": first_release_rho,
            "first_release_surcharge_rho": surcharge,
        },
        rho=rho,
        cumulative_rho=rho + (parent.cumulative_rho if parent else 0.0),
    )


def build_privacy_report(privacy: PrivacyParameters, delta: float = DEFAULT_DELTA) -> PrivacyReport:
    """Return the loss up to the version whose manifest has `privacy`."""
    tiers = []
    for tier in range(1, MAX_TIER + 1):
        scale = 1 / tier**2
        cumulative_rho = privacy.cumulative_rho * scale
        tiers.append(
            TierLoss(
                min_kept_votes=tier * KEPT_COUNT_PER_TIER if tier > 1 else 1,
                update_epsilon=compute_epsilon(privacy.parameters["update_rho"] * scale, delta),
                first_release_epsilon=compute_epsilon(
                    privacy.parameters["first_release_rho"] * scale, delta
                ),
                cumulative_epsilon=compute_epsilon(cumulative_rho, delta),
                max_guess_accuracy=NormalDist().cdf(math.sqrt(cumulative_rho / 2)),
            )
        )
    return PrivacyReport(delta, privacy.cumulative_rho, tiers)


def compute_epsilon(rho: float, delta: float) -> float:
    """Return the epsilon of (epsilon, delta)-differential privacy that rho-zCDP implies.

    Every Renyi order gives a valid bound; this takes the best. The tests check it against
    dp-accounting, which is too heavy a dependency for nodes and sites (journal/privacy.md).
    """
    if not 0 < delta < 1:
        raise ValueError(f"delta is {delta}; expected a value in (0, 1)")
    orders = 1 + np.geomspace(0.011, 1e5, 400)
    epsilons = orders * rho + np.log1p(-1 / orders) - np.log(delta * orders) / (orders - 1)
    return max(float(epsilons.min()), 0.0)
