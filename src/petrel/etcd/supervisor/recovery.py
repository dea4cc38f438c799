"""Starting a cluster that has no quorum: the first start, and every later recovery."""

import asyncio
import secrets
import time
from collections.abc import Callable
from contextlib import suppress

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.cluster_ids import draw_cluster_id
from petrel.etcd.supervisor.declarations import select_current_nodes
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.messages import (
    ConfirmRecovery,
    RecoveryReport,
    StartMember,
    SupervisorPeers,
    SupervisorStatus,
)
from petrel.etcd.supervisor.rollback_rules import has_quorum_without, may_be_rollback
from petrel.etcd.supervisor.start_rules import (
    LogState,
    RecoveryPlan,
    get_quorum_size,
    list_unreachable_nodes,
    plan_recovery,
    rank_logs,
)
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.etcd.supervisor.timelines import (
    Timeline,
    get_timeline_number,
    select_history,
)
from petrel.rpc.node_list import NodeList

GRACE_PERIOD_SECONDS = 10.0
RETRY_DELAY_SECONDS = 2.0
MAX_BACKOFF_FACTOR = 8
FIRST_MEMBER_POLL_COUNT = 100
REPLAY_POLL_COUNT = 20
REPLAY_POLL_SECONDS = 0.5
NODE_LIST_DELAY_SECONDS = 1.0
"""Lets nodes that an old disk does not know reach it with their node list, before it recovers."""

logger = structlog.get_logger()


def collect_lost_nodes(statuses: dict[int, SupervisorStatus]) -> set[int]:
    return set[int]().union(*(status.lost_nodes for status in statuses.values()))


def get_blocking_reason(
    node_list: NodeList, statuses: dict[int, SupervisorStatus], lost_nodes: set[int]
) -> MemberStatus | None:
    """Return why a recovery would fail, so that no member is stopped for it."""
    voters = node_list.voters
    unreachable_nodes = list_unreachable_nodes(voters, statuses.keys(), lost_nodes)
    if all(status.can_bootstrap for status in statuses.values()):
        if missing_nodes := list_unreachable_nodes(voters, statuses.keys(), set()):
            return MemberStatus(MemberState.WAITING_FOR_FIRST_START, str(missing_nodes))
        return None
    log_count = sum(status.has_log for status in statuses.values())
    empty_nodes = sorted(i for i, s in statuses.items() if not s.has_log and not s.is_diverged)
    # A node whose disk is declared lost adds its vote, without a log.
    vote_count = log_count + len(lost_nodes.intersection(empty_nodes)) if log_count else 0
    quorum_size = get_quorum_size(len(voters))
    if vote_count >= quorum_size and not unreachable_nodes:
        current_nodes = select_current_nodes(statuses)
        undeclared_nodes = {i for i, s in statuses.items() if s.is_outdated} - lost_nodes
        # Without a declaration, only the logs show whether a current one covers the copies.
        is_rollback = lost_nodes - current_nodes and has_quorum_without(node_list, current_nodes)
        if undeclared_nodes and (is_rollback or not current_nodes):
            return _describe_outdated_nodes(undeclared_nodes)
        return None
    if vote_count >= quorum_size:
        return MemberStatus(MemberState.WAITING_FOR_NEWEST_DATA, str(unreachable_nodes))
    unusable_nodes = sorted(index for index, status in statuses.items() if not status.has_log)
    causes = {"do not answer": unreachable_nodes, "have no usable data": unusable_nodes}
    details = " and ".join(f"nodes {nodes} {cause}" for cause, nodes in causes.items() if nodes)
    if log_count == 0 and not unreachable_nodes:
        details += "; mount the volumes, or see 'The first start' in docs/operations.md"
    elif log_count:
        details = (
            f"{details or 'the others are declared lost'}. If their data is gone for good, start "
            "them with empty disks, and run `petrel node declare-lost` for them"
        )
    return MemberStatus(
        MemberState.WAITING_FOR_QUORUM,
        f"{log_count} of the required {quorum_size} nodes have etcd data; {details}",
    )


