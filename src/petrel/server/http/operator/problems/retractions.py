"""The problem of a retraction that a restore or a rollback has undone."""

from collections.abc import Iterator

from petrel.etcd.transaction import Snapshot
from petrel.metadata.records import LOST_RETRACTIONS
from petrel.protocol.operator.problems import ClusterProblem


def find_retraction_problems(snapshot: Snapshot) -> Iterator[ClusterProblem]:
    """Yield only the earliest retraction, whose repetition covers all later versions."""
    retractions = snapshot.get_all(LOST_RETRACTIONS).values()
    if earliest := min(retractions, key=lambda each: each.first_version, default=None):
        doubt = "" if earliest.is_confirmed else " A retired key signed it, so it may be forged."
        cause = "lost-retraction" if earliest.is_confirmed else "unconfirmed-retraction"
        yield ClusterProblem(
            "lost_retraction",
            "critical",
            earliest.format_cause(),
            [
                f"{earliest.reporter} presented a manifest with that retraction.{doubt}",
                "The retracted labels are in use again.",
            ],
            "Repeat the retraction, or keep the labels with "
            f"`petrel round resume --confirm-repeated --override {cause}`.",
            [earliest.format_command()],
        )
