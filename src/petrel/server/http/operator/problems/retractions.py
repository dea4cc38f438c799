"""The problem of a retraction that a restore or a rollback has undone."""

from collections.abc import Iterator

from petrel.etcd.transaction import Snapshot
from petrel.metadata.lost_retractions import LOST_RETRACTIONS
from petrel.protocol.cluster_problems import ClusterProblem


def find_retraction_problems(snapshot: Snapshot) -> Iterator[ClusterProblem]:
    """Yield only the earliest retraction, whose repetition covers all later versions."""
    retractions = snapshot.get_all(LOST_RETRACTIONS).values()
    if earliest := min(retractions, key=lambda each: each.first_version, default=None):
        doubt = "" if earliest.is_confirmed else " A retired key signed it, so it may be forged."
        yield ClusterProblem(
            "lost_retraction",
            "critical",
            earliest.format_cause(),
            [
                f"{earliest.reporter} presented a manifest with that retraction.{doubt}",
                "The retracted labels are in use again.",
            ],
            "Repeat the retraction, or keep the labels with "
            "`petrel round resume --confirm-repeated --publish-suspended`.",
            [earliest.format_command()],
        )
