"""The requests to a member's peer port, which needs no quorum. Each raises EtcdError."""

import asyncio
import socket
import ssl
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp
import msgspec

from petrel.etcd.client import EtcdError, create_session
from petrel.etcd.supervisor.messages import KeyHash

HASH_TIMEOUT_SECONDS = 10.0
PROBE_TIMEOUT_SECONDS = 1.0
ZERO_LINGER = struct.pack("ii", 1, 0)


class PeerPort:
    def __init__(self, url: str, context: ssl.SSLContext) -> None:
        self.url = url
        self._session = create_session(context)

    async def close(self) -> None:
        await self._session.close()

    async def read_version(self) -> str:
        return str((await self._read_json("/version"))["etcdserver"])

    async def read_voter_ids(self) -> dict[str, int]:
        """Return the IDs by peer URL, as far as the member has applied its log."""
        members = await self._read_json("/members")
        return {m["peerURLs"][0]: m["id"] for m in members or [] if not m.get("isLearner")}

    async def compute_key_hash(self, revision: int = 0) -> KeyHash:
        """Hash the keys up to `revision`, or up to the current one.

        Before 3.6 the JSON gateway cannot reach HashKV.
        """
        request = {"revision": revision}
        response = await self._read_json("/members/hashkv", request, HASH_TIMEOUT_SECONDS)
        return KeyHash(
            revision or response["header"]["revision"],
            response.get("compact_revision", 0),
            response.get("hash", 0),
        )

    async def close_streams(self, receiver_url: str) -> None:
        """Open and close the streams to the voter at `receiver_url`, which ends the former ones."""
        member_ids, version = await self.read_voter_ids(), await self.read_version()
        if self.url not in member_ids or receiver_url not in member_ids:
            return
        async with self._open_response("/members") as response:
            cluster_id = response.headers["X-Etcd-Cluster-ID"]
        headers = {
            "X-Etcd-Cluster-ID": cluster_id,
            "X-Raft-To": f"{member_ids[self.url]:x}",
            "X-Server-Version": version,
        }
        for kind in ("message", "msgapp"):
            path = f"/raft/stream/{kind}/{member_ids[receiver_url]:x}"
            async with self._open_response(path, headers=headers) as response:
                # The member reads nothing here, so only a TCP reset fails its next write.
                if response.connection and (transport := response.connection.transport):
                    connection = transport.get_extra_info("socket")
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, ZERO_LINGER)
                    transport.abort()

    async def _read_json(
        self, path: str, request: object = None, timeout_seconds: float = PROBE_TIMEOUT_SECONDS
    ) -> Any:
        async with self._open_response(path, timeout_seconds, json=request) as response:
            return msgspec.json.decode(await response.read())

    @asynccontextmanager
    async def _open_response(
        self, path: str, timeout_seconds: float = PROBE_TIMEOUT_SECONDS, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        if self._session.closed:
            raise EtcdError(f"etcd {path} failed: the client is closed")
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.get(self.url + path, raise_for_status=True, **options) as response,
            ):
                yield response
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(f"etcd {path} failed: {type(error).__name__}") from error
