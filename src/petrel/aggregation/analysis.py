"""Screens, calibrates and weights the sites of a finding, and sets its window and its steps.

All of it reads only the secret sample. It removes votes, maps them monotonically or weights them,
and never reduces the fault budget, so the guarantee of `release` holds even if it is deceived.
"""

from dataclasses import dataclass, replace
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import weighting
from petrel.aggregation.alignment import Aligner
from petrel.aggregation.calibration import CONVERGENCE_DEVIATIONS, Calibration, fit_calibration
from petrel.aggregation.clipped_sums import Voters
from petrel.aggregation.consensus import MIN_DEVIATION_LOGITS, ConsensusFit, StandardScores
from petrel.aggregation.corroboration import find_corroborated_sites
from petrel.aggregation.disputes import find_uninformed_sites, shrink_calibration
from petrel.aggregation.distributions import measure_max_raised_codes, measure_vote_spread
from petrel.aggregation.dominant_sites import (
    HARMFUL_SCATTER_CODES,
    HARMLESS_DEVIATION_CODES,
    is_dominant,
    limit_dominant_sites,
)
from petrel.aggregation.hard_votes import compute_vote_quantiles
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.keys import draw_integers, draw_subset
from petrel.aggregation.level_conflicts import has_image_type_bias, has_opposed_groups
from petrel.aggregation.levels import CODE_LEVELS, Doubles, Floats, Mask, apply_tables
from petrel.aggregation.reference_labels import (
    compute_max_prevalence,
    compute_reference_weights,
    find_inverted_sites,
)
from petrel.aggregation.secret_weights import draw_secret_factors
from petrel.aggregation.shared_images import SharedImages
from petrel.aggregation.site_rows import count_votes, list_row_blocks
from petrel.aggregation.site_tables import TABLE_FIELDS
from petrel.aggregation.state import State, round_centers, select_previously_trusted_cells
from petrel.aggregation.statistics import (
    MAX_WEIGHT,
    SITE_DTYPE,
    Category,
    FindingParameters,
    Group,
    SiteStatistics,
    select_limited_sites,
)
from petrel.aggregation.tracking import CalibratedSample
from petrel.protocol.codes import Codes
from petrel.protocol.noise_schedule import get_update_precision

MIN_CORRELATION = 0.15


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

    def get_levels(self) -> Floats:
        levels = CODE_LEVELS if self.levels is None else self.levels
        return np.broadcast_to(levels, (len(self.votes), levels.shape[-1]))

    def select_images(self, indices: NDArray[np.int64]) -> Self:
        votes = np.empty((len(self.votes), len(indices)), np.uint8)
        # `take` first copies an array whose rows are not adjacent.
        for rows in list_row_blocks(len(votes)):
            self.votes[rows].take(indices, axis=1, out=votes[rows], mode="clip")
        return replace(self, votes=votes, parent_state=self.parent_state[indices])


class FindingScreening(NamedTuple):
    has_passed: Mask
    """[site]: the upload counts toward `round.min_uploads`."""
    has_usable_votes: Mask
    """[site]. With `enable_screening` off, `analyze_finding` also counts sites that abstain."""
    has_quorum: bool
    """Whether a sampled image has a quorum of counted votes, and the finding is not disputed."""


class _Screening(NamedTuple):
    fit: ConsensusFit
    priors: NDArray[np.int64]
    """[site]: the weights of the consensus and of all medians; 0 if the site does not count."""
    categories: Codes
    rejected_weights: NDArray[np.int64]
    """[site]: the prior that an uncorrelated site would have had; 0 for the others."""


