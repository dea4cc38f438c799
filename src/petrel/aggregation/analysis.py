"""Screens, calibrates and weights the sites of a finding, and sets its window and its step.

All of it reads only the secret sample. It removes votes, maps them monotonically or weights them,
and never reduces the fault budget, so the guarantee of `release` holds even if it is deceived.
"""

from dataclasses import dataclass
from math import sqrt
from typing import Any

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import noise, weighting
from petrel.aggregation.calibration import (
    compute_quantile,
    fit_calibration,
)
from petrel.aggregation.clipped_sums import Integers, Voters
from petrel.aggregation.consensus import MIN_DEVIATION_LOGITS, ConsensusFit, StandardScores
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.levels import CODE_LEVELS, Floats, apply_tables, build_tables
from petrel.aggregation.reference_labels import compute_reference_weights
from petrel.aggregation.release import Tile
from petrel.aggregation.secret_weights import draw_secret_factors
from petrel.aggregation.state import (
    CENTER_BITS,
    State,
    get_centers,
    round_centers,
    select_released_cells,
)
from petrel.aggregation.statistics import (
    MAX_WEIGHT,
    SITE_DTYPE,
    Category,
    FindingParameters,
    SiteStatistics,
)
from petrel.aggregation.windows import UNIT_STEP, Window, locate_centers
from petrel.protocol.codes import CODES_PER_LOGIT, Codes
from petrel.protocol.noise_schedule import SIGMA, get_update_precision

MIN_VOTE_SHARE = 1 / 8
MIN_CORRELATION = 0.15
WIDTH_PER_DEVIATION = 1.25
MIN_WIDTH = 3
FAULTY_SHARES, LOWER_SHARES = (0.2, 0.3), (0.3, 0.5)
"""The share of the window below the center, by the likely share of faulty votes, which must stay
well under it."""
MIN_STEP, MAX_STEP = UNIT_STEP // 8, UNIT_STEP * 9 // 8
FULL_STEP = UNIT_STEP * 5 // 2
"""The step that reaches the resting point, since about 40% of the votes are in the window."""


@dataclass(frozen=True)
class FindingSample:
    """One finding on the round's sampled images. Codes are [site, image]."""

    votes: Codes
    parent_state: State
    """[image]; 0 before the first version."""
    levels: Floats | None = None
    """[site, level]: the logit of each code; None is the 8-bit logit code."""
    reference_votes: Codes | None = None
    """The votes on the images that have a reference label for this finding."""
    reference_labels: NDArray[np.bool_] | None = None


def analyze_finding(
    secret: bytes, inputs: RoundInputs, version: int, finding_index: int, sample: FindingSample
) -> bytes:
    """Analyze one finding for teacher `version`. The result is as confidential as uploads."""
    inputs = inputs.select_finding(finding_index)
    settings, site_count = inputs.settings, len(sample.votes)
    levels = CODE_LEVELS if sample.levels is None else sample.levels
    levels = np.broadcast_to(levels, (site_count, levels.shape[-1]))
    scores = StandardScores(sample.votes, levels)
    sites = np.zeros(site_count, SITE_DTYPE)
    fit, priors = _screen_sites(inputs, sample, scores, sites["category"])
    if not priors.any():
        return SiteStatistics(sites[:, None], [FindingParameters()]).to_bytes()

    calibration = fit_calibration(fit, priors, settings.enable_calibration)
    sites["prior"], sites["gain"], sites["offset"] = priors, calibration.gains, calibration.offsets
    tables = build_tables(levels, sites["gain"], sites["offset"])
    deviation = compute_quantile(calibration.residual_deviations, priors)
    window = _choose_window(inputs, priors, deviation)
    voters = Voters.from_weights(priors)
    centers = locate_centers(sample.votes, tables, voters, window)

    weights = weighting.compute_skill_weights(fit.correlations, priors)
    if settings.enable_collusion_filter:
        votes = apply_tables(tables, sample.votes)
        order = draw_integers(secret, "blocks", inputs.round_number, site_count)
        residuals = weighting.Residuals(
            votes, round_centers(centers), window, calibration.importances
        )
        group_weights = weighting.compute_group_weights(
            residuals, priors, inputs.group_sizes[0], order
        )
        sites["category"][group_weights < 1 / 2] = Category.CORRELATED_GROUP
        weights *= group_weights
    sites["category"][inputs.is_excluded[:, 0] & (priors > 0)] = Category.EXCLUDED
    weights *= priors
    weights /= weights.max()
    counted_indices = [inputs.site_indices[row] for row in np.flatnonzero(priors)]
    weights[priors > 0] *= draw_secret_factors(secret, inputs.round_number, counted_indices)
    sites["weight"] = np.maximum(np.rint(MAX_WEIGHT * weights), priors > 0)

    parameters = _choose_update(inputs, version, sample, sites, tables, centers, deviation)
    return SiteStatistics(sites[:, None], [parameters]).to_bytes()


