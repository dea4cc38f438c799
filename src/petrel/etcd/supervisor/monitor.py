"""Watching one run of etcd: when it may serve, and when its data must be replaced."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable

import structlog

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.branches import is_branch
from petrel.etcd.supervisor.damage import is_damage_report
from petrel.etcd.supervisor.disk_stamp import STAMP_INTERVAL_SECONDS
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_process import EtcdProcess
from petrel.etcd.supervisor.hangs import wait_for_hang
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.log_copy import wait_for_log_copy
from petrel.etcd.supervisor.messages import (
    KeyHash,
    SupervisorPeers,
)
from petrel.etcd.supervisor.resource_errors import (
    is_resource_error,
    retry_after_resource_errors,
)
from petrel.etcd.supervisor.slow_disk import SlowDiskDetector
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.etcd.supervisor.stream_resets import reset_stalled_streams
from petrel.etcd.supervisor.timeline_guard import TimelineGuard
from petrel.etcd.versions import STALLING_STREAM_RANGES, is_in_ranges, parse_version
from petrel.placement.membership import get_fault_tolerance
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import NodeList

STARTUP_POLL_INTERVAL_SECONDS = 0.1
PROBE_INTERVAL_SECONDS = 1.5
LEADERLESS_PROBE_INTERVAL_SECONDS = 0.25
HASH_INTERVAL_SECONDS = 10.0
MAX_INCONCLUSIVE_COUNT = 6
HASH_REUSE_SECONDS = 1.0
MAX_COMPARISON_DELAY_SECONDS = 3.0
STALL_CHECK_INTERVAL_SECONDS = 3.0
MAX_STALL_COUNT = 10

logger = structlog.get_logger()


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


class MemberMonitor:
    def __init__(
        self,
        member: LocalMember,
        process: EtcdProcess,
        client: EtcdClient,
        get_admin: Callable[[int], EtcdAdmin],
        peers: SupervisorPeers,
        disk: SlowDiskDetector,
    ) -> None:
        self.process = process
        self.has_leader = False
        self.has_committed = False
        self.is_verified = False
        self.status = MemberStatus(MemberState.STARTING)
        self._member = member
        self._client = client
        self._get_admin = get_admin
        self._admin = get_admin(peers.node_index)
        self._peers = peers
        self._disk = disk
        self._hash_lock = asyncio.Lock()
        self._last_hash: KeyHash | None = None
        self._last_hash_time = 0.0
        self._guard = TimelineGuard(member.get_timeline(), peers)
        self._branch_check: tuple[NodeList, bool] | None = None
        self._stall_count = 0

    @property
    def is_serving(self) -> bool:
        return self.is_verified and self._guard.is_confirmed and not self._is_branch()

    def _is_branch(self) -> bool:
        """A newer list admits the clients that know it, before this member can be stopped."""
        node_list = self._peers.registry.node_list
        if self._branch_check is None or self._branch_check[0] is not node_list:
            self._branch_check = node_list, is_branch(self._member.history, node_list)
        return self._branch_check[1]

    async def run(self) -> None:
        """Return once the process has ended."""
        checks: tuple[Callable[[], Awaitable[None]], ...] = (
            self._track_leader,
            self._verify_data,
            self._detect_stall,
            self._detect_hang,
            self._advance_stamp,
            self._guard_timeline,
            self._guard_node_list,
            self._reset_stalled_streams,
        )
        if self._member.is_copying:
            checks = (self._copy_log, self._detect_hang)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(retry_after_resource_errors(check)) for check in checks]
            await self.process.wait()
            for task in tasks:
                task.cancel()

    def classify_exit(self) -> None:
        """A member that fails twice in a row fails before it serves, and is then replaced."""
        process = self.process
        cause = process.get_exit_cause()
        has_failed_to_start = process.has_failed and not self.is_verified
        if has_failed_to_start and is_damage_report(f"{process.get_output()}\n{cause}"):
            self._member.record_damage(f"etcd failed to start: {cause}")

    async def compare_data(self) -> bool:
        """Return whether f other members confirm the keys. Raises EtcdError or OSError."""
        match_count = get_fault_tolerance(self._peers.node_count)
        return bool(await self._compare_hashes(self._peers.other_indices, match_count))

    async def answer_hash_request(self, revision: int) -> KeyHash | None:
        """After a recovery, all members ask at once, mostly for the same revision."""
        if not self.has_committed:
            return None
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
                    self._last_hash = await self._admin.peer_port.compute_key_hash(
                        requested_revision
                    )
                    self._last_hash_time = time.monotonic()
                    return self._last_hash
        return None

    async def _copy_log(self) -> None:
        """Stop the member once it has the log or cannot get it. Its next start is a normal one."""
        member = self._member
        self.status = MemberStatus(MemberState.COPYING_LOG)
        if (member_id := await wait_for_log_copy(self._admin)) is not None:
            with contextlib.suppress(OSError):
                await member.record_commit(self.process, member_id)
        # The others may have served meanwhile, and forgotten the declaration.
        member.lost_nodes.update(member.history[max(member.history)].lost_nodes)
        await self.process.kill()

    async def _track_leader(self) -> None:
        while True:
            self.has_leader = await self._admin.has_leader()
            self._guard.record_probe(self.has_leader)
            if not self.has_leader:
                self.status = MemberStatus(MemberState.LEADERLESS)
            elif self.is_serving:
                self.status = MemberStatus(MemberState.SERVING)
                if not self._member.has_new_declaration():
                    self._member.end_outage()
            elif self.is_verified:
                self.status = MemberStatus(MemberState.COMPARING_HISTORY)
            if not self.is_serving:
                await asyncio.sleep(STARTUP_POLL_INTERVAL_SECONDS)
            elif self.has_leader:
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            else:
                await asyncio.sleep(LEADERLESS_PROBE_INTERVAL_SECONDS)

    async def _advance_stamp(self) -> None:
        while True:
            await asyncio.sleep(STAMP_INTERVAL_SECONDS)
            if self.has_committed:
                with contextlib.suppress(EtcdError):
                    position = await self._admin.get_position()
                    self._member.stamp.position = position.term, position.commit_index
                await asyncio.to_thread(self._member.stamp.mark_current)

    async def _guard_timeline(self) -> None:
        """The next start compares the member's log with the cluster's history."""
        await self._guard.wait_for_newer_timeline()
        await self.process.kill()

    async def _guard_node_list(self) -> None:
        """Stop the member of a removed node, and one whose history lacks a change of the voters."""
        registry = self._peers.registry
        while self._peers.node_index in (node_list := registry.node_list).present_nodes:
            if self._is_branch():
                logger.warning("etcd log branched", node_list_version=node_list.version)
                break
            if node_list is not registry.first_list:
                try:
                    stored, _ = await self._admin.read_node_list()
                except EtcdError:
                    await asyncio.sleep(LEADERLESS_PROBE_INTERVAL_SECONDS)
                    continue
                if stored.version < node_list.version and stored.voters != node_list.voters:
                    logger.warning("etcd voters outdated", version=stored.version)
                    break
            await registry.wait_for_change(node_list)
        await self.process.kill()

    async def _reset_stalled_streams(self) -> None:
        version = None
        while version is None or not self.is_verified:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(EtcdError):
                version = parse_version(await self._admin.peer_port.read_version())
        if is_in_ranges(version, STALLING_STREAM_RANGES):
            await reset_stalled_streams(
                self._peers, lambda index: self._get_admin(index).peer_port, lambda: self.has_leader
            )

    async def _verify_data(self) -> None:
        """etcd's database has no checksums, so compare its content with the other members'."""
        delay_seconds = STARTUP_POLL_INTERVAL_SECONDS
        while not self.is_verified:
            try:
                await self._catch_up()
                delay_seconds = min(1.5 * delay_seconds, MAX_COMPARISON_DELAY_SECONDS)
                self.status = MemberStatus(MemberState.COMPARING_DATA)
                self.is_verified = await self.compare_data()
            except (EtcdError, OSError) as error:
                if is_resource_error(error):
                    self._stall_count = 0
                if isinstance(error, OSError):
                    self.status = MemberStatus(MemberState.CANNOT_RECORD_START, str(error))
            await asyncio.sleep(0 if self.is_verified else delay_seconds)
        logger.info("etcd serving")
        self.has_leader = True
        self.status = MemberStatus(MemberState.SERVING)
        await self._repeat_comparisons()

    async def _repeat_comparisons(self) -> None:
        """Restart a member that no answering peer confirms: it then serves only after a match."""
        inconclusive_count = 0
        while True:
            await asyncio.sleep(HASH_INTERVAL_SECONDS)
            if not (other_indices := self._peers.other_indices):
                continue
            with contextlib.suppress(EtcdError, OSError):
                if not self._member.directory.has_voter_log():
                    await self._reject_data("the etcd files were deleted")
                is_match = await self._compare_hashes([random.choice(other_indices)], 1)
                is_match = is_match or await self._compare_hashes(other_indices, 1)
                inconclusive_count = inconclusive_count + 1 if is_match is False else 0
            if inconclusive_count >= MAX_INCONCLUSIVE_COUNT:
                logger.warning("etcd data unconfirmed")
                await self.process.kill()

    async def _catch_up(self) -> None:
        if self.has_committed:
            return
        # The write also makes the voter's promotion durable on the node with the highest log.
        member_id = (await self._admin.commit_barrier()).member_id
        await self._member.record_commit(self.process, member_id)
        self.has_committed = not self.process.has_exited

    async def _compare_hashes(self, node_indices: list[int], match_count: int) -> bool | None:
        """Return whether `match_count` peers agree, or None if neither they nor a quorum answer.

        Reject the data if a quorum agrees on another hash, or lacks this member's revision.
        """
        if match_count == 0:
            return True
        quorum_size = get_quorum_size(self._peers.node_count)
        own_hash = await self._admin.peer_port.compute_key_hash()
        peer_hashes = []
        async with self._peers.stream_replies(
            node_indices, messages.GET_HASH, own_hash.revision
        ) as replies:
            async for _, peer_hash in replies:
                peer_hashes.append(peer_hash)
                if peer_hashes.count(own_hash) >= match_count:
                    return True
                if cause := find_hash_conflict(own_hash, peer_hashes, quorum_size):
                    await self._reject_data(cause)
                    break
        return False if len(peer_hashes) >= quorum_size else None

    async def _detect_stall(self) -> None:
        """Stop a member that stays unusable next to a reachable quorum of other members.

        Counting checks, not seconds, keeps a pause or a partition from looking like a stall.
        """
        while self._stall_count < MAX_STALL_COUNT:
            await asyncio.sleep(STALL_CHECK_INTERVAL_SECONDS)
            statuses = {}
            if not (self.is_serving and self.has_leader):
                peers = self._peers
                statuses = await peers.collect_replies(
                    peers.other_indices, messages.GET_STATUS, Empty()
                )
            follower_count = sum(status.has_leader for status in statuses.values())
            is_stalled = follower_count >= get_quorum_size(self._peers.node_count)
            self._stall_count = self._stall_count + 1 if is_stalled else 0
        logger.warning("etcd stalled")
        self._member.needs_replacement |= not self.is_verified
        await self.process.kill()

    async def _detect_hang(self) -> None:
        await wait_for_hang(
            self.process.process_id, self._client, self._admin.peer_port, self._peers, self._disk
        )
        logger.warning("etcd hung")
        await self.process.kill()

    async def _reject_data(self, cause: str) -> None:
        self._member.record_damage(cause)
        await self.process.kill()
