"""The pure rule for a recovery in which some data directories are copies, or are lost."""

from collections.abc import Mapping, Set

from petrel.etcd.supervisor.branches import BLANK_LOG
from petrel.etcd.supervisor.messages import RecoveryReport
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.rpc.node_list import NodeList


def may_be_rollback(
    node_list: NodeList, reports: Mapping[int, RecoveryReport], lost_nodes: Set[int]
) -> bool:
    """Return whether every holder of some commit may be a copy or one of `lost_nodes`.

    Each commit is on a quorum. So that needs a quorum without a current log. Copies alone need
    no declaration if a current log reaches the positions that their reference counters have.
    """
    positions = [report.reference_position for report in reports.values() if report.is_outdated]
    log_ends = {
        index: (report.log.last_term, report.log.last_index)
        for index, report in reports.items()
        if report.log and report.log != BLANK_LOG and not report.is_outdated
    }
    highest_end = max(log_ends.values(), default=None)
    is_covered = all(each and highest_end and each <= highest_end for each in positions)
    if is_covered and lost_nodes <= log_ends.keys():
        return False
    return has_quorum_without(node_list, log_ends.keys())


def has_quorum_without(node_list: NodeList, node_indices: Set[int]) -> bool:
    """Return whether a commit can have been made without any of `node_indices`."""
    voter_sets = node_list.voters, node_list.voters - {node_list.pending_node}
    return any(len(each - node_indices) >= get_quorum_size(len(each)) for each in voter_sets)
