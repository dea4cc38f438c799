"""How a finding's centers follow its votes: the window and the steps of a round.

A step's *gain* is the share of its distance from the resting point that a center covers in one
round. It never exceeds 1, so no center overshoots. Sites that distill differ from the teacher by
only the private share of their loss, so the teacher learns from them in proportion to the gain.
"""

from dataclasses import dataclass, replace
from functools import cached_property
from math import ceil, sqrt
from typing import Any, Self

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from petrel.aggregation import windows
from petrel.aggregation.alignment import Aligner
from petrel.aggregation.calibration import (
    MAX_COMMON_SHIFT_LOGITS,
    Calibration,
    estimate_deviation,
    interpolate_by_convergence,
)
from petrel.aggregation.cell_windows import Radii
from petrel.aggregation.clipped_sums import Integers, Voters
from petrel.aggregation.coverage import Coverage
from petrel.aggregation.guards import RAW_GUARD_RADIUS
from petrel.aggregation.hard_votes import detect_hard_votes
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask, apply_tables
from petrel.aggregation.noise import get_sensitivities
from petrel.aggregation.release import MAX_STEP
from petrel.aggregation.site_tables import build_site_tables
from petrel.aggregation.state import CENTER_BITS, CENTERS_PER_LOGIT, MAX_STRIDE, State, get_centers
from petrel.aggregation.statistics import (
    MAX_WEIGHT,
    SITE_DTYPE,
    FindingParameters,
    SiteStatistics,
)
from petrel.aggregation.tile import Tile
from petrel.aggregation.windows import SampledVotes, Window
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, Codes
from petrel.protocol.noise_schedule import SIGMA

WIDTHS_PER_DEVIATION = (1.6, 1.25)
"""With and without convergence. The first allows a gain of 1 within the limits on a step."""
MIN_WIDTH = 3
FAULTY_SHARES, LOWER_SHARES = (0.2, 0.3), (0.3, 0.5)
"""The share of the window below the center, by the likely share of faulty votes. Faulty votes at
the upper bound outweigh all others once their share exceeds it."""
MAX_FAULTY_DISTANCE = 0.7
"""How far faulty sites can move the consensus, in deviations."""
MIN_OPPOSING_SHARE = 2 / 3
"""Of a cell's votes beyond the fault budget. If more oppose a center's return, a guard lets only
the rest pull it back, and the noise disperses such centers. One is *held* if only the raw guard
does that."""
HELD_DISTANCE_SHARE = 1 / 2
"""The share of a held center's distance that counts as a move. That distance grows with the window,
so with 1 they would widen each other. See journal/bugs/held-centers-widen-the-window.md."""
MIN_GAIN, LEARNING_GAINS = 1 / 16, (0.2, 0.15)
"""With and without convergence, up to these gains only one step's noise must be small, not its
accumulation. They keep a flat teacher learning."""
BASE_GAINS = (0.4, 0.25)
"""With and without convergence. The second keeps an attack on few images small in the one round
before the collusion scan limits it."""
MAX_NOISE_CODES, MAX_NOISE_PER_SCATTER = 2, 0.55
"""Converged sites get a higher gain, as far as a step's noise stays below both. The first keeps
the patch small, and the second keeps the teacher more precise than the sites."""
MAX_NOISE_PER_SCALE, MAX_OUTLIER_NOISE_PER_SCALE = 0.09, 0.15
"""The noise that a gain of 1 may add, over the standard deviation of the finding's centers. Noise
accumulates with the square root of an ordinary gain; an outlier's gain lasts only a few rounds."""
STRIDE_PER_NOISE = 2.5
"""Labels with little noise are published more finely, so that small changes reach the sites."""
RANGE_QUANTILES, RANGE_INTERVAL_COUNT = (0.023, 0.988), 9
"""The evenly spaced levels of 4-bit votes span about these quantiles of a site's scores."""
ROUNDING_MARGIN = 1.3
"""The tails' wider levels raise the variance of the rounding error by up to this factor."""


