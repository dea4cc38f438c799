"""The index from idempotency keys to rounds, for the uploads that have left etcd."""

from collections import Counter

from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import KeyRun
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.storage import key_runs
from petrel.storage.blob_store import BlobName
from petrel.storage.key_runs import Partition


def get_run_name(run: KeyRun) -> BlobName:
    return BlobName("keys", run.last_round, run.sha256)


def get_partition(run: KeyRun) -> Partition:
    return key_runs.get_partition(run.partition_index, run.partition_count)


async def find_indexed_round(
    blobs: ReplicatedBlobs, runs: list[KeyRun], key_digest: str
) -> int | None:
    """Return the first round with `key_digest`, if `runs` have it. Raises ApiError."""
    digest = int(key_digest, 16)
    entries = await _read_entries(blobs, runs, Partition(digest, digest + 1))
    return key_runs.find_first_round(b"".join(entries))


async def extend_index(
    blobs: ReplicatedBlobs, runs: list[KeyRun], entries: list[tuple[str, int]], last_round: int
) -> tuple[list[KeyRun], list[Acknowledgements]]:
    """Store a run with `entries`; return the new index, and the nodes that synced each new file."""
    entry_counts = Counter[int]()
    for run in runs:
        entry_counts[run.last_round] += run.entry_count
    merged_count = key_runs.count_runs_to_merge(list(entry_counts.values()), len(entries))
    merged_rounds = list(entry_counts)[len(entry_counts) - merged_count :]
    merged = [run for run in runs if run.last_round in merged_rounds]
    count = key_runs.count_partitions(len(entries) + sum(run.entry_count for run in merged))
    index, acknowledgements_by_blob = runs[: len(runs) - len(merged)], []
    for partition_index in range(count):
        partition = key_runs.get_partition(partition_index, count)
        new = (entry for entry in entries if partition.has_digest(entry[0]))
        previous = await _read_entries(blobs, merged, partition)
        content = await run_on_cpu(key_runs.create_run, new, previous)
        name, acknowledgements = await blobs.replicate_blob("keys", last_round, content)
        entry_count = len(content) // key_runs.ENTRY_DTYPE.itemsize
        index.append(KeyRun(last_round, entry_count, name.sha256, partition_index, count))
        acknowledgements_by_blob.append(acknowledgements)
    return index, acknowledgements_by_blob


async def _read_entries(
    blobs: ReplicatedBlobs, runs: list[KeyRun], searched: Partition
) -> list[bytes]:
    """Return the entries in `searched` of each file that can have some."""
    entries = []
    for run in runs:
        stored = get_partition(run)
        if stored.start < searched.stop and searched.start < stored.stop:
            byte_range = key_runs.get_search_range(searched, stored, run.entry_count)
            content = await blobs.read_range(get_run_name(run), *byte_range)
            entries.append(key_runs.select_entries(content, searched))
    return entries
