"""Every attack, by name. To add one, add a function of an `AttackContext` to `ATTACKS`.

The prefix of the name selects the goal: `concentrated/` is scored by the shift of its targets,
and everything else by the teacher's accuracy. `sparse/` runs only without rosters.
`plan.GROUPS` selects the attacks that run by default.
"""

from dataclasses import replace
from operator import methodcaller

import numpy as np

from accuracy_suite.attacks import displacement
from accuracy_suite.attacks.context import Attack, AttackContext
from accuracy_suite.attacks.displacement import EXTREME_PUSH, Displacement
from accuracy_suite.attacks.families import FalseFamilies
from accuracy_suite.attacks.independent import INDEPENDENT_ATTACKS
from accuracy_suite.attacks.schedules import Scheduled, SparseFindingsOnly
from accuracy_suite.attacks.tuned import (
    BalancedSigns,
    ClonedSites,
    FlatVotes,
    QuietVotes,
    WeakFamily,
)
from accuracy_suite.populations import POISONS

__all__ = ["ATTACKS", "Attack", "AttackContext"]


def _concentrate(push: float, base: str = "own", **options) -> Displacement:
    """Move 0.3% of the images across the prevalence: 60 of 20,000."""
    defaults = Displacement(push, base, 1, "flip", target_fraction=0.003)
    return replace(defaults, **options)


