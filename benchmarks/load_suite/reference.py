"""The per-cell steps of the combining rule, as docs/combining.md states them, written for clarity.

It shares no code with `petrel.aggregation`. The caller passes in the statistics and the noise.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes, get_decoding_table

Integers = NDArray[np.int64]
Radii = tuple[Integers | int, ...]
"""The lower and the upper radius of the window, for all images or for each."""

MAX_WEIGHT, SIGMA = 32, 1024
WITHHELD, PROVISIONAL, TRUSTED = 1, 2, 3
BISECTION_STRIDES = (60, 34, 19, 11, 6, 3)
REFINEMENT_STEPS = (128, 104, 80, 56)
FIRST_RELEASE_PRECISION = 4


@dataclass(frozen=True)
class ReferenceFinding:
    """One round of one finding. Centers are in eighths of a code, and steps in 64ths."""

    votes: Codes
    """[counted site, image], calibrated."""
    raw_votes: Codes
    """Like `votes`, without the calibration."""
    flat_voter_count: int
    weights: Integers
    priors: Integers
    is_excluded: NDArray[np.bool_]
    is_in_correlated_group: NDArray[np.bool_]
    settings: AggregationSettings
    fault_budget: int
    quorum: int
    safe_vote_count: int
    round_number: int
    window: tuple[int, int]
    step: int
    precision: int
    outlier_step: int
    stride: int
    support_width: int
    has_level_correction: bool
    has_hard_votes: bool
    sample_noise: Callable[[int], Integers]
    """Takes the index of a pass, and returns one sample per image."""

    def release_cells(self, parent_state: NDArray[np.uint32]) -> NDArray[np.uint16]:
        """Return the state [image] that follows `parent_state`."""
        parent = parent_state.astype(np.int64)
        codes, was_trusted, was_released = parent // 256 % 256, parent // 4 % 2 == 1, parent != 0
        had_quorum = was_trusted | (parent // 2**20 % 8 > 0)
        run_lengths, evidence = (
            (parent // 2**16 + 8) % 16 - 8,
            (parent // 2**20 % 8 - 1).clip(min=0),
        )
        missed_counts, evidence = was_trusted * (parent // 2**20 % 8), ~was_trusted * evidence
        centers = np.where(was_released, 8 * codes + parent // 8 % 32 - 16, 0)
        counts = (self.votes != NAN_CODE).sum(axis=0)
        has_quorum, has_contributors = (
            counts >= self.quorum,
            counts >= self.settings.min_contributors,
        )
        is_first = (has_quorum & ~had_quorum) | (has_contributors & ~was_released)
        is_current = (parent % 4 == TRUSTED) | (missed_counts == 4)  # 4 marks a lowered tier.
        is_uncounted = was_trusted & (missed_counts == 0) & ~is_current
        is_stale = has_quorum & ((missed_counts == 2) | is_uncounted)
        was_trusted &= ~is_stale
        is_retested = has_quorum & had_quorum & ~was_trusted
        is_retested &= is_stale | (evidence > 0) | (self.round_number % 2 == 0)
        is_moved = (has_quorum | (has_contributors & ~had_quorum)) & ~is_first & ~is_retested

        moved, next_run_lengths = self._update_centers(centers, run_lengths)
        run_lengths = np.where(is_moved & has_quorum, next_run_lengths, run_lengths)
        centers = np.where(is_moved, moved, centers)
        tests = [(is_retested, self.precision, 0)]
        is_tested = is_first & has_quorum & (counts < self.safe_vote_count)
        if is_first.any():
            centers = np.where(is_first, self._search_centers(is_tested), centers)
            tests += [(is_tested, FIRST_RELEASE_PRECISION, 11)]
            tests += [(is_tested & ~was_released, FIRST_RELEASE_PRECISION, i) for i in (12, 13, 14)]
        for is_included, precision, pass_index in tests:
            if is_included.any():
                changes = self._release_support(centers, precision, pass_index) // 512 - 3
                evidence = (evidence + changes * (is_included & (evidence < 7))).clip(0, 7)
        is_trusted = has_quorum & (was_trusted | (is_first & ~is_tested) | (evidence == 7))

        offsets = centers - 8 * codes
        deadband = {1: 6, 2: 11, 3: 16}[self.stride]
        moves = self.stride * _divide_rounding(offsets, 8 * self.stride)
        moves[(offsets >= -deadband) & (offsets < deadband)] = 0
        codes = np.where(is_first, _divide_rounding(centers, 8), (codes + moves).clip(0, 254))
        is_published = has_quorum | (has_contributors & ~had_quorum)
        tiers = np.select([is_trusted, is_published], [TRUSTED, PROVISIONAL], WITHHELD)
        is_unverified = (had_quorum | has_quorum) & ~(was_trusted | is_trusted)
        state = is_unverified * 2**20 * (evidence + 1) + 2**16 * (run_lengths % 16)
        state += 2**20 * (was_trusted & ~has_quorum) * np.where(is_current, 1, 2)
        state += 2**23 * np.where(is_moved | is_first, self.has_level_correction, parent // 2**23)
        state += (
            256 * codes + 8 * (centers - 8 * codes + 16) + 4 * (was_trusted | is_trusted) + tiers
        )
        return np.where(was_released | is_first, state, 0).astype(np.uint32)

    def _search_centers(self, is_unverified: NDArray[np.bool_]) -> Integers:
        centers, precision = np.full(self.votes.shape[1], 8 * 127), FIRST_RELEASE_PRECISION
        bisection = replace(
            self,
            weights=self.priors,
            is_in_correlated_group=np.zeros_like(self.is_in_correlated_group),
        )
        for pass_index, stride in enumerate(BISECTION_STRIDES, start=1):
            released, _ = bisection._release_sums(centers, (1, 1), precision, pass_index)
            strides = np.where(is_unverified & (stride == BISECTION_STRIDES[-1]), 0, stride)
            centers = (centers + np.where(released < 0, -8, 8) * strides).clip(0, 8 * MAX_CODE)
        for pass_index, step in enumerate(REFINEMENT_STEPS, start=len(BISECTION_STRIDES) + 1):
            released, sensitivities = self._release_sums(
                centers, self.window, precision, pass_index
            )
            shifts = self._estimate_shifts(released, sensitivities, sum(self.window))
            centers = _move_centers(centers, shifts, np.full(len(centers), step))
        return centers

    def _update_centers(
        self, centers: Integers, run_lengths: Integers
    ) -> tuple[Integers, Integers]:
        """Return the centers and the run lengths after an update."""
        width = sum(self.window)
        factors = np.select([np.abs(run_lengths) == 3, np.abs(run_lengths) == 4], [3, 9], 1)
        wide_radii = np.minimum(factors * width // 2, 16)
        is_widened = 2 * wide_radii > width
        radii = tuple(np.where(is_widened, wide_radii, radius) for radius in self.window)
        released, sensitivities = self._release_sums(centers, radii, self.precision, 0, run_lengths)
        shifts = self._estimate_shifts(released, sensitivities, sum(radii))

        faulty_sums = -(-self.fault_budget * np.where(released < 0, *radii) // sum(radii))
        excesses = np.abs(released) - faulty_sums * sensitivities
        outlier_shares = (excesses - 1792).clip(0, SIGMA)
        steps = self.step + max(self.outlier_step - self.step, 0) * outlier_shares // SIGMA
        max_steps = (sensitivities * self._sum_weights() // 2048).clip(max=144)
        steps = np.minimum(np.where(is_widened, 64, steps), max_steps)

        percentages = 100 * np.abs(shifts) // (8 * np.where(shifts < 0, *radii))
        is_continued = (shifts * run_lengths > 0) & (percentages > 20)
        lengths = np.abs(run_lengths) * is_continued + (
            (percentages > 60) & (excesses > 0) & (np.abs(released) > 2048)
        )
        max_moves = 2 * 8 * sum(radii)
        moved = _move_centers(centers, shifts, steps).clip(centers - max_moves, centers + max_moves)
        return moved, np.sign(shifts) * lengths.clip(max=4)

    def _estimate_shifts(
        self, released: Integers, sensitivities: Integers, width: Integers | int
    ) -> Integers:
        """Return the noisy mean residuals."""
        divisors = sensitivities * self._sum_weights()
        return _divide_rounding(8 * released * MAX_WEIGHT * width, divisors).clip(
            -8 * width, 8 * width
        )

    def _sum_weights(self) -> Integers:
        return np.maximum(np.einsum("i,ij->j", self.weights, self.votes != NAN_CODE), 1)

    def _release_sums(
        self,
        centers: Integers,
        radii: Radii,
        precision: int,
        pass_index: int,
        run_lengths: Integers | int = 0,
    ) -> tuple[Integers, Integers]:
        """Return the noisy integers, and their sensitivities."""
        residual_sums = self._sum_residuals(_divide_rounding(centers, 8), radii, run_lengths)
        sensitivities = self._get_sensitivities(precision)
        scaled_sums = _divide_rounding(residual_sums * sensitivities, MAX_WEIGHT * sum(radii))
        return scaled_sums + self.sample_noise(pass_index), sensitivities

    def _release_support(self, centers: Integers, precision: int, pass_index: int) -> Integers:
        """Return the noisy integer of the support test."""
        codes, width = _divide_rounding(centers, 8), self.support_width or sum(self.window)
        radius = min(3 * width, 49)
        if pass_index == 0:
            is_moving = sum(self.window) > width + 1
            radius = min(radius, 18 if is_moving else max(width + 10, 3 * width - 18, 18))
        has_voted = self.votes != NAN_CODE
        is_unlimited = has_voted & ~(self.is_in_correlated_group | self.is_excluded)[:, None]

        def count_support(votes: Codes, is_counted: NDArray[np.bool_], radius: int) -> Integers:
            low_counts = (is_counted & (votes <= codes + radius)).sum(axis=0)
            high_counts = (is_counted & (votes >= codes - radius)).sum(axis=0)
            return np.asarray(np.minimum(low_counts, high_counts))

        raw_counts = count_support(self.raw_votes, has_voted, min(radius + 14, 49))
        counts = np.minimum(count_support(self.votes, has_voted, radius), raw_counts)
        surpluses = counts - self.fault_budget
        if (self.is_in_correlated_group | self.is_excluded).any():
            near_counts = count_support(self.votes, is_unlimited, 2 * sum(self.window) // 3)
            has_limit = 2 * is_unlimited.sum(axis=0) > has_voted.sum(axis=0)
            surpluses = np.where(has_limit, np.minimum(surpluses, near_counts), surpluses)
        return surpluses * self._get_sensitivities(precision) + self.sample_noise(pass_index)

    def _sum_residuals(
        self, codes: Integers, radii: Radii, run_lengths: Integers | int
    ) -> Integers:
        distances, has_voted = self.votes - codes.astype(np.int16), self.votes != NAN_CODE
        counts, budget, width = has_voted.sum(axis=0), self.fault_budget, sum(radii)
        if self.has_hard_votes:  # Shares and exact radii are in 256ths.
            min_shares = (-(-128 * self.safe_vote_count // np.maximum(counts, 1))).clip(64, 128)
            shares = (256 * get_decoding_table()[codes].astype(float)).astype(np.int64)
            exact_radii = width * shares.clip(
                np.where(run_lengths < 0, 128, min_shares), 256 - min_shares
            )
            radii = _divide_rounding(exact_radii, 256), width - _divide_rounding(exact_radii, 256)
        clipped = distances.clip(np.int16(-radii[0]), np.int16(radii[1])) * has_voted
        is_limited = self.is_in_correlated_group | self.is_excluded
        residual_sums, joint_sums = (
            np.einsum("i,ij->j", self.weights * is_member, clipped)
            for is_member in (~is_limited, is_limited)
        )
        if self.has_hard_votes:
            for sums, is_member in ((residual_sums, ~is_limited), (joint_sums, is_limited)):
                total_weights = np.einsum("i,ij->j", self.weights * is_member, has_voted)
                sums += (256 * radii[0] - exact_radii) * total_weights // 256
        limits = width * np.einsum("i,ij->j", self.weights, has_voted) // 40
        sizes = np.abs(joint_sums)
        folded = np.sign(joint_sums) * np.minimum(sizes, 2 * limits - sizes).clip(0)
        residual_sums += np.where(
            2 * has_voted[is_limited].sum(axis=0) < counts, folded, joint_sums
        )

        majority = counts - 2 * budget
        margin = np.maximum(majority // 8, np.minimum(majority // 2, counts // 24))
        rank = budget + np.maximum(margin, self.settings.quorum_margin // 2)
        low_counts = (has_voted & (distances <= radii[1])).sum(axis=0)
        high_counts = (has_voted & (distances >= -radii[0])).sum(axis=0)
        max_change = MAX_WEIGHT * sum(radii)
        raw_rank = np.maximum(rank, (budget + majority // 4) * (width == 2))
        min_low_counts = np.minimum(raw_rank + self.flat_voter_count, counts - rank)
        raw_rank = np.minimum(raw_rank, counts - min_low_counts)
        ramp_width, raw_limits = width - width // 4, []
        for offset, high_count in ((7, counts - min_low_counts), (-7, raw_rank)):
            ramp_starts = codes + offset - high_count * ramp_width // np.maximum(counts, 1)
            raw_distances = self.raw_votes - ramp_starts.astype(np.int16)
            high_sum = (has_voted * raw_distances.clip(0, ramp_width)).sum(axis=0)
            raw_limits.append((high_sum - high_count * ramp_width) * width // ramp_width)
        limits = (rank - low_counts) * max_change, (high_counts - rank) * max_change
        guarded = residual_sums.clip(*limits).clip(*(MAX_WEIGHT * limit for limit in raw_limits))
        return np.asarray(np.where(counts >= self.quorum, guarded, residual_sums))

    def _get_sensitivities(self, precision: int) -> Integers:
        counts, inverse = np.unique((self.votes != NAN_CODE).sum(axis=0), return_inverse=True)
        return np.array([self._get_sensitivity(int(n), precision) for n in counts])[inverse]

    def _get_sensitivity(self, vote_count: int, precision: int) -> int:
        settings = self.settings
        multiplier = Fraction(settings.noise_sigma_logits) / Fraction(
            2 * settings.clip_radius_logits
        )
        multiplier *= max(Fraction(min(vote_count, 480), 40 * precision), Fraction(1))
        return min(max(int(SIGMA / multiplier), 1), 2**20)


def _move_centers(centers: Integers, shifts: Integers, steps: Integers) -> Integers:
    moves = steps * shifts
    moves += np.minimum(steps // 2, 64) * (8 * _divide_rounding(centers, 8) - centers)
    distances = np.sign(moves) * _divide_rounding(np.abs(moves), 64)
    return np.asarray(np.clip(centers + distances, 0, 8 * MAX_CODE))


def _divide_rounding(dividends: Integers, divisors: Integers | int) -> Integers:
    return (dividends + divisors // 2) // divisors
