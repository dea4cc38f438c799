"""From the votes of a shard to its next state: clip, sum, add noise, and move each center.

All arithmetic is integer, so the result is identical on every CPU. Noiseless sums and vote counts
are never stored. Arrays of cells are [finding, image], except for states.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from math import isqrt

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import noise
from petrel.aggregation.clipped_sums import ClippedSums, Integers, Voters, compute_clipped_sums
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import Floats, Mask
from petrel.aggregation.state import (
    CENTER_BITS,
    State,
    Tier,
    get_centers,
    round_centers,
    select_released_cells,
    update_state,
)
from petrel.aggregation.statistics import MAX_WEIGHT, SiteStatistics
from petrel.aggregation.windows import (
    Pass,
    create_pass,
    get_bounds,
    list_search_passes,
    move_centers,
)
from petrel.protocol.codes import MAX_CODE, Codes

MAX_SHIFT = 4 * MAX_CODE << CENTER_BITS
"""Limits a noisy mean, so that its product with a step fits in 32 bits."""


@dataclass(frozen=True)
class Pulls:
    """Each cell's weighted sum of clipped distances from its rounded center, without noise.

    Invariant: another value of one vote changes `sums` by at most MAX_WEIGHT * the window's width,
    and changes no other field.
    """

    sums: Integers
    total_weights: Integers
    vote_counts: Integers


@dataclass(frozen=True)
class Tile:
    """Votes [site, finding, image], and the tables [site, finding, 256] that calibrate them."""

    inputs: RoundInputs
    statistics: SiteStatistics
    votes: Codes
    tables: Codes

    def compute_pulls(self, centers: Integers, passes: Sequence[Pass]) -> Pulls:
        """`passes` has one entry per finding."""
        lower_radii, upper_radii, _ = np.array(passes, np.int32).T[..., None]
        codes = round_centers(centers)
        lower_bounds, upper_bounds = get_bounds(codes, lower_radii, upper_radii)

        def sum_finding(index: int, voters: Voters) -> Integers:
            bounds = lower_bounds[index], upper_bounds[index]
            return compute_clipped_sums(
                self.votes[:, index], self.tables[:, index], voters, *bounds
            )

        fields = [sum_finding(*item) for item in enumerate(self.statistics.voters)]
        totals = ClippedSums(*np.stack(fields, axis=1))
        offsets = lower_bounds - codes
        sums = totals.weighted_sums + offsets * totals.total_weights
        for index, voters in enumerate(self.statistics.excluded_voters):
            if len(voters.rows):
                group = ClippedSums(*sum_finding(index, voters))
                group_sums = group.weighted_sums + offsets[index] * group.total_weights
                sums[index] += _fold_pulls(group_sums, voters, passes[index].width) - group_sums
        sums = self._guard_pulls(sums, totals, lower_radii + upper_radii)
        return Pulls(sums, totals.total_weights, totals.vote_counts)

    def get_tiers(self, vote_counts: Integers) -> Codes:
        tiers = np.full(vote_counts.shape, Tier.WITHHELD, np.uint8)
        tiers += vote_counts >= self.inputs.settings.min_contributors
        tiers += vote_counts >= self.inputs.trusted_vote_counts[:, None]
        return tiers

    def _guard_pulls(self, sums: Integers, totals: ClippedSums, widths: Integers) -> Integers:
        """Move a trusted center only toward where more than a fault budget of votes are.

        This counts sites, not weights, so it holds even if the weights were deceived.
        """
        margin = self.inputs.settings.quorum_margin // 2
        ranks = np.array(self.inputs.fault_budgets, np.int32)[:, None] + margin
        is_trusted = totals.vote_counts >= self.inputs.trusted_vote_counts[:, None]
        # For other cells, these limits exceed every possible pull.
        surplus = np.where(is_trusted, totals.vote_counts - ranks, 2 * totals.vote_counts)
        max_change = MAX_WEIGHT * widths
        lower_limits = (totals.above_counts - surplus) * max_change
        return np.asarray(sums.clip(lower_limits, (surplus - totals.below_counts) * max_change))


def _fold_pulls(sums: Integers, voters: Voters, width: int) -> Integers:
    """Keep a group's pull while chance explains it; take it to 0 from there to twice that size.

    The function is 1-Lipschitz, so it does not raise the sensitivity.
    """
    limit = 3 * width * isqrt(int(np.square(voters.weights).sum())) // 4
    sizes = np.abs(sums)
    return np.asarray(np.sign(sums) * np.minimum(sizes, 2 * limit - sizes).clip(min=0))


def combine_shard(
    inputs: RoundInputs,
    statistics: SiteStatistics,
    noise_key: bytes,
    first_image_index: int,
    votes: Codes,
    parent_state: State,
    levels: Floats | None = None,
) -> State:
    """Return the state [image, finding] that follows from `votes` [site, finding, image].

    `levels` [site, finding, level] are the logits of the codes; None is the 8-bit logit code.
    `noise_key` (32 bytes) must change whenever any other argument of any shard changes: two
    results with the same noise can be subtracted to remove it. Safe to call from threads.
    """
    tables = statistics.tables if levels is None else statistics.build_tables(levels)
    tile = Tile(inputs, statistics, votes, tables)
    source = _NoiseSource(noise_key, first_image_index, parent_state.shape)
    parent = np.ascontiguousarray(parent_state.T)
    centers = get_centers(parent).clip(min=0)
    passes = [create_pass(finding.window_width, finding.step) for finding in statistics.findings]
    pulls = tile.compute_pulls(centers, passes)
    precisions = [finding.precision for finding in statistics.findings]
    moved = _apply_pulls(tile, centers, pulls, passes, precisions, source.sample(0))

    tiers = tile.get_tiers(pulls.vote_counts)
    is_updated, is_first_release = select_released_cells(parent, tiers)
    centers = np.where(is_updated, moved, centers)
    if is_first_release.any():
        _search_centers(tile, source, is_first_release, centers)
    return np.ascontiguousarray(update_state(parent, centers, tiers, is_first_release).T)


@dataclass(frozen=True)
class _NoiseSource:
    key: bytes
    first_image_index: int
    state_shape: tuple[int, ...]

    def sample(self, pass_index: int) -> NDArray[np.int16]:
        image_count, finding_count = self.state_shape
        samples = noise.sample_noise(
            self.key,
            pass_index,
            self.first_image_index * finding_count,
            image_count * finding_count,
        )
        return np.ascontiguousarray(samples.reshape(self.state_shape).T)


def _search_centers(tile: Tile, source: _NoiseSource, is_selected: Mask, output: Integers) -> None:
    """Write the centers of a first release to the selected cells of `output`."""
    findings = tile.statistics.findings
    images: slice | NDArray[np.intp] = slice(None)
    is_selected_image = is_selected.any(axis=0)
    if is_selected_image.mean() < 1 / 2:
        images = np.flatnonzero(is_selected_image)
        tile = replace(tile, votes=tile.votes.take(images, axis=2))
    start_codes = np.array([finding.start_code for finding in findings], np.int32)
    centers = np.repeat(start_codes[:, None] << CENTER_BITS, tile.votes.shape[2], axis=1)
    schedules = [list_search_passes(create_pass(finding.window_width)) for finding in findings]
    precisions = [noise.FIRST_RELEASE_PRECISION] * len(findings)
    for pass_index, passes in enumerate(zip(*schedules, strict=True), start=1):
        pulls, samples = tile.compute_pulls(centers, passes), source.sample(pass_index)[:, images]
        centers = _apply_pulls(tile, centers, pulls, passes, precisions, samples)
    output[:, images] = np.where(is_selected[:, images], centers, output[:, images])


def _apply_pulls(
    tile: Tile,
    centers: Integers,
    pulls: Pulls,
    passes: Sequence[Pass],
    precisions: Sequence[int],
    samples: NDArray[np.int16],
) -> Integers:
    """Add the noise `samples` to `pulls`. All that follows is post-processing."""
    lower_radii, upper_radii, steps = np.array(passes, np.int32).T[..., None]
    max_changes = MAX_WEIGHT * (lower_radii + upper_radii)
    sensitivities = np.stack(
        [
            noise.get_sensitivities(tile.inputs.settings, precision).take(counts, mode="clip")
            for precision, counts in zip(precisions, pulls.vote_counts, strict=True)
        ]
    )
    noisy_sums = _divide_rounding(pulls.sums * sensitivities, max_changes) + samples
    shifts = _divide_rounding(
        noisy_sums * (max_changes << CENTER_BITS),
        sensitivities * np.maximum(pulls.total_weights, 1),
    )
    return move_centers(centers, shifts.clip(-MAX_SHIFT, MAX_SHIFT).astype(np.int32), steps)


def _divide_rounding(
    dividends: NDArray[np.int64], divisors: NDArray[np.integer]
) -> NDArray[np.int64]:
    return np.asarray((dividends + (divisors >> 1)) // divisors)
