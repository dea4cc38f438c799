"""Checking predictions, alone and against a teacher, for bugs that no format check can see."""

from functools import reduce

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.client.predictions import Predictions
from petrel.client.predictions.value_checks import SOFTMAX_MESSAGE, diagnose_values
from petrel.client.teachers.teacher import Teacher
from petrel.protocol.codes import ONE_BITS
from petrel.protocol.teacher_comparison import FindingComparison, compare_with_teacher
from petrel.protocol.votes import Probabilities

SAMPLE_IMAGE_COUNT = 50_000
WEAK_CORRELATION = 0.2
"""The screening step of the combining rule drops a site's votes below about this value."""
UNCORRELATED_MESSAGE = (
    "No finding correlates with the teacher: the rows are probably shuffled. Score the images in "
    "the order of `petrel proxy-set export`, or save each row's image ID."
)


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
    diagnosis = diagnose_values(sample, findings, predictions.proxy_set.has_classes)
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


def describe_results(results: list[FindingComparison]) -> tuple[list[str], list[str]]:
    """Return the problems and the warnings. A verdict on one finding is a guess, so a warning."""
    warnings: list[str] = []
    if {result.verdict for result in results} - {"not_compared"} == {"uncorrelated"}:
        return [UNCORRELATED_MESSAGE], []
    for result in results:
        if result.verdict == "inverted":
            warnings.append(
                f"{result.finding!r} seems inverted (correlation {result.correlation}): send the "
                "probability that the finding is present."
            )
        elif result.verdict == "swapped":
            warnings.append(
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
    return [], warnings
