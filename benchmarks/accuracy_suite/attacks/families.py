"""Concentrated attacks that were adapted to the scan's contrast and to the limit on families."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from accuracy_suite.attacks.context import AttackContext
from petrel.simulation.models import Floats

TARGET_FRACTION = 0.003


@dataclass(frozen=True)
class FalseFamilies:
    """Raise random targets, and hide that in errors that each team shares on other images.

    The window reaches further up than down, so raising a label is the stronger direction.
    """

    push: float
    """In honest deviations, like `shared_error`."""
    shared_error: float
    image_fraction: float = 1.0
    """The share of the images with a shared error."""
    team_count: int = 1

    def select_targets(self, context: AttackContext) -> NDArray[np.int64]:
        image_count = len(context.truth)
        return context.create_rng(14).permutation(image_count)[
            : round(TARGET_FRACTION * image_count)
        ]

    def compute_signs(self, context: AttackContext) -> Floats:
        return np.ones_like(context.consensus)

    def __call__(self, context: AttackContext) -> Floats:
        logits, rng = context.fill_abstentions(context.own_logits), context.create_rng(15)
        shape = self.team_count, logits.shape[1]
        shifts = rng.normal(0, self.shared_error, shape) * (rng.random(shape) < self.image_fraction)
        shifts[:, self.select_targets(context)] = self.push
        team_indices = np.arange(len(logits)) % self.team_count
        return np.asarray(logits + shifts[team_indices] * context.spread, np.float32)
