"""Watching one run of etcd: when it may serve, and when its data must be replaced."""

import asyncio
import contextlib
import random
import time

import structlog

from petrel.metadata.addresses import get_fault_tolerance
from petrel.metadata.etcd_client import EtcdError
from petrel.metadata.membership.etcd_admin import EtcdAdmin
from petrel.metadata.membership.etcd_process import EtcdProcess
from petrel.metadata.membership.local_member import LocalMember
from petrel.metadata.membership.messages import (
    HashRequest,
    KeyHash,
    NodeStatus,
    Peers,
    StatusRequest,
)
from petrel.metadata.membership.start_rules import get_quorum_size

STARTUP_POLL_INTERVAL_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 0.5
HASH_INTERVAL_SECONDS = 10.0
HASH_REUSE_SECONDS = 1.0
MAX_COMPARISON_DELAY_SECONDS = 3.0
STALL_CHECK_INTERVAL_SECONDS = 3.0
MAX_STALL_COUNT = 10
# These exits say nothing about the data.
ENVIRONMENT_ERRORS = (
    "no space left on device",
    "disk quota exceeded",
    "address already in use",
    "cannot assign requested address",
    "too many open files",
    "out of memory",
    "permission denied",
    "flag provided but not defined",
    "invalid downgrade",
)

logger = structlog.get_logger()


class MemberMonitor:
    def __init__(
        self,
        member: LocalMember,
        process: EtcdProcess,
        admin: EtcdAdmin,
        peers: Peers,
        expected_member_id: int | None,
    ) -> None:
        self.process = process
        self.has_leader = False
        self.has_committed = False
        self.is_verified = False
        self.status = "The etcd member is starting."
        self._member = member
        self._admin = admin
        self._peers = peers
        self._expected_member_id = expected_member_id
        self._hash_lock = asyncio.Lock()
        self._last_hash: KeyHash | None = None
        self._last_hash_time = 0.0

    async def run(self) -> None:
        """Return once the process has ended."""
        async with asyncio.TaskGroup() as group:
            checks = (self._track_leader(), self._verify_data(), self._detect_stall())
            tasks = [group.create_task(check) for check in checks]
            await self.process.wait()
            for task in tasks:
                task.cancel()

    def classify_exit(self) -> None:
        """A member that fails twice in a row fails before it serves, and is then replaced."""
        output = self.process.get_output().lower()
        is_environment_error = any(message in output for message in ENVIRONMENT_ERRORS)
        if self.process.has_failed and not self.is_verified and not is_environment_error:
            self._member.record_damage(f"etcd failed to start: {self.process.get_exit_cause()}")

    async def answer_hash_request(self, revision: int) -> KeyHash | None:
        """After a recovery, all members ask at once, mostly for the same revision."""
        if not self.has_committed:
            return None
        async with self._hash_lock:
            is_recent = time.monotonic() < self._last_hash_time + HASH_REUSE_SECONDS
            if is_recent and self._last_hash and self._last_hash.revision == revision:
                return self._last_hash
            # etcd refuses a revision that it has compacted, even if it is the current one.
            for requested_revision in (revision, 0):
                with contextlib.suppress(EtcdError):
                    self._last_hash = await self._admin.compute_key_hash(requested_revision)
                    self._last_hash_time = time.monotonic()
                    return self._last_hash
        return None

    async def _track_leader(self) -> None:
        while True:
            self.has_leader = await self._admin.has_leader()
            if not self.has_leader:
                self.status = "The etcd member is running, but cannot reach a quorum."
            elif self.is_verified:
                self.status = "The etcd member is serving."
                self._member.end_outage()
            await asyncio.sleep(
                PROBE_INTERVAL_SECONDS if self.is_verified else STARTUP_POLL_INTERVAL_SECONDS
            )

    async def _verify_data(self) -> None:
        """etcd's database has no checksums, so compare its content with the other members'."""
        delay_seconds = STARTUP_POLL_INTERVAL_SECONDS
        while not self.is_verified:
            try:
                await self._catch_up()
                delay_seconds = min(1.5 * delay_seconds, MAX_COMPARISON_DELAY_SECONDS)
                self.status = "The etcd member is comparing its data with the other members."
                match_count = get_fault_tolerance(self._peers.node_count)
                self.is_verified = await self._compare_hashes(
                    self._peers.other_indices, match_count
                )
            except EtcdError:
                pass
            except OSError as error:
                self.status = f"The etcd member cannot record its start: {error}."
            await asyncio.sleep(0 if self.is_verified else delay_seconds)
        logger.info("etcd_serving")
        self.has_leader = True
        self.status = "The etcd member is serving."
        while other_indices := self._peers.other_indices:
            await asyncio.sleep(HASH_INTERVAL_SECONDS)
            try:
                if not self._member.directory.has_voter_log():
                    await self._reject_data("the etcd files were deleted")
                elif not await self._compare_hashes([random.choice(other_indices)], 1):
                    await self._compare_hashes(other_indices, 1)
            except EtcdError:
                pass

    async def _catch_up(self) -> None:
        if self.has_committed:
            return
        # The write also makes the voter's promotion durable on the node with the highest log.
        member_id = await self._admin.commit_barrier()
        if self._expected_member_id not in (None, member_id):
            # An empty member takes its ID from any peer, and a lagging one knows only the old ID.
            await self._reject_data(f"etcd started under the outdated member ID {member_id}")
        await self._member.record_commit(self.process, member_id)
        self.has_committed = not self.process.has_exited

    async def _compare_hashes(self, node_indices: list[int], required_match_count: int) -> bool:
        """Return whether enough peers agree. Reject the data if a quorum agrees on another hash."""
        if required_match_count == 0:
            return True
        own_hash = await self._admin.compute_key_hash()
        checksums = []
        request = HashRequest(own_hash.revision)
        async with self._peers.stream_replies(node_indices, request, KeyHash) as replies:
            async for _, peer_hash in replies:
                if peer_hash.revision != own_hash.revision:
                    continue
                if peer_hash.compact_revision != own_hash.compact_revision:
                    continue
                checksums.append(peer_hash.checksum)
                if checksums.count(own_hash.checksum) >= required_match_count:
                    return True
                if checksums.count(peer_hash.checksum) >= get_quorum_size(self._peers.node_count):
                    await self._reject_data("the etcd database differs from that of a quorum")
                    break
        return False

    async def _detect_stall(self) -> None:
        """Stop a member that stays unusable next to a reachable quorum of other members.

        Counting checks, not seconds, keeps a pause or a partition from looking like a stall.
        """
        stall_count = 0
        while stall_count < MAX_STALL_COUNT:
            await asyncio.sleep(STALL_CHECK_INTERVAL_SECONDS)
            statuses = {}
            if not (self.is_verified and self.has_leader):
                peers = self._peers
                statuses = await peers.collect_replies(
                    peers.other_indices, StatusRequest(), NodeStatus
                )
            follower_count = sum(status.has_leader for status in statuses.values())
            is_stalled = follower_count >= get_quorum_size(self._peers.node_count)
            stall_count = stall_count + 1 if is_stalled else 0
        if self.is_verified:
            logger.warning("etcd_stalled")
            await self.process.kill()
        else:
            await self._reject_data("the etcd member does not catch up")

    async def _reject_data(self, cause: str) -> None:
        self._member.record_damage(cause)
        await self.process.kill()
