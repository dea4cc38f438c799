"""Compares each version with the previous one, a baseline and the reference labels, without I/O.

The limits leave a margin above what healthy, distilling sites reach (journal/history.md).
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from petrel.protocol.codes import NAN_CODE, Codes, decode_codes
from petrel.protocol.messages import Manifest
from petrel.protocol.noise_schedule import EARLY_VERSION_COUNT
from petrel.protocol.operator.history import AlertKind, FindingSummary, TeacherAlert
from petrel.protocol.proxy_set import CellMapping, match_keys
from petrel.protocol.ranking import compute_auroc_change_error, compute_ranking_scores
from petrel.protocol.reference_labels import ReferenceLabels

SAMPLE_IMAGE_COUNT = 8192
MIN_COMPARED_COUNT = 100
MIN_DEVIATION_CODES = 4
"""Rounding alone would reorder labels that vary less."""
MOVE_QUANTILE = 0.99
MAX_IGNORED_MOVE_COUNT = 32
"""On a large sample, `pattern` uses the higher quantile that leaves only this many cells."""
MAX_NOISE_LEVEL = 0.035
"""Also assumed until a finding's level is measured."""
MAX_DRIFT_ODDS_RATIO = 10
MAX_SHIFT = 0.3
JUMP_LABEL_COUNT = 3
MAX_JUMP, MAX_DRIFT_JUMP = 0.6, 0.8
MIN_SPREAD_RATIO, MAX_SPREAD_RATIO = 0.6, 2.5
"""Sites that learn sharpen the labels, so a rise has more room than a fall."""
MIN_SPREAD_CODES = 7
"""Half a logit. Below that, the shrinking noise of the first versions dominates the spread."""
MIN_POSITIVE_RATIO, MAX_POSITIVE_RATIO = 0.45, 10
POSITIVE_PSEUDOCOUNT = 10
"""Added to the counts on both sides of 0.5, so that a few labels cannot change their ratio much."""
LASTING_VERSION_COUNT = 3
MAX_SCORE_FALL = 0.05
SCORE_FALL_PER_LABEL = 0.4
"""With n labels of the rarer class, the AUROC may also fall by this over sqrt(n)."""
FALL_DEVIATIONS = 3
"""The standard errors by which a fall must exceed MAX_SCORE_FALL."""
CHANCE_DEVIATIONS = 4.5
"""The standard errors by which an AUROC must lie below 0.5 to contradict the reference labels."""


class Distance(NamedTuple):
    """`pattern` ignores level and scale, which distillation changes most.

    It is 1 - correlation if all labels move alike, and far more if 1% of them move by themselves.
    `odds_ratio` compares the mean probabilities, and is at least 1. `shift` is the difference
    of the sorted probabilities that 1% of them exceed, which shows a move of all positives.
    `jump` is the difference of the probabilities that JUMP_LABEL_COUNT labels reach.
    """

    pattern: float
    odds_ratio: float
    shift: float
    jump: float


class ShapeChange(NamedTuple):
    """The ratios to the baseline of the logits' deviation, and of the odds of a label above 0.5."""

    spread_ratio: float
    positive_ratio: float

    def has_excess_spread(self) -> bool:
        return not MIN_SPREAD_RATIO <= self.spread_ratio <= MAX_SPREAD_RATIO

    def has_excess_positives(self) -> bool:
        return not MIN_POSITIVE_RATIO <= self.positive_ratio <= MAX_POSITIVE_RATIO


def get_max_change(noise_level: float) -> Distance:
    return Distance(round(max(0.04, 3 * noise_level), 2), 3, MAX_SHIFT, MAX_JUMP)


def get_max_drift(noise_level: float, version_count: int) -> Distance:
    """Distillation moves a healthy teacher away from its baseline, quickly at first."""
    allowance = min(0.35, 0.06 + 0.025 * math.sqrt(version_count))
    return Distance(
        round(allowance + 3 * noise_level, 2),
        MAX_DRIFT_ODDS_RATIO,
        round(MAX_SHIFT + allowance / 2, 2),
        MAX_DRIFT_JUMP,
    )


