"""Comparing one site's predictions with a teacher. Sites and nodes run the same code."""

from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.votes import MAX_POSITION, Probabilities, convert_to_positions

MIN_IMAGE_COUNT = 50
MIN_CORRELATION = 0.05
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
