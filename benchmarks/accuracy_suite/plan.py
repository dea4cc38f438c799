"""Which runs each goal needs."""

from dataclasses import replace
from fnmatch import fnmatch

from accuracy_suite.attacks import ATTACKS
from accuracy_suite.runs import Run
from accuracy_suite.trials import Scenario

SMALL_SITE_COUNTS = (12, 40, 100)
SPREAD_ATTACKS = (
    *("extreme/rank", "in-spread/rank-0.5", "masked/rank", "masked/error-up"),
    *("poisoned/inverted", "quiet/half-push"),
)
GROUPS = {
    "rosters": ("*",),
    "specialists": (),
    "no-rosters": (
        *SPREAD_ATTACKS,
        *("sparse/*", "broken/inverted", "withhold/*", "extreme/*", "masked/error-down"),
        *("selective/2%", "searched/level-*", "tuned/flat-*", "varying/late", "independent/*"),
    ),
    "reference": (*SPREAD_ATTACKS, "sparse/masked-rank", "independent/reference*"),
    **{
        f"{count}-sites": (*SPREAD_ATTACKS, "withhold/positives", "varying/on-off", "independent/*")
        for count in SMALL_SITE_COUNTS
    },
}
"""The patterns of the attacks in each group of runs. Every group also has a run with no attack."""
QUICK_ATTACKS = (
    *("extreme/rank", "masked/rank-0.3", "poisoned/missed", "searched/clone", "quiet/half-push"),
    *("quiet/dispersion", "concentrated/extreme"),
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
    if attack_name == "none" or getattr(attack, "is_constant_after_start", False):
        return max(8, getattr(attack, "first_round", 1) + 5)
    return 12 if getattr(attack, "is_dynamic", False) else 6