def analyze_finding(
    secret: bytes,
    inputs: RoundInputs,
    version: int,
    finding_index: int,
    sample: FindingSample,
    thread_count: int = 1,
) -> bytes:
    """Analyze one finding for teacher `version`. The result is as confidential as uploads."""
    inputs = inputs.select_finding(finding_index)
    sample, scores, screening = _screen_sample(secret, inputs, sample)
    screening, weights = _screen_with_references(inputs, sample, scores, screening)
    _, priors, categories, _ = screening
    calibration = _calibrate_sites(inputs, sample, scores, screening)
    if calibration is None:
        sites = np.zeros((len(sample.votes), 1), SITE_DTYPE)
        sites["category"][:, 0] = np.where(priors > 0, Category.DISPUTED, categories)
        return SiteStatistics(sites, [FindingParameters()]).to_bytes()

    calibrated = _apply_calibration(inputs, sample, calibration, priors)
    sites = calibrated.sites.copy()
    codes = apply_tables(calibrated.tile.tables[:, 0], sample.votes)
    counted_codes = codes[priors > 0]
    center_codes = weighting.locate_majorities(
        counted_codes,
        round_centers(calibrated.centers),
        inputs.fault_budgets[0],
        calibrated.window.width,
    )
    ungrouped_weights = weights
    if inputs.settings.enable_collusion_filter:
        residuals = weighting.Residuals(
            codes, center_codes, calibrated.window, calibration.importances
        )
        order = draw_integers(secret, "blocks", inputs.round_number, len(priors))
        # An honest group may lack a feature of the teacher. If it had less influence than on a
        # median of the unrounded votes, distillation would narrow the teacher to that feature.
        is_converged = calibrated.scatter <= CONVERGENCE_DEVIATIONS[0]
        factors, is_in_correlated_group = weighting.compute_group_weights(
            residuals, priors, inputs.group_sizes[0], inputs.fault_budgets[0], order, thread_count
        )
        if is_converged:
            is_in_correlated_group &= factors < weighting.MAX_CONVERGED_GROUP_FACTOR
            factors = factors.clip(min=calibrated.scatter / max(calibration.deviation, 1))
        sites["group"][is_in_correlated_group] = Group.CORRELATED
        categories[is_in_correlated_group & (factors < 1 / 2)] = Category.CORRELATED_GROUP
        weights = weights * factors
    sites["group"][inputs.is_limited[:, 0] & (priors > 0)] = Group.CONCENTRATED
    is_flat = find_uninformed_sites(scores) & inputs.settings.enable_screening
    sites["is_flat"][:, 0] = is_flat & (priors > 0)
    sites["prior"][:, 0] = priors
    # A common image type can be the only covered one, while the others have trusted labels too.
    [cell_quorum] = inputs.get_cell_quorums([len(counted_codes)])
    has_quorum = count_votes(sample.votes, priors > 0) >= cell_quorum
    is_examined = calibrated.is_covered | has_quorum
    if inputs.settings.enable_collusion_filter:
        sites["group"][:, 0] = limit_dominant_sites(
            inputs, codes, center_codes, is_examined, calibration, sites[:, 0]
        )
    is_limited = select_limited_sites(sites["group"][:, 0])
    is_harmful = is_limited & (calibration.scatters > HARMFUL_SCATTER_CODES)
    if _has_dominant_limited_sites(inputs, sample, priors, is_harmful, is_examined):
        # Their pull on the centers gives the other sites a shared error, which is no collusion.
        weights = np.where(is_limited, weights, ungrouped_weights)
        categories[~is_limited & (categories == Category.CORRELATED_GROUP)] = Category.ELIGIBLE
    sites["category"][:, 0] = categories
    sites["weight"][:, 0] = _round_weights(secret, inputs, weights)
    parent_state = sample.parent_state
    if _has_dominant_limited_sites(inputs, sample, priors, is_limited, is_examined):
        # They also keep unverified centers far from the votes, which is no move of the votes.
        parent_state = parent_state * select_previously_trusted_cells(parent_state)
        if calibrated.deviation > HARMLESS_DEVIATION_CODES:
            calibration = _refit_deviation(inputs, sample, scores, screening, sites) or calibration
            calibrated = _apply_calibration(inputs, sample, calibration, priors)
            sites[list(TABLE_FIELDS)] = calibrated.sites[list(TABLE_FIELDS)]

    rows = np.flatnonzero(priors)
    site_votes = sample.votes[rows], calibrated.levels[rows], scores.mean_probabilities[rows]
    has_4_bits = sample.levels is not None
    aligner = Aligner(
        *site_votes, sample.parent_state, calibration, has_4_bits, inputs.fault_budgets[0]
    )
    aligned = replace(calibrated, sites=sites).fit_window(parent_state, aligner)
    parameters = aligned.choose_steps(parent_state, get_update_precision(version))
    if has_image_type_bias(
        counted_codes, center_codes, calibrated.is_covered, inputs.fault_budgets[0]
    ):
        parameters = msgspec.structs.replace(parameters, has_image_type_bias=True)
    if inputs.settings.has_classes:
        raw_codes = apply_tables(calibration.raw_votes.tables[rows], sample.votes[rows])
        quantiles = compute_vote_quantiles(
            raw_codes[:, calibrated.is_covered], inputs.fault_budgets[0]
        )
        parameters = msgspec.structs.replace(
            parameters,
            vote_spread=measure_vote_spread(quantiles),
            max_raised_codes=measure_max_raised_codes(quantiles, calibrated.has_hard_votes),
        )
    return SiteStatistics(aligned.sites, [parameters]).to_bytes()


