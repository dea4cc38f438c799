"""Sorted runs that map the key digest of every archived upload to its round.

A run is an array of ENTRY_DTYPE in the order of the digests. The digests are uniform, so a lookup
reads one short range at the digest's quantile.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

DIGEST_SIZE = 12
ENTRY_DTYPE = np.dtype([("digest", f"S{DIGEST_SIZE}"), ("round_number", "<u4")])
MAX_ENTRY_COUNT = 2**20
"""Bounds the memory of a merge."""
SIZE_RATIO = 4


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


def get_search_range(digest: str, entry_count: int) -> tuple[int, int]:
    """Return the byte range of a run that holds `digest` if the run does.

    By Hoeffding's inequality, the rank is outside the range with a probability under 2^-140.
    """
    expected_rank = int(digest, 16) * entry_count >> 8 * DIGEST_SIZE
    margin = 7 * math.isqrt(entry_count) + 9
    start, stop = max(0, expected_rank - margin), expected_rank + margin
    return start * ENTRY_DTYPE.itemsize, stop * ENTRY_DTYPE.itemsize


def find_round(run_range: bytes, digest: str) -> int | None:
    """Return the first round with `digest` in a range of a run."""
    entries = np.frombuffer(run_range, ENTRY_DTYPE)
    numbers = entries["round_number"][entries["digest"] == bytes.fromhex(digest)]
    return int(numbers.min()) if len(numbers) else None
