"""Counting rounds across the jumps of their numbers at a restore or a fork.

A round's *ordinal* is its number less the numbers that were skipped before it. Only the difference
of two ordinals is a count of rounds.
"""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records


def get_round_ordinal(snapshot: Snapshot, round_number: int) -> int:
    """A skipped number has the ordinal of the last round before it."""
    return round_number - sum(
        min(skipped_count, max(0, round_number - int(last_round)))
        for last_round, skipped_count in snapshot.get_all(records.ROUND_GAPS).items()
    )


def get_round_number(snapshot: Snapshot, ordinal: int) -> int:
    """Invert `get_round_ordinal`. The result for a future round assumes no further jump."""
    number, gaps = ordinal, snapshot.get_all(records.ROUND_GAPS)
    for last_round in sorted(gaps, key=int):
        if number > int(last_round):
            number += gaps[last_round]
    return number