def _describe_outdated_nodes(node_indices: set[int]) -> MemberStatus:
    return MemberStatus(MemberState.WAITING_FOR_CURRENT_DATA, str(sorted(node_indices)))


def share_commit_index(
    reports: dict[int, RecoveryReport], pending_node: int | None
) -> dict[int, int]:
    """Return the pending node's commit index for the other nodes with the highest log.

    etcd does not sync that index. A member that has applied its own removal exits at its start, so
    a leader that has forgotten the commit would wait for its vote for ever.
    """
    logs = {i: report.log for i, report in reports.items() if report.log and i != pending_node}
    if pending_node not in reports or not logs:
        return {}
    highest_log = max(logs.values())
    commit_index = min(reports[pending_node].commit_index, highest_log.last_index)
    return {index: commit_index for index, log in logs.items() if log == highest_log}


class RecoveryCoordinator:
    """Any stopped node may coordinate. Timers only keep recoveries rare and apart."""

    def __init__(
        self, member: LocalMember, peers: SupervisorPeers, get_admin: Callable[[int], EtcdAdmin]
    ) -> None:
        self._created_at = time.monotonic()
        self._member = member
        self._peers = peers
        self._get_admin = get_admin
        self._possible_since: float | None = None

    def reset_timer(self) -> None:
        self._possible_since = None

    async def recover_if_due(
        self, node_list: NodeList, statuses: dict[int, SupervisorStatus]
    ) -> MemberStatus:
        """`statuses` are of the voters of `node_list`, include this node and show no leader."""
        voters = node_list.voters
        lost_nodes = collect_lost_nodes(statuses)
        if blocking_reason := get_blocking_reason(node_list, statuses, lost_nodes):
            self.reset_timer()
            return blocking_reason
        now = time.monotonic()
        is_first_start = all(status.can_bootstrap for status in statuses.values())
        if not is_first_start and now < self._created_at + NODE_LIST_DELAY_SECONDS:
            return MemberStatus(MemberState.CONTACTING_PEERS)
        if self._possible_since is None:
            self._possible_since = now
        backoff_factor = min(2 ** max(0, self._member.recovery_count - 1), MAX_BACKOFF_FACTOR)
        waited_seconds = now - max(self._possible_since, self._member.last_report_time)
        is_grace_over = waited_seconds > GRACE_PERIOD_SECONDS * backoff_factor
        running_count = sum(status.is_running and status.has_log for status in statuses.values())
        if not is_grace_over and running_count >= get_quorum_size(len(voters)):
            return MemberStatus(MemberState.WAITING_FOR_ELECTION)
        # The stopped node with the lowest index goes first. It may reach fewer nodes than this one.
        coordinators = [i for i, s in statuses.items() if not s.is_running and not s.is_diverged]
        rank = sum(index < self._peers.node_index for index in coordinators)
        is_first = rank == 0 or waited_seconds > (1 + rank) * GRACE_PERIOD_SECONDS * backoff_factor
        if is_first and now > self._member.last_report_time + RETRY_DELAY_SECONDS * backoff_factor:
            lost_nodes -= {index for index, status in statuses.items() if status.is_diverged}
            await self._recover(node_list, list(statuses), lost_nodes)
        refusals = (status.refusal for status in statuses.values() if status.refusal)
        return next(refusals, MemberStatus(MemberState.COMPARING_LOGS))

    async def _recover(
        self, node_list: NodeList, node_indices: list[int], lost_nodes: set[int]
    ) -> None:
        recovery_id = secrets.token_hex(16)
        peers, voters, pending_node = self._peers, node_list.voters, node_list.pending_node
        reports = await peers.collect_replies(node_indices, messages.JOIN_RECOVERY, recovery_id)
        if len(reports) < len(node_indices):
            return
        logs = select_current_logs(
            {index: reports[index].log for index in sorted(reports)},
            {index: report.history for index, report in reports.items()},
            node_list,
        )
        if logs is None:
            self._member.refusal = MemberStatus(
                MemberState.WAITING_FOR_CHANGED_LOG, str(sorted(voters))
            )
            return
        outdated_nodes = {index for index, report in reports.items() if report.is_outdated}
        is_rollback = may_be_rollback(node_list, reports, lost_nodes)
        if is_rollback and (undeclared_nodes := outdated_nodes - lost_nodes):
            self._member.refusal = _describe_outdated_nodes(undeclared_nodes)
            return
        if any(logs.values()):
            logs |= {i: BLANK_LOG for i in lost_nodes & logs.keys() if logs[i] is None}
        ranking = [index for index in rank_logs(logs) if logs[index] != BLANK_LOG]
        base = (logs[ranking[0]] if ranking else None) or LogState(0, 0, 0)
        history = select_history((reports[i].history for i in ranking), base.last_term) or {}
        confirmation = ConfirmRecovery(recovery_id, history, base.last_term, node_list.version)
        is_first_start = {i for i in reports if reports[i].can_bootstrap} == voters
        failure_counts = {index: report.failed_start_count for index, report in reports.items()}
        plan = (
            plan_recovery(voters, logs, lost_nodes, pending_node, failure_counts, recovery_id)
            if ranking
            else None
        )
        cluster_id = draw_cluster_id(reports[ranking[0]].cluster_id, recovery_id) if plan else None
        if plan is None and is_first_start:
            term = max(log.current_term if log else 0 for log in logs.values()) + 1
            plan = RecoveryPlan(tuple(logs), term)
        if plan is None:
            return
        if number := get_timeline_number(plan.term):
            unreachable_nodes = tuple(list_unreachable_nodes(voters, reports.keys(), set()))
            timeline = Timeline(
                recovery_id, base.last_term, base.last_index, unreachable_nodes, is_rollback
            )
            history = history | {number: timeline}
        confirmations = await peers.collect_replies(
            reports, messages.CONFIRM_RECOVERY, confirmation
        )
        if sum(confirmations.values()) < len(reports):
            return
        logger.info("etcd recovery", logs=list(logs.items()), starting_nodes=plan.node_indices)
        commit_indices = share_commit_index({i: reports[i] for i in ranking}, pending_node)
        requests = {
            i: StartMember(
                recovery_id, logs[i], plan.term, history, commit_indices.get(i, 0), cluster_id
            )
            for i in plan.node_indices
        }
        if is_first_start:
            await self._start_first_member(node_list, requests)
        blank_requests = {i: r for i, r in requests.items() if r.log == BLANK_LOG}
        await self._start_members({i: r for i, r in requests.items() if i not in blank_requests})
        if blank_requests:
            voter_ids = await self._read_voter_ids(next(i for i in ranking if i in requests))
            for index, request in blank_requests.items():
                request.member_id = voter_ids.get(node_list.addresses[index].etcd_peer_url)
            await self._start_members({i: r for i, r in blank_requests.items() if r.member_id})

    async def _start_members(self, requests: dict[int, StartMember]) -> None:
        send = self._peers.send_request
        await asyncio.gather(*(send(i, messages.START_MEMBER, r) for i, r in requests.items()))

    async def _start_first_member(
        self, node_list: NodeList, requests: dict[int, StartMember]
    ) -> None:
        """Start the founder with the first URL, remove its request, and wait for its peer port.

        A founding member asks its peers, in URL order, until one answers, and loses a second on
        each that is also starting. With 27 nodes that would take 27 seconds.
        """
        index = min(requests, key=lambda i: node_list.addresses[i].etcd_peer_url)
        await self._start_members({index: requests.pop(index)})
        for _ in range(FIRST_MEMBER_POLL_COUNT):
            with suppress(EtcdError):
                await self._get_admin(index).peer_port.read_version()
                return
            await asyncio.sleep(0.02)

    async def _read_voter_ids(self, node_index: int) -> dict[str, int]:
        """Wait until the started member has replayed its log. A wrong ID costs another recovery."""
        previous_ids: dict[str, int] = {}
        for _ in range(REPLAY_POLL_COUNT):
            await asyncio.sleep(REPLAY_POLL_SECONDS)
            with suppress(EtcdError):
                voter_ids = await self._get_admin(node_index).peer_port.read_voter_ids()
                if voter_ids and voter_ids == previous_ids:
                    break
                previous_ids = voter_ids
        return previous_ids
