"""The scan of one finding: which sites it reads, and which groups of them it limits."""

from dataclasses import dataclass
from math import ceil
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import unpack_votes
from petrel.aggregation.collusion_scan.model import ScanModel, fit_model
from petrel.aggregation.collusion_scan.search import GroupSearch
from petrel.aggregation.collusion_scan.selection import (
    Selection,
    find_best_images,
    gather_votes,
    get_max_image_count,
    score_images,
    shorten_selection,
)
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.levels import Floats, apply_tables, build_tables
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import CODES_PER_LOGIT, MAX_CODE, MIN_LOGIT, Codes
from petrel.protocol.vote_formats import VoteFormat
from petrel.protocol.votes import RANGE_SIZE, Rows

MIN_PANEL_SITE_COUNT, MAX_PANEL_SITE_COUNT, SITES_PER_PANEL_SITE = 256, 1024, 5
"""The pass over all images scores the votes of a *panel* of sites, drawn secretly in every round.
A small panel of a large network often has too few of a small group's members."""
MIN_GROUP_SIZE = 4
"""A few honest sites with one architecture often err together."""
MIN_IMAGE_COUNT = 100
MIN_DEVIATION_STEPS = 0.45
"""In steps between 4-bit levels. Sites that agree more closely have common rounding errors."""
MAX_GAIN = 3
MAX_SAMPLE_VOTE_COUNT = 8_000_000
REMAINING_SITES_PER_FAULT = 3
"""Faulty sites stay a minority of the unlimited ones, even if every limited site is honest."""
THRESHOLD_FACTORS = (0.9, 1.1)
"""The range of a secret factor, so that colluders cannot place the decision where one honest vote
flips it."""
TESTS = ((20, 5, MIN_GROUP_SIZE), (5, 14, 12))
"""Evidence images, strength and fewest sites. Small groups share a few images by chance."""


class FoundGroup(NamedTuple):
    site_indices: list[int]
    image_count: int
    """The images on which the sites move together, to one significant digit."""