class Baseline(Struct, frozen=True):
    """What later versions are compared with. The codes are [image, finding], on a secret sample.

    A withheld cell keeps its last label in `previous_codes`, and its first one in `codes`.
    """

    proxy_set: str
    algorithm_version: int
    image_indices: bytes
    version: int = 0
    codes: bytes = b""
    previous_version: int = 0
    previous_codes: bytes = b""
    version_count: int = 0
    """Of the versions that had a label."""
    noise_levels: dict[str, float] = {}
    """By finding: its change into the baseline, or else its first change after that."""
    reference_labels_id: str = ""
    best_reference_codes: bytes = b""
    """On the labelled images: each finding's codes in the version that ranked them best."""
    previous_reference_codes: bytes = b""
    """On the labelled images: each finding's codes in the last version that had a score."""
    skipped_number_count: int = 0
    """Of the version numbers that restores and forks have skipped since `version`."""
    reference_indices: bytes = b""
    """The images of the reference codes. Release 0.3.0 did not record them."""
    best_versions: dict[str, int] = {}
    """By finding: the version of `best_reference_codes`, if it is known."""
    first_score_version: int = 0
    """The earlier baseline since which the best scores count, after a change of the rule; or 0."""
    remaining_restart_count: int = 0
    """Of the versions with a label that the baseline still follows after a change of the rule."""
    inverted_findings: frozenset[str] = frozenset()
    """Those whose last score contradicted the reference labels of its time."""
    shape_excess_counts: dict[str, int] = {}
    """By finding: the consecutive versions, up to the previous one, with an excess ShapeChange."""

    def get_image_indices(self) -> NDArray[np.int64]:
        return np.frombuffer(self.image_indices, "<i8")

    def accept_previous(self) -> "Baseline":
        return replace(
            self,
            version=self.previous_version,
            codes=self.previous_codes,
            noise_levels={},
            skipped_number_count=0,
            best_reference_codes=self.previous_reference_codes,
            best_versions=dict.fromkeys(
                sorted(self.best_versions.keys() - self.inverted_findings), self.previous_version
            ),
            shape_excess_counts={},
            first_score_version=0,
            remaining_restart_count=0,
        )

    def get_first_score_version(self) -> int:
        return self.first_score_version or self.version


@dataclass(frozen=True)
class Reference:
    """`codes` is the version's [labelled image, finding]."""

    id: str
    labels: ReferenceLabels
    codes: Codes

    def is_inverted(self, finding_index: int) -> bool:
        positions, is_positive = self.labels.select_finding(finding_index)
        return _describe_inversion(self.codes[positions, finding_index], is_positive) is not None


class Assessment(NamedTuple):
    baseline: Baseline
    findings: list[FindingSummary]
    alerts: list[TeacherAlert]


def create_baseline(manifest: Manifest, seed: bytes) -> Baseline:
    count = min(manifest.image_count, SAMPLE_IMAGE_COUNT)
    indices = np.random.default_rng(list(seed)).choice(manifest.image_count, count, replace=False)
    return Baseline(manifest.proxy_set, manifest.algorithm_version, indices.astype("<i8").tobytes())


def is_replacement(manifest: Manifest) -> bool:
    """Whether a retraction published the version, and no round."""
    return manifest.find_retraction(manifest.parent_version or 0) is not None


def get_coverage_by_finding(manifest: Manifest) -> dict[str, float]:
    return dict(zip(manifest.findings, manifest.coverage, strict=True))


def select_label_sources(replacement: Manifest, earlier: list[Manifest]) -> Iterator[Manifest]:
    """Yield, newest first, each of `earlier` that covers more of a finding than all later ones."""
    max_shares = get_coverage_by_finding(replacement)
    min_gain = MAX_IGNORED_MOVE_COUNT / SAMPLE_IMAGE_COUNT
    for manifest in reversed(earlier):
        shares = get_coverage_by_finding(manifest).items()
        if higher := {f: share for f, share in shares if share > max_shares.get(f, 1) + min_gain}:
            max_shares |= higher
            yield manifest


def summarize_coverage(manifest: Manifest) -> list[FindingSummary]:
    provisional = manifest.provisional_coverage or [0.0] * len(manifest.findings)
    return list(map(FindingSummary, manifest.findings, manifest.coverage, provisional))


