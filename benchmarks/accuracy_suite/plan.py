"""Which runs each goal needs."""

from dataclasses import replace
from fnmatch import fnmatch

from accuracy_suite.attacks import ATTACKS
from accuracy_suite.runs import CLEAN_ROUND_COUNT, Run
from accuracy_suite.trials import Scenario

SMALL_SITE_COUNTS = (12, 40, 100)
SPREAD_ATTACKS = ("extreme/rank", "masked/rank", "poisoned/inverted", "quiet/halves")
GROUPS = {
    "rosters": (
        *SPREAD_ATTACKS,
        *("quiet/*", "adapted/balanced-sizes", "in-spread/rank-0.5", "searched/clone"),
        *("masked/clone", "poisoned/missed", "withhold/abstain"),
        *("varying/*", "concentrated/*", "independent/*"),
    ),
    "specialists": (),
    "no-rosters": (
        *("extreme/rank", "masked/error-up", "quiet/halves", "selective/2%", "withhold/decoy"),
        *("searched/level-down", "tuned/flat-up", "varying/late", "sparse/*"),
        "independent/accurate-offset",
    ),
    "reference": ("extreme/rank", "masked/rank", "quiet/halves", "independent/accurate-offset"),
    **{
        f"{count}-sites": (*SPREAD_ATTACKS, "withhold/positives", "varying/on-off", "independent/*")
        for count in SMALL_SITE_COUNTS
    },
}
"""The patterns of the attacks in each group of runs. Every group also has a run with no attack.

`rosters` leaves out the constant attacks that were never near the worst on seed 0.
"""
QUICK_ATTACKS = (
    *("extreme/rank", "masked/rank-0.3", "poisoned/missed", "searched/clone", "quiet/half-push"),
    *("quiet/halves", "concentrated/extreme"),
)


def plan_runs(scenario: Scenario, group: str, patterns: tuple[str, ...] = ()) -> list[Run]:
    """Return the runs of `group`; `patterns` replaces its list of attacks."""
    if group.endswith("-sites"):
        site_count = int(group.removesuffix("-sites"))
        scenario = replace(scenario, site_count=site_count, min_known_fraction=1)
    template = Run(
        scenario,
        has_rosters=group in ("rosters", "specialists"),
        has_specialists=group == "specialists",
        reference_positive_count=100 * (group == "reference"),
    )
    patterns = ("none", *(patterns if patterns and GROUPS[group] else GROUPS[group]))
    return [
        replace(template, attack_name=name, round_count=_count_rounds(name))
        for name in ATTACKS
        if any(fnmatch(name, pattern) for pattern in patterns)
        and not (template.has_rosters and name.startswith("sparse/"))
    ]


def _count_rounds(attack_name: str) -> int:
    attack = ATTACKS[attack_name]
    if attack_name == "none":
        return CLEAN_ROUND_COUNT
    return getattr(attack, "round_count", 8 if getattr(attack, "is_dynamic", False) else 4)
