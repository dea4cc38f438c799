"""The loop that keeps the node's etcd member running."""

import asyncio
import ssl
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

import structlog

from petrel.etcd.client import REQUEST_TIMEOUT_SECONDS, EtcdClient, EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.absence_rules import Admission, find_absent_nodes
from petrel.etcd.supervisor.cluster_marker import check_owner, mark_owner
from petrel.etcd.supervisor.declarations import (
    describe_refusal,
    is_recovery_needed,
    select_current_nodes,
)
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_binary import find_etcd_binary
from petrel.etcd.supervisor.etcd_process import EtcdOptions, EtcdProcess
from petrel.etcd.supervisor.generation_counter import (
    GENERATION_COUNTER_FILE,
    REFERENCE_COUNTER_FILE,
    GenerationCounter,
)
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_directory import MemberDirectory, RecoveryTimeout
from petrel.etcd.supervisor.member_probes import MemberProbes
from petrel.etcd.supervisor.messages import SupervisorStatus
from petrel.etcd.supervisor.monitor import MemberMonitor
from petrel.etcd.supervisor.outage_rules import collect_lost_nodes, get_blocking_reason
from petrel.etcd.supervisor.resource_errors import retry_after_resource_errors
from petrel.etcd.supervisor.slow_disk import SlowDiskDetector
from petrel.etcd.supervisor.starter import MemberStarter
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.etcd.supervisor.voter_changer import VoterChanger
from petrel.protocol.errors import (
    ConflictError,
    InvalidInputError,
    UnavailableError,
)
from petrel.rpc.addresses import PeerCertificates
from petrel.rpc.methods import Empty, Method
from petrel.rpc.node_list import NodeList, NodeRegistry

POLL_INTERVAL_SECONDS = 0.1
DECLARATION_POLL_INTERVAL_SECONDS = 0.5
MAX_RESTART_DELAY_SECONDS = 5.0
WAITING_STATES = (
    MemberState.WAITING_FOR_FIRST_START,
    MemberState.WAITING_FOR_NEWEST_DATA,
    MemberState.WAITING_FOR_QUORUM,
)

logger = structlog.get_logger()


