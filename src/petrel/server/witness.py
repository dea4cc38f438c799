"""The *witness*: a copy of the latest manifest in object storage, outside every machine's snapshot.

Invariant: a node replaces the copy only after it has presented it to the cluster as a site would,
and only if it is still that copy. An outage of the store delays one publication after a start by
at most FIRST_CHECK_SECONDS.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from functools import cached_property

import structlog

from petrel.etcd.store import MetadataStore
from petrel.metadata.recovery.forks import declare_fork
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError
from petrel.server.config import NodeConfig
from petrel.storage.buckets import Bucket, BucketError, WriteConflictError

REPORTER = "the witness"
REQUEST_TIMEOUT_SECONDS = 5
FIRST_CHECK_SECONDS = 15
RETRY_SECONDS = 10

logger = structlog.get_logger()


class Witness:
    """Without `config.witness_url` it does nothing."""

    def __init__(
        self,
        config: NodeConfig,
        store: MetadataStore,
        present_manifest: Callable[[bytes, str, str], Awaitable[object]],
        fetch_fork_time: Callable[[], Awaitable[datetime]],
    ) -> None:
        self._url, self._key = config.witness_url, f"{config.cluster_id}/{store.task}.json"
        self._store = store
        self._present_manifest, self._fetch_fork_time = present_manifest, fetch_fork_time
        self._first_check = asyncio.Event()
        self.has_failed = False

    async def wait_for_first_check(self) -> None:
        if self._url is not None:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._first_check.wait(), FIRST_CHECK_SECONDS)
            self._first_check.set()

    async def update_witness(self) -> None:
        """Record a fork if the cluster has lost the stored version, and else store its latest."""
        if self._url is None:
            return
        try:
            content, etag = await asyncio.to_thread(self._read_copy)
            may_replace = content is None or await self._check_copy(content)
            self._first_check.set()
            latest = get_latest_teacher(self._store.snapshot)
            if may_replace and latest and (document := bytes(latest.manifest_json)) != content:
                await asyncio.to_thread(self._bucket.replace_object, self._key, document, etag)
            self.has_failed = False
        except BucketError as error:
            self._first_check.set()
            self.has_failed = True  # After a conflict too: the other node's version may be older.
            if not isinstance(error, WriteConflictError):
                logger.warning("witness not updated", reason=str(error))

    @cached_property
    def _bucket(self) -> Bucket:
        assert self._url is not None
        return Bucket(self._url, REQUEST_TIMEOUT_SECONDS, attempt_count=2)

    def _read_copy(self) -> tuple[bytes | None, str | None]:
        try:
            return self._bucket.read_object(self._key)
        except FileNotFoundError:
            return None, None

    async def _check_copy(self, content: bytes) -> bool:
        """Return whether the copy may be replaced. Raises ApiError without a quorum."""
        try:
            await self._present_manifest(content, REPORTER, REPORTER)
        except InvalidInputError as error:
            logger.warning("witness not readable", reason=str(error))
        except ApiError as error:
            if error.code is ErrorCode.HISTORY_FORKED:
                return False
            if error.code is not ErrorCode.INVALID_SIGNATURE:
                raise
            # A snapshot from before a rotation lacks the key that signed the copy.
            await self._store.run_transaction(declare_fork, REPORTER, await self._fetch_fork_time())
        return True
