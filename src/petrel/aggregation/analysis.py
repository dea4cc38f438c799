"""Screens, filters and calibrates the sites of a finding, from the secret sample.

These steps only remove votes or map them monotonically, and never reduce the fault budget. The
guarantee of the trimmed mean therefore holds even if they are deceived.
"""

from math import ceil

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion import find_separated_sites
from petrel.aggregation.consensus import ConsensusFit, Doubles, Mask, Sample
from petrel.aggregation.inputs import RoundInputs, get_group_size, get_reserve
from petrel.aggregation.release import get_quorum
from petrel.aggregation.statistics import UNIT_GAIN, Category, SiteStatistics
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, Codes

MIN_VOTE_SHARE = 1 / 8
MIN_DEVIATION_CODES = 1
MIN_CORRELATION = 0.2
INVERTED_CORRELATION = -0.5
MAX_GROUP_COUNT = 2
MAX_SHARPENING = 1.6
MAX_GAIN = 16
SPARSE_IMAGE_SHARE = 0.03
MIN_SPARSE_VOTE_SHARE = 0.6
SPARSE_MARGIN = 8

Categories = NDArray[np.uint8]


def analyze_finding(inputs: RoundInputs, finding_index: int, sample: Codes) -> bytes:
    """Analyze one finding's sample [site, image]. The result is as confidential as uploads."""
    may_vote = inputs.may_vote[:, finding_index]
    categories = np.full(len(sample), Category.NOT_PERMITTED, dtype=np.uint8)
    coefficients = np.outer([1.0, 0.0], np.ones(len(sample)))
    categories[may_vote], coefficients[:, may_vote] = _analyze_permitted_sites(
        Sample(sample[may_vote]), inputs.fault_budgets[finding_index], inputs.settings
    )
    gains, offsets = np.rint(coefficients[..., None] * UNIT_GAIN).astype(np.int32)
    return SiteStatistics(categories[:, None], gains, offsets).to_bytes()


def merge_analyses(inputs: RoundInputs, analyses: list[bytes]) -> SiteStatistics:
    """Merge the results of `analyze_finding`, in finding order."""
    if len(analyses) != len(inputs.fault_budgets):
        raise ValueError(f"got {len(analyses)} analyses; expected {len(inputs.fault_budgets)}")
    columns = [SiteStatistics.from_bytes(analysis) for analysis in analyses]
    return SiteStatistics(
        np.hstack([column.categories for column in columns]),
        np.hstack([column.gains for column in columns]),
        np.hstack([column.offsets for column in columns]),
    )


def _analyze_permitted_sites(
    sample: Sample, fault_budget: int, settings: AggregationSettings
) -> tuple[Categories, Doubles]:
    """Return the categories, and the gains and offsets [2, site]."""
    site_count, image_count = sample.codes.shape
    categories = np.full(site_count, Category.ELIGIBLE, dtype=np.uint8)
    coefficients = np.outer([1.0, 0.0], np.ones(site_count))
    has_votes = sample.vote_counts >= MIN_VOTE_SHARE * image_count
    is_informed = has_votes & (sample.deviations > MIN_DEVIATION_CODES)
    if settings.enable_screening:
        categories[~is_informed] = Category.CONSTANT
        categories[~has_votes] = Category.ABSTAINED
    if not is_informed.any():
        return categories, coefficients

    fit = sample.fit_consensus(is_informed)
    if settings.enable_screening:
        is_correlated = is_informed & (fit.correlations >= MIN_CORRELATION)
        if is_correlated.any() and (is_correlated != is_informed).any():
            fit = sample.fit_consensus(is_correlated)
        categories[is_informed & (fit.correlations < MIN_CORRELATION)] = Category.UNCORRELATED
        is_informed = categories == Category.ELIGIBLE
        if not is_informed.any():
            return categories, coefficients
    group_size = get_group_size(site_count, fault_budget, settings)
    quorum = get_quorum(fault_budget, settings)
    reserve = get_reserve(int(is_informed.sum()), site_count, fault_budget, settings)
    if reserve:
        # Keep a quorum also on images where many sites, and half of the colluders, abstain.
        sparse_share = _compute_sparse_share(sample, is_informed)
        reserve = max(reserve, ceil((quorum + SPARSE_MARGIN) / sparse_share + group_size / 2))
    categories[_select_weak_sites(categories, fit, reserve)] = Category.WEAK

    importances = fit.compute_importances(is_informed)
    if settings.enable_collusion_filter:
        is_voter = is_informed | (categories == Category.WEAK)
        rows = np.flatnonzero(is_voter & (sample.deviations > MIN_DEVIATION_CODES))
        voter_count, removable_count = int(is_voter.sum()), len(rows) - fault_budget - 1
        # A unanimous group's votes do more harm than its abstention, so it may use up the reserve.
        max_counts = (
            min(voter_count - reserve, removable_count, MAX_GROUP_COUNT * group_size),
            min(voter_count - quorum, removable_count, fault_budget),
        )
        is_flagged = find_separated_sites(
            sample.compute_residuals(fit, rows), importances, (group_size, fault_budget), max_counts
        )
        categories[rows[is_flagged]] = Category.CORRELATED_GROUP
    if settings.enable_calibration:
        # Filtered sites count toward the targets; without them, hidden colluders would weigh more.
        calibration = _fit_calibration(sample, fit, importances, is_informed)
        coefficients[:, has_votes] = calibration[:, has_votes]
    return categories, coefficients


def _compute_sparse_share(sample: Sample, is_included: Mask) -> float:
    """Return the share of the included sites that vote on the images with the fewest votes."""
    vote_count = float(np.quantile(sample.count_image_votes(is_included), SPARSE_IMAGE_SHARE))
    return max(vote_count / int(is_included.sum()), MIN_SPARSE_VOTE_SHARE)


def _select_weak_sites(categories: Categories, fit: ConsensusFit, reserve: int) -> NDArray[np.intp]:
    """Return screened-out sites that fill a short roster up to `reserve`, best correlated first.

    On such a roster, a weak vote is better than a withheld cell.
    """
    missing_count = max(reserve - int((categories == Category.ELIGIBLE).sum()), 0)
    is_weak = (categories == Category.UNCORRELATED) & (fit.correlations > INVERTED_CORRELATION)
    rows = np.flatnonzero(is_weak | (categories == Category.CONSTANT))
    return rows[np.argsort(-fit.correlations[rows], kind="stable")[:missing_count]]


def _fit_calibration(
    sample: Sample, fit: ConsensusFit, importances: Doubles, is_informed: Mask
) -> Doubles:
    """Return the gains and offsets [2, site] that give every site the same regression line.

    The level is measured where logits matter most. Equal slopes, unlike equal variances, leave no
    site with a bias that the collusion filter's residuals omit. Combining votes cancels their
    independent errors, which shrinks the scale by the typical correlation; the target slope undoes
    that.
    """
    levels = fit.intercepts + fit.slopes * (importances @ fit.reference / importances.sum())
    correlations = fit.correlations.clip(MIN_CORRELATION, 1)
    sharpened = min(np.median(correlations[is_informed]) * MAX_SHARPENING, 1)
    target_slope = np.median(fit.scales[is_informed]) * sharpened
    gains = np.minimum(target_slope / (fit.scales * correlations), MAX_GAIN)
    gains[sample.deviations <= MIN_DEVIATION_CODES] = 1
    offsets = np.median(levels[is_informed]) - gains * levels
    # Beyond this bound a table is constant anyway; it keeps the fixed-point products in 32 bits.
    return np.stack([gains, offsets.clip(-MAX_GAIN * MAX_CODE, MAX_CODE)])