def assess_version(
    baseline: Baseline,
    manifest: Manifest,
    codes: Codes,
    reference: Reference | None,
    unretracted_samples: Sequence[tuple[int, Codes]] = (),
) -> Assessment:
    """`codes` is the version's sample. The result has the baseline of the next version.

    For a replacement, `unretracted_samples` has the number and the sample of earlier versions with
    labels that it withholds, newest first.
    """
    previous = _load_codes(baseline.previous_codes, codes)
    is_restored = is_replacement(manifest)
    has_same_rule = baseline.algorithm_version == manifest.algorithm_version
    has_labels = bool((codes != NAN_CODE).any())
    baseline = _discard_outdated(baseline, manifest, reference)
    best_versions = dict(baseline.best_versions)
    earlier = [sample for _, sample in unretracted_samples] if is_restored else [previous]
    last_codes = reduce(_fill_withheld, earlier, codes)
    base = _fill_withheld(_load_codes(baseline.codes, codes), codes)
    if is_restored:
        later = [sample for number, sample in unretracted_samples if number >= baseline.version]
        base = np.where(reduce(_fill_withheld, later, codes) == NAN_CODE, last_codes, base)
    noise_levels, excess_counts = dict(baseline.noise_levels), dict(baseline.shape_excess_counts)
    best = _load_codes(baseline.best_reference_codes, reference.codes).copy() if reference else None
    scored = (
        _load_codes(baseline.previous_reference_codes, reference.codes).copy()
        if reference
        else None
    )
    # An inversion is reported once, so that `teacher accept` ends its alert. A retraction can end
    # the alert too, so the labels that follow it are assessed again.
    keeps_inversions = reference and has_same_rule and not is_restored
    inverted = baseline.inverted_findings if keeps_inversions else frozenset()
    summaries, alerts = [], list[TeacherAlert]()
    for index, summary in enumerate(summarize_coverage(manifest)):
        finding, column = summary.finding, codes[:, index]
        change = compute_distance(column, previous[:, index])
        drift = compute_distance(column, base[:, index])
        noise_level = noise_levels.get(finding, MAX_NOISE_LEVEL)
        max_change = get_max_change(noise_level)
        version_count = manifest.version - baseline.version - baseline.skipped_number_count
        max_drift = get_max_drift(noise_level, version_count)
        # The first cycle of partial rounds changes no published label, which measures nothing.
        needs_level = finding not in noise_levels or baseline.version == manifest.version
        if change and change.pattern and needs_level:
            noise_levels[finding] = min(change.pattern, MAX_NOISE_LEVEL)
        shape, shape_detail = compare_shapes(column, base[:, index], baseline.version)
        if shape:
            excess_counts[finding] = excess_counts.get(finding, 0) + 1 if shape_detail else 0
        is_lasting = excess_counts.get(finding, 0) >= LASTING_VERSION_COUNT
        details: dict[AlertKind, str | None] = {
            "sudden_change": (
                None
                if is_restored
                else _describe_excess(change, max_change, baseline.previous_version)
            ),
            "drift": _describe_excess(drift, max_drift, baseline.version)
            or (shape_detail if is_lasting else None),
        }
        summary = replace(
            summary,
            change=change and change.pattern,
            drift=drift and drift.pattern,
            odds_drift=drift and round(drift.odds_ratio, 3),
            shift_drift=drift and drift.shift,
            spread_ratio=shape and shape.spread_ratio,
            positive_ratio=shape and shape.positive_ratio,
            jump_drift=drift and drift.jump,
        )
        if reference and best is not None and scored is not None:
            positions, is_positive = reference.labels.select_finding(index)
            current, earlier = reference.codes[positions, index], best[positions, index]
            is_known = finding in inverted
            inversion = _describe_inversion(current, is_positive)
            if score := _score_labels(current, is_positive):
                inverted = inverted | {finding} if inversion else inverted - {finding}
                pair = _score_shared_cells(current, scored[positions, index], is_positive)
                shared, previous_score = pair or (score, score)
                summary = replace(
                    summary,
                    auroc=score.auroc,
                    average_precision=score.precision,
                    auroc_change=round(shared.auroc - previous_score.auroc, 4),
                    average_precision_change=round(shared.precision - previous_score.precision, 4),
                )
                scored[positions, index] = current
            best[positions, index], fall = _compare_scores(current, earlier, is_positive)
            if score and ((best[positions, index] == current) | (current == NAN_CODE)).all():
                best_versions[finding] = manifest.version
            details["falling_score"] = fall or (None if is_known else inversion)
        summaries.append(summary)
        alerts += _list_alerts(details, finding, manifest.version)
    successor = replace(
        baseline,
        codes=base.tobytes(),
        previous_version=manifest.version,
        previous_codes=last_codes.tobytes(),
        version_count=baseline.version_count + has_labels,
        remaining_restart_count=max(0, baseline.remaining_restart_count - has_labels),
        best_versions=best_versions,
        inverted_findings=inverted,
        noise_levels=noise_levels,
        shape_excess_counts=excess_counts,
        reference_indices=reference.labels.image_indices.astype("<i8").tobytes()
        if reference
        else b"",
        best_reference_codes=b"" if best is None else best.tobytes(),
        previous_reference_codes=b"" if scored is None else scored.tobytes(),
    )
    return Assessment(successor, summaries, alerts)