class MemberSupervisor:
    """Runs the local etcd member, and starts it only when that cannot erase a commit.

    `call_peer` must reach the other nodes' `handlers`.
    """

    def __init__(
        self,
        cluster_id: str,
        node_index: int,
        registry: NodeRegistry,
        bind_host: str,
        certificates: PeerCertificates,
        data_directory: Path,
        bootstrap_token_path: Path,
        etcd_binary: str | None,
        call_peer: messages.PeerCall,
        reference_directory: Path | None = None,
        list_serving_nodes: Callable[[], Iterable[int]] = tuple,
        get_round_trip_seconds: Callable[[], Mapping[int, float]] = dict,
    ) -> None:
        async def call_node(index: int, method: Method[Any, Any], request: Any) -> Any:
            if index == node_index:
                return await self.handlers[method](request)
            return await call_peer(index, method, request)

        handlers: dict[Method[Any, Any], Callable[[LocalMember, Any], Awaitable[Any]]] = {
            messages.GET_STATUS: self._describe_member,
            messages.GET_CANDIDACY: self._may_be_candidate,
            messages.GET_HISTORY: lambda member, _: asyncio.sleep(0, member.history),
            messages.GET_HASH: self._answer_hash_request,
            messages.JOIN_RECOVERY: self._join_recovery,
            messages.CONFIRM_RECOVERY: LocalMember.confirm_recovery,
            messages.START_MEMBER: LocalMember.start_in_recovery,
            messages.SYNC_NODE_LIST: self._sync_node_list,
            messages.CALL_BACK: self._call_back,
            messages.SYNC_ADMISSION: self._sync_admission,
        }
        self.handlers: dict[Method[Any, Any], Callable[[Any], Awaitable[Any]]] = {
            method: partial(self._handle_request, handler) for method, handler in handlers.items()
        }
        self.handlers[messages.CALL_ETCD] = self._call_etcd
        self.handlers[messages.CALL_SLOW_ETCD] = partial(
            self._call_etcd, timeout_seconds=messages.SLOW_ETCD_TIMEOUT_SECONDS
        )
        self._options = EtcdOptions(
            cluster_id, node_index, registry, bind_host, certificates, get_round_trip_seconds
        )
        self._directory = MemberDirectory(data_directory / "etcd", bootstrap_token_path)
        # This precedes the peer port, which would pass on another cluster's node list.
        check_owner(self._directory.path, cluster_id, node_index)
        reference_directory = reference_directory or bootstrap_token_path.parent
        self._reference_path = reference_directory / REFERENCE_COUNTER_FILE
        self._etcd_binary = etcd_binary
        self._peers = messages.SupervisorPeers(node_index, registry, call_node, list_serving_nodes)
        self._changer = VoterChanger(self._peers, self._get_admin, lambda: self.is_serving)
        self._slow_disk = SlowDiskDetector(self._directory.path / "probe", self._peers)
        self._ssl_context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
        self._call_peer = call_peer
        self._admins: dict[tuple[int, int], EtcdAdmin] = {}
        self._client: EtcdClient
        self._member: LocalMember | None = None
        self._last_declaration: frozenset[int] = frozenset()
        self._declaration_event = asyncio.Event()
        self._monitor: MemberMonitor | None = None
        self._starter: MemberStarter | None = None
        self._restart_delay_seconds = 0.0
        self._status = MemberStatus(MemberState.LOCATING_BINARY)

    @property
    def is_serving(self) -> bool:
        """Whether the member is a running voter that has caught up and verified its data."""
        monitor = self._get_live_monitor()
        return monitor is not None and monitor.is_serving

    @property
    def has_leader(self) -> bool:
        """Whether the member followed a leader at its last probe."""
        monitor = self._get_live_monitor()
        return monitor is not None and bool(monitor.state.has_leader)

    @property
    def has_slow_disk(self) -> bool:
        """Whether a quorum of other nodes syncs several times faster than this one."""
        return self._slow_disk.is_slow

    def list_process_ids(self) -> list[int]:
        """Return the ID of the member's process, if it runs."""
        monitor = self._get_live_monitor()
        return [] if monitor is None else [monitor.process.process_id]

    async def transfer_leadership(self, node_index: int) -> None:
        """Raises EtcdError unless this member leads."""
        await self._get_admin(self._peers.node_index).transfer_leadership(node_index)

    @property
    def has_failed_disk(self) -> bool:
        return self._describe_disk_failure() is not None

    @property
    def is_diverged(self) -> bool:
        """Whether the member holds commits that the cluster lacks, and waits for an operator."""
        return self._member is not None and self._member.divergence is not None

    @property
    def is_removed(self) -> bool:
        return self._peers.registry.node_list.states[self._peers.node_index] == "removed"

    def find_last_rollback(self) -> str | None:
        """Return the ID of the last recovery that may have lost commits."""
        history = self._member.history if self._member else {}
        numbers = [number for number, timeline in history.items() if timeline.is_rollback]
        return history[max(numbers)].recovery_id if numbers else None

    def list_absent_nodes(self) -> list[int]:
        """Return the nodes that, as far as this one knows, a recovery would not wait for."""
        absent_nodes = find_absent_nodes([self._member.absences] if self._member else [])
        return sorted(absent_nodes & self._peers.voters)

    def list_awaited_nodes(self) -> list[int]:
        """Return the silent nodes for which the stopped member waits."""
        if self.get_status().state not in WAITING_STATES:
            return []
        return sorted(self._peers.find_silent_nodes().difference(self.list_absent_nodes()))

    async def store_recovery_timeout(self, timeout_seconds: float | None, revision: int) -> None:
        """Keep `recovery.timeout_seconds` for the times when etcd is down. Raises OSError."""
        if self._member:
            await self._member.store_recovery_timeout(RecoveryTimeout(timeout_seconds, revision))

    def describe_outage(self) -> str:
        """Say why the member does not serve, without details for operators."""
        if self.is_removed:
            return f"node {self._peers.node_index} was removed from the cluster"
        return "this node has not joined the metadata quorum"

    def get_status(self) -> MemberStatus:
        if self.is_removed:
            return MemberStatus(MemberState.REMOVED, str(self._peers.node_index))
        if self._member and self._member.divergence is not None:
            return MemberStatus(MemberState.DIVERGED, self._member.divergence)
        if cause := self._describe_disk_failure():
            return MemberStatus(MemberState.DISK_FAILED, cause)
        monitor = self._get_live_monitor()
        return monitor.get_status() if monitor else self._status

    async def confirm_data(self) -> None:
        """Return if f other members confirm the keys; raise EtcdError.

        If a quorum contradicts them, the member is stopped and replaced.
        """
        if (monitor := self._get_live_monitor()) and await monitor.compare_data():
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise EtcdError("the other members did not confirm the keys")

    async def declare_lost(self, node_indices: list[int]) -> None:
        """Let the pending recovery go ahead without these nodes. Raises ApiError.

        After an error, none of `node_indices` is recorded, unless the error says so. The
        declaration ends with the outage. It can be repeated, also after its recovery.
        """
        node_list, declared_nodes = self._peers.registry.node_list, set(node_indices)
        # Any peer may act on a recorded declaration at once, so every check comes first.
        statuses = await self._peers.collect_replies(node_list.voters, messages.GET_STATUS, Empty())
        is_needed = is_recovery_needed(node_list.voters, self._peers.node_index, statuses)
        refusal = describe_refusal(declared_nodes, statuses)
        is_repeated = bool(declared_nodes) and declared_nodes <= self._last_declaration
        if is_repeated and (not is_needed or (refusal and self.has_leader)):
            return
        member = self._validate_declaration(node_indices)
        if not is_needed:
            raise ConflictError("etcd has a quorum, so no recovery is waiting")
        member.lost_nodes -= select_current_nodes(statuses)
        lost_nodes = collect_lost_nodes(statuses) | declared_nodes
        reason = get_blocking_reason(node_list, statuses, lost_nodes)
        if reason and reason.state is MemberState.WAITING_FOR_FIRST_START:
            raise ConflictError(f"a declaration has no effect. {reason.format_message()}")
        if refusal:
            raise ConflictError(f"the declaration has no effect, because {refusal}")
        logger.warning("nodes declared lost", node_indices=node_indices)
        member.record_declaration(declared_nodes)
        self._last_declaration = frozenset(member.lost_nodes)
        self._declaration_event.set()
        if reason:
            raise ConflictError(
                f"the declaration is recorded, but not enough. {reason.format_message()}"
            )

    async def run(self) -> None:
        """Supervise the member until cancelled, and stop it then.

        Returns only if the log is a branch: the node must then restart without its data.
        Raises EtcdBinaryError or MemberDirectoryError at the start.
        """
        binary = await asyncio.to_thread(find_etcd_binary, self._etcd_binary)
        self._status = MemberStatus(MemberState.WAITING_FOR_LOCK)
        async with self._directory.acquire_lock() as lock_descriptor:
            await asyncio.to_thread(
                mark_owner,
                self._directory.path,
                self._options.cluster_id,
                self._peers.node_index,
            )
            await asyncio.to_thread(self._directory.reserve_space)
            await self._peers.registry.reserve_space()
            history = self._directory.read_history()
            counter = GenerationCounter(
                self._directory.path / GENERATION_COUNTER_FILE, self._reference_path, history
            )
            member = LocalMember(self._options, self._directory, counter, binary, lock_descriptor)
            address = self._peers.registry.node_list.addresses[self._peers.node_index]
            self._client = EtcdClient(address.etcd_client_url, self._ssl_context)
            self._member = member
            self._status = MemberStatus(MemberState.CONTACTING_PEERS)
            try:
                async with asyncio.TaskGroup() as group:
                    probe = partial(self._slow_disk.run, self._get_admin(self._peers.node_index))
                    loops = probe, partial(self._expire_declarations, member)
                    helpers = *map(retry_after_resource_errors, loops), self._changer.run()
                    tasks = list(map(group.create_task, helpers))
                    await retry_after_resource_errors(partial(self._supervise, member))
                    for task in tasks:
                        task.cancel()
            finally:
                self._member = self._monitor = None
                await member.close()
                await self._client.close()
                while self._admins:
                    await self._admins.popitem()[1].peer_port.close()

    async def _supervise(self, member: LocalMember) -> None:
        self._starter = starter = MemberStarter(
            member, self._peers, self._get_admin, self._set_status
        )
        monitored_process = None
        while not member.is_excluded and not self.is_removed:
            if member.process is not None and member.process is not monitored_process:
                monitored_process = member.process
                starter.record_exit(await self._monitor_process(member, monitored_process))
                if self._monitor and (fault := self._monitor.fault) and fault.recovery:
                    await starter.exclude_dead_nodes(fault.recovery)
                continue
            try:
                await starter.try_to_start()
            except EtcdError as error:
                self._set_status(MemberStatus(MemberState.WAITING_FOR_BARRIER, str(error)))
            except OSError as error:
                self._set_status(MemberStatus(MemberState.CANNOT_START, str(error)))
                await asyncio.sleep(1)
            if member.process is monitored_process:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if self.is_removed:
            await member.close()
            self._set_status(self.get_status())
        if not member.has_branch:
            await asyncio.Event().wait()

    async def _monitor_process(self, member: LocalMember, process: EtcdProcess) -> bool:
        """Return, once the process has ended, whether it had verified its data."""
        probes = MemberProbes(
            member, process, self._client, self._get_admin, self._peers, self._slow_disk
        )
        self._monitor = monitor = MemberMonitor(member, probes)
        await monitor.run()
        # A member that fails twice in a row fails before it serves, and is then replaced.
        has_failed_to_start = process is member.process and not monitor.state.is_verified
        if has_failed_to_start and process.has_reported_damage():
            member.record_damage(f"etcd failed to start: {process.get_exit_cause()}")
        self._set_status(MemberStatus(MemberState.STOPPED, process.get_exit_cause()))
        if monitor.state.is_verified:
            self._restart_delay_seconds = 0
        if process.has_failed:
            await asyncio.sleep(self._restart_delay_seconds)
            self._restart_delay_seconds = min(
                2 * self._restart_delay_seconds + POLL_INTERVAL_SECONDS, MAX_RESTART_DELAY_SECONDS
            )
        return monitor.state.is_verified

    async def _handle_request(
        self, handler: Callable[[LocalMember, Any], Awaitable[Any]], request: Any
    ) -> Any:
        """A handler declines by returning None."""

        async def call_handler(member: LocalMember) -> Any:
            try:
                return await handler(member, request)
            except OSError as error:
                self._set_status(MemberStatus(MemberState.CANNOT_RECOVER, str(error)))
                return None

        # A caller that gives up must not interrupt a stop or a start.
        reply = await asyncio.shield(call_handler(self._member)) if self._member else None
        if reply is None:
            raise UnavailableError(f"declined: {self.get_status().format_message()}")
        return reply

    async def _call_etcd(
        self, call: messages.EtcdCall, timeout_seconds: float = REQUEST_TIMEOUT_SECONDS
    ) -> dict[str, Any]:
        if self._member is None:
            raise EtcdError(self._status.format_message())
        return await self._client.call(call.method, call.request, timeout_seconds)

    async def _may_be_candidate(self, member: LocalMember, _: Empty) -> bool:
        return member.is_running and not await self._get_admin(self._peers.node_index).has_leader()

    async def _answer_hash_request(self, _: LocalMember, revision: int) -> messages.KeyHash | None:
        monitor = self._get_live_monitor()
        return await monitor.answer_hash_request(revision) if monitor else None

    async def _join_recovery(
        self, member: LocalMember, request: messages.JoinRecovery
    ) -> messages.RecoveryReport | None:
        dead_nodes = self._peers.find_dead_nodes()
        if exclusion := request.exclusion:
            own_versions = member.get_timeline(), self._peers.registry.node_list.version
            if own_versions != (exclusion.timeline, exclusion.node_list_version):
                return None
            dead_nodes |= exclusion.dead_nodes
        elif self.has_leader:
            return None
        return await member.join_recovery(request.recovery_id, dead_nodes)

    async def _call_back(self, _: LocalMember, node_index: int) -> bool | None:
        status = await self._peers.send_request(node_index, messages.GET_STATUS, Empty())
        return status is not None or None

    async def _sync_admission(self, member: LocalMember, admission: Admission) -> bool | None:
        return (self.is_serving and await member.store_admission(admission)) or None

    async def _sync_node_list(self, _: LocalMember, node_list: NodeList) -> bool:
        await self._peers.registry.adopt_list(node_list)
        return self.is_serving

    async def _describe_member(self, member: LocalMember, _: Empty) -> SupervisorStatus | None:
        # A recovery that counted on this node's report would stop the other members in vain.
        if self._describe_disk_failure():
            return None
        has_committed = (monitor := self._get_live_monitor()) and monitor.state.has_committed
        has_usable_log = member.has_usable_log()
        dead_nodes = (
            self._peers.find_dead_nodes() if member.is_witness and has_usable_log else set()
        )
        return SupervisorStatus(
            has_log=has_usable_log or self._directory.may_start_blank(),
            can_bootstrap=self._directory.can_bootstrap(),
            is_running=member.is_running,
            has_leader=self.has_leader,
            is_serving=self.is_serving,
            is_replacing=self._changer.is_active
            or bool(self._starter and self._starter.is_replacing),
            is_copying=bool(member.copy_role and member.is_running and not has_committed),
            is_diverged=self.is_diverged,
            lost_nodes=set(member.lost_nodes),
            sync_seconds=self._slow_disk.get_sync_seconds(),
            timeline=member.get_timeline(),
            refusal=member.refusal,
            is_outdated=member.has_outdated_log(),
            failed_start_count=0 if member.is_running else member.failed_start_count,
            absences=member.absences if has_usable_log else member.absences.withdraw_exclusions(),
            dead_nodes=dead_nodes,
            can_restart=has_usable_log and self._directory.has_space_to_start(),
            recovery_timeout_seconds=member.recovery_timeout.seconds,
            settings_revision=member.recovery_timeout.revision,
            node_list_version=self._peers.registry.node_list.version,
            is_coordinating=member.is_coordinating,
            silent_nodes=self._peers.find_silent_nodes(),
        )

    def _validate_declaration(self, node_indices: list[int]) -> LocalMember:
        """Return the member that would record the declaration. Raises ApiError."""
        if cause := self._describe_disk_failure():
            raise ConflictError(f"this node's disk has failed ({cause}); run this on another node")
        member = self._member
        is_intact = member is None or (member.has_usable_log() and not member.has_outdated_log())
        candidates = self._peers.other_indices if is_intact else sorted(self._peers.voters)
        if not node_indices or not set(node_indices) <= {*candidates, *self._last_declaration}:
            raise InvalidInputError(
                f"node_indices is {node_indices}; expected some of {candidates}"
            )
        if member is None:
            raise UnavailableError(self._status.format_message())
        if self._peers.node_index not in self._peers.voters:
            raise ConflictError("this node takes no part in a recovery; run this on another node")
        return member

    async def _expire_declarations(self, member: LocalMember) -> None:
        """End each declaration with its outage, also if this member does not start again."""
        peers = self._peers
        while await self._declaration_event.wait():
            self._declaration_event.clear()
            while lost_nodes := set(member.lost_nodes):
                statuses = await peers.collect_replies(peers.voters, messages.GET_STATUS, Empty())
                is_serving = any(each.is_serving and each.has_leader for each in statuses.values())
                if is_serving and not is_recovery_needed(peers.voters, peers.node_index, statuses):
                    member.lost_nodes -= lost_nodes
                await asyncio.sleep(DECLARATION_POLL_INTERVAL_SECONDS)

    def _describe_disk_failure(self) -> str | None:
        read_error = self._member.read_error if self._member else None
        return self._slow_disk.describe_failure() or read_error

    def _get_live_monitor(self) -> MemberMonitor | None:
        monitor = self._monitor
        return None if monitor is None or monitor.process.has_exited else monitor

    def _get_admin(
        self, node_index: int, method: Method[Any, Any] = messages.CALL_ETCD
    ) -> EtcdAdmin:
        if (key := (node_index, method.id)) not in self._admins:
            is_own = node_index == self._peers.node_index
            client = (
                self._client
                if is_own
                else messages.RemoteMember(self._call_peer, node_index, method)
            )
            self._admins[key] = EtcdAdmin(
                self._peers.registry, node_index, self._ssl_context, client
            )
        return self._admins[key]

    def _set_status(self, status: MemberStatus) -> None:
        if status != self._status:
            logger.info("etcd status", state=status.state.name, status=status.format_message())
        self._status = status
