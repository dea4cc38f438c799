"""The noiseless sums over the votes of a shard: clipped, limited and guarded.

All arithmetic is integer. Arrays of cells are [finding, image].
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Self

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation import guards, hard_votes, support, windows
from petrel.aggregation.cell_windows import Radii
from petrel.aggregation.clipped_sums import (
    ClippedSums,
    Integers,
    Voters,
    compute_clipped_sums,
    sum_in_two_windows,
)
from petrel.aggregation.group_limits import sum_with_limits
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.levels import CODE_LEVELS, Floats, Mask, build_raw_tables
from petrel.aggregation.state import (
    Tier,
    round_centers,
)
from petrel.aggregation.statistics import MAX_WEIGHT, FindingVoters, SiteStatistics
from petrel.protocol.codes import MAX_CODE, Codes
from petrel.protocol.votes import ABSTENTION, get_votes


@dataclass(frozen=True)
class ClippedResiduals:
    """Each cell's weighted sum of clipped distances from its rounded center, without noise.

    Invariant: another value of one vote changes `sums` by at most `max_changes`, and changes no
    other field.
    """

    sums: Integers
    total_weights: Integers
    vote_counts: Integers
    max_changes: Integers
    """[finding, image] or [finding, 1]"""


@dataclass(frozen=True)
class Tile:
    """Votes [site, finding, byte], and the tables [site, finding, level] that calibrate them."""

    inputs: RoundInputs
    statistics: SiteStatistics
    votes: Codes
    tables: Codes
    raw_tables: Codes
    """Like `tables`, without the calibration."""

    @classmethod
    def from_votes(
        cls, inputs: RoundInputs, statistics: SiteStatistics, votes: Codes, levels: Floats | None
    ) -> Self:
        """`levels` is [site, finding, level]; None is the 8-bit logit code."""
        tables = statistics.tables if levels is None else statistics.build_tables(levels)
        raw_tables = np.empty_like(tables)
        raw_tables[:] = build_raw_tables(CODE_LEVELS if levels is None else levels)
        return cls(inputs, statistics, votes, tables, raw_tables)

    @cached_property
    def quorums(self) -> Integers:
        """[finding, 1]: the fewest votes of a trusted cell."""
        voter_counts = np.count_nonzero(self.statistics.weights, axis=0).tolist()
        return self.inputs.get_cell_quorums(voter_counts)[:, None]

    @cached_property
    def _guard_parameters(self) -> Integers:
        flat_counts = self.statistics.flat_voter_counts
        return guards.build_parameters(self.inputs, self.quorums[:, 0], flat_counts)

    def sum_residuals(
        self,
        centers: Integers,
        radii: Radii,
        voters: Sequence[FindingVoters],
        run_lengths: Integers | None = None,
    ) -> ClippedResiduals:
        """`run_lengths` is None except in an update."""
        codes, widths = round_centers(centers), radii.lower + radii.upper
        radii, errors = self._shift_windows(codes, radii, run_lengths)
        bounds = windows.get_bounds(codes, *radii)
        offsets = bounds[0] - codes

        def sum_rows(groups: Sequence[Voters]) -> Integers:
            """Return the fields of ClippedSums, with the residual sum as the first."""
            fields = self._sum_votes(self.tables, groups, *bounds)
            total_weights = ClippedSums(*fields).total_weights
            fields[0] += offsets * total_weights
            if errors is not None:
                fields[0] += errors * total_weights >> hard_votes.SHARE_BITS
            return fields

        fields = sum_with_limits(sum_rows, voters, widths)
        sums = guards.guard_sums(self._guard_parameters, fields, codes, widths, self._sum_raw_votes)
        totals, max_changes = ClippedSums(*fields), MAX_WEIGHT * widths
        return ClippedResiduals(sums, totals.total_weights, totals.vote_counts, max_changes)

    def substitute_support(
        self, residuals: ClippedResiduals, centers: Integers, is_tested: Mask, is_retest: bool
    ) -> ClippedResiduals:
        """Where `is_tested`, replace the sum by `max_changes` * (support - fault budget)."""
        sums = residuals.sums.copy()
        for index in np.flatnonzero(is_tested.any(axis=1)).tolist():
            surpluses = (
                self._count_surpluses(index, centers[index], is_retest)
                * residuals.max_changes[index]
            )
            np.copyto(sums[index], surpluses, where=is_tested[index])
        return replace(residuals, sums=sums)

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

    def _shift_windows(
        self, codes: Integers, radii: Radii, run_lengths: Integers | None
    ) -> tuple[Radii, Integers | None]:
        """Apply `hard_votes.shift_windows`, if a finding has hard votes."""
        is_hard = np.array([bool(finding.has_hard_votes) for finding in self.statistics.findings])
        if not is_hard.any():
            return radii, None
        voters, bounds = self.statistics.unweighted_voters, windows.get_bounds(codes, 0, 0)
        vote_counts = ClippedSums(*self._sum_votes(self.tables, voters, *bounds)).vote_counts
        safe_counts = self.inputs.safe_vote_counts[:, None]
        return hard_votes.shift_windows(
            radii, codes, vote_counts, safe_counts, is_hard[:, None], run_lengths
        )

    def _count_surpluses(self, index: int, centers: Integers, is_retest: bool) -> Integers:
        """Return the support of `centers` [image] of finding `index`, minus the fault budget.

        Limited sites still slow a center's return through the guards. So where their limit
        applies, the result is at most the other sites' support within a shorter radius.
        """
        finding, voters = self.statistics.findings[index], self.statistics.voters[index]
        count_support = partial(support.count_support, self.votes[:, index], self.tables[:, index])
        radius = support.get_support_radius(finding, is_retest)
        raw_votes = self.votes[:, index], self.raw_tables[:, index], voters.counted
        raw_counts = support.count_support(*raw_votes, centers, support.get_raw_radius(radius))
        counts = np.minimum(count_support(voters.counted, centers, radius), raw_counts)
        surpluses: Integers = counts - self.inputs.fault_budgets[index]
        if not len(voters.limited.rows):
            return surpluses
        unlimited_counts, limited_counts = (count_support(v, centers, MAX_CODE) for v in voters[1:])
        near_counts = count_support(
            voters.unlimited, centers, support.get_unlimited_radius(finding)
        )
        return np.where(
            limited_counts < unlimited_counts, np.minimum(surpluses, near_counts), surpluses
        )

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

    def _sum_raw_votes(self, index: int, lower_bounds: Codes, upper_bounds: Codes) -> Integers:
        votes, voters = self.votes[:, index], self.statistics.unweighted_voters[index]
        tables = self.raw_tables[:, index]
        return sum_in_two_windows(votes, tables, voters, lower_bounds, upper_bounds)