def screen_finding(
    secret: bytes, inputs: RoundInputs, sample: FindingSample, min_peer_count: int
) -> FindingScreening:
    """Take the steps of `analyze_finding` that decide the quorum, for `inputs` with one finding."""
    sample, scores, screening = _screen_sample(secret, inputs, sample)
    is_counted, has_voted = screening.priors > 0, scores.vote_shares >= inputs.min_vote_shares
    [quorum] = inputs.get_cell_quorums([int(is_counted.sum())])
    rows = np.flatnonzero(has_voted & inputs.may_vote[:, 0])
    order = np.argsort(draw_integers(secret, "screening panel", inputs.round_number, len(rows)))
    has_quorum = (count_votes(sample.votes, is_counted) >= quorum).any()
    return FindingScreening(
        find_corroborated_sites(scores, rows[order], min_peer_count, MIN_CORRELATION),
        is_counted & has_voted,
        bool(has_quorum) and _calibrate_sites(inputs, sample, scores, screening) is not None,
    )


def merge_analyses(inputs: RoundInputs, analyses: list[bytes]) -> SiteStatistics:
    """Merge the results of `analyze_finding`, in finding order."""
    if len(analyses) != len(inputs.fault_budgets):
        raise ValueError(f"got {len(analyses)} analyses; expected {len(inputs.fault_budgets)}")
    columns = [SiteStatistics.from_bytes(analysis) for analysis in analyses]
    # NumPy copies opaque items at once, and structured ones field by field.
    sites = np.hstack([column.sites.view(f"V{SITE_DTYPE.itemsize}") for column in columns])
    return SiteStatistics(sites.view(SITE_DTYPE), [column.findings[0] for column in columns])


def _screen_sample(
    secret: bytes, inputs: RoundInputs, sample: FindingSample
) -> tuple[FindingSample, StandardScores, _Screening]:
    """Screen on `sample_image_count` of the images, or on all if the rejections cost the quorum.

    The sites may agree only on the positives of a very rare finding, which that subset can lack.
    """
    image_count, size = len(sample.parent_state), inputs.settings.sample_image_count
    subset = sample.select_images(draw_subset(secret, inputs.round_number, image_count, size))
    for images in [subset, sample] if image_count > size else [sample]:
        scores = StandardScores(images.votes, images.get_levels())
        screening = _screen_without_references(inputs, scores)
        missing_count = inputs.trusted_vote_counts[0] - np.count_nonzero(screening.priors)
        is_rejected = np.isin(screening.categories, (Category.CONSTANT, Category.UNCORRELATED))
        if not 0 < missing_count <= is_rejected.sum():
            break
    return images, scores, screening


