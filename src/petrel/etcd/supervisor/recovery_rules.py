"""The pure decision of a recovery: from the stopped members' reports to the requests to them."""

from typing import NamedTuple

from petrel.etcd.supervisor.absence_rules import Admission, find_absent_nodes, find_dead_nodes
from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.cluster_ids import draw_cluster_id
from petrel.etcd.supervisor.messages import ConfirmRecovery, RecoveryReport, StartMember
from petrel.etcd.supervisor.outage_rules import describe_outdated_nodes
from petrel.etcd.supervisor.rollback_rules import may_be_rollback
from petrel.etcd.supervisor.start_rules import (
    LogState,
    RecoveryPlan,
    list_unreachable_nodes,
    needs_pending_log,
    plan_recovery,
    plan_witness_recovery,
    rank_logs,
)
from petrel.etcd.supervisor.states import MemberState, MemberStatus
from petrel.etcd.supervisor.timelines import (
    Timeline,
    get_timeline_number,
    select_history,
    was_left_out,
)
from petrel.rpc.node_list import NodeList


class RecoveryDecision(NamedTuple):
    """Every reporter must accept `confirmation` before any node gets its entry of `starts`."""

    confirmation: ConfirmRecovery
    starts: dict[int, StartMember]
    is_first_start: bool


def decide_recovery(
    recovery_id: str, node_list: NodeList, reports: dict[int, RecoveryReport], lost_nodes: set[int]
) -> RecoveryDecision | MemberStatus | None:
    """Return the requests, or else the refusal, if the nodes' statuses cannot show its cause."""
    voters, pending_node = node_list.voters, node_list.pending_node
    logs = select_current_logs(
        {index: reports[index].log for index in sorted(reports)},
        {index: report.history for index, report in reports.items()},
        node_list,
    )
    if logs is None:
        return MemberStatus(MemberState.WAITING_FOR_CHANGED_LOG, str(sorted(voters)))
    outdated_nodes = {index for index, report in reports.items() if report.is_outdated}
    is_rollback = may_be_rollback(node_list, reports, lost_nodes)
    if is_rollback and (undeclared_nodes := outdated_nodes - lost_nodes):
        return describe_outdated_nodes(undeclared_nodes)
    if any(logs.values()):
        logs |= {i: BLANK_LOG for i in lost_nodes & logs.keys() if logs[i] is None}
    ranking = [index for index in rank_logs(logs) if logs[index] != BLANK_LOG]
    base = (logs[ranking[0]] if ranking else None) or LogState(0, 0, 0)
    history = select_history((reports[i].history for i in ranking), base.last_term) or {}
    returning_nodes = {
        i for i, log in logs.items() if was_left_out(i, (log or BLANK_LOG).last_term, history)
    }
    records = [
        report.absences if index in ranking else report.absences.withdraw_exclusions()
        for index, report in reports.items()
    ]
    witnesses = {i for i in ranking if reports[i].dead_nodes and i not in returning_nodes}
    dead_nodes = find_dead_nodes(len(voters), (reports[i].dead_nodes for i in witnesses))
    omitted_nodes = lost_nodes | find_absent_nodes(records, node_list.version) | dead_nodes
    unneeded_nodes = voters if dead_nodes else omitted_nodes
    if unreachable_nodes := list_unreachable_nodes(voters, reports.keys(), unneeded_nodes):
        return MemberStatus(MemberState.WAITING_FOR_NEWEST_DATA, str(unreachable_nodes))
    if not dead_nodes and pending_node not in lost_nodes and needs_pending_log(node_list, logs):
        return MemberStatus(MemberState.WAITING_FOR_PENDING_NODE, str(pending_node))
    is_first_start = {i for i in reports if reports[i].can_bootstrap} == voters
    failure_counts = {index: report.failed_start_count for index, report in reports.items()}
    plan = plan_witness_recovery(witnesses, logs, failure_counts) if dead_nodes else None
    if plan is None and ranking:
        learners = {index for index in ranking if reports[index].may_be_learner}
        plan = plan_recovery(
            voters, logs, unneeded_nodes, pending_node, failure_counts, recovery_id, learners
        )
    cluster_id = draw_cluster_id(reports[ranking[0]].cluster_id, recovery_id) if plan else None
    if plan is None and is_first_start:
        term = max(log.current_term if log else 0 for log in logs.values()) + 1
        plan = RecoveryPlan(tuple(logs), term)
    if plan is None:
        return None
    number = get_timeline_number(plan.term)
    admissions = [Admission(i, number) for i in plan.node_indices if i in returning_nodes]
    confirmation = ConfirmRecovery(
        recovery_id, history, base.last_term, node_list.version, admissions
    )
    if number:
        silent_nodes = tuple(sorted((voters - reports.keys()) & omitted_nodes))
        timeline = Timeline(recovery_id, base.last_term, base.last_index, silent_nodes, is_rollback)
        history = history | {number: timeline}
    commit_indices = share_commit_index({i: reports[i] for i in ranking}, pending_node)
    starts = {
        i: StartMember(
            recovery_id, logs[i], plan.term, history, commit_indices.get(i, 0), cluster_id
        )
        for i in plan.node_indices
    }
    if any(start.log == BLANK_LOG for start in starts.values()):
        for start in starts.values():
            start.copy_role = "receiver" if start.log == BLANK_LOG else "sender"
    return RecoveryDecision(confirmation, starts, is_first_start)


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
