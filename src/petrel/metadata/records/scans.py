"""The records of the one collusion scan that can be in progress."""

from msgspec import Struct

from petrel.etcd.transaction import Table


class FirstReleaseScan(Struct, frozen=True):
    """The result for the findings that were scanned before the round's publication."""

    round_number: int
    finding_indices: list[int]
    sealed_groups: bytes


class ScanFailure(Struct, frozen=True):
    round_number: int
    reason: str


FIRST_RELEASE_SCAN = Table("first-release-scan", FirstReleaseScan, "task")
"""Written with STATISTICS. Those have its limits, so a second scan could find other groups."""
SCAN_FAILURE = Table("scan-failure", ScanFailure, "task")
"""Written after repeated failures. It applies while its round's scan is pending."""
