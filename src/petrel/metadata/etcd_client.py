"""A client for one etcd member's JSON gateway, limited to what etcd 3.4 to 3.6 share.

The gateway omits default values, writes 64-bit integers as strings and bytes as base64.
"""

import asyncio
import ssl
from base64 import b64decode, b64encode
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

import aiohttp
import msgspec
from aiohttp.http_exceptions import LineTooLong

from petrel.protocol.errors import UnavailableError

REQUEST_TIMEOUT_SECONDS = 2.0
# Without this header, a member that has no leader blocks requests and leaves watches silent.
REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}
RANGE_PAGE_SIZE = 256
# A watch response is one line, and aiohttp limits a line to twice its read buffer.
MAX_WATCH_RESPONSE_BYTES = 2**24


class EtcdError(UnavailableError):
    """etcd failed or did not answer. A write may still take effect."""


@dataclass(frozen=True)
class KeyChange:
    """The value of `key` since `revision`; None after a deletion."""

    key: str
    value: bytes | None
    revision: int


def encode_key(key: str) -> str:
    return b64encode(key.encode()).decode()


def encode_prefix(prefix: str) -> dict[str, str]:
    range_end = prefix[:-1] + chr(ord(prefix[-1]) + 1)
    return {"key": encode_key(prefix), "range_end": encode_key(range_end)}


def _decode_change(entry: dict[str, str], is_deletion: bool = False) -> KeyChange:
    value = None if is_deletion else b64decode(entry.get("value", ""))
    return KeyChange(b64decode(entry["key"]).decode(), value, int(entry["mod_revision"]))


def create_session(ssl_context: ssl.SSLContext) -> aiohttp.ClientSession:
    """Callers use `asyncio.timeout`: aiohttp's total timeout drops a simultaneous cancellation."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl_context), timeout=aiohttp.ClientTimeout(total=None)
    )


class EtcdClient:
    def __init__(self, url: str, ssl_context: ssl.SSLContext) -> None:
        self._url = url
        self._session = create_session(ssl_context)

    async def close(self) -> None:
        await self._session.close()

    async def call(
        self,
        method: str,
        request: dict[str, Any],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        requires_leader: bool = True,
    ) -> dict[str, Any]:
        """Call a method such as `kv/txn` once; raise EtcdError."""
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(
                    f"{self._url}/v3/{method}",
                    data=msgspec.json.encode(request),
                    headers=REQUIRE_LEADER_HEADERS if requires_leader else None,
                ) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"etcd {method} failed: {type(error).__name__}") from error
        if response.status != 200:
            raise EtcdError(f"etcd {method} failed: {body.decode(errors='replace')}")
        return msgspec.json.decode(body, type=dict[str, Any])

    async def get_revision(self) -> int:
        """Return the current revision, by a linearizable read."""
        response = await self.call("kv/range", {"key": encode_key("/"), "count_only": True})
        return int(response["header"]["revision"])

    async def read_prefix(self, prefix: str, revision: int) -> list[KeyChange]:
        """Return every key under `prefix` as of `revision`."""
        entries: list[KeyChange] = []
        request = {**encode_prefix(prefix), "revision": revision}
        page_size = RANGE_PAGE_SIZE
        while True:
            try:
                response = await self.call("kv/range", {**request, "limit": page_size})
            except EtcdError as error:
                # The gateway refuses responses above 4 MiB.
                if "larger than max" not in error.detail or page_size == 1:
                    raise
                page_size //= 2
                continue
            page_size = min(2 * page_size, RANGE_PAGE_SIZE)
            entries += map(_decode_change, response.get("kvs", []))
            if not response.get("more"):
                return entries
            request["key"] = encode_key(entries[-1].key + "\0")

    async def watch_prefix(self, prefix: str, revision: int) -> AsyncIterator[list[KeyChange]]:
        """Yield the changes after `revision`, in whole revisions, until EtcdError is raised."""
        request = {"create_request": {**encode_prefix(prefix), "start_revision": revision + 1}}
        try:
            async with self._session.post(
                f"{self._url}/v3/watch",
                json=request,
                headers=REQUIRE_LEADER_HEADERS,
                timeout=aiohttp.ClientTimeout(connect=REQUEST_TIMEOUT_SECONDS),
                read_bufsize=MAX_WATCH_RESPONSE_BYTES // 2,
            ) as response:
                async for line in response.content:
                    result = msgspec.json.decode(line).get("result")
                    if result is None or result.get("canceled"):
                        break
                    if events := result.get("events"):
                        yield [_decode_change(e["kv"], e.get("type") == "DELETE") for e in events]
        except (aiohttp.ClientError, LineTooLong, OSError, msgspec.DecodeError) as error:
            raise EtcdError(f"etcd watch failed: {type(error).__name__}") from error
        raise EtcdError("etcd ended the watch")