def merge_analyses(inputs: RoundInputs, analyses: list[bytes]) -> SiteStatistics:
    """Merge the results of `analyze_finding`, in finding order."""
    if len(analyses) != len(inputs.fault_budgets):
        raise ValueError(f"got {len(analyses)} analyses; expected {len(inputs.fault_budgets)}")
    columns = [SiteStatistics.from_bytes(analysis) for analysis in analyses]
    return SiteStatistics(
        np.hstack([column.sites for column in columns]), [column.findings[0] for column in columns]
    )


def _screen_sites(
    inputs: RoundInputs, sample: FindingSample, scores: StandardScores, categories: Codes
) -> tuple[ConsensusFit, NDArray[np.int64]]:
    """Fill `categories`. Return the fit, and weights that are 0 for a site that does not count."""
    is_enabled = inputs.settings.enable_screening
    if is_enabled:
        categories[scores.deviations < MIN_DEVIATION_LOGITS] = Category.CONSTANT
        categories[scores.vote_counts < MIN_VOTE_SHARE * sample.votes.shape[1]] = Category.ABSTAINED
    categories[~inputs.may_vote[:, 0]] = Category.NOT_PERMITTED
    rows = np.flatnonzero(categories == Category.ELIGIBLE)
    priors = np.zeros(len(categories), np.int64)
    priors[rows] = MAX_WEIGHT
    if len(rows) and sample.reference_votes is not None and sample.reference_labels is not None:
        reference_scores = apply_tables(scores.tables[rows], sample.reference_votes[rows])
        factors = compute_reference_weights(reference_scores, sample.reference_labels)
        priors[rows] = np.rint(MAX_WEIGHT * factors).clip(min=1)
    fit = scores.fit_consensus(priors)
    if is_enabled:
        if (fit.correlations[rows] < MIN_CORRELATION).any():
            fit = scores.fit_consensus(priors * (fit.correlations >= MIN_CORRELATION))
        rejected_rows = rows[fit.correlations[rows] < MIN_CORRELATION]
        categories[rejected_rows], priors[rejected_rows] = Category.UNCORRELATED, 0
    return fit, priors


def _choose_window(inputs: RoundInputs, weights: NDArray[np.integer], deviation: float) -> Window:
    max_width = 2 * inputs.settings.clip_radius_logits * CODES_PER_LOGIT
    width = max(round(min(WIDTH_PER_DEVIATION * deviation, max_width)), MIN_WIDTH)
    faulty_share = inputs.group_sizes[0] / np.count_nonzero(weights)
    lower_radius = round(width * np.interp(faulty_share, FAULTY_SHARES, LOWER_SHARES))
    return Window(lower_radius, width - lower_radius)


def _choose_update(
    inputs: RoundInputs,
    version: int,
    sample: FindingSample,
    sites: NDArray[Any],
    tables: Codes,
    centers: Integers,
    deviation: float,
) -> FindingParameters:
    """Choose the window and the step from how far the sample's states are from its consensus.

    As in a Kalman filter, the step is long while that distance exceeds the noise, and short after.
    """
    window = _choose_window(inputs, sites["weight"], deviation)
    precision = get_update_precision(version)
    statistics = SiteStatistics(sites[:, None], [])
    tile = Tile(inputs, statistics, sample.votes[:, None], tables[:, None])
    parent_centers = get_centers(sample.parent_state[None]).clip(min=0)
    counts = tile.compute_pulls(parent_centers, [window], statistics.voters).vote_counts
    is_updated, _ = select_released_cells(sample.parent_state[None], tile.get_tiers(counts))
    if not is_updated.any():
        return FindingParameters(window, MAX_STEP, precision)
    distances = (centers - parent_centers)[is_updated] / (1 << CENTER_BITS)
    window = _choose_window(
        inputs, sites["weight"], sqrt(deviation**2 + np.square(distances).mean())
    )
    pulls = tile.compute_pulls(parent_centers, [window], statistics.voters)
    signal = np.square(pulls.sums[is_updated] / (MAX_WEIGHT * window.width)).mean()
    sensitivities = noise.get_sensitivities(inputs.settings, precision).take(counts, mode="clip")
    variance = np.square(SIGMA / sensitivities[is_updated]).mean()
    step = round(FULL_STEP * signal / (signal + variance))
    return FindingParameters(window, min(max(step, MIN_STEP), MAX_STEP), precision)
