"""The public inputs of a round's aggregation, and the counts that follow from the fault budget."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property, lru_cache
from math import ceil, comb, floor, isqrt
from typing import Self

import numpy as np
from numpy.typing import NDArray

from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.noise_schedule import BASE_VOTE_COUNT, FIRST_RELEASE_PRECISION, MAX_VOTE_COUNT
from petrel.protocol.parts import WHOLE_SET, Part

ALGORITHM_VERSION = 7
COMPATIBLE_ALGORITHM_VERSIONS = (1, 2, 3, 4, 5, 6, 7)
"""Versions whose rounds this release can finish. It finishes all of them with its own rule."""
BUDGET_CONFIDENCE = Fraction(99, 100)
VOTES_PER_LIKELY_FAULT = Fraction(8, 3)
BUDGET_PER_MARGIN_VOTE = 6
"""An update's noise grows with the votes, and so must the majority with which the guard acts."""
MARGIN_PER_NOISE_MULTIPLIER = 4
"""With this many votes beyond twice the budget, honest ones outweigh 2 deviations of the noise."""
SAFE_MARGIN_PER_NOISE_MULTIPLIER = 6
"""The same for 3 deviations, so that under 1% of the bisections end among the faulty votes."""
MIN_VOTE_SHARE = 1 / 8
"""A site counts for a finding if it votes on this share of the images that it could score."""
MIN_IMAGE_SHARE = 1 / 16
"""A lower image share counts as this one: calibration needs about 16 of 2,000 sampled images."""


