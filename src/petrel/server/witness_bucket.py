"""A node's connection to the witness, which all tasks share, and why it does not work."""

import asyncio
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.tasks import spawn_thread
from petrel.server.config import (
    CLUSTER_AUTHORITY_PATH,
    PUBLIC_AUTHORITY_FILE,
    ConfigError,
    NodeDirectory,
    find_issued_certificate,
)
from petrel.storage.buckets import Bucket, BucketError, WriteConflictError

REQUEST_TIMEOUT_SECONDS = 5
RETRY_SECONDS = 10

Result = TypeVar("Result")


class WitnessBucket:
    def __init__(self, directory: NodeDirectory) -> None:
        """Raises ConfigError if the node could not verify the witness's signing keys."""
        self.url = directory.config.witness_url
        self.errors = {DEFAULT_TASK: "it has not been read yet"} if self.url else {}
        """Why each task's last update failed."""
        self._bucket: Bucket | None = None
        self._created_at, self._has_failed = 0.0, False
        self._lock = threading.Lock()
        if self.url and find_issued_certificate(directory.path) is None:
            raise ConfigError(
                f"witness_url needs {directory.path / PUBLIC_AUTHORITY_FILE}; copy "
                f"{CLUSTER_AUTHORITY_PATH} of the cluster directory to it"
            )

    async def run_request(self, request: Callable[[Bucket], Result]) -> Result:
        """Raises BucketError. A task must await each request, which bounds the threads."""
        return await asyncio.wrap_future(spawn_thread(lambda: self._send_request(request)))

    def _send_request(self, request: Callable[[Bucket], Result]) -> Result:
        assert self.url is not None
        with self._lock:
            # A client reads its credentials only once, even if it finds none.
            is_expired = (
                self._has_failed and time.monotonic() > self._created_at + RETRY_SECONDS / 2
            )
            if self._bucket is None or is_expired:
                self._bucket = Bucket(self.url, REQUEST_TIMEOUT_SECONDS, attempt_count=2)
                self._created_at, self._has_failed = time.monotonic(), False
            bucket = self._bucket
        try:
            return request(bucket)
        except BucketError as error:
            self._has_failed |= not isinstance(error, WriteConflictError)
            raise