@dataclass(frozen=True)
class FindingScan:
    """Its methods are pure. They take this finding's stored votes [site, byte]."""

    rows: NDArray[np.intp]
    """The uploads that count and have no limit yet. A large shift would mask a small one."""
    site_indices: NDArray[np.intp]
    sites: NDArray[Any]
    """[row] of SITE_DTYPE."""
    fault_budget: int
    max_limited_count: int
    image_count: int
    sample_image_count: int
    vote_format: VoteFormat
    seeds: NDArray[np.uint64]

    def fit_panel_model(self, sample: Rows) -> ScanModel:
        """Return the model that `select_images` needs."""
        count = max(len(self.rows) // SITES_PER_PANEL_SITE, MIN_PANEL_SITE_COUNT)
        return self._fit_model(sample, min(count, MAX_PANEL_SITE_COUNT))[0]

    def select_images(self, model: ScanModel, images: range, shard: Rows) -> Selection:
        """Return the shard's part of the selection, without images that only rounding scatters."""
        _, levels = self.vote_format.read_tile(shard[self.rows, :RANGE_SIZE])
        panel_votes, step = shard[self.rows[model.rows]], 0.0
        if levels is not None:
            tables = _build_tables(levels, self.sites)
            panel_votes = unpack_votes(panel_votes[:, RANGE_SIZE:], tables[model.rows], len(images))
            step = CODES_PER_LOGIT * float(np.median(np.diff(levels[model.rows, :-1])))
        scores, deviations = score_images(model, panel_votes)
        columns = np.flatnonzero(deviations >= MIN_DEVIATION_STEPS * step)
        count = get_max_image_count(len(self.rows), len(images) / self.image_count)
        columns = columns[find_best_images(scores.take(columns, axis=1), count)]
        if levels is None:
            selected = shard[self.rows][:, columns].T
        else:
            selected = gather_votes(shard[:, RANGE_SIZE:], tables, self.rows, columns)
        return Selection(images.start + columns, scores[:, columns], selected)

    def search_groups(self, sample: Rows, selection: Selection) -> list[FoundGroup]:
        """Return the disjoint groups to limit, given the merged selection of all shards."""
        return self.search_with_model(*self.fit_search_model(sample), selection)

    def fit_search_model(self, sample: Rows) -> tuple[ScanModel, Codes]:
        """Return the first arguments of `search_with_model`."""
        return self._fit_model(sample, len(self.rows))

    def search_with_model(
        self, model: ScanModel, votes: Codes, selection: Selection, thread_count: int = 1
    ) -> list[FoundGroup]:
        if self.image_count < MIN_IMAGE_COUNT or not selection.votes.size:
            return []
        factor = np.random.default_rng([*self.seeds, 1]).uniform(*THRESHOLD_FACTORS)
        selection = shorten_selection(model, selection, thread_count)
        search = GroupSearch(model, votes, selection, self.image_count, thread_count)
        groups, remaining_count = [], self.max_limited_count
        for evidence_count, strength, min_size in (t for t in TESTS if t[-1] <= self.fault_budget):
            for rows, count in search.find_groups(evidence_count, factor * strength, min_size):
                if site_indices := self.site_indices[rows[:remaining_count]].tolist():
                    groups.append(FoundGroup(site_indices, round(count, 1 - len(str(count)))))
                    remaining_count -= len(site_indices)
        return groups

    def _fit_model(self, sample: Rows, max_site_count: int) -> tuple[ScanModel, Codes]:
        """Return the model of a secret panel, and the votes [site, image] that it was fitted to."""
        generator = np.random.default_rng(self.seeds)
        panel = np.sort(generator.permutation(len(self.rows))[:max_site_count])
        votes, levels = self.vote_format.read_sample(sample[self.rows[panel]])
        if levels is not None:
            votes = apply_tables(_build_tables(levels, self.sites[panel]), votes)
        image_count = min(self.sample_image_count, MAX_SAMPLE_VOTE_COUNT // len(panel))
        images = generator.permutation(votes.shape[1])[:image_count]
        votes = votes.take(images, axis=1)
        group_size = ceil(self.fault_budget * len(panel) / len(self.rows))
        return fit_model(votes, panel, group_size, generator), votes


def plan_scans(
    secret: bytes,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    vote_format: VoteFormat,
    image_count: int,
) -> dict[int, FindingScan]:
    """Return, by finding index, the scans of the findings on which a group can be limited."""
    scans = {}
    for index, max_count in get_max_limited_counts(inputs, statistics).items():
        rows = np.flatnonzero(statistics.is_eligible[:, index] & ~inputs.is_limited[:, index])
        site_indices, sites = np.take(inputs.site_indices, rows), statistics.sites[rows, index]
        seeds = draw_integers(secret, f"collusion scan {index}", inputs.round_number, 4)
        budget = inputs.fault_budgets[index]
        scans[index] = FindingScan(
            rows,
            site_indices,
            sites,
            budget,
            max_count,
            image_count,
            inputs.settings.sample_image_count,
            vote_format,
            seeds,
        )
    return scans


def get_max_limited_counts(inputs: RoundInputs, statistics: SiteStatistics) -> dict[int, int]:
    """Return how many more sites a scan may limit, for the finding indices that have a scan."""
    max_counts = {}
    for index, budget in enumerate(inputs.fault_budgets):
        is_eligible = statistics.is_eligible[:, index]
        min_unlimited_count = max(REMAINING_SITES_PER_FAULT * budget, is_eligible.sum() // 2 + 1)
        max_count = int((is_eligible & ~inputs.is_limited[:, index]).sum() - min_unlimited_count)
        if inputs.settings.enable_audit and min(budget, max_count) >= MIN_GROUP_SIZE:
            max_counts[index] = max_count
    return max_counts


def _build_tables(levels: Floats, sites: NDArray[Any]) -> Codes:
    """Map `levels` to 8-bit logit codes, unless these would hide votes that calibration magnifies.

    Such a site gets half of its calibrated scale. At the full scale, sites that saturate together
    look like colluders.
    """
    is_magnified = sites["gain"] > MAX_GAIN * CODES_PER_LOGIT
    return build_tables(
        levels,
        np.where(is_magnified, sites["gain"] / 2, CODES_PER_LOGIT),
        np.where(is_magnified, sites["offset"] / 2 + MAX_CODE / 4, -MIN_LOGIT * CODES_PER_LOGIT),
    )
