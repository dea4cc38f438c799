"""From the votes of a shard to its next state: clip, sum, add noise, and move each center.

All arithmetic is integer, so the result is identical on every CPU. Noiseless sums and vote counts
are never stored. Arrays of cells are [finding, image], except for states.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import count

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import noise, support, windows
from petrel.aggregation.cell_windows import Radii, update_run_lengths, widen_windows
from petrel.aggregation.clipped_sums import Integers
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.state import (
    CENTER_BITS,
    State,
    Tier,
    get_centers,
    get_evidence,
    get_run_lengths,
    select_corrected_cells,
    select_previously_trusted_cells,
    select_released_cells,
    select_stale_cells,
    update_state,
)
from petrel.aggregation.statistics import MAX_WEIGHT, SiteStatistics
from petrel.aggregation.tile import ClippedResiduals, Tile
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import Codes
from petrel.protocol.noise_schedule import FIRST_RELEASE_PRECISION, SIGMA

OUTLIER_NOISE = SIGMA * 7 // 4
MIN_RUN_SUM = 2 * SIGMA
MAX_STEP = windows.UNIT_STEP * 9 // 4
MAX_MOVE_WIDTHS = 2
STEP_LIMIT_DIVISOR = 4 * SIGMA * MAX_WEIGHT // windows.UNIT_STEP
"""No update adds more noise than a quarter of the window. The guarantee needs this limit, and
those on a step and on a move."""


def combine_shard(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    noise_key: bytes,
    first_image_index: int,
    votes: Codes,
    parent_state: State,
    levels: Floats | None = None,
    first_finding_index: int = 0,
) -> State:
    """Return the state [image, finding] that follows from `votes` [site, finding, byte].

    `levels` [site, finding, 16] are the logits of 4-bit votes; None means 8-bit logit codes.
    These arrays may have only consecutive findings, from `first_finding_index`.
    `noise_key` (32 bytes) must change whenever any other argument of any shard changes: two
    results with the same noise can be subtracted to remove it. Safe to call from threads.
    """
    indices = range(first_finding_index, first_finding_index + votes.shape[1])
    shape = len(parent_state), len(statistics.findings)
    mechanism = _Mechanism(inputs.settings, noise_key, first_image_index, shape, indices)
    inputs, statistics = inputs.select_findings(indices), statistics.select_findings(indices)
    tile = Tile.from_votes(inputs, statistics, votes, levels)
    parent, findings = np.ascontiguousarray(parent_state.T), statistics.findings
    centers, run_lengths = get_centers(parent).clip(min=0), get_run_lengths(parent)
    radii, is_widened = widen_windows(Radii.from_windows([f.window for f in findings]), run_lengths)
    residuals = tile.sum_residuals(centers, radii, statistics.voters, run_lengths)
    tiers = tile.get_tiers(residuals.vote_counts)
    is_updated, is_first_release = select_released_cells(parent, tiers)
    has_quorum = tiers == Tier.TRUSTED.value
    is_stale = select_stale_cells(parent)
    is_verified = select_previously_trusted_cells(parent) & ~is_stale

    evidence = get_evidence(parent)
    is_retested = is_updated & has_quorum & ~is_verified
    is_retested &= is_stale | (evidence > 0) | (inputs.cycle_number % support.RETEST_PERIOD == 0)
    residuals = tile.substitute_support(residuals, centers, is_retested, is_retest=True)
    precisions = [finding.precision for finding in findings]
    released, shifts, sensitivities = mechanism.add_noise(residuals, 0, precisions)
    if is_retested.any():
        evidence = np.where(is_retested, support.add_evidence(evidence, released), evidence)
    excesses = _compute_excesses(inputs, radii, released, sensitivities)
    steps = _choose_steps(statistics, residuals, excesses, sensitivities, is_widened)
    is_moved = is_updated & ~is_retested
    max_moves = MAX_MOVE_WIDTHS * (radii.lower + radii.upper) << CENTER_BITS
    moves = (windows.move_centers(centers, shifts, steps) - centers).clip(-max_moves, max_moves)
    centers = centers + is_moved * moves
    is_significant = (excesses > 0) & (np.abs(released) > MIN_RUN_SUM)
    run_lengths = np.where(
        is_moved & has_quorum,
        update_run_lengths(run_lengths, shifts, radii, is_significant),
        run_lengths,
    )
    if is_first_release.any():
        is_safe = residuals.vote_counts >= inputs.safe_vote_counts[:, None]
        is_verified |= is_first_release & is_safe
        images = np.flatnonzero(is_first_release.any(axis=0))
        if len(images) < len(parent_state):
            tile = tile.select_images(images)
        test_counts = np.where(parent == 0, *support.FIRST_TEST_COUNTS)
        test_counts = (test_counts * (is_first_release & has_quorum & ~is_safe))[:, images]
        found, first_evidence = _search_centers(
            tile, replace(mechanism, images=images), test_counts
        )
        evidence[:, images] += first_evidence
        centers[:, images] = np.where(is_first_release[:, images], found, centers[:, images])
    is_verified |= evidence >= support.PASSING_EVIDENCE
    strides = np.array([finding.stride for finding in findings], np.int32)[:, None]
    has_correction = np.array([finding.has_level_correction for finding in findings])[:, None]
    is_corrected = np.where(
        is_moved | is_first_release, has_correction, select_corrected_cells(parent)
    )
    state = update_state(
        parent,
        centers,
        tiers,
        is_first_release,
        strides,
        is_verified,
        evidence,
        run_lengths,
        is_corrected,
    )
    return np.ascontiguousarray(state.T)


@dataclass(frozen=True)
class _Mechanism:
    """The only way from a shard's residuals to its state. All that follows is post-processing."""

    settings: AggregationSettings
    noise_key: bytes
    first_image_index: int
    state_shape: tuple[int, ...]
    """Of the whole shard, with every finding."""
    finding_indices: range
    images: NDArray[np.intp] | None = None
    """The images of the shard that the residuals belong to; None is all."""

    def add_noise(
        self, residuals: ClippedResiduals, pass_index: int, precisions: Sequence[int]
    ) -> tuple[NDArray[np.int64], Integers, NDArray[np.int64]]:
        """Return the released integers, the mean clipped distances that they estimate, and their
        sensitivities.
        """
        image_count, finding_count = self.state_shape
        first_cell_index = self.first_image_index * finding_count
        samples = noise.sample_noise(
            self.noise_key, pass_index, first_cell_index, image_count * finding_count
        ).reshape(self.state_shape)[:, self.finding_indices.start : self.finding_indices.stop]
        tables = np.array([noise.get_sensitivities(self.settings, p) for p in precisions])
        row_starts = np.arange(0, tables.size, tables.shape[1])[:, None]
        sensitivities = tables.take(
            row_starts + np.minimum(residuals.vote_counts, tables.shape[1] - 1)
        )
        released = _divide_rounding(residuals.sums * sensitivities, residuals.max_changes)
        released += (samples if self.images is None else samples[self.images]).T
        shifts = _divide_rounding(
            released * (residuals.max_changes << CENTER_BITS),
            sensitivities * np.maximum(residuals.total_weights, 1),
        )
        widths = residuals.max_changes // MAX_WEIGHT << CENTER_BITS
        return released, shifts.clip(-widths, widths).astype(np.int32), sensitivities


