"""Continuing an upload from the stripes of an attempt whose writer has stopped.

The new gateway reads those stripes, restores the body's bytes from them, and processes these like
bytes from the site. So it encrypts under its own key, writes to its own holders and hashes the
whole body: the receipt depends on nothing that the old attempt did, and the site's uplink carries
only the rest.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

from petrel.protocol.errors import ApiError
from petrel.server.fragments.reader import FragmentReader, SliceRead
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.body_reader import BodyReader

CONCURRENT_STRIPE_COUNT = 4


async def read_slices(
    fragments: FragmentReader, predecessor: StoredUpload, shards: range
) -> list[memoryview]:
    """Return the slices of `shards`, or none if one is unreadable. Runs in the node."""
    sizes = map(predecessor.layout.geometry.get_slice_size, shards)
    reads = [
        SliceRead(predecessor, shard_index, memoryview(bytearray(size)))
        for shard_index, size in zip(shards, sizes, strict=True)
    ]
    try:
        await fragments.read_remote_slices(reads, is_urgent=False)
    except ApiError:
        return []
    return [read.plaintext for read in reads]


async def restore_body(
    read_stripe: Callable[[range], Awaitable[list[memoryview]]],
    stripe_size: int,
    reader: BodyReader,
    offset: int,
) -> AsyncIterator[bytes]:
    """Yield the body from `offset` up to the first unreadable stripe. Requires `can_restore`.

    The last shard is left to the site, so that only a request with the last byte saves an upload.
    """
    shards = range(reader.shard_count - 1)
    first_shards = shards[reader.next_shard_index - reader.next_shard_index % stripe_size :]
    stripes = [shards[index : index + stripe_size] for index in first_shards[::stripe_size]]
    for start in range(0, len(stripes), CONCURRENT_STRIPE_COUNT):
        group = stripes[start : start + CONCURRENT_STRIPE_COUNT]
        for stripe, slices in zip(
            group, await asyncio.gather(*map(read_stripe, group)), strict=True
        ):
            if not slices:
                return
            for shard_index, stored_slice in zip(stripe, slices, strict=True):
                shard_offset, data = reader.restore_shard(shard_index, stored_slice)
                if chunk := data[offset - shard_offset :]:
                    offset += len(chunk)
                    yield chunk
