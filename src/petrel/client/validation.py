"""Checking predictions, alone and against a teacher, for bugs that no format check can see."""

from functools import reduce
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.client.predictions import Predictions
from petrel.client.teacher import Teacher
from petrel.client.value_checks import SOFTMAX_MESSAGE, diagnose_values
from petrel.protocol.codes import NAN_CODE, ONE_BITS, Codes
from petrel.protocol.votes import MAX_POSITION, Probabilities, convert_to_positions

SAMPLE_IMAGE_COUNT = 50_000
MIN_IMAGE_COUNT = 50
MIN_CORRELATION = 0.05
WEAK_CORRELATION = 0.2
"""The screening step of the combining rule drops a site's votes below about this value."""
STANDARD_ERROR_COUNT = 4
"""A correlation, or a difference of two, counts only beyond this many standard errors."""

Verdict = Literal[
    "agrees", "inverted", "swapped", "resembles_other", "uncorrelated", "not_compared"
]


class FindingComparison(msgspec.Struct, frozen=True):
    """`correlation` is Pearson's, between the logits of the site and of the teacher."""

    finding: str
    verdict: Verdict
    correlation: float | None = None
    best_match: str | None = None


class ValidationReport(msgspec.Struct, frozen=True):
    """`problems` are almost certainly bugs; `warnings` may only show a weak model."""

    is_valid: bool
    problems: list[str]
    warnings: list[str]
    teacher_version: int | None
    findings: list[FindingComparison]


def build_report(
    predictions: Predictions, warnings: list[str], teacher: Teacher | None
) -> ValidationReport:
    findings = predictions.proxy_set.findings
    rows = _sample_images(predictions.probabilities)
    sample = predictions.probabilities.take(rows, axis=1)
    diagnosis = diagnose_values(sample, findings)
    if teacher is not None and teacher.proxy_set.id != predictions.proxy_set.id:
        teacher = None
    results = compare_with_teacher(sample, teacher.codes[rows], findings) if teacher else []
    # A cause that is known would otherwise be blamed on the order of the rows or the columns.
    problems, finding_warnings = describe_results(
        [result for result in results if result.finding not in diagnosis.constant_findings]
    )
    if SOFTMAX_MESSAGE in diagnosis.warnings:
        problems, finding_warnings = [SOFTMAX_MESSAGE] if problems else [], []
    problems = [*diagnosis.problems, *problems]
    warnings = [w for w in [*warnings, *diagnosis.warnings, *finding_warnings] if w not in problems]
    version = teacher.version if teacher else None
    return ValidationReport(not problems, problems, warnings, version, results)


def _sample_images(probabilities: Probabilities) -> NDArray[np.intp]:
    """Return ascending indices of images that have a value."""
    smallest = reduce(np.minimum, (row & 0x7FFF for row in probabilities.view(np.int16)))
    rows = np.flatnonzero(smallest <= ONE_BITS)
    if len(rows) > SAMPLE_IMAGE_COUNT:
        return np.sort(np.random.default_rng(0).choice(rows, SAMPLE_IMAGE_COUNT, replace=False))
    return rows


def compare_with_teacher(
    probabilities: Probabilities, teacher_codes: Codes, findings: list[str]
) -> list[FindingComparison]:
    """Compare `probabilities` [finding, image] with `teacher_codes` [image, finding]."""
    correlations, counts = _correlate(convert_to_positions(probabilities), teacher_codes.T)
    thresholds = np.maximum(MIN_CORRELATION, STANDARD_ERROR_COUNT / np.sqrt(np.maximum(counts, 1)))
    strengths = np.maximum(0, np.abs(correlations) - thresholds)
    is_compared = counts.diagonal() >= MIN_IMAGE_COUNT
    strengths[counts < MIN_IMAGE_COUNT] = 0

    best_matches = strengths.argmax(axis=1)
    matches_other = strengths.max(axis=1) > np.abs(correlations.diagonal())
    matches_itself = is_compared & ~matches_other & (strengths.diagonal() > 0)
    results = []
    for index, finding in enumerate(findings):
        correlation, other = float(correlations[index, index]), best_matches[index]
        verdict: Verdict = "uncorrelated"
        if not is_compared[index]:
            results.append(FindingComparison(finding, "not_compared"))
            continue
        if matches_other[index]:
            verdict = (
                "swapped" if matches_other[other] and is_compared[other] else "resembles_other"
            )
        elif matches_itself[index]:
            verdict = "agrees" if correlation > 0 else "inverted"
        best_match = findings[other] if matches_other[index] else None
        results.append(FindingComparison(finding, verdict, round(correlation, 3), best_match))
    return results


def _correlate(
    left: NDArray[np.int32], right: Codes
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the correlation and the image count of each pair of rows, skipping abstentions."""
    has_left, has_right = (left <= MAX_POSITION).astype(float), (right != NAN_CODE).astype(float)
    left_values, right_values = left * has_left, right * has_right
    counts = has_left @ has_right.T
    left_sums, right_sums = left_values @ has_right.T, has_left @ right_values.T
    covariances = counts * (left_values @ right_values.T) - left_sums * right_sums
    left_variances = counts * (left_values**2 @ has_right.T) - left_sums**2
    right_variances = counts * (has_left @ (right_values**2).T) - right_sums**2
    return covariances / np.sqrt(np.maximum(left_variances * right_variances, 1)), counts


def describe_results(results: list[FindingComparison]) -> tuple[list[str], list[str]]:
    """Return the problems and the warnings."""
    problems: list[str] = []
    warnings: list[str] = []
    if {result.verdict for result in results} - {"not_compared"} == {"uncorrelated"}:
        problems.append(
            "No finding correlates with the teacher: the rows are probably shuffled. Score the "
            "images in the order of `petrel proxy-set export`, or save each row's image ID."
        )
        return problems, warnings
    for result in results:
        if result.verdict == "inverted":
            problems.append(
                f"{result.finding!r} is inverted (correlation {result.correlation}): send the "
                "probability that the finding is present."
            )
        elif result.verdict == "swapped":
            problems.append(
                f"{result.finding!r} matches the teacher's {result.best_match!r}: the columns are "
                "probably swapped. Check their order, or map them with --column."
            )
        elif result.verdict == "resembles_other":
            warnings.append(
                f"{result.finding!r} is closer to the teacher's {result.best_match!r} than to its "
                "own label: check the column's name."
            )
        elif result.verdict == "uncorrelated":
            warnings.append(
                f"{result.finding!r} does not correlate with the teacher: abstain on a finding "
                "that the model never saw."
            )
        elif result.correlation is not None and result.correlation < WEAK_CORRELATION:
            warnings.append(
                f"{result.finding!r} has correlation {result.correlation}; below about "
                f"{WEAK_CORRELATION}, the cluster may not count its votes."
            )
    return problems, warnings