@dataclass(frozen=True)
class RoundInputs:
    """What the close of a round fixes. Rows are the sites with an upload, by ascending index."""

    round_number: int
    settings: AggregationSettings
    site_indices: list[int]
    may_vote: NDArray[np.bool_]
    """[site, finding]: the site is on the finding's roster."""
    fault_budgets: list[int]
    is_limited: NDArray[np.bool_]
    """[site, finding]: the site is in a group that the collusion scan has limited."""
    image_shares: Sequence[float] | None = None
    """[site]: the share of the round's images that the scored proxy set has. None is 1 for all."""
    part: Part = WHOLE_SET

    @property
    def cycle_number(self) -> int:
        """It rises by 1 between two rounds that score the same image."""
        return self.round_number // self.part.count

    @cached_property
    def min_vote_shares(self) -> NDArray[np.float64]:
        """[site]: the share of the sample on which the site must vote to pass screening."""
        shares = np.ones(len(self.may_vote)) if self.image_shares is None else self.image_shares
        return np.asarray(MIN_VOTE_SHARE * np.maximum(shares, MIN_IMAGE_SHARE))

    @cached_property
    def group_sizes(self) -> list[int]:
        counts = self.may_vote.sum(axis=0).tolist()
        return [
            get_group_size(count, budget, self.settings)
            for count, budget in zip(counts, self.fault_budgets, strict=True)
        ]

    @cached_property
    def trusted_vote_counts(self) -> NDArray[np.int32]:
        counts = self.may_vote.sum(axis=0).tolist()
        pairs = zip(counts, self.fault_budgets, strict=True)
        return np.array([get_trusted_vote_count(*pair, self.settings) for pair in pairs], np.int32)

    def get_cell_quorums(self, voter_counts: Sequence[int]) -> NDArray[np.int32]:
        """Return the fewest votes of a trusted cell, if `voter_counts` [finding] sites count.

        Calibration needs the finding's whole quorum. Once it has that, a cell needs only enough
        votes for the support test and the guard, so honest abstentions withhold fewer labels.
        """
        budgets, quorums = np.array(self.fault_budgets, np.int32), self.trusted_vote_counts
        min_counts = [get_min_vote_count(budget, self.settings) for budget in self.fault_budgets]
        test_margin = ceil(MARGIN_PER_NOISE_MULTIPLIER * _get_multiplier(self.settings))
        margins = np.maximum(budgets + budgets // BUDGET_PER_MARGIN_VOTE, test_margin)
        return np.where(
            voter_counts >= quorums, (budgets + margins).clip(min_counts, quorums), quorums
        )

    @cached_property
    def safe_vote_counts(self) -> NDArray[np.int32]:
        """[finding]: the fewest votes with which a first release needs no support test."""
        multiplier = _get_multiplier(self.settings)
        counts = [_compute_safe_vote_count(budget, multiplier) for budget in self.fault_budgets]
        return np.array(counts, np.int32)

    def select_finding(self, index: int) -> Self:
        """Return the inputs of a round that has only this finding."""
        return self.select_findings(range(index, index + 1))

    def select_findings(self, indices: range) -> Self:
        columns = slice(indices.start, indices.stop)
        return replace(
            self,
            may_vote=self.may_vote[:, columns],
            fault_budgets=self.fault_budgets[columns],
            is_limited=self.is_limited[:, columns],
        )


def get_min_vote_count(fault_budget: int, settings: AggregationSettings) -> int:
    """Return the fewest votes among which `fault_budget` faulty ones are a minority."""
    return max(settings.min_contributors, 2 * fault_budget + settings.quorum_margin)


def get_min_testable_count(fault_budget: int, settings: AggregationSettings) -> int:
    """Return the fewest unanimous votes that can pass the support test, or 0 if any quorum can.

    A quorum's honest votes outnumber `fault_budget`, which suffices if that reaches the noise's
    standard deviation. Below it, the noise alone makes many labels wrong.
    """
    multiplier = min(_get_multiplier(settings), _get_multiplier(AggregationSettings()))
    if fault_budget >= multiplier:
        return 0
    return fault_budget + ceil(MARGIN_PER_NOISE_MULTIPLIER * multiplier)


def get_trusted_vote_count(
    permitted_count: int, fault_budget: int, settings: AggregationSettings
) -> int:
    """Return the fewest counted sites of a trusted finding, if `permitted_count` sites may vote.

    A roster's budget is far above its likely number of faulty sites, which leaves the quorum a
    margin. Without a roster the two are equal, and a bare majority would not be safe. The margin
    for the noise never asks for over half of the sites: honest abstentions would then withhold
    the images that matter most. A cell near the quorum must also pass the test in `support.py`.
    """
    group_size = get_group_size(permitted_count, fault_budget, settings)
    noise_quorum = 2 * fault_budget + ceil(MARGIN_PER_NOISE_MULTIPLIER * _get_multiplier(settings))
    return max(
        get_min_vote_count(fault_budget, settings),
        get_min_testable_count(fault_budget, settings),
        ceil(VOTES_PER_LIKELY_FAULT * group_size),
        min(noise_quorum, permitted_count // 2),
    )


def compute_fault_budgets(rosters: NDArray[np.bool_], settings: AggregationSettings) -> list[int]:
    """Return each finding's fault budget from the rosters [enrolled site, finding].

    The budget is the 99% quantile of the faulty members of a roster that is independent of the
    faults. For a roster of all sites, that is max_faulty_fraction of them, rounded up.
    """
    site_count = len(rosters)
    faulty_count = ceil(Fraction(str(settings.max_faulty_fraction)) * site_count)
    return [
        _compute_hypergeometric_quantile(site_count, faulty_count, member_count)
        for member_count in rosters.sum(axis=0).tolist()
    ]


def get_group_size(permitted_count: int, fault_budget: int, settings: AggregationSettings) -> int:
    """Return the likely number of faulty sites among those that uploaded and may vote.

    Faulty sites are never absent, so the number stays near the budget when honest ones are.
    """
    expected_count = round(settings.max_faulty_fraction * permitted_count)
    return min(fault_budget, max(expected_count, fault_budget - isqrt(2 * fault_budget)))


def _get_multiplier(settings: AggregationSettings) -> Fraction:
    """Return the smallest standard deviation of the noise on a sum, in votes."""
    return Fraction(settings.noise_sigma_logits) / Fraction(2 * settings.clip_radius_logits)


def _compute_safe_vote_count(fault_budget: int, multiplier: Fraction) -> int:
    """Return the fewest votes with the safe margin. A first release's noise grows with them."""
    base_count = BASE_VOTE_COUNT * FIRST_RELEASE_PRECISION
    margin_per_vote = SAFE_MARGIN_PER_NOISE_MULTIPLIER * multiplier / base_count
    noise_count = Fraction(MAX_VOTE_COUNT)
    if margin_per_vote < 1:
        noise_count = min(2 * fault_budget / (1 - margin_per_vote), noise_count)
    return 2 * fault_budget + ceil(margin_per_vote * max(noise_count, Fraction(base_count)))


@lru_cache(maxsize=1024)
def _compute_hypergeometric_quantile(site_count: int, faulty_count: int, member_count: int) -> int:
    """Use exact integers, so that every node derives the same budget.

    It runs on the event loop, so each term follows from the previous one by a small ratio.
    """
    honest_count, count = site_count - faulty_count, min(faulty_count, member_count)
    max_tail = floor((1 - BUDGET_CONFIDENCE) * comb(site_count, member_count))
    tail = term = comb(faulty_count, count) * comb(honest_count, member_count - count)
    while tail <= max_tail:
        term *= count * (honest_count - member_count + count)
        count -= 1
        term //= (faulty_count - count) * (member_count - count)
        tail += term
    return count
