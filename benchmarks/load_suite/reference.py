"""The per-cell steps of the combining rule, as docs/combining.md states them, written for clarity.

It shares no code with `petrel.aggregation`. The caller passes in the statistics and the noise.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, NAN_CODE, Codes

Integers = NDArray[np.int64]

MAX_WEIGHT, SIGMA = 32, 1024
SATURATED, WITHHELD, PROVISIONAL, TRUSTED = range(4)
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
    saturation_thresholds: NDArray[np.float64]
    """[lower or upper end, counted site, image]: the calibrated code from which a vote saturates.
    NaN if that vote's level is beyond -3 or 3 logits, respectively."""
    saturation_signs: NDArray[np.int8]
    """Like `votes`: 1 or -1 for a vote that saturates at the upper or the lower end, or else 0."""
    flat_voter_count: int
    weights: Integers
    priors: Integers
    is_excluded: NDArray[np.bool_]
    is_in_family: NDArray[np.bool_]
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
    sample_noise: Callable[[int], Integers]
    """Takes the index of a pass, and returns one sample per image."""

    def release_cells(self, parent_state: NDArray[np.uint16]) -> NDArray[np.uint16]:
        """Return the state [image] that follows `parent_state`."""
        parent = parent_state.astype(np.int64)
        codes, was_trusted, was_released = parent // 256, parent // 4 % 2 == 1, parent != 0
        was_saturated = was_released & (parent % 4 == SATURATED)
        offsets = np.where(was_saturated, parent // 8 % 4 * 2 - 4, parent // 8 % 32 - 16)
        centers = np.where(was_released, 8 * codes + offsets, 0)
        counts = (self.votes != NAN_CODE).sum(axis=0)
        is_trusted = counts >= self.quorum
        is_unverified = is_trusted & ~was_trusted & (counts < self.safe_vote_count)
        is_trusted &= ~is_unverified
        has_contributors = counts >= self.settings.min_contributors
        is_first = (is_trusted & ~was_trusted) | (has_contributors & ~was_released)

        moved, shifts = self._move_centers(centers, self.step, self.precision, 0)
        lower_limit, upper_limit = (min(8 * radius // 3, 32) for radius in self.window)
        is_converged = (shifts >= -lower_limit) & (shifts <= upper_limit)
        is_retested = is_unverified & was_released & (self.round_number % 2 == 0)
        if is_retested.any():
            is_trusted |= is_retested & (self._release_support(centers, self.precision, 0) >= 4864)
            moved = np.where(is_retested, centers, moved)
        is_updated = is_trusted | (has_contributors & ~was_trusted)
        centers = np.where(is_updated, moved, centers)
        if is_first.any():
            centers = np.where(is_first, self._search_centers(is_unverified), centers)
            released = self._release_support(centers, FIRST_RELEASE_PRECISION, 11)
            is_trusted |= is_unverified & is_first & (released >= 2432)

        offsets = centers - 8 * codes
        deadband = {1: 6, 2: 11, 3: 16}[self.stride]
        moves = self.stride * _divide_rounding(offsets, 8 * self.stride)
        moves[(offsets >= -deadband) & (offsets < deadband)] = 0
        rounded = _divide_rounding(centers, 8)
        codes = np.where(is_first | was_saturated, rounded, (codes + moves).clip(0, 254))
        tiers = np.select([is_trusted, has_contributors], [TRUSTED, PROVISIONAL], WITHHELD)
        is_moved, converged_counts = is_updated & ~is_first & ~is_retested, parent // 32 % 8
        converged_counts[is_moved] = (converged_counts + 2 * is_converged - 1)[is_moved].clip(0)
        tiers[was_saturated & (converged_counts < 8) & (centers * 18 / 254 / 8 - 12 < 3)] = (
            SATURATED
        )
        for sign, thresholds in zip((-1, 1), self.saturation_thresholds, strict=True):
            is_saturated = (sign * rounded >= sign * thresholds) & (self.votes != NAN_CODE)
            saturated_counts = is_saturated.sum(axis=0)
            is_unknown = saturated_counts > self.fault_budget
            is_unknown &= was_saturated | (2 * (saturated_counts + self.fault_budget) >= counts)
            is_unknown &= sign * (rounded * 18 / 254 - 12) < 3
            tiers[is_unknown], converged_counts[is_unknown] = SATURATED, 0
        state = np.where(
            tiers == SATURATED,
            256 * rounded + 32 * converged_counts + 8 * ((centers - 8 * rounded + 4) // 2),
            256 * codes + 8 * (centers - 8 * codes + 16),
        )
        state += 4 * (was_trusted | is_trusted) + tiers
        return np.where(was_released | is_first, state, 0).astype(np.uint16)

    def _search_centers(self, is_unverified: NDArray[np.bool_]) -> Integers:
        centers, precision = np.full(self.votes.shape[1], 8 * 127), FIRST_RELEASE_PRECISION
        bisection = replace(
            self, weights=self.priors, is_in_family=np.zeros_like(self.is_in_family)
        )
        for pass_index, stride in enumerate(BISECTION_STRIDES, start=1):
            released, _ = bisection._release_pulls(centers, (1, 1), precision, pass_index)
            strides = np.where(is_unverified & (stride == BISECTION_STRIDES[-1]), 0, stride)
            centers = (centers + np.where(released < 0, -8, 8) * strides).clip(0, 8 * MAX_CODE)
        for pass_index, step in enumerate(REFINEMENT_STEPS, start=len(BISECTION_STRIDES) + 1):
            centers, _ = self._move_centers(centers, step, precision, pass_index)
        return centers

    def _move_centers(
        self, centers: Integers, step: int, precision: int, pass_index: int
    ) -> tuple[Integers, Integers]:
        """Return the new centers, and the noisy mean distances."""
        released, sensitivities = self._release_pulls(centers, self.window, precision, pass_index)
        total_weights = np.maximum(np.einsum("i,ij->j", self.weights, self.votes != NAN_CODE), 1)
        max_change = MAX_WEIGHT * sum(self.window)
        shifts = _divide_rounding(8 * released * max_change, sensitivities * total_weights)
        steps = np.full(len(centers), step)
        if pass_index == 0:
            radii = np.where(released < 0, *self.window)
            faulty_pulls = -(-self.fault_budget * radii // sum(self.window)) * sensitivities
            excesses = (np.abs(released) - faulty_pulls - 1792).clip(0, SIGMA)
            steps += max(self.outlier_step - step, 0) * excesses // SIGMA
            steps = np.minimum(steps, sensitivities * total_weights // 2048).clip(max=144)
        moves = steps * shifts.clip(-8 * sum(self.window), 8 * sum(self.window))
        moves += np.minimum(steps // 2, 64) * (8 * _divide_rounding(centers, 8) - centers)
        distances = np.sign(moves) * _divide_rounding(np.abs(moves), 64)
        return np.asarray(np.clip(centers + distances, 0, 8 * MAX_CODE)), shifts

    def _release_pulls(
        self, centers: Integers, radii: tuple[int, int], precision: int, pass_index: int
    ) -> tuple[Integers, Integers]:
        """Return the noisy integers, and their sensitivities."""
        pulls = self._compute_pulls(_divide_rounding(centers, 8), radii)
        sensitivities = self._get_sensitivities(precision)
        scaled_pulls = _divide_rounding(pulls * sensitivities, MAX_WEIGHT * sum(radii))
        return scaled_pulls + self.sample_noise(pass_index), sensitivities

    def _release_support(self, centers: Integers, precision: int, pass_index: int) -> Integers:
        """Return the noisy integer of the support test."""
        codes, width = _divide_rounding(centers, 8), self.support_width or sum(self.window)
        radius = min(3 * width, 49)
        if pass_index == 0:
            is_moving = sum(self.window) > width + 1
            radius = min(radius, 18 if is_moving else max(width + 10, 3 * width - 18, 18))
        has_voted = self.votes != NAN_CODE
        low_counts = (has_voted & (self.votes <= codes + radius)).sum(axis=0)
        high_counts = (has_voted & (self.votes >= codes - radius)).sum(axis=0)
        surpluses: Integers = np.minimum(low_counts, high_counts) - self.fault_budget
        return surpluses * self._get_sensitivities(precision) + self.sample_noise(pass_index)

    def _compute_pulls(self, codes: Integers, radii: tuple[int, int]) -> Integers:
        distances, has_voted = self.votes - codes.astype(np.int16), self.votes != NAN_CODE
        clipped = distances.clip(-radii[0], radii[1]) * has_voted
        clipped[self.saturation_signs * clipped < 0] = 0
        counts, budget, width = has_voted.sum(axis=0), self.fault_budget, sum(radii)
        is_limited = self.is_in_family | self.is_excluded
        pulls, joint_pulls = (
            np.einsum("i,ij->j", self.weights * is_member, clipped)
            for is_member in (~is_limited, is_limited)
        )
        limits = width * np.einsum("i,ij->j", self.weights, has_voted) // 40
        sizes = np.abs(joint_pulls)
        folded = np.sign(joint_pulls) * np.minimum(sizes, 2 * limits - sizes).clip(0)
        pulls += np.where(2 * has_voted[is_limited].sum(axis=0) < counts, folded, joint_pulls)

        majority = counts - 2 * budget
        margin = np.maximum(majority // 8, np.minimum(majority // 2, counts // 24))
        rank = budget + np.maximum(margin, self.settings.quorum_margin // 2)
        low_counts = (has_voted & (distances <= radii[1])).sum(axis=0)
        high_counts = (has_voted & (distances >= -radii[0])).sum(axis=0)
        max_change = MAX_WEIGHT * sum(radii)
        raw_rank = np.maximum(rank, budget + majority // 4) if width == 2 else rank
        min_low_counts = np.minimum(raw_rank + self.flat_voter_count, counts - rank)
        raw_rank = np.minimum(raw_rank, counts - min_low_counts)
        ramp_width, raw_limits = width - width // 4, []
        for offset, high_count in ((7, counts - min_low_counts), (-7, raw_rank)):
            ramp_starts = codes + offset - high_count * ramp_width // np.maximum(counts, 1)
            raw_distances = self.raw_votes - ramp_starts.astype(np.int16)
            high_sum = (has_voted * raw_distances.clip(0, ramp_width)).sum(axis=0)
            raw_limits.append((high_sum - high_count * ramp_width) * width // ramp_width)
        guarded = pulls.clip(MAX_WEIGHT * raw_limits[0], MAX_WEIGHT * raw_limits[1])
        guarded = guarded.clip((rank - low_counts) * max_change, (high_counts - rank) * max_change)
        return np.asarray(np.where(counts >= self.quorum, guarded, pulls))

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


def _divide_rounding(dividends: Integers, divisors: Integers | int) -> Integers:
    return (dividends + divisors // 2) // divisors
