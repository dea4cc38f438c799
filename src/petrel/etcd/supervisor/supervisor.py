"""The loop that keeps the node's etcd member running."""

import asyncio
import ssl
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import msgspec
import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_binary import find_etcd_binary
from petrel.etcd.supervisor.etcd_process import EtcdOptions, EtcdProcess
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_directory import MemberDirectory
from petrel.etcd.supervisor.messages import StatusRequest, SupervisorStatus
from petrel.etcd.supervisor.monitor import MemberMonitor
from petrel.etcd.supervisor.recovery import RecoveryCoordinator
from petrel.etcd.supervisor.replacement import Replacement
from petrel.etcd.supervisor.resource_errors import retry_after_resource_errors
from petrel.etcd.supervisor.slow_disk import SlowDiskDetector
from petrel.etcd.supervisor.start_rules import get_restart_term
from petrel.protocol.errors import (
    ConflictError,
    InvalidInputError,
    UnavailableError,
)
from petrel.rpc.addresses import NodeAddress, PeerCertificates

POLL_INTERVAL_SECONDS = 0.1
MAX_RESTART_DELAY_SECONDS = 5.0
DAMAGE_RETRY_SECONDS = 30.0
# etcd allocates two log segments of 64 MB when it starts.
MIN_FREE_BYTES = 160 * 2**20

logger = structlog.get_logger()


