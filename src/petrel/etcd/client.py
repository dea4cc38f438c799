"""A client for one etcd member's JSON gateway, which hides the defects of accepted releases.

The gateway omits default values, writes 64-bit integers as strings and bytes as base64.
"""

import asyncio
import ssl
import time
from base64 import b64decode, b64encode
from collections.abc import AsyncGenerator, Callable
from contextlib import nullcontext
from dataclasses import dataclass
from typing import Any, Protocol

import aiohttp
import msgspec
from aiohttp.http_exceptions import LineTooLong

from petrel.etcd.errors import EtcdError as EtcdError
from petrel.etcd.errors import EtcdFailure
from petrel.etcd.term_watcher import TermWatcher
from petrel.etcd.versions import SAFE_READ_INDEX_RANGES, is_in_ranges, parse_version

REQUEST_TIMEOUT_SECONDS = 2.0
HASH_TIMEOUT_SECONDS = 30.0
# Without this header, a member that has no leader blocks requests and leaves watches silent.
REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}
METHODS_RETRIED_AFTER_ELECTION = {"kv/txn", "kv/range", "kv/deleterange"}
# A leader drops a ReadIndex request that precedes its first commit. The member that sent it then
# blocks every linearizable range request for 7 s, so after a failure reads go through the log.
READ_INDEX_STALL_SECONDS = 8.0
RANGE_PAGE_SIZE = 2048
MEMBER_NAME_PREFIX = "node"
"""The node's index follows it."""
# The name in every node's certificate that stands for its loopback addresses.
LOCAL_HOSTNAME = "localhost"
# A watch response is one line, and aiohttp limits a line to twice its read buffer.
MAX_WATCH_RESPONSE_BYTES = 2**24


@dataclass(frozen=True)
class KeyChange:
    """The value of `key` since `revision`; None after a deletion."""

    key: str
    value: bytes | None
    revision: int


class Leadership(msgspec.Struct, frozen=True, array_like=True):
    cluster_id: str
    term: int
    member_id: str
    node_index: int


def encode_key(key: str) -> str:
    return b64encode(key.encode()).decode()


def encode_prefix(prefix: str) -> dict[str, str]:
    range_end = prefix[:-1] + chr(ord(prefix[-1]) + 1)
    return {"key": encode_key(prefix), "range_end": encode_key(range_end)}


ABSENT_KEY = encode_key("/")


def _decode_change(entry: dict[str, str], is_deletion: bool = False) -> KeyChange:
    value = None if is_deletion else b64decode(entry.get("value", ""))
    # A key that is not UTF-8 is damaged, and must reach the check of its record's checksum.
    key = b64decode(entry["key"]).decode(errors="replace")
    return KeyChange(key, value, int(entry["mod_revision"]))


