"""The problem of a collusion scan that keeps failing."""

from collections.abc import Iterator

from petrel.etcd.transaction import Snapshot
from petrel.metadata.teachers.collusion_scans import find_scan_failure
from petrel.protocol.operator.problems import ClusterProblem


def find_scan_problems(snapshot: Snapshot) -> Iterator[ClusterProblem]:
    if failure := find_scan_failure(snapshot):
        yield ClusterProblem(
            "failing_scan",
            "critical",
            f"The collusion scan of round {failure.round_number} keeps failing",
            [f"Cause: {failure.reason}.", "The nodes retry it, and publish no round until then."],
            "Start every missing node, or else read the nodes' logs. Skip the scan only if it "
            "cannot complete: the colluders that it would find then stay unlimited.",
            [f"petrel round skip-scan {failure.round_number}"],
        )