class MemberSupervisor:
    """Runs the local etcd member, and starts it only when that cannot erase a commit.

    `call_peer(node_index, message)` must return the result of that node's `handle_message`, or
    raise ApiError within a few seconds.
    """

    def __init__(
        self,
        cluster_id: str,
        node_index: int,
        nodes: list[NodeAddress],
        bind_host: str,
        certificates: PeerCertificates,
        data_directory: Path,
        bootstrap_token_path: Path,
        etcd_binary: str | None,
        call_peer: Callable[[int, bytes], Awaitable[bytes]],
    ) -> None:
        async def send_message(index: int, message: bytes) -> bytes:
            is_local = index == node_index
            return await (self.handle_message(message) if is_local else call_peer(index, message))

        self._options = EtcdOptions(cluster_id, node_index, nodes, bind_host, certificates)
        self._directory = MemberDirectory(data_directory / "etcd", bootstrap_token_path)
        self._etcd_binary = etcd_binary
        self._peers = messages.SupervisorPeers(
            node_index, frozenset(range(len(nodes))), send_message
        )
        self._slow_disk = SlowDiskDetector(self._directory.path / "probe", self._peers)
        self._ssl_context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
        self._admins: dict[int, EtcdAdmin] = {}
        self._member: LocalMember | None = None
        self._monitor: MemberMonitor | None = None
        self._used_peer_indices: set[int] = set()
        self._is_replacing = False
        self._restart_delay_seconds = 0.0
        self._damage_retry_time: float | None = None
        self._status = "The node is locating the etcd executable."

    @property
    def is_serving(self) -> bool:
        """Whether the member is a running voter that has caught up and verified its data."""
        monitor = self._get_live_monitor()
        return monitor is not None and monitor.is_serving

    @property
    def has_leader(self) -> bool:
        """Whether the member followed a leader at its last probe."""
        monitor = self._get_live_monitor()
        return monitor is not None and monitor.has_leader

    @property
    def has_slow_disk(self) -> bool:
        """Whether a quorum of other nodes syncs several times faster than this one."""
        return self._slow_disk.is_slow

    @property
    def is_diverged(self) -> bool:
        """Whether the member holds commits that the cluster lacks, and waits for an operator."""
        return self._member is not None and self._member.divergence is not None

    def get_status(self) -> str:
        """Return one sentence: the state of the member, or the reason for its wait."""
        if self._member and self._member.divergence is not None:
            return (
                f"This node holds commits that the cluster lacks: {self._member.divergence}. It "
                "keeps them and serves nothing; see 'Diverged nodes' in docs/recovery.md."
            )
        monitor = self._get_live_monitor()
        return monitor.status if monitor else self._status

    def declare_lost(self, node_indices: list[int]) -> None:
        """Let the pending recovery go ahead without these nodes. Raises ApiError.

        The declaration ends with the outage, and has no effect on a node that answers.
        """
        if not node_indices or not set(node_indices) <= set(self._peers.other_indices):
            raise InvalidInputError(
                f"node_indices is {node_indices}; expected some of {self._peers.other_indices}"
            )
        if self._member is None:
            raise UnavailableError(self._status)
        if self.has_leader:
            raise ConflictError("etcd has a quorum, so no recovery is waiting")
        logger.warning("nodes declared lost", node_indices=node_indices)
        self._member.lost_nodes |= set(node_indices)

    async def handle_message(self, message: bytes) -> bytes:
        """Answer another node's supervisor."""
        request = msgspec.json.decode(message, type=messages.Request)
        # A caller that gives up must not interrupt a stop or a start.
        return msgspec.json.encode(await asyncio.shield(self._handle_request(request)))

    async def run(self) -> None:
        """Supervise the member until cancelled, and stop it then.

        Raises EtcdBinaryError or MemberDirectoryError at the start.
        """
        binary = await asyncio.to_thread(find_etcd_binary, self._etcd_binary)
        self._status = "The node is waiting for the lock on its etcd directory."
        async with self._directory.acquire_lock() as lock_descriptor:
            member = LocalMember(self._options, self._directory, binary, lock_descriptor)
            self._member = member
            self._status = "The node is contacting the other nodes."
            try:
                async with asyncio.TaskGroup() as group:
                    probe = partial(self._slow_disk.run, self._get_admin(self._peers.node_index))
                    group.create_task(retry_after_resource_errors(probe))
                    await retry_after_resource_errors(partial(self._supervise, member))
            finally:
                self._member = self._monitor = None
                await member.close()
                while self._admins:
                    await self._admins.popitem()[1].close()

    async def _supervise(self, member: LocalMember) -> None:
        recovery = RecoveryCoordinator(self._options.nodes, member, self._peers, self._get_admin)
        monitored_process = None
        while member.divergence is None:
            if member.process is not None and member.process is not monitored_process:
                monitored_process = member.process
                await self._monitor_process(member, monitored_process)
                recovery.reset_timer()
                continue
            try:
                await self._try_to_start(member, recovery)
            except EtcdError as error:
                self._set_status(f"The etcd member waits for a write by the others: {error}.")
            except OSError as error:
                self._set_status(f"The etcd member cannot start: {error}.")
                await asyncio.sleep(1)
            if member.process is monitored_process:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await asyncio.Event().wait()

    async def _monitor_process(self, member: LocalMember, process: EtcdProcess) -> None:
        admin = self._get_admin(self._peers.node_index)
        self._monitor = monitor = MemberMonitor(member, process, admin, self._peers)
        await monitor.run()
        if process is member.process:
            monitor.classify_exit()
        self._set_status(f"The etcd member has stopped: {process.get_exit_cause()}.")
        if monitor.is_verified:
            self._restart_delay_seconds = 0
            self._used_peer_indices.clear()
        if process.has_failed:
            await asyncio.sleep(self._restart_delay_seconds)
            self._restart_delay_seconds = min(
                2 * self._restart_delay_seconds + POLL_INTERVAL_SECONDS, MAX_RESTART_DELAY_SECONDS
            )

    async def _try_to_start(self, member: LocalMember, recovery: RecoveryCoordinator) -> None:
        # A barrier counts only if the member was stopped, at this generation, before it began.
        generation = member.gate.generation
        statuses, peer_index = await self._select_peer(lambda status: status.has_leader)
        member.lost_nodes -= statuses.keys()
        if not member.gate.is_barrier_valid(generation) or member.is_running:
            return
        if peer_index is not None:
            recovery.reset_timer()
            member.end_outage()
            await self._start_with_quorum(member, peer_index, generation)
            return
        status_message = await recovery.recover_if_due(statuses)
        self._set_status(
            f"{status_message[:-1]} (here, {member.corruption_reason})."
            if member.corruption_reason
            else status_message
        )
        self._expire_damage(member)

    def _expire_damage(self, member: LocalMember) -> None:
        """Without a quorum there is no replacement, so periodically clear `corruption_reason`."""
        if member.corruption_reason is None:
            self._damage_retry_time = None
        elif self._damage_retry_time is None:
            self._damage_retry_time = time.monotonic() + DAMAGE_RETRY_SECONDS
        elif time.monotonic() > self._damage_retry_time:
            member.corruption_reason = self._damage_retry_time = None

    async def _start_with_quorum(
        self, member: LocalMember, peer_index: int, generation: int
    ) -> None:
        self._damage_retry_time = None
        admin = self._get_admin(peer_index)
        term = (await admin.commit_barrier()).term
        history = await self._peers.fetch_history(peer_index, term)
        if history is None or not await member.adopt_history(generation, history, term):
            return
        marker = self._directory.read_marker()
        if member.has_usable_log() and marker is not None and not member.needs_replacement:
            for voter in await admin.list_members():
                is_own = voter.node_index == self._peers.node_index and not voter.is_learner
                if is_own and marker.member_id in (None, voter.member_id):
                    min_term = get_restart_term(
                        term, await admin.get_commit_index(), await self._peers.may_have_candidate()
                    )
                    await member.restart_after_barrier(generation, min_term)
                    return
        if not await member.discard_after_barrier(generation):
            return
        if (free_bytes := self._directory.get_free_bytes()) < MIN_FREE_BYTES:
            raise OSError(f"{self._directory.path} has {free_bytes} of {MIN_FREE_BYTES} bytes free")
        self._set_status("The node is joining the etcd cluster as a new member.")
        self._is_replacing = True
        try:
            await Replacement(member, self._peers, generation).run(self._find_serving_peer)
        finally:
            self._is_replacing = False

    async def _find_serving_peer(self) -> EtcdAdmin | None:
        _, peer_index = await self._select_peer(lambda s: s.is_serving and s.has_leader)
        return None if peer_index is None else self._get_admin(peer_index)

    async def _select_peer(
        self, is_suitable: Callable[[SupervisorStatus], bool]
    ) -> tuple[dict[int, SupervisorStatus], int | None]:
        """Return the statuses and a suitable node; without one, the status of all that answer.

        Successive calls take turns, since a node that answers first may still have a slow member.
        """
        statuses = {}
        node_indices = self._peers.voters
        async with self._peers.stream_replies(
            node_indices, StatusRequest(), SupervisorStatus
        ) as replies:
            async for index, status in replies:
                statuses[index] = status
                if is_suitable(status) and index not in self._used_peer_indices:
                    self._used_peer_indices.add(index)
                    return statuses, index
        suitable_indices = [index for index, status in statuses.items() if is_suitable(status)]
        self._used_peer_indices = set(suitable_indices[:1])
        return statuses, next(iter(suitable_indices), None)

    async def _handle_request(self, request: messages.Request) -> object:
        member = self._member
        if member is None:
            return None
        try:
            match request:
                case StatusRequest():
                    return self._get_node_status(member)
                case messages.CandidacyRequest():
                    admin = self._get_admin(self._peers.node_index)
                    return member.is_running and not await admin.has_leader()
                case messages.HistoryRequest():
                    return member.history
                case messages.HashRequest(revision):
                    monitor = self._get_live_monitor()
                    return await monitor.answer_hash_request(revision) if monitor else None
                case messages.JoinRecovery(recovery_id):
                    return None if self.has_leader else await member.join_recovery(recovery_id)
                case messages.ConfirmRecovery():
                    return await member.confirm_recovery(request)
                case messages.StartMember():
                    return await member.start_in_recovery(request)
        except OSError as error:
            self._set_status(f"The etcd member cannot take part in a recovery: {error}.")
            return None

    def _get_node_status(self, member: LocalMember) -> SupervisorStatus:
        return SupervisorStatus(
            has_log=member.has_usable_log(),
            can_bootstrap=self._directory.can_bootstrap(),
            is_running=member.is_running,
            has_leader=self.has_leader,
            is_serving=self.is_serving,
            is_replacing=self._is_replacing,
            is_diverged=self.is_diverged,
            lost_nodes=member.lost_nodes,
            sync_seconds=self._slow_disk.get_sync_seconds(),
            timeline=member.get_timeline(),
        )

    def _get_live_monitor(self) -> MemberMonitor | None:
        monitor = self._monitor
        return None if monitor is None or monitor.process.has_exited else monitor

    def _get_admin(self, node_index: int) -> EtcdAdmin:
        if node_index not in self._admins:
            self._admins[node_index] = EtcdAdmin(self._options.nodes, node_index, self._ssl_context)
        return self._admins[node_index]

    def _set_status(self, status: str) -> None:
        if status != self._status:
            logger.info("etcd status", status=status)
        self._status = status
