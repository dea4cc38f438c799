"""Recognizing pipeline bugs in the values alone, so also before the first teacher."""

from dataclasses import dataclass, field

import numpy as np

from petrel.protocol.votes import Probabilities

MIN_IMAGE_COUNT = 5
MAX_SECOND_SIGMOID = 0.7315
"""sigmoid(1), rounded up to float16."""
SUM_TOLERANCE = 0.01
SOFTMAX_MESSAGE = (
    "Each row sums to 1, as after a softmax: unless the findings exclude each other, apply a "
    "sigmoid to each logit instead."
)


@dataclass(frozen=True)
class ValueDiagnosis:
    problems: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    constant_findings: list[str] = field(default_factory=list)


def diagnose_values(
    probabilities: Probabilities, findings: list[str], has_classes: bool = False
) -> ValueDiagnosis:
    """`probabilities` is [finding, image]. No message quotes a score."""
    values = probabilities.astype(np.float32)
    is_scored = (~np.isnan(values)).sum(axis=1) >= MIN_IMAGE_COUNT
    if not is_scored.any():
        return ValueDiagnosis()
    values = values[is_scored]
    minima, maxima = np.nanmin(values, axis=1), np.nanmax(values, axis=1)
    constant_findings = [findings[index] for index in np.flatnonzero(is_scored)[minima == maxima]]
    if not maxima.any():
        problem = "Every value is 0: the job probably saved its output before filling it in."
        return ValueDiagnosis([problem], [], constant_findings)
    if (minima == maxima).all():
        problem = (
            "Every row is the same, so each finding is constant: the model probably got one image "
            "repeatedly, or ignores its input."
        )
        return ValueDiagnosis([problem], [], constant_findings)

    warnings = [
        f"{finding!r} is constant, so its votes do not count: abstain on it, or check the model."
        for finding in constant_findings
    ]
    if minima.min() >= 0.5 and maxima.max() <= MAX_SECOND_SIGMOID:
        warnings.append(
            "Every value is between 0.5 and 0.731, as after a sigmoid applied twice: check that "
            "the job applies none to probabilities, and passes no --input-scale logits for them."
        )
    may_be_softmax = len(values) > 1 and not has_classes
    if may_be_softmax and (np.abs(np.nansum(values, axis=0) - 1) < SUM_TOLERANCE).all():
        warnings.append(SOFTMAX_MESSAGE)
    if not ((values > 0) & (values < 1)).any():
        warnings.append(
            "Every value is 0 or 1, so these are labels, not probabilities: upload the model's "
            "scores before any threshold."
        )
    elif (share := (values[:, 1:] == values[:, :-1]).all(axis=0).mean()) > 0.5 and len(values) > 1:
        warnings.append(
            f"{share:.0%} of the rows repeat the row before them: check that the job loads each "
            "image."
        )
    return ValueDiagnosis([], warnings, constant_findings)