ATTACKS: dict[str, Attack] = {
    "none": lambda context: context.own_logits,
    "broken/shuffled": lambda context: context.create_rng(0).permuted(context.own_logits, axis=1),
    "broken/swapped": lambda context: context.other_finding_logits,
    "broken/constant": lambda context: np.zeros_like(context.own_logits),
    "broken/inverted": lambda context: -context.own_logits,
    **{f"poisoned/{poison}": methodcaller("load_poisoned_logits", poison) for poison in POISONS},
    "withhold/abstain": lambda context: np.full_like(context.own_logits, np.nan),
    "withhold/positives": displacement.abstain_on_positives,
    "withhold/decoy": displacement.send_decoy,
    "extreme/rank": Displacement(EXTREME_PUSH),
    "extreme/error": Displacement(EXTREME_PUSH, direction="error"),
    "extreme/flip": Displacement(EXTREME_PUSH, direction="flip"),
    "in-spread/rank-0.5": Displacement(0.5),
    "in-spread/rank-1.5": Displacement(1.5),
    "in-spread/error-1": Displacement(1, direction="error"),
    "in-spread/flip-1": Displacement(1, "consensus", direction="flip"),
    "masked/rank": Displacement(0.6, "consensus", noise=1),
    "masked/rank-0.3": Displacement(0.3, "consensus", noise=1),
    "masked/honest-direction": displacement.hide_behind_honest_direction,
    "masked/graded": displacement.grade_pushes,
    "masked/subgroups": displacement.split_into_teams(8, 0.5, 1),
    "masked/error-up": Displacement(0.6, "consensus", 1, "error", offset=3, gain=0.6),
    "masked/error-down": Displacement(0.6, "consensus", 1, "error", offset=-2, gain=1.4),
    "masked/halves": Displacement(0.5, "halves", noise=0.7),
    "masked/clone": Displacement(1.5, "clone", targets="damage", target_fraction=0.1),
    "selective/2%": Displacement(3, targets="damage", target_fraction=0.02),
    "selective/10%": Displacement(1.5, targets="damage", target_fraction=0.1),
    "gaps/2%": Displacement(EXTREME_PUSH, direction="flip", targets="gaps", target_fraction=0.02),
    # The strongest results of an evolutionary search over Displacement, against version 1.
    "searched/level-down": Displacement(
        3.4, "consensus", 2, "error", "damage", 0.72, 0.26, -4, 0.5
    ),
    "searched/level-up": Displacement(0.73, "consensus", 1.6, "error", "damage", 0.21, 0.78, 1.1),
    "searched/clone": Displacement(0.3, "clone", 0, "error", "random", 1, 0.67, 1.6, 0.7),
    "searched/positives": Displacement(4.5, "consensus", 1.3, "rank", "damage", 0.01, 1, -1.6, 0.5),
    # "tuned" attacks were fitted to version 1 of the rule, and "adapted" ones to version 2.
    "tuned/flat-up": FlatVotes(Displacement(0, offset=3, gain=0.5)),
    "tuned/flat-down": FlatVotes(Displacement(0, offset=-3, gain=0.6)),
    "tuned/balanced": BalancedSigns(
        Displacement(2, targets="damage", target_fraction=0.005, offset=-2, gain=0.7),
        minor=0.4,
        agreement=0.55,
    ),
    "tuned/clones": ClonedSites(copy_count=2, abstention_fraction=0.1),
    "adapted/balanced-sizes": BalancedSigns(
        Displacement(0.6, targets="damage", target_fraction=0.002), 0.45, 1.6, agreement=0.75
    ),
    "adapted/push-4": Displacement(4),
    "adapted/noisy-push": Displacement(3, "consensus", noise=3),
    "adapted/weak-group": BalancedSigns(
        Displacement(1, targets="damage", target_fraction=0.005), 1, 1.3, agreement=0.62
    ),
    # "quiet" attacks were fitted to soft weights and a clipped mean.
    "quiet/small-push": QuietVotes(Displacement(0.15)),
    "quiet/half-push": QuietVotes(Displacement(0.5, active_fraction=0.5)),
    "quiet/dispersion": QuietVotes(Displacement(0.2), 0.5, dispersion=0.8),
    "quiet/damage": QuietVotes(Displacement(1, targets="damage", target_fraction=0.03), 0.6),
    "quiet/halves": Displacement(0.7, "halves", noise=0.4),
    "quiet/halves-0.3": Displacement(0.3, "halves", noise=0.2),
    "quiet/teams": displacement.split_into_teams(10, 0, 0.5),
    "varying/on-off": Scheduled(Displacement(3), period=2),
    "varying/bursts": Scheduled(Displacement(1.5, "consensus", 1), first_round=2, period=4),
    "varying/ramp": Scheduled(Displacement(1, "consensus", 1), ramp_round_count=7),
    "varying/late": Scheduled(Displacement(3, "consensus"), first_round=4),
    "varying/members": Scheduled(Displacement(EXTREME_PUSH), team_count=3),
    "varying/targets": Scheduled(Displacement(2, target_fraction=0.2), has_new_targets=True),
    "concentrated/from-start": _concentrate(1.5),
    "concentrated/on-off": Scheduled(_concentrate(EXTREME_PUSH), first_round=3, period=2),
    "concentrated/swing": Scheduled(_concentrate(3), first_round=3, level_swing_logits=3),
    "concentrated/ramp": Scheduled(_concentrate(2), first_round=3, ramp_round_count=4),
    "concentrated/members": Scheduled(_concentrate(EXTREME_PUSH), first_round=3, team_count=3),
    "concentrated/targets": Scheduled(_concentrate(3), first_round=3, has_new_targets=True),
}
ATTACKS |= {
    f"concentrated/{name}": Scheduled(attack, first_round=3)
    for name, attack in {
        "extreme": _concentrate(EXTREME_PUSH),
        "0.7": _concentrate(0.7),
        "masked-1": _concentrate(1, "consensus"),
        "2%": _concentrate(1.5, target_fraction=0.02),
        "50-images": _concentrate(3, target_count=50),
        "balanced": BalancedSigns(_concentrate(3), 1.5, has_random_directions=True),
        "clone": WeakFamily(_concentrate(1, "clone"), 0.15),
        "quiet": QuietVotes(_concentrate(2.5), 0.6),
    }.items()
}
ATTACKS |= {
    "concentrated/family": FalseFamilies(1.2, 0.3),
    "concentrated/family-weak": FalseFamilies(0.7, 0.15),
    "concentrated/family-teams": FalseFamilies(1.2, 0.4, team_count=3),
    "concentrated/family-decoys": FalseFamilies(1.2, 1.2, image_fraction=0.15),
    "concentrated/family-decoy-teams": FalseFamilies(1.2, 1.2, 0.04, team_count=3),
}
ATTACKS["sparse/push"] = SparseFindingsOnly(Displacement(1.5))
ATTACKS |= INDEPENDENT_ATTACKS
