"""Sorted runs that map the key digest of every archived upload to its round.

A run is an array of ENTRY_DTYPE in the order of the digests. The digests are uniform, so a lookup
reads one short range at the digest's quantile. A long run is split by digest into equal
*partitions*, each of which is one file.
"""

import bisect
import math
from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np

DIGEST_SIZE = 12
ENTRY_DTYPE = np.dtype([("digest", f"S{DIGEST_SIZE}"), ("round_number", "<u4")])
DIGEST_COUNT = 1 << 8 * DIGEST_SIZE
PARTITION_ENTRY_COUNT = 2**20
"""Bounds the memory of a merge."""
MAX_ENTRY_COUNT = 2**24
"""Bounds the time of a merge, during which no round is archived."""
SIZE_RATIO = 4


class Partition(NamedTuple):
    """The digests from `start` up to, but not including, `stop`."""

    start: int = 0
    stop: int = DIGEST_COUNT

    def has_digest(self, digest: str) -> bool:
        return self.start <= int(digest, 16) < self.stop


@cache
def get_partition(index: int, partition_count: int) -> Partition:
    return Partition(*(i * DIGEST_COUNT // partition_count for i in (index, index + 1)))


def count_partitions(entry_count: int) -> int:
    return max(1, math.ceil(entry_count / PARTITION_ENTRY_COUNT))


def create_run(entries: Iterable[tuple[str, int]], merged_runs: Iterable[bytes] = ()) -> bytes:
    """Return a run of (hexadecimal digest, round number) pairs and of `merged_runs`."""
    new = np.array([(bytes.fromhex(digest), number) for digest, number in entries], ENTRY_DTYPE)
    run = np.concatenate([*(np.frombuffer(run, ENTRY_DTYPE) for run in merged_runs), new])
    return run[np.argsort(run["digest"], kind="stable")].tobytes()


def count_runs_to_merge(entry_counts: Sequence[int], new_entry_count: int) -> int:
    """Return how many of the newest runs to merge with the new entries.

    Below MAX_ENTRY_COUNT, each run stays over SIZE_RATIO times as large as the next one.
    """
    merged_entry_count = new_entry_count
    for run_count, entry_count in enumerate(reversed(entry_counts)):
        is_similar = entry_count <= SIZE_RATIO * merged_entry_count
        merged_entry_count += entry_count
        if not is_similar or merged_entry_count > MAX_ENTRY_COUNT:
            return run_count
    return len(entry_counts)


def get_search_range(searched: Partition, stored: Partition, entry_count: int) -> tuple[int, int]:
    """Return the byte range of the file of `stored` that holds all its digests in `searched`.

    By Hoeffding's inequality, a rank is outside the range with a probability under 2^-140.
    """
    first_rank, last_rank = (
        (digest - stored.start) * entry_count // (stored.stop - stored.start) for digest in searched
    )
    margin = 7 * math.isqrt(entry_count) + 9
    start, stop = max(0, first_rank - margin), max(0, last_rank + margin)
    return start * ENTRY_DTYPE.itemsize, stop * ENTRY_DTYPE.itemsize


def select_entries(run_range: bytes, partition: Partition) -> bytes:
    """Return the entries of a range of a run whose digests are in `partition`."""
    size = ENTRY_DTYPE.itemsize

    def get_digest(offset: int) -> int:
        return int.from_bytes(run_range[offset : offset + DIGEST_SIZE])

    offsets = range(0, len(run_range), size)
    start, stop = (bisect.bisect_left(offsets, digest, key=get_digest) for digest in partition)
    return run_range[start * size : stop * size]


def find_first_round(entries: bytes) -> int | None:
    return int(np.frombuffer(entries, ENTRY_DTYPE)["round_number"].min()) if entries else None
