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
RESEMBLANCE_RATIO = 2
"""A column resembles another finding once it correlates this many times as much with it."""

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
    is_compared = counts.diagonal() >= MIN_IMAGE_COUNT
    # [site's column, teacher's finding]: the positive correlation that chance does not explain.
    strengths = np.where(counts < MIN_IMAGE_COUNT, 0, np.maximum(0, correlations - thresholds))
    own_sizes = np.abs(correlations.diagonal())
    best_matches = strengths.argmax(axis=1)
    is_mutual = strengths.argmax(axis=0)[best_matches] == np.arange(len(findings))
    has_moved = is_compared & is_mutual & (strengths.max(axis=1) > own_sizes)
    results = []
    for index, finding in enumerate(findings):
        correlation, other = float(correlations[index, index]), best_matches[index]
        verdict: Verdict = "uncorrelated"
        if not is_compared[index]:
            results.append(FindingComparison(finding, "not_compared"))
            continue
        if _is_in_cycle(index, best_matches, has_moved):
            verdict = "swapped"
        elif strengths[index, other] > RESEMBLANCE_RATIO * own_sizes[index]:
            verdict = "resembles_other"
        elif own_sizes[index] > thresholds[index, index]:
            verdict = "agrees" if correlation > 0 else "inverted"
        best_match = findings[other] if verdict in ("swapped", "resembles_other") else None
        results.append(FindingComparison(finding, verdict, round(correlation, 3), best_match))
    return results


def _is_in_cycle(start: int, best_matches: NDArray[np.intp], has_moved: NDArray[np.bool_]) -> bool:
    """Whether following the best matches returns to `start`, as it does after any permutation.

    A weak head also follows other findings, but those do not follow it in turn.
    """
    index = start
    while has_moved[index]:
        if (index := best_matches[index]) == start:
            return True
    return False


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
