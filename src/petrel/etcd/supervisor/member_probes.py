"""The requests behind each Probe. `member_rules.py` decides when they run, and what follows."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress

import psutil

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.supervisor.absence_rules import find_absent_nodes
from petrel.etcd.supervisor.branches import is_branch
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.etcd_process import EtcdProcess
from petrel.etcd.supervisor.key_hashes import KeyHasher
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_events import (
    Confirmation,
    Fault,
    LeaderReport,
    LivenessReport,
    NodeReports,
    Probe,
    ProbeFailure,
    ProbeResult,
    StopReason,
)
from petrel.etcd.supervisor.messages import GET_HISTORY, GET_STATUS, SupervisorPeers
from petrel.etcd.supervisor.outage_rules import plan_exclusion
from petrel.etcd.supervisor.resource_errors import is_resource_error
from petrel.etcd.supervisor.slow_disk import SlowDiskDetector
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.etcd.supervisor.stream_resets import reset_stalled_streams
from petrel.placement.membership import get_fault_tolerance
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import NodeList

MIN_LIVENESS_PROBE_SECONDS = 5.0
STATUS_TIMEOUT_SECONDS = 4.0


class MemberProbes:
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
        self._member = member
        self._client = client
        self._get_admin = get_admin
        self._admin = get_admin(peers.node_index)
        self._peers = peers
        self._disk = disk
        self.hasher = KeyHasher(client, self._admin.peer_port, peers)
        self._timeline = member.get_timeline()
        self._is_receiver = member.copy_role == "receiver"
        self._branch_check: tuple[NodeList, bool] | None = None
        self._checked_node_list: NodeList | None = None
        self._previous_commit_index = 0
        self._recorded_node_list = peers.registry.node_list
        self._exclusion_check_count = 0

    async def run_probe(self, probe: Probe) -> ProbeResult | None:
        requests: dict[Probe, Callable[[], Awaitable[ProbeResult | None]]] = {
            Probe.LEADER: self._check_leader,
            Probe.LIVENESS: self._check_liveness,
            Probe.NODE_STATUSES: self._collect_node_reports,
            Probe.NODE_LIST: self._check_next_node_list,
            Probe.FIRST_COMMIT: self._commit_barrier,
            Probe.FIRST_COMPARISON: self._compare_with_peers,
            Probe.PERIODIC_COMPARISON: self._compare_with_any_peer,
            Probe.TIMELINE_SAMPLE: self._sample_timeline,
            Probe.TIMELINE_CONFIRMATION: lambda: self._compare_timelines(self._peers.other_indices),
            Probe.GENERATION_COUNTER: self._increment_counter,
            Probe.ABSENCE_RECORD: self._renew_absence_record,
            Probe.DEAD_NODES: self._check_dead_nodes,
        }
        try:
            return await requests[probe]()
        except EtcdError as error:
            return ProbeFailure(is_resource_error(error))
        except OSError as error:
            return ProbeFailure(is_resource_error(error), str(error))

    def is_branch(self) -> bool:
        node_list = self._peers.registry.node_list
        if self._branch_check is None or self._branch_check[0] is not node_list:
            self._branch_check = node_list, is_branch(self._member.history, node_list)
        return self._branch_check[1]

    async def reset_streams(self, has_leader: Callable[[], bool]) -> None:
        await reset_stalled_streams(self._peers, lambda i: self._get_admin(i).peer_port, has_leader)

    async def _check_leader(self) -> LeaderReport:
        return LeaderReport(await self._admin.has_leader())

    async def _check_liveness(self) -> LivenessReport:
        """A stalled disk is no silence, since a restart without a quorum would need every node."""
        has_answer, _ = await asyncio.gather(
            self._request_any_answer(), asyncio.sleep(MIN_LIVENESS_PROBE_SECONDS)
        )
        if has_answer is not False:
            return LivenessReport(has_answered=bool(has_answer))
        cpu_seconds, is_silent = 0.0, True
        with suppress(psutil.NoSuchProcess):
            times = psutil.Process(self.process.process_id).cpu_times()
            cpu_seconds = times.user + times.system
        with suppress(OSError):
            is_silent = await self._disk.measure_sync_seconds() < STATUS_TIMEOUT_SECONDS
        return LivenessReport(has_answered=False, is_silent=is_silent, cpu_seconds=cpu_seconds)

    async def _request_any_answer(self) -> bool | None:
        """Return whether either port answers, or None if this node lacks the resources to ask.

        The client port opens only once the member has had a quorum, and the peer port needs DNS.
        """
        with suppress(EtcdError):
            await self._admin.peer_port.read_version()
            return True
        try:
            await self._client.call(
                "maintenance/status", {}, STATUS_TIMEOUT_SECONDS, requires_leader=False
            )
        except EtcdError as error:
            return None if is_resource_error(error) else False
        return True

    async def _collect_node_reports(self) -> NodeReports:
        peers = self._peers
        statuses = await peers.collect_replies(peers.voters, GET_STATUS, Empty())
        others = [status for index, status in statuses.items() if index != peers.node_index]
        return NodeReports(
            reply_count=len(statuses),
            other_follower_count=sum(status.has_leader for status in others),
            quorum_size=get_quorum_size(peers.node_count),
            is_peer_copying=any(status.is_copying for status in others),
        )

    async def _check_next_node_list(self) -> Fault | None:
        """Wait for a node list that has not passed this check."""
        registry = self._peers.registry
        if self._checked_node_list is not None:
            await registry.wait_for_change(self._checked_node_list)
        node_list = registry.node_list
        if self._peers.node_index not in node_list.present_nodes:
            return Fault(StopReason.REMOVED)
        if self.is_branch():
            return Fault(StopReason.BRANCHED, f"node list {node_list.version}")
        if node_list is not registry.first_list:
            stored, _ = await self._admin.read_node_list()
            if stored.version < node_list.version and stored.voters != node_list.voters:
                return Fault(StopReason.OUTDATED_VOTERS, f"node list {stored.version}")
        self._checked_node_list = node_list
        return None

    async def _commit_barrier(self) -> Confirmation | Fault:
        """The write also makes the voter's promotion durable on the node with the highest log."""
        barrier = await self._admin.commit_barrier()
        if self._is_receiver:
            position = await self._admin.get_position()
            if position.leader_id == position.member_id:
                return Fault(StopReason.SELF_ELECTED)
            if not position.leader_id or position.term != barrier.term:
                return Confirmation(False)
        await self._member.record_commit(self.process, barrier.member_id)
        if not self._member.copy_role:
            await self._record_absences()
        return Confirmation(not self.process.has_exited)

    async def _record_absences(self) -> None:
        node_list = self._peers.registry.node_list
        timeline = self._member.history.get(self._timeline[0])
        admissions = await self._admin.read_admissions(timeline.lost_nodes if timeline else ())
        await self._member.record_absences(self.process, node_list.version, admissions)
        self._recorded_node_list = node_list

    async def _renew_absence_record(self) -> None:
        await self._peers.registry.wait_for_change(self._recorded_node_list)
        await self._record_absences()

    async def _check_dead_nodes(self) -> Fault | None:
        peers = self._peers
        earlier_check_count, self._exclusion_check_count = self._exclusion_check_count, 0
        await peers.probe_suspected_nodes()
        if find_absent_nodes([self._member.absences]):
            await self._record_absences()  # Only f + 1 nodes are sure to be told of an admission.
        if peers.find_dead_nodes() <= find_absent_nodes([self._member.absences]):
            return None
        node_list = peers.registry.node_list
        statuses = await peers.collect_replies(node_list.voters, GET_STATUS, Empty())
        if (plan := plan_exclusion(peers.node_index, node_list, statuses)) is None:
            return None
        recovery, check_count = plan
        if earlier_check_count < check_count:
            self._exclusion_check_count = earlier_check_count + 1
            return None
        assert recovery.exclusion is not None
        dead_nodes = sorted(recovery.exclusion.dead_nodes)
        return Fault(StopReason.EXCLUSION, f"nodes {dead_nodes}", recovery)

    async def _compare_with_peers(self) -> Confirmation | Fault | None:
        match_count = get_fault_tolerance(self._peers.node_count)
        return await self.hasher.compare_hashes(self._peers.other_indices, match_count)

    async def _compare_with_any_peer(self) -> Confirmation | Fault | None:
        if not (other_indices := self._peers.other_indices):
            return None
        if not self._member.directory.has_voter_log():
            return Fault(StopReason.DAMAGED, "the etcd files were deleted")
        result = await self.hasher.compare_hashes([random.choice(other_indices)], 1)
        if result == Confirmation(True):
            return result
        return await self.hasher.compare_hashes(other_indices, 1)

    async def _sample_timeline(self) -> Confirmation | Fault:
        node_indices = self._peers.other_indices
        return await self._compare_timelines(random.sample(node_indices, min(1, len(node_indices))))

    async def _compare_timelines(self, node_indices: list[int]) -> Confirmation | Fault:
        """If a newer timeline serves, any f other nodes include one that knows it."""
        missing_count = get_fault_tolerance(self._peers.node_count)
        async with self._peers.stream_replies(node_indices, GET_STATUS, Empty()) as replies:
            async for node_index, status in replies:
                is_newer = status.is_serving and status.timeline > self._timeline
                if is_newer and await self._has_current_history(node_index):
                    return Fault(StopReason.NEWER_TIMELINE, f"reported by node {node_index}")
                missing_count -= status.timeline == self._timeline
                if missing_count <= 0:
                    break
        return Confirmation(missing_count <= 0)

    async def _has_current_history(self, node_index: int) -> bool:
        history = await self._peers.send_request(node_index, GET_HISTORY, Empty())
        return history is not None and not is_branch(history, self._peers.registry.node_list)

    async def _increment_counter(self) -> None:
        counter = self._member.generation_counter
        with suppress(EtcdError):
            position = await self._admin.get_position()
            counter.position = position.term, position.commit_index
            # etcd reports a commit before its own sync, so only the previous one is on the disk.
            self._member.observed_commit_index = self._previous_commit_index
            self._previous_commit_index = position.commit_index
        await asyncio.to_thread(counter.mark_current)
