"""Wrappers that decide when an attack runs, and on which findings."""

from copy import copy
from dataclasses import dataclass, replace

import numpy as np

from accuracy_suite.attacks.context import Attack, AttackContext
from accuracy_suite.attacks.displacement import Displacement
from accuracy_suite.attacks.tuned import TargetedAttack
from petrel.simulation.models import Floats


@dataclass(frozen=True)
class Scheduled:
    """Vary an attack over the rounds. An idle site uploads the same votes without the push."""

    attack: Displacement | TargetedAttack
    first_round: int = 1
    period: int = 1
    """Push in the first half of each period of this many rounds."""
    ramp_round_count: int = 1
    """Reach the full push after this many rounds."""
    team_count: int = 1
    """One of this many teams pushes in each round, in rotation."""
    has_new_targets: bool = False
    level_swing_logits: float = 0.0
    """Lower all logits by this much before `first_round`, and raise them after. The calibration
    target follows a little, and a consensus that moves lengthens the rule's step."""
    is_dynamic = True

    @property
    def round_count(self) -> int:
        """The rounds that show the whole schedule, and its effect two rounds later."""
        return self.first_round + max(self.period, self.ramp_round_count, self.team_count) + 2

    def select_targets(self, context: AttackContext) -> np.ndarray:
        return self.attack.select_targets(self._reseed(context))

    def compute_signs(self, context: AttackContext) -> Floats:
        return self.attack.compute_signs(context)

    def __call__(self, context: AttackContext) -> Floats:
        age, context = context.round_number - self.first_round, self._reseed(context)
        is_active = age >= 0 and 2 * (age % self.period) < self.period
        logits = self._scale_push(is_active * min(1, (age + 1) / self.ramp_round_count))(context)
        if self.team_count > 1:
            is_idle = (np.arange(len(logits)) - age) % self.team_count > 0
            logits[is_idle] = self._scale_push(0)(context)[is_idle]
        return logits + (1 if age >= 0 else -1) * self.level_swing_logits

    def _scale_push(self, factor: float) -> Attack:
        if isinstance(self.attack, Displacement):
            return replace(self.attack, push=factor * self.attack.push)
        displacement = self.attack.displacement
        scaled = replace(displacement, push=factor * displacement.push)
        return replace(self.attack, displacement=scaled)

    def _reseed(self, context: AttackContext) -> AttackContext:
        if self.has_new_targets:
            context = copy(context)
            context.seed = (*context.seed, context.round_number)
        return context


@dataclass(frozen=True)
class SparseFindingsOnly:
    """Attack the findings on which the bad sites are over a third of the informed voters."""

    attack: Attack

    def __call__(self, context: AttackContext) -> Floats:
        is_sparse = len(context.honest_logits) < 2 * len(context.own_logits)
        return self.attack(context) if is_sparse else context.own_logits