def _discard_outdated(
    baseline: Baseline, manifest: Manifest, reference: Reference | None
) -> Baseline:
    """The first versions correct the first release, so the baseline follows them.

    It also follows those of a new rule. The previous labels and the best scores remain valid then.
    """
    first_score_version = baseline.get_first_score_version()
    if baseline.algorithm_version != manifest.algorithm_version:
        baseline = replace(
            baseline,
            algorithm_version=manifest.algorithm_version,
            noise_levels={},
            first_score_version=first_score_version,
            remaining_restart_count=EARLY_VERSION_COUNT,
        )
    is_early = baseline.version_count < EARLY_VERSION_COUNT
    if is_early or baseline.remaining_restart_count or manifest.find_retraction(baseline.version):
        baseline = replace(baseline, version=manifest.version, codes=b"", skipped_number_count=0)
    elif manifest.parent_version and manifest.parent_version >= baseline.version:
        count = baseline.skipped_number_count + manifest.version - manifest.parent_version - 1
        baseline = replace(baseline, skipped_number_count=count)
    labels_id = reference.id if reference else ""
    if labels_id != baseline.reference_labels_id:
        baseline = replace(
            baseline,
            reference_labels_id=labels_id,
            best_reference_codes=_select_rows(baseline, baseline.best_reference_codes, reference),
            previous_reference_codes=_select_rows(
                baseline, baseline.previous_reference_codes, reference
            ),
        )
    if is_early or manifest.find_retraction(first_score_version):
        return replace(baseline, best_reference_codes=b"", best_versions={}, first_score_version=0)
    if reference:
        versions = (baseline.best_versions.get(f, first_score_version) for f in manifest.findings)
        is_retracted = [manifest.find_retraction(version) is not None for version in versions]
        best = _load_codes(baseline.best_reference_codes, reference.codes).copy()
        best[:, is_retracted] = NAN_CODE
        baseline = replace(baseline, best_reference_codes=best.tobytes())
    return baseline


def _select_rows(baseline: Baseline, content: bytes, reference: Reference | None) -> bytes:
    """Return the reference codes `content` of `baseline` on the images of other labels."""
    if not (reference and content and baseline.reference_indices):
        return b""
    indices = np.frombuffer(baseline.reference_indices, "<i8")
    codes = np.frombuffer(content, np.uint8).reshape(len(indices), -1)
    rows = match_keys(indices, reference.labels.image_indices)
    return CellMapping(rows, np.arange(codes.shape[1])).convert_cells(codes, NAN_CODE).tobytes()


def _stack_published(left: Codes, right: Codes) -> Codes | None:
    """Return one finding's labels where both are published; None if those are too few."""
    is_published = (left != NAN_CODE) & (right != NAN_CODE)
    if np.count_nonzero(is_published) < MIN_COMPARED_COUNT:
        return None
    return np.stack([left[is_published], right[is_published]])


def compare_shapes(
    codes: Codes, base_codes: Codes, base_version: int
) -> tuple[ShapeChange | None, str | None]:
    """Return one finding's change, and a description if it exceeds a limit."""
    if (pair := _stack_published(codes, base_codes)) is None:
        return None, None
    spreads = pair.std(axis=1).clip(min=MIN_SPREAD_CODES)
    counts = np.count_nonzero(decode_codes(pair) > 0.5, axis=1)
    odds = (counts + POSITIVE_PSEUDOCOUNT) / (pair.shape[1] - counts + POSITIVE_PSEUDOCOUNT)
    change = ShapeChange(*(float(f"{new / old:.3g}") for new, old in (spreads, odds)))
    if change.has_excess_positives():
        share, base_share = counts / pair.shape[1]
        text = f"The share of labels above 0.5 went from {base_share:.1%} to {share:.1%}"
    elif change.has_excess_spread():
        text = f"The spread of the labels' logits changed by a factor of {change.spread_ratio:.2f}"
    else:
        return change, None
    return change, f"{text} since version {base_version}. Check the sites' training recipe."


def compute_distance(left: Codes, right: Codes) -> Distance | None:
    if (pair := _stack_published(left, right)) is None:
        return None
    deviations = pair.std(axis=1, keepdims=True).clip(min=MIN_DEVIATION_CODES)
    scores = (pair - pair.mean(axis=1, keepdims=True)) / deviations
    quantile = max(MOVE_QUANTILE, 1 - MAX_IGNORED_MOVE_COUNT / pair.shape[1])
    move = np.quantile(np.abs(scores[0] - scores[1]), quantile)
    # That quantile of the absolute difference of two independent standard normal values.
    unrelated_move = NormalDist(0, math.sqrt(2)).inv_cdf((1 + quantile) / 2)
    probabilities = decode_codes(np.sort(pair, axis=1)).astype(np.float64)
    shift = np.quantile(np.abs(probabilities[0] - probabilities[1]), MOVE_QUANTILE)
    means = probabilities.mean(axis=1)
    odds = means / (1 - means)
    return Distance(
        round(float(move / unrelated_move) ** 2, 4),
        float(odds.max() / odds.min()),
        round(float(shift), 4),
        round(float(np.sort(np.ptp(decode_codes(pair), axis=0))[-JUMP_LABEL_COUNT]), 3),
    )


