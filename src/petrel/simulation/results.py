"""The results of simulated rounds, and their summary over sites and machines."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from petrel.protocol.errors import VerificationError


class ModelScore(Struct, frozen=True):
    """Macro AUROC on the test set: over all findings, and over those the site has labels for."""

    auroc: float
    roster_auroc: float


class SiteResult(Struct, frozen=True):
    """`receipt_latency_seconds` is None if the round closed before the upload was saved."""

    site_index: int
    fault: str | None
    receipt_latency_seconds: float | None
    teacher_wait_seconds: float
    alone: ModelScore
    student: ModelScore


class RoundResult(Struct, frozen=True):
    """`coverage`, `teacher_aurocs` and `plain_mean_aurocs` have one value per finding."""

    round: int
    version: int
    codes_sha256: str
    coverage: list[float]
    teacher_aurocs: list[float]
    plain_mean_aurocs: list[float] | None
    sites: list[SiteResult]


class Percentiles(Struct, frozen=True):
    p50: float
    p99: float
    max: float


class RoundSummary(Struct, frozen=True):
    """`alone` and `student` are medians over the honest sites; None if there are none."""

    round: int
    site_count: int
    honest_site_count: int
    improved_site_count: int
    """Honest sites whose student beats their own model on the findings of their roster."""
    teacher_wait_seconds: Percentiles
    receipt_latency_seconds: Percentiles | None
    """None if no site has a receipt."""
    coverage: float
    teacher_auroc: float
    plain_mean_auroc: float | None
    alone: ModelScore | None
    student: ModelScore | None
    missing_receipt_count: int = 0


class SimulationReport(Struct, frozen=True):
    summaries: list[RoundSummary]
    rounds: list[RoundResult]


def build_report(results: Iterable[RoundResult]) -> SimulationReport:
    """Merge the results of any machines and rounds; raise VerificationError if teachers differ."""
    results_by_round = defaultdict(list)
    for result in results:
        results_by_round[result.round].append(result)
    rounds = []
    for round_number, parts in sorted(results_by_round.items()):
        if len({part.codes_sha256 for part in parts}) > 1:
            raise VerificationError(f"sites hold different teachers for round {round_number}")
        rounds.append(replace(parts[0], sites=[site for part in parts for site in part.sites]))
    return SimulationReport([summarize_round(result) for result in rounds], rounds)


def summarize_round(result: RoundResult) -> RoundSummary:
    honest_sites = [site for site in result.sites if site.fault is None]
    receipt_latencies = [
        site.receipt_latency_seconds
        for site in result.sites
        if site.receipt_latency_seconds is not None
    ]
    return RoundSummary(
        result.round,
        len(result.sites),
        len(honest_sites),
        sum(site.student.roster_auroc > site.alone.roster_auroc for site in honest_sites),
        _compute_percentiles([site.teacher_wait_seconds for site in result.sites]),
        _compute_percentiles(receipt_latencies) if receipt_latencies else None,
        _compute_mean(result.coverage),
        _compute_mean(result.teacher_aurocs),
        _compute_mean(result.plain_mean_aurocs) if result.plain_mean_aurocs else None,
        _compute_median_score([site.alone for site in honest_sites]),
        _compute_median_score([site.student for site in honest_sites]),
        len(result.sites) - len(receipt_latencies),
    )


def format_summary(summary: RoundSummary) -> str:
    parts = [f"teacher AUROC {summary.teacher_auroc:.3f}"]
    if summary.plain_mean_auroc is not None:
        parts[0] += f" (plain mean {summary.plain_mean_auroc:.3f})"
    if summary.student and summary.alone:
        parts.append(
            f"median student {summary.student.auroc:.3f} (alone {summary.alone.auroc:.3f})"
        )
    parts.append(f"teacher wait p99 {summary.teacher_wait_seconds.p99:.1f} s")
    if summary.missing_receipt_count:
        parts.append(f"late uploads: {summary.missing_receipt_count}")
    return f"Round {summary.round}: {', '.join(parts)}"


def _compute_percentiles(values: list[float]) -> Percentiles:
    return Percentiles(*np.percentile(values, [50, 99, 100]).round(3).tolist())


def _compute_mean(values: list[float]) -> float:
    return round(sum(values) / len(values), 4)


def _compute_median_score(scores: list[ModelScore]) -> ModelScore | None:
    if not scores:
        return None
    medians = np.median([(score.auroc, score.roster_auroc) for score in scores], axis=0)
    return ModelScore(*medians.round(4).tolist())
