"""Scores a categorical or ordinal teacher's most likely classes on the reference labels."""

from typing import NamedTuple

import numpy as np

from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.label_types import LabelType
from petrel.protocol.reference_labels import POSITIVE, ReferenceLabels


class ClassScores(NamedTuple):
    """The fields of the same names in a VersionSummary."""

    accuracy: float | None = None
    mean_grade_error: float | None = None


def score_classes(codes: Codes, labels: ReferenceLabels, label_type: LabelType) -> ClassScores:
    """`codes` is [labelled image, class]. Only published images with a known class count."""
    is_positive = labels.characters.T == POSITIVE
    is_scored = is_positive.any(axis=1) & (codes != NAN_CODE).all(axis=1)
    if not is_scored.any():
        return ClassScores()
    errors = np.abs(codes.argmax(axis=1) - is_positive.argmax(axis=1))[is_scored]
    return ClassScores(
        round(float((errors == 0).mean()), 4),
        round(float(errors.mean()), 4) if label_type == "ordinal" else None,
    )