class _Score(NamedTuple):
    auroc: float
    precision: float
    rarer_class_count: int


def _score_labels(codes: Codes, is_positive: NDArray[np.bool_]) -> _Score | None:
    """Score the published labels; None unless they include a positive and a negative."""
    truth = is_positive[codes != NAN_CODE].astype(np.float64)
    if not (rarer_class_count := int(min(truth.sum(), (1 - truth).sum()))):
        return None
    auroc, precision = compute_ranking_scores(codes[codes != NAN_CODE].astype(np.int16), truth)
    return _Score(round(auroc, 4), round(precision, 4), rarer_class_count)


def _score_shared_cells(
    left: Codes, right: Codes, is_positive: NDArray[np.bool_]
) -> tuple[_Score, _Score] | None:
    """Score both on the cells that both published; None unless those have both classes."""
    is_shared = (left != NAN_CODE) & (right != NAN_CODE)
    scores = [_score_labels(codes[is_shared], is_positive[is_shared]) for codes in (left, right)]
    return (scores[0], scores[1]) if scores[0] and scores[1] else None


def _compare_scores(
    current: Codes, best: Codes, is_positive: NDArray[np.bool_]
) -> tuple[Codes, str | None]:
    """Return the better codes, and any fall. Only cells that both versions published count."""
    pair = _score_shared_cells(current, best, is_positive)
    if pair is None or pair[0].auroc >= pair[1].auroc:
        return _fill_withheld(current, best), None
    score, best_score = pair
    is_shared = (current != NAN_CODE) & (best != NAN_CODE)
    error = compute_auroc_change_error(current[is_shared], best[is_shared], is_positive[is_shared])
    max_fall = max(
        MAX_SCORE_FALL + FALL_DEVIATIONS * error,
        SCORE_FALL_PER_LABEL / math.sqrt(score.rarer_class_count),
    )
    detail = f"The AUROC on the reference labels fell from {best_score.auroc} to {score.auroc}."
    return _fill_withheld(
        best, current
    ), detail if best_score.auroc - score.auroc > max_fall else None


def _describe_inversion(codes: Codes, is_positive: NDArray[np.bool_]) -> str | None:
    """Return None unless the published labels rank clearly worse than random ones."""
    if (score := _score_labels(codes, is_positive)) is None:
        return None
    count, rarer_count = np.count_nonzero(codes != NAN_CODE), score.rarer_class_count
    error = math.sqrt((count + 1) / (12 * rarer_count * (count - rarer_count)))
    if score.auroc >= 0.5 - CHANCE_DEVIATIONS * error:
        return None
    return f"The AUROC on the reference labels is {score.auroc}; random labels have 0.5."


def _describe_excess(distance: Distance | None, limit: Distance, version: int) -> str | None:
    if distance and distance.pattern > limit.pattern:
        return (
            f"The labels are at a distance of {distance.pattern:.2f} from version {version}; "
            f"expected at most {limit.pattern}."
        )
    if distance and distance.odds_ratio > limit.odds_ratio:
        return (
            f"The mean label's odds differ {distance.odds_ratio:.1f}-fold from version {version}; "
            f"expected at most {limit.odds_ratio}-fold."
        )
    if distance and distance.shift > limit.shift:
        return (
            f"Over 1% of the labels have moved together by {distance.shift:.2f} since version "
            f"{version}; expected at most {limit.shift}."
        )
    if distance and distance.jump > limit.jump:
        return (
            f"Some labels have moved by {distance.jump:.2f} or more since version {version}; "
            f"expected at most {limit.jump}."
        )
    return None


def _list_alerts(
    details: dict[AlertKind, str | None], finding: str, version: int
) -> Iterator[TeacherAlert]:
    return (TeacherAlert(kind, finding, version, text) for kind, text in details.items() if text)


def _load_codes(content: bytes, like: Codes) -> Codes:
    """Empty `content` has no labels."""
    if not content:
        return np.full_like(like, NAN_CODE)
    return np.frombuffer(content, np.uint8).reshape(like.shape)


def _fill_withheld(codes: Codes, fallback: Codes) -> Codes:
    return np.where(codes == NAN_CODE, fallback, codes)