def _compute_excesses(
    inputs: RoundInputs, radii: Radii, released: NDArray[np.int64], sensitivities: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return how far `released` exceeds the most that the fault budget can add to it."""
    budgets, widths = np.array(inputs.fault_budgets)[:, None], radii.lower + radii.upper
    lower_sums, upper_sums = (-(-budgets * radius // widths) * sensitivities for radius in radii)
    return np.asarray(np.maximum(released - upper_sums, -released - lower_sums))


def _choose_steps(
    statistics: SiteStatistics,
    residuals: ClippedResiduals,
    excesses: NDArray[np.int64],
    sensitivities: NDArray[np.int64],
    is_widened: Mask,
) -> Integers:
    """Return each cell's step. It rises to `outlier_step` where `excesses` exceed the noise.

    The sample misses a change on few images. A cell's own sum shows it once it exceeds the most
    that the fault budget can add, plus the noise. An `is_widened` window may hold all votes, so
    a step above 1 would overshoot them.
    """
    steps, outlier_steps = np.array(
        [(f.step, max(f.step, f.outlier_step)) for f in statistics.findings], np.int32
    ).T[..., None]
    excesses = (excesses - OUTLIER_NOISE).clip(0, SIGMA).astype(np.int32)
    max_steps = np.minimum(sensitivities * residuals.total_weights // STEP_LIMIT_DIVISOR, MAX_STEP)
    steps = steps + (outlier_steps - steps) * excesses // SIGMA
    steps = np.where(is_widened, windows.UNIT_STEP, steps)
    return np.asarray(np.minimum(steps, max_steps), np.int32)


def _search_centers(
    tile: Tile, mechanism: _Mechanism, test_counts: Integers
) -> tuple[Integers, Integers]:
    """Return the centers of a first release, and the evidence of their `test_counts` tests.

    Bisect for the median, then refine in the window. The bisection uses the prior weights, which
    are larger and so make a wrong turn rarer. A tested cell omits the shortest stride.
    """
    statistics, finding_count = tile.statistics, tile.votes.shape[1]
    finding_windows = Radii.from_windows([finding.window for finding in statistics.findings])
    sign_windows = Radii.from_windows([windows.SIGN_WINDOW] * finding_count)
    precisions = [FIRST_RELEASE_PRECISION] * finding_count
    pass_indices, is_tested = count(1), test_counts > 0
    centers = np.full(is_tested.shape, windows.START_CENTER, np.int32)
    for stride in windows.BISECTION_STRIDES:
        residuals = tile.sum_residuals(centers, sign_windows, statistics.prior_voters)
        is_omitted = is_tested & (stride == windows.BISECTION_STRIDES[-1])
        residuals.sums[is_omitted] = 0
        released, *_ = mechanism.add_noise(residuals, next(pass_indices), precisions)
        centers = np.where(is_omitted, centers, windows.bisect_centers(centers, released, stride))
    for step in windows.REFINEMENT_STEPS:
        residuals = tile.sum_residuals(centers, finding_windows, statistics.voters)
        _, shifts, _ = mechanism.add_noise(residuals, next(pass_indices), precisions)
        centers = windows.move_centers(centers, shifts, step)
    residuals = replace(residuals, sums=0 * residuals.sums)
    supports = tile.substitute_support(residuals, centers, is_tested, is_retest=False)
    evidence = np.zeros_like(centers)
    for test_index in range(test_counts.max()):
        is_tested = test_index < test_counts
        supports = replace(supports, sums=supports.sums * is_tested)
        released, *_ = mechanism.add_noise(supports, next(pass_indices), precisions)
        evidence = np.where(is_tested, support.add_evidence(evidence, released), evidence)
    return centers, evidence


def _divide_rounding(
    dividends: NDArray[np.int64], divisors: NDArray[np.integer]
) -> NDArray[np.int64]:
    return np.asarray((dividends + (divisors >> 1)) // divisors)
