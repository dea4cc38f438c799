"""Making etcd delete the plaintext receipts that release 0.1.0 wrote to its files.

The migration replaces the records, but the database keeps them as history and in free pages, and
the write-ahead log keeps them until two newer segments and a snapshot follow. No request deletes a
segment, so the node fills the log with transactions that change nothing. It overwrites the free
pages with padding too, because a defragmentation is unsafe (etcd/database_size.py).
"""

import asyncio
import base64
import math
import time
from contextlib import suppress
from pathlib import Path

import structlog

from petrel.etcd.client import ABSENT_KEY, EtcdClient, encode_key, encode_prefix
from petrel.etcd.compaction import compact_all_history
from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor.wal import list_segments
from petrel.metadata.rounds.queries import has_upload_activity, list_backlog
from petrel.server.concurrency import run_on_disk

PLAINTEXT_MARKER = b'"receipt":{"site":"'
SCAN_BLOCK_BYTES = 2**20
FIRST_CHECK_DELAY_SECONDS = 600
"""The members of a cluster that has just started may still be catching up."""
REPEAT_DELAY_SECONDS = 3600
PADDING_ENTRY_COUNT = 20_000
"""The second half has a snapshot, and each half fills a segment of 64 MB."""
PADDING_ENTRY_BYTES = 7000
PADDING_BATCH_SIZE = 16
PADDING_TIMEOUT_SECONDS = 30
PADDING_PREFIX = "/padding/"
PADDING_KEY_COUNT = 256
PADDING_VALUE_BYTES = 900
"""Four fit in a page, so they also fill a free page that has no free neighbour."""
OVERWRITE_PASS_COUNT = 2
"""A free page is not reused while an earlier read of the database is open."""

logger = structlog.get_logger()


class PlaintextEraser:
    def __init__(self, client: EtcdClient, store: MetadataStore, member_path: Path) -> None:
        self._client = client
        self._store = store
        self._member_path = member_path
        self._next_check_at = time.monotonic() + FIRST_CHECK_DELAY_SECONDS

    async def erase_plaintext(self) -> None:
        """Check this node's member between rounds, until it has none. Raises EtcdError."""
        snapshot, now = self._store.snapshot, time.monotonic()
        if now < self._next_check_at or has_upload_activity(snapshot) or list_backlog(snapshot):
            return
        self._next_check_at = now + REPEAT_DELAY_SECONDS
        is_in_database = await run_on_disk(_has_plaintext, [self._member_path / "snap" / "db"])
        segments = await run_on_disk(list_segments, self._member_path / "wal")
        is_in_log = await run_on_disk(_has_plaintext, segments)
        if is_in_database:
            for _ in range(OVERWRITE_PASS_COUNT):
                await self._overwrite_free_pages()
        if is_in_log:
            await self._pad_log()
        if is_in_database or is_in_log:
            logger.info("etcd plaintext receipts discarded")
        else:
            self._next_check_at = math.inf

    async def _overwrite_free_pages(self) -> None:
        """Free the history, and write as many bytes as the file has. etcd uses free pages first."""
        await compact_all_history(self._client)
        padding = base64.b64encode(b"x" * PADDING_VALUE_BYTES).decode()
        puts = [
            {"request_put": {"key": encode_key(f"{PADDING_PREFIX}{index}"), "value": padding}}
            for index in range(PADDING_KEY_COUNT)
        ]
        size_bytes = await self._read_status_field("dbSize")
        for _ in range(0, size_bytes, PADDING_KEY_COUNT * PADDING_VALUE_BYTES):
            await self._client.call("kv/txn", {"success": puts}, PADDING_TIMEOUT_SECONDS)
        request = encode_prefix(PADDING_PREFIX)
        await self._client.call("kv/deleterange", request, PADDING_TIMEOUT_SECONDS)

    async def _pad_log(self) -> None:
        """Every member logs the entries, so those of other nodes count too."""
        padding = base64.b64encode(b"x" * PADDING_ENTRY_BYTES).decode()
        # A comparison with the value of an absent key is false. The put makes etcd log it.
        request = {
            "compare": [{"key": ABSENT_KEY, "target": "VALUE", "value": padding}],
            "success": [{"request_put": {"key": ABSENT_KEY}}],
        }
        last_index = await self._read_status_field("raftIndex") + PADDING_ENTRY_COUNT
        while await self._read_status_field("raftIndex") < last_index:
            await asyncio.gather(
                *(
                    self._client.call("kv/txn", request, PADDING_TIMEOUT_SECONDS)
                    for _ in range(PADDING_BATCH_SIZE)
                )
            )

    async def _read_status_field(self, name: str) -> int:
        status = await self._client.call("maintenance/status", {}, PADDING_TIMEOUT_SECONDS)
        return int(status[name])


def _has_plaintext(paths: list[Path]) -> bool:
    for path in paths:
        with suppress(FileNotFoundError), path.open("rb") as file:
            block = b""
            while data := file.read(SCAN_BLOCK_BYTES):
                if PLAINTEXT_MARKER in (block := block[-len(PLAINTEXT_MARKER) :] + data):
                    return True
    return False
