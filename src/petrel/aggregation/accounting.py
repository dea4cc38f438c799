"""The privacy loss of one site's value for one cell, in zero-concentrated differential privacy.

A pass over a cell's votes releases one integer with discrete Gaussian noise, and costs
rho = (sensitivity / SIGMA)^2 / 2. Losses add over passes and versions.
"""

import math
from statistics import NormalDist

import msgspec
import numpy as np

from petrel.aggregation import noise
from petrel.aggregation.windows import SEARCH_PASS_COUNT
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import PrivacyParameters

MECHANISM = "clipped-weighted-sum+discrete-gaussian"
REPORTED_VOTE_COUNTS = (1, 120, 240, noise.MAX_VOTE_COUNT)
MAX_FIRST_RELEASE_COUNT = 2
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
    settings: AggregationSettings, version: int, parent: PrivacyParameters | None
) -> PrivacyParameters:
    """Return the loss up to teacher `version`; it depends on no vote and on no vote count.

    `rho` and `cumulative_rho` are the worst case over all cells. The parameters with a suffix are
    for cells that had at least that many counted votes in every version. A cell has at most two
    first releases, in any versions, so the totals include the largest surcharge so far twice.
    """
    parameters = {
        "noise_sigma_logits": settings.noise_sigma_logits,
        "clip_radius_logits": settings.clip_radius_logits,
    }
    previous = parent.parameters if parent else {}
    parent_rho = parent.cumulative_rho if parent else 0.0
    for count in REPORTED_VOTE_COUNTS:
        update_rho = _compute_pass_rho(settings, noise.get_update_precision(version), count)
        first_release_rho = SEARCH_PASS_COUNT * _compute_pass_rho(
            settings, noise.FIRST_RELEASE_PRECISION, count
        )
        total_name, surcharge_name = (
            _get_name(name, count) for name in ("cumulative_rho", "first_release_surcharge_rho")
        )
        parent_surcharge = previous.get(surcharge_name, 0.0)
        surcharge = MAX_FIRST_RELEASE_COUNT * (first_release_rho - update_rho)
        surcharge = max(surcharge, parent_surcharge)
        rho = update_rho + (surcharge - parent_surcharge)
        parameters |= {
            _get_name("update_rho", count): update_rho,
            _get_name("first_release_rho", count): first_release_rho,
            surcharge_name: surcharge,
            total_name: previous.get(total_name, parent_rho) + rho,
        }
    cumulative_rho = parameters.pop("cumulative_rho")
    return PrivacyParameters(MECHANISM, parameters, cumulative_rho - parent_rho, cumulative_rho)


def build_privacy_report(privacy: PrivacyParameters, delta: float = DEFAULT_DELTA) -> PrivacyReport:
    """Return the loss up to the version whose manifest has `privacy`."""
    losses = privacy.parameters | {"cumulative_rho": privacy.cumulative_rho}
    tiers = []
    for count in REPORTED_VOTE_COUNTS:
        if _get_name("cumulative_rho", count) in losses:
            rhos = [
                losses[_get_name(name, count)]
                for name in ("update_rho", "first_release_rho", "cumulative_rho")
            ]
            update, first_release, cumulative = (compute_epsilon(rho, delta) for rho in rhos)
            accuracy = NormalDist().cdf(math.sqrt(rhos[-1] / 2))
            tiers.append(TierLoss(count, update, first_release, cumulative, accuracy))
    return PrivacyReport(delta, privacy.cumulative_rho, tiers)


def _compute_pass_rho(settings: AggregationSettings, precision: int, vote_count: int) -> float:
    return float(noise.get_sensitivities(settings, precision)[vote_count] / noise.SIGMA) ** 2 / 2


def _get_name(name: str, vote_count: int) -> str:
    return name if vote_count == 1 else f"{name}_{vote_count}"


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
