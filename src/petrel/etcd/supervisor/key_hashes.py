"""Comparing the member's keys with the other members', because etcd's database has no checksums."""

import asyncio
import contextlib
import time

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.supervisor.member_events import Confirmation, Fault, StopReason
from petrel.etcd.supervisor.messages import GET_HASH, KeyHash, SupervisorPeers
from petrel.etcd.supervisor.peer_port import PeerPort
from petrel.etcd.supervisor.start_rules import get_quorum_size

HASH_REUSE_SECONDS = 1.0


def find_hash_conflict(
    own_hash: KeyHash, peer_hashes: list[KeyHash], quorum_size: int
) -> str | None:
    """Return how a quorum contradicts `own_hash`. Hashes of other ranges are not comparable."""
    if sum(peer.revision < own_hash.revision for peer in peer_hashes) >= quorum_size:
        return f"a quorum lacks revision {own_hash.revision} of the etcd database"
    own_range = (own_hash.revision, own_hash.compact_revision)
    checksums = [p.checksum for p in peer_hashes if (p.revision, p.compact_revision) == own_range]
    if any(checksums.count(c) >= quorum_size for c in checksums if c != own_hash.checksum):
        return "the etcd database differs from that of a quorum"
    return None


class KeyHasher:
    def __init__(self, client: EtcdClient, peer_port: PeerPort, peers: SupervisorPeers) -> None:
        self._client = client
        self._peer_port = peer_port
        self._peers = peers
        self._hash_lock = asyncio.Lock()
        self._last_hash: KeyHash | None = None
        self._last_hash_time = 0.0

    async def answer_hash_request(self, revision: int) -> KeyHash | None:
        """After a recovery, all members ask at once, mostly for the same revision."""
        async with self._hash_lock:
            is_recent = time.monotonic() < self._last_hash_time + HASH_REUSE_SECONDS
            if is_recent and self._last_hash and self._last_hash.revision == revision:
                return self._last_hash
            try:
                await self._client.get_revision()
            except EtcdError:
                return None
            # etcd refuses a revision that it has compacted, even if it is the current one.
            for requested_revision in (revision, 0):
                with contextlib.suppress(EtcdError):
                    self._last_hash = await self._peer_port.compute_key_hash(requested_revision)
                    self._last_hash_time = time.monotonic()
                    return self._last_hash
        return None

    async def compare_hashes(
        self, node_indices: list[int], match_count: int
    ) -> Confirmation | Fault | None:
        """Return whether `match_count` peers agree, or None if neither they nor a quorum answer.

        Return a Fault if a quorum contradicts this member. Raises EtcdError.
        """
        if match_count == 0:
            return Confirmation(True)
        quorum_size = get_quorum_size(self._peers.node_count)
        own_hash = await self._peer_port.compute_key_hash()
        peer_hashes = []
        async with self._peers.stream_replies(node_indices, GET_HASH, own_hash.revision) as replies:
            async for _, peer_hash in replies:
                peer_hashes.append(peer_hash)
                if peer_hashes.count(own_hash) >= match_count:
                    return Confirmation(True)
                if cause := find_hash_conflict(own_hash, peer_hashes, quorum_size):
                    return Fault(StopReason.DAMAGED, cause)
        return Confirmation(False) if len(peer_hashes) >= quorum_size else None