def choose_window(
    inputs: RoundInputs, voter_count: int, deviation: float, move: float = 0
) -> Window:
    """`deviation` is the typical distance of a vote from its center, in codes. The window grows on
    both sides to reach votes that have moved by `move` codes.
    """
    max_width = 2 * inputs.settings.clip_radius_logits * CODES_PER_LOGIT
    factor = interpolate_by_convergence(deviation, *WIDTHS_PER_DEVIATION)
    width = max(min(factor * deviation, max_width), MIN_WIDTH)
    lower_share = float(np.interp(inputs.group_sizes[0] / voter_count, FAULTY_SHARES, LOWER_SHARES))
    lower_share = interpolate_by_convergence(deviation, 1 / 2, lower_share)
    if inputs.settings.has_classes:  # A rise of one class would be at the expense of the others.
        lower_share = 1 / 2
    full_width = min(factor * sqrt(deviation**2 + 2 * move**2), max_width)
    margin = max(full_width - width, 0) / 2
    return Window(round(width * lower_share + margin), round(width * (1 - lower_share) + margin))


@dataclass(frozen=True)
class CalibratedSample:
    """One finding's sampled `votes` [site, image], with its `sites` [site, 1] of SITE_DTYPE."""

    inputs: RoundInputs
    sites: NDArray[Any]
    votes: Codes
    levels: Floats
    window: Window
    centers: Integers
    """[image]: near the noiseless resting points."""
    is_covered: Mask
    """[image]: see `Coverage`."""
    supports_alignment: bool
    deviation: float
    """The typical distance of a vote from its center, in codes."""
    scatter: float
    """The deviation of the votes without their rounding error."""
    has_hard_votes: bool
    has_level_correction: bool = False

    @classmethod
    def from_votes(
        cls,
        inputs: RoundInputs,
        votes: Codes,
        levels: Floats,
        calibration: Calibration,
        priors: NDArray[np.int64],
        has_4_bits: bool,
    ) -> Self:
        """Locate the centers with the weights `priors`."""
        sites = np.zeros((len(votes), 1), SITE_DTYPE)
        sites["gain"][:, 0], sites["offset"][:, 0] = calibration.gains, calibration.offsets
        sites["pivot"][:, 0], sites["radius"][:, 0] = calibration.pivots, calibration.radii
        sites["pivot_code"][:, 0] = calibration.gains * calibration.pivots + calibration.offsets
        sites["max_shift"][:, 0] = calibration.max_shifts
        sites["bias_radius"][:, 0] = calibration.bias_radii
        sites["upper_bias_radius"][:, 0] = calibration.upper_bias_radii
        tables = build_site_tables(levels, sites[:, 0])
        sampled = SampledVotes(votes, tables, Voters.from_weights(priors))
        deviation = estimate_deviation(sampled, calibration)
        window = choose_window(inputs, len(sampled.voters.rows), deviation)
        centers = sampled.locate_centers(window)
        counts = sampled.compute_sums(centers, window).vote_counts
        coverage = Coverage.from_vote_counts(
            inputs, counts, len(sampled.voters.rows), prefers_finding_quorum=True
        )
        is_covered, is_alignable = (
            coverage.is_covered,
            coverage.supports_common_map(centers, counts),
        )
        has_hard_votes = False
        if inputs.settings.has_classes:
            rows = sampled.voters.rows
            raw_codes = apply_tables(calibration.raw_votes.tables[rows], votes[rows])
            has_hard_votes = detect_hard_votes(raw_codes[:, is_covered], inputs.fault_budgets[0])
        lowest, highest = np.quantile(centers[is_covered] / (1 << CENTER_BITS), RANGE_QUANTILES)
        rounding = has_4_bits * (highest - lowest) / RANGE_INTERVAL_COUNT / sqrt(12)
        scatter = sqrt(max(calibration.deviation**2 - ROUNDING_MARGIN * rounding**2, 0))
        return cls(
            inputs,
            sites,
            votes,
            levels,
            window,
            centers,
            is_covered,
            is_alignable and not has_hard_votes,  # A share has no level or scale to correct.
            deviation,
            scatter,
            has_hard_votes,
        )

    @cached_property
    def tile(self) -> Tile:
        finding = FindingParameters(has_hard_votes=self.has_hard_votes or UNSET)
        statistics = SiteStatistics(self.sites, [finding])
        return Tile.from_votes(self.inputs, statistics, self.votes[:, None], self.levels[:, None])

    def fit_window(self, parent_state: State, aligner: Aligner) -> Self:
        """Return the aligned sample, with a window that reaches the parent's centers."""
        sample = self._align_centers(aligner)
        voter_count = len(self.tile.statistics.voters[0].counted.rows)
        move = sample._measure_move(parent_state)
        window = choose_window(self.inputs, voter_count, sample.deviation, move)
        if window == self.window:
            return sample
        return replace(self, window=window)._align_centers(aligner)

    def _measure_move(self, parent_state: State) -> float:
        """Return the distance in codes from the parent's centers, less what faulty sites cause."""
        parent_centers = get_centers(parent_state).clip(min=0)
        factors = np.where(self._select_held_centers(parent_centers), HELD_DISTANCE_SHARE, 1)
        distances = (factors * (self.centers - parent_centers))[
            self.is_covered & (parent_state != 0)
        ]
        squared_distance = np.square(distances / (1 << CENTER_BITS)).sum() / max(len(distances), 1)
        return sqrt(max(squared_distance - MAX_FAULTY_DISTANCE**2 * (self.deviation**2 + 1), 0))

    def _select_held_centers(self, parent_centers: Integers) -> Mask:
        """Return [image]: whether only the uncalibrated votes oppose `parent_centers`' return."""
        tile, budget = self.tile, self.inputs.fault_budgets[0]

        def select_opposed_centers(tables: Codes) -> Mask:
            sampled = SampledVotes(self.votes, tables[:, 0], tile.statistics.voters[0].counted)
            sums = sampled.compute_sums(parent_centers, Window(RAW_GUARD_RADIUS, RAW_GUARD_RADIUS))
            counts = np.where(self.centers < parent_centers, sums.above_counts, sums.below_counts)
            is_opposed = counts > MIN_OPPOSING_SHARE * (sums.vote_counts - budget)
            return np.asarray(is_opposed & (sums.vote_counts >= tile.quorums[0]))

        return select_opposed_centers(tile.raw_tables) & ~select_opposed_centers(tile.tables)

    def choose_steps(self, parent_state: State, precision: int) -> FindingParameters:
        """Use the highest gain whose noise is harmless, or that a move of the votes justifies."""
        move, scatter = self._measure_move(parent_state), self.scatter
        voters = self.tile.statistics.voters[0].counted
        sampled = SampledVotes(self.votes, self.tile.tables[:, 0], voters)
        sums = sampled.compute_sums(self.centers, self.window)
        outside_share = (sums.below_counts + sums.above_counts).sum() / sums.vote_counts.sum()
        # The votes on the window's bounds count half.
        inside_share = (1 - outside_share) * self.window.width / (self.window.width + 1)
        full_step = 1 / max(inside_share, windows.UNIT_STEP / MAX_STEP)
        table = get_sensitivities(self.inputs.settings, precision)
        divisors = table.take(sums.vote_counts, mode="clip") * sums.total_weights
        divisor = np.median(divisors[self.is_covered])
        noise = full_step * SIGMA * MAX_WEIGHT * self.window.width / divisor

        max_noise = interpolate_by_convergence(scatter, MAX_NOISE_CODES, 0)
        base_gain = interpolate_by_convergence(scatter, *BASE_GAINS)
        gain = max(min(max_noise, MAX_NOISE_PER_SCATTER * scatter) / noise / precision, base_gain)
        scale = self.centers[self.is_covered].std() / (1 << CENTER_BITS)
        max_gain = MAX_NOISE_PER_SCALE * scale / noise
        learning_gain = min(max_gain, interpolate_by_convergence(scatter, *LEARNING_GAINS))
        gain = max(min(gain, max_gain**2), learning_gain)
        move_gain = move**2 / (move**2 + (MAX_FAULTY_DISTANCE * scatter) ** 2 + noise**2)
        gain = max(gain, move_gain, MIN_GAIN)
        step, outlier_step = (
            round(windows.UNIT_STEP * full_step * min(value, 1))
            for value in (gain, max(gain, MAX_OUTLIER_NOISE_PER_SCALE * scale / noise))
        )
        stride = min(ceil(STRIDE_PER_NOISE * min(gain, 1) * noise * precision + move), MAX_STRIDE)
        support_width = choose_window(self.inputs, len(voters.rows), self.deviation).width
        return FindingParameters(
            self.window,
            step,
            precision,
            outlier_step,
            stride,
            support_width,
            self.has_level_correction,
            has_hard_votes=self.has_hard_votes or UNSET,
        )

    def _guard_centers(self) -> Integers:
        """Return the centers [1, image], replacing those that a guard holds over a width away.

        A few passes would not get there, and the distance would count as a move of the votes.
        """
        medians = np.full((1, len(self.centers)), windows.START_CENTER, np.int32)
        voters = self.tile.statistics.prior_voters
        for stride in windows.BISECTION_STRIDES:
            residuals = self.tile.sum_residuals(
                medians, Radii.from_windows([windows.SIGN_WINDOW]), voters
            )
            medians = windows.bisect_centers(medians, residuals.sums, stride)
        is_distant = np.abs(medians - self.centers) > self.window.width << CENTER_BITS
        return np.where(is_distant, medians, self.centers)

    def _align_centers(self, aligner: Aligner) -> Self:
        """Move the centers to rest under the weights and the limits, and then align them."""
        centers, tile = self._guard_centers(), self.tile
        max_shift = self.window.width << CENTER_BITS
        for step in windows.REFINEMENT_STEPS[:3]:
            residuals = tile.sum_residuals(
                centers, Radii.from_windows([self.window]), tile.statistics.voters
            )
            shifts = np.rint((residuals.sums << CENTER_BITS) / residuals.total_weights.clip(min=1))
            # A guard's sum counts each vote at the full weight, which a cell's voters may lack.
            shifts = shifts.clip(-max_shift, max_shift)
            centers = windows.move_centers(centers, shifts.astype(np.int32), step)
        gain, offset, has_level_correction = (
            aligner.fit_map(centers[0], self.is_covered)
            if self.supports_alignment
            else (1, 0, False)
        )
        sites = self.sites.copy()
        sites["gain"], sites["offset"] = gain * sites["gain"], gain * sites["offset"] + offset
        shifts = (gain - 1) * sites["pivot_code"] + offset
        max_offset = MAX_COMMON_SHIFT_LOGITS * CODES_PER_LOGIT
        sites["offset"] -= shifts - shifts.clip(-max_offset, max_offset)
        aligned = np.rint(gain * centers[0] + offset * (1 << CENTER_BITS)).astype(np.int32)
        max_move = round(MAX_COMMON_SHIFT_LOGITS * CENTERS_PER_LOGIT)
        aligned = aligned.clip(centers[0] - max_move, centers[0] + max_move)
        aligned = aligned.clip(0, MAX_CODE << CENTER_BITS)
        return replace(
            self,
            sites=sites,
            centers=aligned,
            deviation=gain * self.deviation,
            has_level_correction=has_level_correction,
        )
