"""Starting a stopped member: beside a quorum, as a replacement, or through a recovery."""

import time
from collections.abc import Callable
from dataclasses import replace

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.admissions import request_admission
from petrel.etcd.supervisor.branches import is_branch
from petrel.etcd.supervisor.declarations import select_current_nodes
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.member_directory import MIN_FREE_BYTES
from petrel.etcd.supervisor.messages import SupervisorStatus
from petrel.etcd.supervisor.outage_rules import (
    OutageEvent,
    OutageState,
    Recover,
    advance_outage,
    describe_recovery,
)
from petrel.etcd.supervisor.recovery import RecoveryCoordinator
from petrel.etcd.supervisor.replacement import Replacement
from petrel.etcd.supervisor.start_rules import get_restart_term
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.etcd.supervisor.timelines import History, get_timeline_number
from petrel.rpc.methods import Empty

DAMAGE_RETRY_SECONDS = 30.0
MAX_FAST_BARRIER_COUNT = 2


class MemberStarter:
    def __init__(
        self,
        member: LocalMember,
        peers: messages.SupervisorPeers,
        get_admin: Callable[..., EtcdAdmin],
        set_status: Callable[[MemberStatus], None],
    ) -> None:
        self.is_replacing = False
        self._member = member
        self._peers = peers
        self._get_admin = get_admin
        self._set_status = set_status
        self._recovery = RecoveryCoordinator(member, peers, get_admin)
        self._outage = OutageState(time.monotonic())
        self._used_peer_indices: set[int] = set()
        self._damage_retry_time: float | None = None
        self._barrier_count = 0

    def record_exit(self, was_verified: bool) -> None:
        self._outage = OutageState(self._outage.created_at)
        if was_verified:
            self._used_peer_indices.clear()
            self._barrier_count = 0

    async def try_to_start(self) -> None:
        """Raises EtcdError or OSError; it can then be repeated."""
        member = self._member
        await member.check_log()
        # A barrier counts only if the member was stopped, at this generation, before it began.
        generation, node_list = member.gate.generation, self._peers.registry.node_list
        statuses, peer_index = await self._select_peer(lambda status: status.has_leader)
        member.lost_nodes -= select_current_nodes(statuses)
        if not member.gate.is_barrier_valid(generation) or member.is_running:
            return
        if peer_index is not None:
            self._outage = OutageState(self._outage.created_at)
            await self._start_with_quorum(member, peer_index, generation)
            return
        if node_list is not self._peers.registry.node_list:
            return
        if self._peers.node_index not in statuses:
            self._set_status(MemberStatus(MemberState.CONTACTING_PEERS))
            return
        event = OutageEvent(
            time.monotonic(),
            self._peers.node_index,
            node_list,
            statuses,
            member.recovery_count,
            member.last_report_time,
        )
        self._outage, action = advance_outage(self._outage, event)
        if isinstance(action, Recover):
            await self._recovery.run_recovery(node_list, action)
            action = describe_recovery(statuses)
        self._set_status(replace(action, corruption_reason=member.corruption_reason))
        self._expire_damage(member)

    async def exclude_dead_nodes(self, action: Recover) -> None:
        """Restart the members through a recovery, although they have a leader."""
        await self._recovery.run_recovery(self._peers.registry.node_list, action)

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
        # Without this member, the quorum may need a slow disk.
        self._barrier_count += 1
        is_slow = self._barrier_count > MAX_FAST_BARRIER_COUNT
        method = messages.CALL_SLOW_ETCD if is_slow else messages.CALL_ETCD
        admin = self._get_admin(peer_index, method)
        _, term, cluster_id = await admin.commit_barrier()
        member.end_outage()
        registry = self._peers.registry
        stored_list, _ = await admin.read_node_list()
        await registry.adopt_list(stored_list)
        if len(stored_list.states) < len(registry.node_list.states):
            raise EtcdError(f"node {peer_index} has data from before a node was added")
        if (pending_node := registry.node_list.pending_node) is not None:
            self._set_status(MemberStatus(MemberState.WAITING_FOR_CHANGE, str(pending_node)))
            return
        if self._peers.node_index not in registry.node_list.present_nodes:
            return
        history = await self._peers.fetch_history(peer_index, term)
        if history is not None and is_branch(history, registry.node_list):
            raise EtcdError(f"node {peer_index} has data from before a change of the nodes")
        if history is None or not await member.adopt_history(generation, history, term):
            return
        if await member.needs_admission():
            await request_admission(admin, self._peers, get_timeline_number(term))
        marker = member.directory.read_marker()
        if member.has_usable_log() and marker is not None and not member.needs_replacement:
            for voter in await admin.list_members():
                is_own = voter.node_index == self._peers.node_index and not voter.is_learner
                if is_own and marker.member_id in (None, voter.member_id):
                    min_term = await self._find_restart_term(admin, history, term)
                    await member.restart_after_barrier(generation, min_term, cluster_id)
                    return
        if not await member.discard_after_barrier(generation):
            return
        if (free_bytes := member.directory.get_free_bytes()) < MIN_FREE_BYTES:
            raise OSError(
                f"{member.directory.path} has {free_bytes} of {MIN_FREE_BYTES} bytes free"
            )
        self._set_status(MemberStatus(MemberState.JOINING))
        self.is_replacing = True
        try:
            own_admin = self._get_admin(self._peers.node_index)
            replacement = Replacement(member, self._peers, own_admin, generation, cluster_id)
            await replacement.run(self._find_serving_peer)
        finally:
            self.is_replacing = False

    async def _find_restart_term(self, admin: EtcdAdmin, history: History, term: int) -> int:
        """A node without an admission has never run in the timeline, and so holds no vote."""
        number, commit_index = get_timeline_number(term), await admin.get_commit_index()
        admissions = await admin.read_admissions(history[number].lost_nodes if number else ())
        absent_nodes = {each.node_index for each in admissions if each.timeline_number < number}
        may_have_candidate = await self._peers.may_have_candidate(absent_nodes)
        return get_restart_term(term, commit_index, may_have_candidate)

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
            node_indices, messages.GET_STATUS, Empty()
        ) as replies:
            async for index, status in replies:
                statuses[index] = status
                if is_suitable(status) and index not in self._used_peer_indices:
                    self._used_peer_indices.add(index)
                    return statuses, index
        suitable_indices = [index for index, status in statuses.items() if is_suitable(status)]
        self._used_peer_indices = set(suitable_indices[:1])
        return statuses, next(iter(suitable_indices), None)
