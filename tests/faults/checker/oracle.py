"""The teachers that a single process computes from the uploads that the receipts name."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from petrel.aggregation import Aggregator
from tests.faults.checker.evidence import Teacher
from tests.faults.deployment import Deployment


@dataclass(frozen=True)
class ExpectedTeacher:
    labels: np.ndarray
    """The expected `Teacher.labels`."""
    is_capped: np.ndarray | bool = False
    """[image, finding]: first labels that are withheld at the caps of vote version 1."""


def create_aggregator(deployment: Deployment) -> Aggregator:
    return Aggregator(
        len(deployment.site_names),
        *deployment.shape,
        settings=deployment.settings.aggregation,
        secret=deployment.cluster_secret,
    )


def combine_round(aggregator: Aggregator, teacher: Teacher) -> ExpectedTeacher:
    aggregator.combine_round(teacher.predictions, round_number=teacher.manifest.round)
    tiers = [aggregator.get_labels(), aggregator.get_labels(include_provisional=True)]
    return ExpectedTeacher(np.stack(tiers))


def recompute_teachers(
    deployment: Deployment, teachers: list[Teacher]
) -> Iterator[ExpectedTeacher]:
    aggregator = create_aggregator(deployment)
    return (combine_round(aggregator, teacher) for teacher in teachers)