def _screen_with_references(
    inputs: RoundInputs, sample: FindingSample, scores: StandardScores, screening: _Screening
) -> tuple[_Screening, Doubles]:
    """Return the screening, and the weights that the reference labels give the counted sites.

    Colluders who know the truth can win nearly all of that weight. So it chooses the consensus
    only of a finding that has too few voters to be trusted either way, and never its level.
    """
    is_candidate = screening.priors + screening.rejected_weights > 0
    labels = sample.reference_labels
    if (
        sample.reference_votes is None
        or labels is None
        or not (labels.any() and is_candidate.any())
    ):
        return screening, screening.priors / MAX_WEIGHT

    reference_scores = apply_tables(scores.tables, sample.reference_votes)
    factors = compute_reference_weights(reference_scores[is_candidate], labels)
    weights = np.zeros(len(is_candidate), np.int64)
    weights[is_candidate] = np.rint(MAX_WEIGHT * factors).clip(min=1)
    trusted_count = inputs.trusted_vote_counts[0]
    if np.count_nonzero(screening.priors) < trusted_count:
        is_inverted = is_candidate & find_inverted_sites(reference_scores, labels)
        is_inverted &= inputs.settings.enable_screening
        categories = np.where(is_candidate, np.uint8(Category.ELIGIBLE), screening.categories)
        categories[is_inverted] = Category.UNCORRELATED
        weighted = _screen_sites(inputs, scores, categories, weights * ~is_inverted)
        if np.count_nonzero(weighted.priors) < trusted_count:
            return weighted, weighted.priors / MAX_WEIGHT
    return screening, weighting.cap_reference_weights(weights, screening.priors)


def _screen_without_references(inputs: RoundInputs, scores: StandardScores) -> _Screening:
    """Sites that never saw the finding count as constant, unless only they give it a quorum.

    Their standard scores can follow or even make the consensus, but they must neither outvote more
    other sites than the fault budget, nor dispute the level of a provisional finding. That includes
    uncorrelated sites, which may agree on positives that the sample lacks. They may complete a
    quorum of other sites only if the faulty sites are too few to publish a finding alone, as in a
    small network, which needs every vote.
    """
    categories = np.full(len(scores.deviations), Category.ELIGIBLE, np.uint8)
    if inputs.settings.enable_screening:
        categories[scores.deviations < MIN_DEVIATION_LOGITS] = Category.CONSTANT
        categories[scores.vote_shares < inputs.min_vote_shares] = Category.ABSTAINED
    categories[~inputs.may_vote[:, 0] & (categories != Category.ABSTAINED)] = Category.NOT_PERMITTED
    is_candidate = categories == Category.ELIGIBLE
    screening = _screen_sites(inputs, scores, categories, MAX_WEIGHT * is_candidate)
    is_uninformed = is_candidate & find_uninformed_sites(scores)
    if not (inputs.settings.enable_screening and is_uninformed.any()):
        return screening
    categories[is_uninformed] = Category.CONSTANT
    weights = MAX_WEIGHT * (is_candidate & ~is_uninformed)
    informed = _screen_sites(inputs, scores, categories, weights)
    counts = np.bincount(is_uninformed[screening.priors > 0], minlength=2)
    has_small_budget = inputs.fault_budgets[0] < inputs.settings.min_contributors
    voter_count = counts.sum() if has_small_budget else counts.max()
    informed_count = np.count_nonzero(informed.priors)
    is_needed = informed_count < inputs.trusted_vote_counts[0] <= voter_count
    is_minority = 2 * np.count_nonzero(informed.priors * screening.priors) <= counts.sum()
    outvotes_honest_sites = is_minority and np.count_nonzero(weights) > inputs.fault_budgets[0]
    return screening if is_needed and not outvotes_honest_sites else informed


def _screen_sites(
    inputs: RoundInputs, scores: StandardScores, categories: Codes, weights: NDArray[np.int64]
) -> _Screening:
    """Reject the sites with positive `weights` that do not follow their weighted consensus."""
    fit, is_rejected = scores.fit_consensus(weights), np.zeros(len(weights), np.bool_)
    if inputs.settings.enable_screening:
        member_weights = weights * (fit.correlations >= MIN_CORRELATION)
        if not np.array_equal(member_weights, weights):
            fit = scores.fit_consensus(member_weights)
        is_self_correlated = scores.find_self_correlated_sites(
            fit.correlations, member_weights, MIN_CORRELATION
        )
        is_rejected = (weights > 0) & (fit.correlations < MIN_CORRELATION) | is_self_correlated
    categories = np.where(is_rejected, np.uint8(Category.UNCORRELATED), categories)
    return _Screening(fit, weights * ~is_rejected, categories, weights * is_rejected)


