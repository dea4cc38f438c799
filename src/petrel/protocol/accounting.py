"""The privacy loss of one site's value for one cell, in zero-concentrated differential privacy.

In a task with classes, one prediction changes every cell of its image, so it is charged for all.
Losses add over passes and versions; docs/privacy.md has the derivation. Each manifest carries the
ledger, so a site can compute the report without the server's packages.
"""

import math
from statistics import NormalDist

import msgspec

from petrel.protocol import noise_schedule, privacy_cycles
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.messages import PrivacyParameters
from petrel.protocol.parts import WHOLE_SET, Part

MECHANISM = "clipped-weighted-sum+discrete-gaussian"
REPORTED_VOTE_COUNTS = (1, 60, 120, 240, noise_schedule.MAX_VOTE_COUNT)
DEFAULT_DELTA = 1e-6

_RESERVED_RHO_NAME = "surcharge_rho"
_VERSION_2_RESERVED_RHO_NAME = "first_release_surcharge_rho"
_RENYI_ORDERS = [1 + 0.011 * 1.04**index for index in range(410)]


class TierLoss(msgspec.Struct, frozen=True):
    """The loss of one value of a cell that had `min_kept_votes` counted votes whenever it moved.

    `max_guess_accuracy` is how often the best reader of all versions tells two equally likely
    values apart (0.5 is chance), in the continuous Gaussian approximation.
    """

    min_kept_votes: int
    update_epsilon: float
    first_release_epsilon: float
    cumulative_epsilon: float
    max_guess_accuracy: float


class PrivacyReport(msgspec.Struct, frozen=True):
    """`tiers[0]` holds for every cell; later tiers are tighter bounds for cells with more votes.

    They cover `cumulative_rho` plus the `unconfirmed_rho` of a fork that is not acknowledged.
    """

    delta: float
    cumulative_rho: float
    tiers: list[TierLoss]
    unconfirmed_rho: float = 0.0


def describe_privacy(
    settings: AggregationSettings,
    version: int,
    parent: PrivacyParameters | None,
    repeats_first_releases: bool = False,
    part: Part = WHOLE_SET,
    proxy_set_number: int = 0,
) -> PrivacyParameters:
    """Return the ledger up to teacher `version`; it depends on no vote and on no vote count.

    `rho` and `cumulative_rho` are the worst case over all cells. A cell that always had N counted
    votes has lost `discount_rho_N` less. So a loss that has no discount, such as that of version 2
    of the rule or of a lost history, counts in full for every cell. A version that
    `repeats_first_releases` pays the reserved rho again. One that updates only a `part` of the set
    `proxy_set_number` may be prepaid (`privacy_cycles`).
    """
    previous = parent.parameters if parent else {}
    parameters = {
        "noise_sigma_logits": settings.noise_sigma_logits,
        "clip_radius_logits": settings.clip_radius_logits,
    }
    precision = noise_schedule.get_update_precision(version)
    update_rhos = {
        _get_name("update_rho", count): _compute_pass_rho(settings, precision, count)
        for count in REPORTED_VOTE_COUNTS
    }
    is_prepaid, cycle = privacy_cycles.advance_cycle(previous, part, proxy_set_number, update_rhos)
    rhos = {}
    for vote_count in REPORTED_VOTE_COUNTS:
        update_rho = update_rhos[_get_name("update_rho", vote_count)]
        first_release_rho = noise_schedule.FIRST_RELEASE_PASS_COUNT * _compute_pass_rho(
            settings, noise_schedule.FIRST_RELEASE_PRECISION, vote_count
        )
        # First releases replace updates in unknown versions; charge the costliest ones so far.
        parent_reserved_rho = previous.get(_get_name(_RESERVED_RHO_NAME, vote_count), 0.0)
        reserved_rho = noise_schedule.MAX_FIRST_RELEASE_COUNT * (first_release_rho - update_rho)
        reserved_rho = max(reserved_rho, parent_reserved_rho)
        charged_rho = 0.0 if repeats_first_releases else parent_reserved_rho
        rhos[vote_count] = (0.0 if is_prepaid else update_rho) + (reserved_rho - charged_rho)
        parameters |= {
            _get_name("update_rho", vote_count): update_rho,
            _get_name("first_release_rho", vote_count): first_release_rho,
            _get_name(_RESERVED_RHO_NAME, vote_count): reserved_rho,
        }
        if vote_count > 1:
            name = _get_name("discount_rho", vote_count)
            parameters[name] = previous.get(name, 0.0) + (rhos[1] - rhos[vote_count])
    parent_rho = parent.cumulative_rho if parent else 0.0
    return PrivacyParameters(MECHANISM, parameters | cycle, rhos[1], parent_rho + rhos[1])


