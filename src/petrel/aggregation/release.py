"""From the votes of a shard to its next state: clip, sum, add noise, and move each center.

All arithmetic is integer, so the result is identical on every CPU. Noiseless sums and vote counts
are never stored. Arrays of cells are [finding, image], except for states.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import count
from typing import Self

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import noise, saturation, support, windows
from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.group_limits import sum_with_limits
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import CODE_LEVELS, Floats, Mask, build_raw_tables
from petrel.aggregation.state import (
    CENTER_BITS,
    State,
    Tier,
    get_centers,
    round_centers,
    select_released_cells,
    select_saturated_cells,
    update_state,
)
from petrel.aggregation.statistics import MAX_WEIGHT, FindingVoters, SiteStatistics
from petrel.aggregation.windows import Window
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, Codes
from petrel.protocol.noise_schedule import FIRST_RELEASE_PRECISION, SIGMA
from petrel.protocol.votes import ABSTENTION, get_votes

GUARD_DIVISOR = 8
VOTES_PER_GUARD_MARGIN = 24
"""Near the quorum, the guard pushes with 0.4 standard deviations of an update's default noise."""
RAW_GUARD_RADIUS = 7
"""In codes. The guard holds a center at this distance from unanimous uncalibrated votes, whatever
the window's width."""
RAW_GUARD_DIVISOR = 4
"""For bisections only: with GUARD_DIVISOR, noise misdirects some among wrongly calibrated votes.
With 3, colluders and sites with a real bias outvote the calibration."""
OUTLIER_NOISE = SIGMA * 7 // 4
MAX_STEP = windows.UNIT_STEP * 9 // 4
STEP_LIMIT_DIVISOR = 4 * SIGMA * MAX_WEIGHT // windows.UNIT_STEP
"""No update adds more noise than a quarter of the window. The guarantee needs both limits."""


@dataclass(frozen=True)
class Pulls:
    """Each cell's weighted sum of clipped distances from its rounded center, without noise.

    Invariant: another value of one vote changes `sums` by at most `max_changes`, and changes no
    other field.
    """

    sums: Integers
    total_weights: Integers
    vote_counts: Integers
    max_changes: Integers
    """[finding, 1]"""


