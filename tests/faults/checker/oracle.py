"""The teachers that a single process computes from the uploads that the receipts name."""

from collections.abc import Iterator

import numpy as np

from petrel.aggregation import Aggregator
from tests.faults.checker.evidence import Teacher
from tests.faults.deployment import Deployment


def create_aggregator(deployment: Deployment) -> Aggregator:
    return Aggregator(
        len(deployment.site_names),
        *deployment.shape,
        settings=deployment.settings.aggregation,
        secret=deployment.cluster_secret,
    )


def combine_round(aggregator: Aggregator, teacher: Teacher) -> np.ndarray:
    """Return the expected `teacher.labels`."""
    aggregator.combine_round(teacher.predictions, round_number=teacher.manifest.round)
    return np.stack([aggregator.get_labels(), aggregator.get_labels(include_provisional=True)])


def recompute_teachers(deployment: Deployment, teachers: list[Teacher]) -> Iterator[np.ndarray]:
    aggregator = create_aggregator(deployment)
    return (combine_round(aggregator, teacher) for teacher in teachers)
