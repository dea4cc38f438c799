"""JSON documents of the operators' histories. None has more of a site's votes than a category."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

AlertKind = Literal["sudden_change", "drift", "falling_score"]

RECENT_ROUND_COUNT = 168
COUNTED, DOWN_WEIGHTED, PARTLY_IGNORED, IGNORED, MISSED = "cdpim"
"""The characters of `SiteHistory.recent_outcomes`."""


class FindingSummary(Struct, frozen=True):
    """One finding of one version. A figure is null if the labels that it needs are missing.

    `change` is the distance from the previous version, and `drift` that from the baseline: 0 for
    equal labels, and 1 for unrelated ones. The scores are on the reference labels. Their changes
    are since the finding's previous score, on the cells that both versions published.
    `odds_drift` is the factor by which the mean label's odds differ from the baseline's.
    `shift_drift` is the difference from its sorted labels that 1% of the sorted labels exceed, and
    `jump_drift` the difference that three sampled labels reach. `spread_ratio` and `positive_ratio`
    divide the logits' standard deviation, and the odds of a label above 0.5, by the baseline's.
    """

    finding: str
    coverage: float
    provisional_coverage: float
    change: float | None = None
    drift: float | None = None
    auroc: float | None = None
    average_precision: float | None = None
    auroc_change: float | None = None
    average_precision_change: float | None = None
    odds_drift: float | None = None
    shift_drift: float | None = None
    jump_drift: float | None = None
    spread_ratio: float | None = None
    positive_ratio: float | None = None


class VersionSummary(Struct, frozen=True):
    """`epsilon` is the worst-case loss of one value up to this version, at a delta of 1e-6.

    `round_seconds` is from the start of the window to the close, and `publication_seconds` from
    there to the publication. They and `upload_count` are null for the successor of a retraction.
    In a task with classes, `accuracy` is the share of the published reference images whose most
    likely class is right. In an ordinal one, `mean_grade_error` is its distance from the right one.
    """

    version: int
    round: int
    published_at: datetime
    upload_count: int | None
    round_seconds: float | None
    publication_seconds: float | None
    cumulative_rho: float
    epsilon: float
    baseline_version: int | None
    findings: list[FindingSummary]
    is_retracted: bool = False
    accuracy: float | None = None
    mean_grade_error: float | None = None


class TeacherAlert(Struct, frozen=True):
    """It lasts until an operator retracts or accepts `version`, with which the change began."""

    kind: AlertKind
    finding: str
    version: int
    detail: str


class VersionHistory(Struct, frozen=True):
    """`versions` is oldest first. A version appears a few seconds after its publication."""

    versions: list[VersionSummary]
    alerts: list[TeacherAlert]


class CategorySpan(Struct, frozen=True):
    """The votes on `finding` were ignored, or down-weighted, in every upload from `since_round`.

    All of those uploads had `category`.
    """

    finding: str
    category: str
    effect: Literal["ignored", "down_weighted"]
    since_round: int
    since: datetime


class SiteHistory(Struct, frozen=True):
    """A site's participation in the `round_count` published rounds in which it was enrolled.

    `recent_outcomes` has a character for each of the last 168, oldest first: `c` counted, `d`
    down-weighted on some finding, `p` ignored on some finding, `i` ignored on all, `m` missed.
    An abstention on some findings is no `p`.
    """

    name: str
    round_count: int
    upload_count: int
    last_round: int
    last_upload_round: int | None
    recent_outcomes: str
    spans: list[CategorySpan]


class SiteHistories(Struct, frozen=True):
    """`sites` is in enrolment order, and covers the rounds up to `last_round`."""

    last_round: int | None
    sites: list[SiteHistory]
