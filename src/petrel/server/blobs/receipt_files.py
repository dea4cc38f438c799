"""Reading one site's receipt from a round's archived receipts, without decoding the others."""

import asyncio
from typing import Any

import msgspec
import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from petrel.metadata.records import ReceiptArchive
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.storage.blob_store import BlobName

MAX_CACHED_BYTES = 2**25
INDEX_OVERHEAD_BYTES = 2**10

ReceiptIndex = NDArray[Any]
"""The fields `name`, `start` and `stop` of each receipt of one file, in the order of the names."""


class ReceiptFiles:
    def __init__(self, blobs: ReplicatedBlobs) -> None:
        self._blobs = blobs
        self._indexes = LRUCache[BlobName, ReceiptIndex](
            MAX_CACHED_BYTES, lambda index: index.nbytes + INDEX_OVERHEAD_BYTES
        )
        self._indexing_lock = asyncio.Lock()

    async def find_receipt(self, name: BlobName, site_name: str) -> bytes | None:
        """Return the encrypted receipt. Raises ApiError."""
        if (index := self._indexes.get(name)) is None:
            await self._blobs.ensure_blob(name)  # A missing file must not hold the lock.
            async with self._indexing_lock:
                if (index := self._indexes.get(name)) is None:
                    content = await self._blobs.read_range(name)
                    index = self._indexes[name] = await run_on_cpu(create_index, content)
        row = int(np.searchsorted(index["name"], key := site_name.encode()))
        if row == len(index) or index["name"][row] != key:
            return None
        return await self._blobs.read_range(name, int(index["start"][row]), int(index["stop"][row]))


def create_index(content: bytes) -> ReceiptIndex:
    """MessagePack stores each receipt unchanged, and in the order of the decoded dictionary."""
    receipts = msgspec.msgpack.decode(content, type=ReceiptArchive).encrypted_receipts
    rows, stop = [], 0
    for site_name, receipt in receipts.items():
        start = content.index(receipt, stop)
        rows.append((site_name.encode(), start, stop := start + len(receipt)))
    name_size = max([1, *(len(row[0]) for row in rows)])
    return np.array(sorted(rows), [("name", f"S{name_size}"), ("start", "u4"), ("stop", "u4")])