def create_session(ssl_context: ssl.SSLContext) -> aiohttp.ClientSession:
    """Callers use `asyncio.timeout`: aiohttp's total timeout drops a simultaneous cancellation."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl_context), timeout=aiohttp.ClientTimeout(total=None)
    )


class EtcdCaller(Protocol):
    async def call(self, method: str, request: dict[str, Any]) -> dict[str, Any]:
        """Call a method such as `kv/txn` once; raise EtcdError."""


class EtcdClient:
    def __init__(
        self,
        url: str,
        ssl_context: ssl.SSLContext,
        is_single_voter: Callable[[], bool] = lambda: False,
    ) -> None:
        """While `is_single_voter()`, no key-value result is returned before it is synced."""
        self._url = url
        self._is_single_voter = is_single_voter
        self._database_position = (0, 0)
        """The last term and revision that the single voter is known to have in its database."""
        self._database_lock = asyncio.Lock()
        self._has_safe_read_index: bool | None = None
        """None after each failure, since the member may restart with another executable."""
        self._read_index_blocked_until = 0.0
        self._member_names: dict[str, str] = {}
        self._session = create_session(ssl_context)
        self._terms = TermWatcher(self._fetch_term)

    async def close(self) -> None:
        self._terms.close()
        await self._session.close()

    async def call(
        self,
        method: str,
        request: dict[str, Any],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        requires_leader: bool = True,
    ) -> dict[str, Any]:
        """Call a method such as `kv/txn` once; raise EtcdError."""
        is_retried = method in METHODS_RETRIED_AFTER_ELECTION
        async with self._terms.abort_after_election(method) if is_retried else nullcontext():
            response = await self._send_request(method, request, timeout_seconds, requires_leader)
        if method.startswith("kv/"):
            self._terms.record_term(int(response["header"].get("raft_term", 0)))
            await self._confirm_sync(response["header"])
        return response

    async def _fetch_term(self) -> int:
        """Raises EtcdError while the member has no leader."""
        return int((await self._send_request("maintenance/status", {}))["raftTerm"])

    async def fetch_leadership(self) -> Leadership:
        """Return the leader that the member follows, without contacting it; raise EtcdError."""
        status = await self._send_request("maintenance/status", {})
        if (leader_id := status.get("leader", "")) not in self._member_names:
            members = (await self._send_request("cluster/member/list", {})).get("members", [])
            self._member_names = {each["ID"]: each["name"] for each in members if "name" in each}
        index = self._member_names.get(leader_id, "").removeprefix(MEMBER_NAME_PREFIX)
        if not index.isdecimal():
            self._member_names = {}
            raise EtcdError(f"etcd's leader {leader_id!r} has not published its name")
        cluster_id = status["header"]["cluster_id"]
        return Leadership(cluster_id, int(status["raftTerm"]), leader_id, int(index))

    async def _confirm_sync(self, header: dict[str, str]) -> None:
        """Return once the log is synced up to the response of `header`; raise EtcdError.

        Before 3.4.21, a single voter applies an entry while it still writes it to the log
        (etcd-io/etcd#14370). It serves a later linearizable read only after that write. A restart
        in between, which may have lost the entry, shows as a new term.
        """
        if self._is_single_voter():
            response = await self._send_request("kv/range", {"key": ABSENT_KEY})
            if response["header"].get("raft_term") != header.get("raft_term"):
                raise EtcdError("etcd restarted before it confirmed the sync of its log")
            await self._commit_database(header, int(response["header"]["revision"]))

    async def _commit_database(self, header: dict[str, str], applied_revision: int) -> None:
        """Return once the database file has the revision of `header`; raise EtcdError.

        Damage to the log's last write looks like an interrupted write, and no other voter has it.
        """
        term = int(header["raft_term"])
        if (position := (term, int(header["revision"]))) <= self._database_position:
            return
        async with self._database_lock:
            if position > self._database_position:
                # etcd commits its database before it hashes it.
                response = await self._send_request("maintenance/hash", {}, HASH_TIMEOUT_SECONDS)
                if int(response["header"]["raft_term"]) != term:
                    raise EtcdError("etcd restarted before it committed its database")
                self._database_position = term, applied_revision

    async def _send_request(
        self,
        method: str,
        request: dict[str, Any],
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        requires_leader: bool = True,
    ) -> dict[str, Any]:
        # A peer's request may outlive the supervisor that owns this client.
        if self._session.closed:
            raise EtcdError(f"etcd {method} failed: the client is closed")
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(
                    f"{self._url}/v3/{method}",
                    data=msgspec.json.encode(request),
                    headers=REQUIRE_LEADER_HEADERS if requires_leader else None,
                    server_hostname=LOCAL_HOSTNAME,
                ) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            self._has_safe_read_index = None
            raise EtcdError(f"etcd {method} failed: {type(error).__name__}") from error
        if response.status != 200:
            raise EtcdError(f"etcd {method} failed: {body.decode(errors='replace')}")
        return msgspec.json.decode(body, type=dict[str, Any])

    async def get_revision(self) -> int:
        """Return the current revision, by a linearizable read."""
        if self._has_safe_read_index is None:
            version = parse_version((await self.call("maintenance/status", {}))["version"])
            self._has_safe_read_index = is_in_ranges(version, SAFE_READ_INDEX_RANGES)
        # Deleting an absent key changes nothing, but is ordered by the log like any write.
        method = "kv/deleterange"
        if self._has_safe_read_index and time.monotonic() >= self._read_index_blocked_until:
            method = "kv/range"
        try:
            response = await self.call(method, {"key": ABSENT_KEY})
        except EtcdError:
            self._read_index_blocked_until = time.monotonic() + READ_INDEX_STALL_SECONDS
            raise
        return int(response["header"]["revision"])

    async def read_prefix(self, prefix: str, revision: int) -> list[KeyChange]:
        """Return every key under `prefix` as of `revision`, which the member has applied."""
        entries: list[KeyChange] = []
        request = {**encode_prefix(prefix), "revision": revision, "serializable": True}
        page_size = RANGE_PAGE_SIZE
        while True:
            try:
                response = await self.call("kv/range", {**request, "limit": page_size})
            except EtcdError as error:
                # The gateway refuses responses above 4 MiB.
                if error.failure is not EtcdFailure.RESPONSE_TOO_LARGE or page_size == 1:
                    raise
                page_size //= 2
                continue
            page_size = min(2 * page_size, RANGE_PAGE_SIZE)
            entries += map(_decode_change, response.get("kvs", []))
            if not response.get("more"):
                return entries
            request["key"] = encode_key(entries[-1].key + "\0")

    async def watch_prefix(
        self, prefix: str, revision: int
    ) -> AsyncGenerator[list[KeyChange], None]:
        """Yield the changes after `revision`, in whole revisions, until EtcdError is raised."""
        # A lagging watch gets up to 1,000 revisions at once, and the gateway passes only 4 MiB.
        request = {**encode_prefix(prefix), "start_revision": revision + 1, "fragment": True}
        changes: list[KeyChange] = []
        try:
            async with self._session.post(
                f"{self._url}/v3/watch",
                json={"create_request": request},
                headers=REQUIRE_LEADER_HEADERS,
                server_hostname=LOCAL_HOSTNAME,
                timeout=aiohttp.ClientTimeout(connect=REQUEST_TIMEOUT_SECONDS),
                read_bufsize=MAX_WATCH_RESPONSE_BYTES // 2,
            ) as response:
                async for line in response.content:
                    result = msgspec.json.decode(line).get("result")
                    if result is None or result.get("canceled"):
                        break
                    for event in result.get("events", []):
                        changes.append(_decode_change(event["kv"], event.get("type") == "DELETE"))
                    whole_count = len(changes)
                    if result.get("fragment"):
                        # The next fragment may continue the last revision.
                        whole_count = [c.revision for c in changes].index(changes[-1].revision)
                    if whole_count:
                        await self._confirm_sync(result["header"])
                        yield changes[:whole_count]
                        del changes[:whole_count]
        except (aiohttp.ClientError, LineTooLong, OSError, msgspec.DecodeError) as error:
            raise EtcdError(f"etcd watch failed: {type(error).__name__}") from error
        finally:
            self._has_safe_read_index = None
        raise EtcdError("etcd ended the watch")
