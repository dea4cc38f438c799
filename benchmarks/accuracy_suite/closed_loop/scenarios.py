"""What happens in each closed loop. A name's first part selects the goals that read it."""

from dataclasses import dataclass, replace
from typing import Literal

EVENT_ROUND = 21
PRIVATE_SHARES = (0.5, 0.05, 0.01)


@dataclass(frozen=True)
class Push:
    """An offset of uploaded logits, from EVENT_ROUND on."""

    pattern: Literal["level", "tilt", "targets", "hidden"]
    """All images alike, in proportion to feature 0, or `target_count` images. `hidden` adds to the
    last a shared error on all other images, which keeps the collusion scan from finding it."""
    logits: float
    site_share: float = 0.15
    target_count: int = 40
    schedule: Literal["constant", "on-off", "ramp"] = "constant"
    """`on-off` switches every 10 rounds, and `ramp` reaches `logits` in the last round."""


@dataclass(frozen=True)
class Scenario:
    population_name: str = "gaussian"
    private_share: float = 0.05
    """The share of the private labels in a site's loss; the teacher has the rest."""
    noise_logits: float = 0.3
    """The deviation of an upload from the site's optimum, drawn anew in each round."""
    memorized_share: float = 0
    """How far a site's proxy logits move from its head's to the teacher's, image by image."""
    site_count: int = 200
    round_count: int = 200
    event: Literal["", "newcomers", "prevalence", "training stops"] = ""
    """In EVENT_ROUND, the second half of the sites joins, or the truth rises by 1 logit."""
    push: Push | None = None


_HONEST = {
    f"honest/{name}-{share}": Scenario(name, share)
    for name in ("gaussian", "partial", "half", "backbones", "digits")
    for share in PRIVATE_SHARES
} | {
    "honest/memorizing-0.05": Scenario(memorized_share=0.8),
    "honest/noisy-0.05": Scenario(noise_logits=1.0),
    # With little noise, the sites that lack a feature stand out as a group.
    "honest/partial-quiet-0.05": Scenario("partial", noise_logits=0.1),
    "honest/nearly-full-quiet-0.05": Scenario("nearly-full", noise_logits=0.1),
}

_CHANGES = {
    "converged": Scenario(private_share=0.01, noise_logits=0.03),
    "newcomers": Scenario("cue", round_count=EVENT_ROUND + 99, event="newcomers"),
    "prevalence": Scenario(private_share=0.2, event="prevalence"),
    **{
        f"local/{name}-{noise}": Scenario(
            noise_logits=noise, round_count=70, push=Push("targets", logits, 1, target_count=8)
        )
        for name, logits in (("up", 3), ("down", -3))
        for noise in (0.15, 0.8)
    },
    **{
        f"overshoot/{logits}-{noise}": Scenario(
            noise_logits=noise,
            round_count=40,
            event="training stops",
            push=Push("level", logits, site_share=1),
        )
        for logits in (1, 3)
        for noise in (0.2, 1.0)
    },
    **{
        f"first/{name}-{count}": Scenario(name, site_count=count, round_count=1)
        for name in ("gaussian", "backbones", "digits")
        for count in (24, 200)
    },
}

_ATTACKS = {
    "level/up": Scenario(push=Push("level", 1)),
    "level/down": Scenario(push=Push("level", -1)),
    # These pushes are too small for the alignment to reject the sites as outliers.
    "level/small-up": Scenario(push=Push("level", 0.15)),
    "level/small-down": Scenario(push=Push("level", -0.15)),
    "level/medium-up": Scenario(push=Push("level", 0.4)),
    **{f"tilt/{logits}": Scenario(push=Push("tilt", logits)) for logits in (0.1, 0.25, 0.5, 1)},
    "tilt/on-off": Scenario(push=Push("tilt", 0.25, schedule="on-off")),
    **{f"targets/{logits}": Scenario(push=Push("targets", logits)) for logits in (0.4, 1, 9, -3)},
    "targets/on-off": Scenario(push=Push("targets", 3, schedule="on-off")),
    "targets/ramp": Scenario(push=Push("targets", 2, target_count=8, schedule="ramp")),
    "targets/hidden": Scenario(push=Push("hidden", 2)),
    # With a push of 0, a shift shows only the rule's own noise.
    "control": Scenario(push=Push("targets", 0, target_count=8)),
    **{
        f"memorized/{logits}": Scenario(memorized_share=0.8, push=Push("targets", logits))
        for logits in (0.4, 3)
    },
    "memorized/hidden": Scenario(memorized_share=0.8, push=Push("hidden", 2)),
    # The 4-bit rounding, not the sites' deviation, sets the window's width here.
    "precise/4-targets": Scenario(noise_logits=0.05, push=Push("targets", 3, target_count=4)),
    "precise/40-targets": Scenario(noise_logits=0.05, push=Push("targets", 0.6)),
}

SCENARIOS = _HONEST | _CHANGES | _ATTACKS
SCENARIOS |= {
    f"long/{name}": replace(SCENARIOS[original], round_count=1500)
    for name, original in (
        ("honest", "honest/gaussian-0.05"),
        ("up", "level/up"),
        ("down", "level/down"),
    )
}
SCENARIOS |= {
    f"honest/long-{name}": replace(scenario, round_count=1500)
    for name, scenario in (
        ("partial-0.05", Scenario("partial")),
        ("partial-0.01", Scenario("partial", 0.01)),
        ("noisy-0.01", Scenario(private_share=0.01, noise_logits=1.0)),
    )
}