def get_reserved_rho(privacy: PrivacyParameters) -> float:
    """Return the part of `cumulative_rho` that pays for releases which may still come.

    Each history that continues from this version can make them, so each must pay for them.
    """
    names = (_RESERVED_RHO_NAME, _VERSION_2_RESERVED_RHO_NAME, privacy_cycles.PREPAID_RHO)
    return sum(privacy.parameters.get(name, 0.0) for name in names)


def describe_retraction_privacy(
    parent: PrivacyParameters, repeats_first_releases: bool
) -> PrivacyParameters:
    """Return the ledger after a return to an earlier state, which by itself releases nothing."""
    rho = get_reserved_rho(parent) if repeats_first_releases else 0.0
    return msgspec.structs.replace(parent, rho=rho, cumulative_rho=parent.cumulative_rho + rho)


def describe_lost_privacy(settings: AggregationSettings, lost_rho: float) -> PrivacyParameters:
    """Return the ledger of a cluster whose only versions are lost, and had a loss of `lost_rho`."""
    parameters = describe_privacy(settings, 1, None).parameters
    pass_rhos = {name: parameters[name] for name in ("update_rho", "first_release_rho")}
    return PrivacyParameters("unknown", pass_rhos, 0.0, lost_rho, lost_rho)


def project_privacy(settings: AggregationSettings, version_count: int) -> PrivacyParameters:
    """Return the ledger of a new cluster after `version_count` versions with `settings`."""
    privacy = describe_privacy(settings, 1, None)
    for version in range(2, version_count + 1):
        privacy = describe_privacy(settings, version, privacy)
    return privacy


def format_guess_accuracy(tier: TierLoss) -> str:
    """Round up, so that the text is still a bound."""
    percentage = math.ceil(100 * tier.max_guess_accuracy)
    return f"{percentage}%" if percentage < 100 else "no limit"


def build_privacy_report(privacy: PrivacyParameters, delta: float = DEFAULT_DELTA) -> PrivacyReport:
    """Return the loss up to the version whose manifest has `privacy`."""
    total_rho = privacy.cumulative_rho + privacy.unconfirmed_rho
    tiers, cumulative_rho = [], total_rho
    for vote_count in REPORTED_VOTE_COUNTS if privacy.mechanism == MECHANISM else (1,):
        update_rho, first_release_rho, discount = (
            privacy.parameters.get(_get_name(name, vote_count), 0.0)
            for name in ("update_rho", "first_release_rho", "discount_rho")
        )
        # `discount` can be negative in early versions, and a bound for fewer votes also holds.
        cumulative_rho = min(cumulative_rho, total_rho - discount)
        tiers.append(
            TierLoss(
                min_kept_votes=vote_count,
                update_epsilon=compute_epsilon(update_rho, delta),
                first_release_epsilon=compute_epsilon(first_release_rho, delta),
                cumulative_epsilon=compute_epsilon(cumulative_rho, delta),
                max_guess_accuracy=NormalDist().cdf(math.sqrt(cumulative_rho / 2)),
            )
        )
    return PrivacyReport(delta, privacy.cumulative_rho, tiers, privacy.unconfirmed_rho)


def compute_epsilon(rho: float, delta: float) -> float:
    """Return the epsilon of (epsilon, delta)-differential privacy that rho-zCDP implies.

    Every Renyi order gives a valid bound; this takes the best. The tests check it against
    dp-accounting, which is too heavy a dependency for nodes and sites (journal/privacy.md).
    """
    if not 0 < delta < 1:
        raise ValueError(f"delta is {delta}; expected a value in (0, 1)")
    epsilons = (
        order * rho + math.log1p(-1 / order) - (math.log(delta) + math.log(order)) / (order - 1)
        for order in _RENYI_ORDERS
    )
    return max(min(epsilons), 0.0)


def _compute_pass_rho(settings: AggregationSettings, precision: int, vote_count: int) -> float:
    sensitivity = noise_schedule.compute_sensitivity(settings, precision, vote_count)
    return settings.cells_per_prediction * (sensitivity / noise_schedule.SIGMA) ** 2 / 2


def _get_name(name: str, vote_count: int) -> str:
    return name if vote_count == 1 else f"{name}_{vote_count}"