@dataclass(frozen=True)
class Tile:
    """Votes [site, finding, byte], and the tables [site, finding, level] that calibrate them."""

    inputs: RoundInputs
    statistics: SiteStatistics
    votes: Codes
    tables: Codes
    raw_tables: Codes
    """Like `tables`, without the calibration."""
    saturation_tables: dict[int, Codes] = field(default_factory=dict)
    """By direction: like `tables`, with only the saturated votes."""

    @classmethod
    def from_votes(
        cls, inputs: RoundInputs, statistics: SiteStatistics, votes: Codes, levels: Floats | None
    ) -> Self:
        """`levels` is [site, finding, level]; None is the 8-bit logit code."""
        tables = statistics.tables if levels is None else statistics.build_tables(levels)
        raw_tables = np.empty_like(tables)
        raw_tables[:] = build_raw_tables(CODE_LEVELS if levels is None else levels)
        saturation_tables = {}
        if levels is not None and levels.shape[-1] == ABSTENTION + 1:
            saturation_tables = saturation.build_saturation_tables(levels, tables)
        return cls(inputs, statistics, votes, tables, raw_tables, saturation_tables)

    @cached_property
    def quorums(self) -> Integers:
        """[finding, 1]: the fewest votes of a trusted cell."""
        voter_counts = [len(voters.counted.rows) for voters in self.statistics.voters]
        return self.inputs.get_cell_quorums(voter_counts)[:, None]

    def compute_pulls(
        self, centers: Integers, finding_windows: Sequence[Window], voters: Sequence[FindingVoters]
    ) -> Pulls:
        lower_radii, upper_radii = np.array(finding_windows, np.int32).T[..., None]
        codes = round_centers(centers)
        bounds = windows.get_bounds(codes, lower_radii, upper_radii)
        offsets = bounds[0] - codes

        def sum_rows(groups: Sequence[Voters]) -> Integers:
            """Return the fields of ClippedSums, with the pull in place of the weighted sum."""
            fields = self._sum_votes(self.tables, groups, *bounds)
            fields[0] += offsets * ClippedSums(*fields).total_weights
            # A saturated vote's score may lie anywhere beyond its level, so it never pulls inward.
            for sign, tables in self.saturation_tables.items():
                inward_radii = (lower_radii, 0) if sign > 0 else (0, upper_radii)
                starts, stops = windows.get_bounds(codes, *inward_radii)
                inward = ClippedSums(*self._sum_votes(tables, groups, starts, stops))
                fields[0] -= inward.weighted_sums + (starts - codes) * inward.total_weights
            return fields

        totals = ClippedSums(*sum_with_limits(sum_rows, voters, lower_radii + upper_radii))
        max_changes = MAX_WEIGHT * (lower_radii + upper_radii)
        ranks = self._compute_guard_ranks(totals.vote_counts)
        sums = self._guard_with_raw_votes(totals, ranks, codes, lower_radii + upper_radii)
        sums = self._guard_pulls(totals._replace(weighted_sums=sums), ranks, max_changes)
        return Pulls(sums, totals.total_weights, totals.vote_counts, max_changes)

    def substitute_support(
        self, pulls: Pulls, centers: Integers, is_tested: Mask, is_retest: bool
    ) -> Pulls:
        """Where `is_tested`, replace the sum by `max_changes` * (support - fault budget)."""
        sums = pulls.sums.copy()
        for index in np.flatnonzero(is_tested.any(axis=1)).tolist():
            counts = support.count_support(
                self.votes[:, index],
                self.tables[:, index],
                self.statistics.voters[index].counted,
                centers[index],
                support.get_support_radius(self.statistics.findings[index], is_retest),
            )
            surpluses = (counts - self.inputs.fault_budgets[index]) * pulls.max_changes[index]
            np.copyto(sums[index], surpluses, where=is_tested[index])
        return replace(pulls, sums=sums)

    def select_images(self, images: NDArray[np.intp]) -> "Tile":
        if self.tables.shape[-1] > ABSTENTION + 1:
            return replace(self, votes=self.votes.take(images, axis=2))
        first = get_votes(self.votes, images[::2])
        first[..., : len(images) // 2] |= get_votes(self.votes, images[1::2]) << 4
        return replace(self, votes=first)

    def get_tiers(self, vote_counts: Integers) -> Codes:
        tiers = np.full(vote_counts.shape, Tier.WITHHELD, np.uint8)
        tiers += vote_counts >= self.inputs.settings.min_contributors
        tiers += vote_counts >= self.quorums
        return tiers

    def _sum_votes(
        self, tables: Codes, groups: Sequence[Voters], lower_bounds: Codes, upper_bounds: Codes
    ) -> Integers:
        """Return the fields of ClippedSums [field, finding, image] for `groups` [finding].

        Every NumPy call hands the GIL to another thread, so only the kernel runs per finding.
        """
        fields = np.zeros((len(groups), len(ClippedSums._fields), lower_bounds.shape[1]), np.int32)
        for index, rows in enumerate(groups):
            if len(rows.rows):
                votes, bounds = self.votes[:, index], (lower_bounds[index], upper_bounds[index])
                compute_clipped_sums(votes, tables[:, index], rows, *bounds, output=fields[index])
        return fields.swapaxes(0, 1)

    def _compute_guard_ranks(self, counts: Integers) -> Integers:
        """The further the rank exceeds the budget, the faster a center returns."""
        budgets = np.array(self.inputs.fault_budgets, np.int32)[:, None]
        majorities = counts - 2 * budgets
        noise_margins = np.minimum(majorities // 2, counts // VOTES_PER_GUARD_MARGIN)
        margins = np.maximum(majorities // GUARD_DIVISOR, noise_margins)
        return np.asarray(budgets + margins.clip(min=self.inputs.settings.quorum_margin // 2))

    def _guard_pulls(self, totals: ClippedSums, ranks: Integers, max_changes: Integers) -> Integers:
        """Push a trusted center back unless `ranks` votes reach it from each side.

        This counts sites, not weights, so it holds even if the weights were deceived.
        """
        counts = totals.vote_counts
        # For other cells, the limits exceed every possible pull.
        surpluses = np.where(counts >= self.quorums, counts - ranks, 2 * counts)
        lower_limits = (totals.above_counts - surpluses) * max_changes
        upper_limits = (surpluses - totals.below_counts) * max_changes
        return np.asarray(totals.weighted_sums.clip(lower_limits, upper_limits))

    def _guard_with_raw_votes(
        self, totals: ClippedSums, ranks: Integers, codes: Integers, widths: Integers
    ) -> Integers:
        """Like `_guard_pulls`, with uncalibrated votes: a calibration can be wrong for an image.

        A vote's count rises from 0 to 1 over a ramp of 3/4 of a width. With a shorter one, a center
        would overshoot the limits; a longer one would hold it near the mean of scattered votes.
        """
        counts, budgets = totals.vote_counts, np.array(self.inputs.fault_budgets, np.int32)[:, None]
        flat_counts = self.statistics.flat_voter_counts[:, None]
        bisection_ranks = budgets + (counts - 2 * budgets) // RAW_GUARD_DIVISOR
        raw_ranks = np.maximum(ranks, bisection_ranks * (widths == windows.SIGN_WINDOW.width))
        # Sites that never saw the finding must not outvote `ranks` sites with high scores.
        max_above_counts = np.maximum(counts - raw_ranks - flat_counts, ranks)
        raw_ranks = np.minimum(raw_ranks, max_above_counts)
        ramp_widths = widths - widths // 4

        def compute_limits(offset: int, target_counts: Integers) -> Integers:
            """The result is 0 if all votes are `offset` codes above the center."""
            targets = target_counts * ramp_widths
            starts = codes + offset - targets // np.maximum(counts, 1)
            return (self._sum_raw_votes(starts, ramp_widths) - targets) * widths // ramp_widths

        lower_sums = compute_limits(RAW_GUARD_RADIUS, max_above_counts)
        upper_sums = compute_limits(-RAW_GUARD_RADIUS, raw_ranks)
        sums = totals.weighted_sums.clip(MAX_WEIGHT * lower_sums, MAX_WEIGHT * upper_sums)
        return np.where(counts >= self.quorums, sums, totals.weighted_sums)

    def _sum_raw_votes(self, starts: Integers, widths: Integers) -> Integers:
        """Return the unweighted sums of (raw vote - `starts`), clipped to [0, `widths`]."""
        stops = starts + widths
        lower_bounds, upper_bounds = (ends.clip(0, MAX_CODE) for ends in (starts, stops))
        bounds = lower_bounds.astype(np.uint8), upper_bounds.astype(np.uint8)
        sums = ClippedSums(
            *self._sum_votes(self.raw_tables, self.statistics.unweighted_voters, *bounds)
        )
        offsets = lower_bounds.clip(starts, stops) - starts
        return np.asarray(sums.weighted_sums + offsets * sums.vote_counts)


def combine_shard(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    noise_key: bytes,
    first_image_index: int,
    votes: Codes,
    parent_state: State,
    levels: Floats | None = None,
) -> State:
    """Return the state [image, finding] that follows from `votes` [site, finding, byte].

    `levels` [site, finding, 16] are the logits of 4-bit votes; None means 8-bit logit codes.
    `noise_key` (32 bytes) must change whenever any other argument of any shard changes: two
    results with the same noise can be subtracted to remove it. Safe to call from threads.
    """
    tile = Tile.from_votes(inputs, statistics, votes, levels)
    mechanism = _Mechanism(inputs.settings, noise_key, first_image_index, parent_state.shape)
    parent, findings = np.ascontiguousarray(parent_state.T), statistics.findings
    centers = get_centers(parent).clip(min=0)
    pulls = tile.compute_pulls(centers, [finding.window for finding in findings], statistics.voters)
    is_unverified = support.select_unverified_cells(inputs, parent, pulls.vote_counts, tile.quorums)
    tiers = tile.get_tiers(pulls.vote_counts) - is_unverified
    is_updated, is_first_release = select_released_cells(parent, tiers)

    is_retested = is_unverified & is_updated & (inputs.round_number % support.RETEST_PERIOD == 0)
    pulls = tile.substitute_support(pulls, centers, is_retested, is_retest=True)
    precisions = [finding.precision for finding in findings]
    released, shifts, sensitivities = mechanism.add_noise(pulls, 0, precisions)
    tiers += is_retested & (released >= support.RETEST_THRESHOLD)
    steps = _choose_steps(tile, pulls, released, sensitivities)
    is_moved = is_updated & ~is_retested
    centers = np.where(is_moved, windows.move_centers(centers, shifts, steps), centers)
    if is_first_release.any():
        images = np.flatnonzero(is_first_release.any(axis=0))
        if len(images) < len(parent_state):
            tile = tile.select_images(images)
        is_tested = (is_unverified & is_first_release)[:, images]
        found, has_passed = _search_centers(tile, replace(mechanism, images=images), is_tested)
        tiers[:, images] += has_passed
        centers[:, images] = np.where(is_first_release[:, images], found, centers[:, images])
    strides = np.array([finding.stride for finding in findings], np.int32)[:, None]
    was_saturated = select_saturated_cells(parent)
    state = update_state(parent, centers, tiers, is_first_release | was_saturated, strides)
    is_unknown = saturation.select_unknown_cells(
        state, was_saturated, inputs, statistics, votes, levels, tile.tables, pulls.vote_counts
    )
    if (was_saturated | is_unknown).any():
        is_converged = is_moved & saturation.select_converged_cells(statistics, shifts)
        state = saturation.withhold_saturated_cells(
            parent, state, is_unknown, is_converged, is_moved & ~is_converged
        )
    return np.ascontiguousarray(state.T)


@dataclass(frozen=True)
class _Mechanism:
    """The only way from a shard's pulls to its state. All that follows is post-processing."""

    settings: AggregationSettings
    noise_key: bytes
    first_image_index: int
    state_shape: tuple[int, ...]
    images: NDArray[np.intp] | None = None
    """The images of the shard that the pulls belong to; None is all."""

    def add_noise(
        self, pulls: Pulls, pass_index: int, precisions: Sequence[int]
    ) -> tuple[NDArray[np.int64], Integers, NDArray[np.int64]]:
        """Return the released integers, the mean clipped distances that they estimate, and their
        sensitivities.
        """
        image_count, finding_count = self.state_shape
        first_cell_index = self.first_image_index * finding_count
        samples = noise.sample_noise(
            self.noise_key, pass_index, first_cell_index, image_count * finding_count
        ).reshape(self.state_shape)
        tables = np.array([noise.get_sensitivities(self.settings, p) for p in precisions])
        row_starts = np.arange(0, tables.size, tables.shape[1])[:, None]
        sensitivities = tables.take(row_starts + np.minimum(pulls.vote_counts, tables.shape[1] - 1))
        released = _divide_rounding(pulls.sums * sensitivities, pulls.max_changes)
        released += (samples if self.images is None else samples[self.images]).T
        shifts = _divide_rounding(
            released * (pulls.max_changes << CENTER_BITS),
            sensitivities * np.maximum(pulls.total_weights, 1),
        )
        widths = pulls.max_changes // MAX_WEIGHT << CENTER_BITS
        return released, shifts.clip(-widths, widths).astype(np.int32), sensitivities


def _choose_steps(
    tile: Tile, pulls: Pulls, released: NDArray[np.int64], sensitivities: NDArray[np.int64]
) -> Integers:
    """Return each cell's step. It rises to `outlier_step` where `released` is an outlier.

    The sample misses a change on few images. A cell's own pull shows it once it exceeds the most
    that the fault budget can add, plus the noise.
    """
    findings, budgets = tile.statistics.findings, tile.inputs.fault_budgets
    steps, outlier_steps, lower_pulls, upper_pulls = np.array(
        [
            (f.step, max(f.step, f.outlier_step), *(-(-b * r // f.window.width) for r in f.window))
            for f, b in zip(findings, budgets, strict=True)
        ],
        np.int32,
    ).T[..., None]
    excesses = np.maximum(
        released - upper_pulls * sensitivities, -released - lower_pulls * sensitivities
    )
    excesses = (excesses - OUTLIER_NOISE).clip(0, SIGMA).astype(np.int32)
    max_steps = np.minimum(sensitivities * pulls.total_weights // STEP_LIMIT_DIVISOR, MAX_STEP)
    steps = steps + (outlier_steps - steps) * excesses // SIGMA
    return np.asarray(np.minimum(steps, max_steps), np.int32)


def _search_centers(tile: Tile, mechanism: _Mechanism, is_tested: Mask) -> tuple[Integers, Mask]:
    """Return the centers of a first release, and the cells of `is_tested` that pass the test.

    Bisect for the median, then refine in the window. The bisection uses the prior weights, which
    are larger and so make a wrong turn rarer. A tested cell omits the shortest stride.
    """
    statistics, finding_count = tile.statistics, tile.votes.shape[1]
    finding_windows = [finding.window for finding in statistics.findings]
    sign_windows = [windows.SIGN_WINDOW] * finding_count
    precisions = [FIRST_RELEASE_PRECISION] * finding_count
    pass_indices = count(1)
    centers = np.full(is_tested.shape, windows.START_CENTER, np.int32)
    for stride in windows.BISECTION_STRIDES:
        pulls = tile.compute_pulls(centers, sign_windows, statistics.prior_voters)
        is_omitted = is_tested & (stride == windows.BISECTION_STRIDES[-1])
        pulls.sums[is_omitted] = 0
        released, *_ = mechanism.add_noise(pulls, next(pass_indices), precisions)
        centers = np.where(is_omitted, centers, windows.bisect_centers(centers, released, stride))
    for step in windows.REFINEMENT_STEPS:
        pulls = tile.compute_pulls(centers, finding_windows, statistics.voters)
        _, shifts, _ = mechanism.add_noise(pulls, next(pass_indices), precisions)
        centers = windows.move_centers(centers, shifts, step)
    if not is_tested.any():
        return centers, is_tested
    pulls = replace(pulls, sums=0 * pulls.sums)
    pulls = tile.substitute_support(pulls, centers, is_tested, is_retest=False)
    released, *_ = mechanism.add_noise(pulls, next(pass_indices), precisions)
    return centers, is_tested & (released >= support.FIRST_TEST_THRESHOLD)


def _divide_rounding(
    dividends: NDArray[np.int64], divisors: NDArray[np.integer]
) -> NDArray[np.int64]:
    return np.asarray((dividends + (divisors >> 1)) // divisors)
