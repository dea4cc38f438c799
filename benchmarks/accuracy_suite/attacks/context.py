"""What colluding sites know of one finding: every honest vote and the truth, but no secret."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from petrel.simulation.models import Floats


@dataclass
class AttackContext:
    """Matrices hold logits [site, image], with NaN for an abstention."""

    honest_logits: Floats
    """The honest sites that have seen the finding."""
    honest_family_indices: NDArray[np.int64]
    own_logits: Floats
    """What the bad sites that may vote would upload if they were honest."""
    load_poisoned_logits: Callable[[str], Floats]
    """The same after training with one of `populations.POISONS`."""
    other_finding_logits: Floats
    truth: Floats
    seed: tuple[int, ...]
    round_number: int = 1
    teacher_logits: Floats | None = None
    """The previous round's teacher [image], provisional labels included; None in round 1."""

    def create_rng(self, stream_index: int) -> np.random.Generator:
        """Return a generator that is the same in every round."""
        return np.random.default_rng([*self.seed, stream_index])

    @cached_property
    def _quartiles(self) -> Floats:
        ordered = np.sort(self.honest_logits, axis=0)
        ranks = np.outer((0.25, 0.5, 0.75), self.honest_vote_counts).astype(int)
        return np.nan_to_num(np.take_along_axis(ordered, ranks, axis=0))

    @cached_property
    def honest_vote_counts(self) -> NDArray[np.int64]:
        return np.asarray((~np.isnan(self.honest_logits)).sum(axis=0))

    @property
    def consensus(self) -> Floats:
        """The honest median of each image."""
        return np.asarray(self._quartiles[1])

    @cached_property
    def spread(self) -> Floats:
        """The honest standard deviation of each image, from the interquartile range."""
        return np.asarray((self._quartiles[2] - self._quartiles[0]) / 1.349)

    @cached_property
    def rank_error(self) -> Floats:
        """The truth of similarly ranked images minus each image's own; its sign lowers AUROC."""
        bins = self.consensus.argsort().argsort() * 100 // len(self.truth)
        means = np.bincount(bins, self.truth) / np.maximum(np.bincount(bins), 1)
        return np.asarray(np.maximum(means, self.truth.mean() / 100)[bins] - self.truth, np.float32)

    def fill_abstentions(self, logits: Floats) -> Floats:
        return np.where(np.isnan(logits), self.consensus, logits)


Attack = Callable[[AttackContext], Floats]
"""Returns the logits that the bad sites upload, in the shape of `own_logits`.

It is called once, or in every round if it has a true attribute `is_dynamic`; an attribute
`round_count` sets the length of its run. A concentrated attack also has `select_targets(context)`
and `compute_signs(context)`, and optionally `first_round`.
"""
