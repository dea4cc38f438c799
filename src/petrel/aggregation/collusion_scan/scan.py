"""The scan of one round: which sites it reads, and which of them it excludes."""

from collections.abc import Iterable
from dataclasses import dataclass
from math import ceil
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion_scan.model import ScanModel, fit_model
from petrel.aggregation.collusion_scan.search import GroupSearch
from petrel.aggregation.collusion_scan.selection import Selection, add_shard, create_selection
from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.levels import Mask
from petrel.protocol.codes import Codes

PANEL_SITE_COUNT = 256
"""The pass over all images scores the votes of this many sites, drawn secretly in every round."""
MIN_GROUP_SIZE = 4
"""A few honest sites with one architecture often err together."""
MIN_IMAGE_COUNT = 100
REMAINING_SITES_PER_FAULT = 3
THRESHOLD_FACTORS = (0.9, 1.1)
"""The range of a secret factor, so that colluders cannot place the decision where one honest vote
flips it."""


class GroupTest(NamedTuple):
    evidence_count: int
    strength_threshold: float
    min_group_size: int


TESTS = (GroupTest(20, 5, MIN_GROUP_SIZE), GroupTest(5, 14, 12))
"""Small groups share a few images by chance."""


@dataclass(frozen=True)
class RoundScan:
    """`sample` is the secret sample [site, finding, image]; `is_eligible` is [site, finding]."""

    secret: bytes
    inputs: RoundInputs
    is_eligible: Mask
    sample: Codes

    def list_findings(self) -> list[int]:
        """Return the findings that have enough voters for a group to be excluded."""
        return [
            index
            for index, budget in enumerate(self.inputs.fault_budgets)
            if min(budget, self._count_excludable_sites(index)) >= MIN_GROUP_SIZE
        ]

    def fit_panel_model(self, finding_index: int) -> ScanModel:
        """Return the model that `add_shard` needs."""
        return self._fit_model(finding_index, PANEL_SITE_COUNT)

    def select_exclusions(self, finding_index: int, selection: Selection) -> list[int]:
        """Return the indices of the sites to exclude, given the selection of all images."""
        if len(selection.votes) < MIN_IMAGE_COUNT:
            return []
        rows = self._find_rows(finding_index, selection)
        site_indices = [self.inputs.site_indices[row] for row in dict.fromkeys(rows)]
        return site_indices[: self._count_excludable_sites(finding_index)]

    def find_exclusions(self, tiles: Iterable[Codes]) -> list[tuple[int, int]]:
        """Scan all `tiles` [site, finding, image]; return (site index, finding index) pairs."""
        selector = ImageSelector(self)
        for tile in tiles:
            selector.add_tile(tile)
        return [
            (site_index, finding_index)
            for finding_index, selection in selector.selections.items()
            for site_index in self.select_exclusions(finding_index, selection)
        ]

    def _find_rows(self, finding_index: int, selection: Selection) -> list[int]:
        budget = self.inputs.fault_budgets[finding_index]
        tests = [test for test in TESTS if test.min_group_size <= budget]
        factor = self._create_generator("threshold", finding_index).uniform(*THRESHOLD_FACTORS)
        model = self._fit_model(finding_index, len(self.sample))
        search = GroupSearch(model, selection)
        return [
            row
            for test in tests
            for members in search.find_groups(test.evidence_count, factor * test.strength_threshold)
            if len(members) >= test.min_group_size
            for row in model.rows[members].tolist()
        ]

    def _list_rows(self, finding_index: int) -> NDArray[np.intp]:
        """Leave out the excluded sites, whose attack would hide that of another group."""
        is_scanned = self.is_eligible & ~self.inputs.is_limited
        return np.flatnonzero(is_scanned[:, finding_index])

    def _count_excludable_sites(self, finding_index: int) -> int:
        """Faulty sites stay a minority of the rest, even if every exclusion was a mistake."""
        min_count = REMAINING_SITES_PER_FAULT * self.inputs.fault_budgets[finding_index]
        return len(self._list_rows(finding_index)) - min_count

    def _fit_model(self, finding_index: int, max_site_count: int) -> ScanModel:
        generator, rows = (
            self._create_generator("model", finding_index),
            self._list_rows(finding_index),
        )
        panel = np.sort(generator.permutation(rows)[:max_site_count])
        group_size = ceil(self.inputs.fault_budgets[finding_index] * len(panel) / len(rows))
        return fit_model(self.sample[:, finding_index], panel, group_size, generator)

    def _create_generator(self, purpose: str, finding_index: int) -> np.random.Generator:
        purpose = f"collusion scan {purpose} {finding_index}"
        return np.random.default_rng(
            draw_integers(self.secret, purpose, self.inputs.round_number, 4)
        )


class ImageSelector:
    """Selects images of every scanned finding from a share of the tiles, in bounded memory."""

    def __init__(self, scan: RoundScan) -> None:
        self._models = {index: scan.fit_panel_model(index) for index in scan.list_findings()}
        self.selections = dict.fromkeys(self._models, create_selection(len(scan.sample)))

    def add_tile(self, tile: Codes, finding_indices: list[int] | None = None) -> None:
        """`tile` holds 8-bit logit codes [site, finding, image].

        `finding_indices` defaults to all scanned findings. Threads may add different ones at once.
        """
        for index in finding_indices or self._models:
            model = self._models[index]
            self.selections[index] = add_shard(self.selections[index], model, tile[:, index])