def _calibrate_sites(
    inputs: RoundInputs, sample: FindingSample, scores: StandardScores, screening: _Screening
) -> Calibration | None:
    """Return None if no vote may count."""
    fit, priors, _, rejected_weights = screening
    if not (priors * scores.vote_shares).any():
        return None
    is_enabled = inputs.settings.enable_calibration
    shared = SharedImages(inputs, sample.votes, sample.get_levels(), priors)
    calibration = fit_calibration(fit, shared, priors, sample.parent_state, is_enabled)
    if not is_enabled:
        return calibration
    if np.count_nonzero(priors) >= inputs.trusted_vote_counts[0]:
        is_disputed = has_opposed_groups(
            shared, calibration.biases[priors > 0], inputs.fault_budgets[0]
        )
        return None if is_disputed else calibration
    calibrated = _apply_calibration(inputs, sample, calibration, priors)
    return shrink_calibration(
        inputs,
        calibration,
        fit,
        scores,
        priors,
        rejected_weights,
        calibrated.centers[calibrated.is_covered],
        _bound_prevalence(sample, scores, priors, calibrated.is_covered),
    )


def _has_dominant_limited_sites(
    inputs: RoundInputs,
    sample: FindingSample,
    priors: NDArray[np.int64],
    is_limited: Mask,
    is_examined: Mask,
) -> bool:
    """Return whether `is_limited` [site] have nearly half of the votes on `is_examined` [image].

    They can then make all other votes seem to scatter, which would widen the window and the
    support test's radius.
    """
    is_counted = priors > 0
    if not is_limited.any() or is_counted.sum() < inputs.trusted_vote_counts[0]:
        return False
    limited_counts, counts = (
        count_votes(sample.votes, mask)[is_examined] for mask in (is_limited, is_counted)
    )
    return is_dominant(limited_counts, counts)


def _refit_deviation(
    inputs: RoundInputs,
    sample: FindingSample,
    scores: StandardScores,
    screening: _Screening,
    sites: NDArray[Any],
) -> Calibration | None:
    """Like `_calibrate_sites`, with the consensus and the deviation of the unlimited sites."""
    weights = screening.priors * ~select_limited_sites(sites["group"][:, 0])
    screening = screening._replace(fit=scores.fit_consensus(weights))
    if (calibration := _calibrate_sites(inputs, sample, scores, screening)) is None:
        return None
    return replace(
        calibration,
        deviation=max(calibration.deviation, HARMLESS_DEVIATION_CODES),
        raw_votes=replace(calibration.raw_votes, voters=Voters.from_weights(weights)),
    )


def _bound_prevalence(
    sample: FindingSample, scores: StandardScores, priors: NDArray[np.int64], is_covered: Mask
) -> float:
    """Return the upper bound that the reference labels give."""
    if sample.reference_votes is None or sample.reference_labels is None:
        return 1
    reference_scores = scores.locate_consensus(sample.reference_votes, priors)
    vote_counts, reference_counts = (
        count_votes(votes, priors > 0) for votes in (sample.votes, sample.reference_votes)
    )
    is_positive = sample.reference_labels & (reference_counts >= vote_counts[is_covered].min())
    return compute_max_prevalence(
        scores.locate_consensus(sample.votes, priors)[is_covered], reference_scores[is_positive]
    )


def _apply_calibration(
    inputs: RoundInputs, sample: FindingSample, calibration: Calibration, priors: NDArray[np.int64]
) -> CalibratedSample:
    return CalibratedSample.from_votes(
        inputs, sample.votes, sample.get_levels(), calibration, priors, sample.levels is not None
    )


def _round_weights(secret: bytes, inputs: RoundInputs, weights: Doubles) -> Doubles:
    """Apply the secret factors. A site whose votes count keeps a weight of at least 1."""
    rows = np.flatnonzero(weights)
    site_indices = [inputs.site_indices[row] for row in rows]
    factors = draw_secret_factors(secret, inputs.round_number, site_indices)
    rounded = np.zeros(len(weights))
    rounded[rows] = np.rint(MAX_WEIGHT / weights.max() * weights[rows] * factors).clip(min=1)
    return rounded
