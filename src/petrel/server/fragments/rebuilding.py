"""Rebuilding this node's fragments of many uploads from their other holders, in bounded batches."""

from collections.abc import Iterable, Iterator

from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.reader import FragmentRead, FragmentReader
from petrel.storage.fragment_log import RunWrite, build_runs

# Of the fragments that a batch reads, which are k times as many as it writes.
MAX_BATCH_BYTES = 2**24


async def rebuild_fragments(
    local: LocalFragments, reader: FragmentReader, reads: Iterable[FragmentRead]
) -> int:
    """Return the number of fragments that had enough sources. Raises ApiError if a write fails.

    This node is a source too: its page cache may have what its disk has lost.
    """
    rebuilt_count = 0
    for batch in _iterate_batches(reads):
        async with local.repair_lock:
            await reader.fetch_reachable_fragments(batch)
            if complete := [read for read in batch if read.is_complete]:
                await local.files.append_runs(await run_on_cpu(_decode_runs, complete))
            rebuilt_count += len(complete)
    return rebuilt_count


def _iterate_batches(reads: Iterable[FragmentRead]) -> Iterator[list[FragmentRead]]:
    batch, batch_bytes = [], 0
    for read in reads:
        batch.append(read)
        batch_bytes += read.stripe.extent.size * read.stripe.code.data_fragment_count
        if batch_bytes >= MAX_BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
    if batch:
        yield batch


def _decode_runs(reads: list[FragmentRead]) -> list[RunWrite]:
    return build_runs((read.name, read.stripe.extent.offset, read.get_fragment()) for read in reads)
