"""The index from idempotency keys to rounds, for the uploads that have left etcd."""

from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.records import KeyRun
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.storage import key_runs
from petrel.storage.blob_store import BlobName


def get_run_name(run: KeyRun) -> BlobName:
    return BlobName("keys", run.last_round, run.sha256)


async def find_indexed_round(
    blobs: ReplicatedBlobs, runs: list[KeyRun], key_digest: str
) -> int | None:
    """Return the round of the upload with `key_digest`, if `runs` have it. Raises ApiError."""
    for run in runs:
        byte_range = key_runs.get_search_range(key_digest, run.entry_count)
        entries = await blobs.read_range(get_run_name(run), *byte_range)
        if round_number := key_runs.find_round(entries, key_digest):
            return round_number
    return None


async def extend_index(
    blobs: ReplicatedBlobs, runs: list[KeyRun], entries: list[tuple[str, int]], last_round: int
) -> tuple[list[KeyRun], Acknowledgements]:
    """Store a run with `entries`; return the new index, and the nodes that synced that run."""
    merged_count = key_runs.count_runs_to_merge([run.entry_count for run in runs], len(entries))
    kept_count = len(runs) - merged_count
    merged = [await blobs.read_range(get_run_name(run)) for run in runs[kept_count:]]
    content = await run_on_cpu(key_runs.create_run, entries, merged)
    name, acknowledgements = await blobs.replicate_blob("keys", last_round, content)
    run = KeyRun(last_round, len(content) // key_runs.ENTRY_DTYPE.itemsize, name.sha256)
    return [*runs[:kept_count], run], acknowledgements
