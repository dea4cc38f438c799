"""Continuing an upload from the stripes of an attempt whose gateway has stopped.

The new gateway reads those stripes, restores the body's bytes from them, and processes these like
bytes from the site. So it encrypts under its own key, writes to its own holders and hashes the
whole body: the receipt depends on nothing that the old attempt did, and the site's uplink carries
only the rest.
"""

import asyncio
from collections.abc import AsyncIterator

from petrel.protocol.errors import ApiError
from petrel.server.fragments.reader import FragmentReader, SliceRead
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.body_reader import BodyReader

CONCURRENT_STRIPE_COUNT = 4


async def restore_body(
    fragments: FragmentReader, predecessor: StoredUpload, reader: BodyReader, offset: int
) -> AsyncIterator[bytes]:
    """Yield the body from `offset` up to the first unreadable stripe. Requires `can_restore`.

    The last shard is left to the site, so that only a request with the last byte saves an upload.
    """
    layout = predecessor.layout

    async def read_stripe(shard_indices: range) -> list[SliceRead]:
        reads = [
            SliceRead(predecessor, i, memoryview(bytearray(layout.geometry.get_slice_size(i))))
            for i in shard_indices
        ]
        try:
            await fragments.read_remote_slices(reads, is_urgent=False)
        except ApiError:
            return []
        return reads

    shards = range(layout.geometry.shard_count - 1)
    first_shards = shards[
        reader.next_shard_index - reader.next_shard_index % layout.data_fragment_count :
    ]
    stripes = [
        shards[i : i + layout.data_fragment_count]
        for i in first_shards[:: layout.data_fragment_count]
    ]
    for start in range(0, len(stripes), CONCURRENT_STRIPE_COUNT):
        group = stripes[start : start + CONCURRENT_STRIPE_COUNT]
        for reads in await asyncio.gather(*map(read_stripe, group)):
            if not reads:
                return
            for read in reads:
                shard_offset, data = reader.restore_shard(read.slice_index, read.plaintext)
                if chunk := data[offset - shard_offset :]:
                    offset += len(chunk)
                    yield chunk
