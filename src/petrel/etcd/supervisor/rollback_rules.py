"""The pure rule for a recovery in which some data directories are known to be copies."""

from collections.abc import Mapping

from petrel.etcd.supervisor.branches import BLANK_LOG
from petrel.etcd.supervisor.messages import RecoveryReport
from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.rpc.node_list import NodeList


def may_be_rollback(node_list: NodeList, reports: Mapping[int, RecoveryReport]) -> bool:
    """Return whether the copies may have replaced every holder of some commit.

    Each commit is on a quorum. So that needs a quorum without a current log, and that no current
    log reaches the positions that the copies' witnesses recorded.
    """
    positions = [report.witnessed_position for report in reports.values() if report.is_outdated]
    log_ends = {
        index: (report.log.last_term, report.log.last_index)
        for index, report in reports.items()
        if report.log and report.log != BLANK_LOG and not report.is_outdated
    }
    highest_end = max(log_ends.values(), default=None)
    if all(position and highest_end and position <= highest_end for position in positions):
        return False
    voter_sets = node_list.voters, node_list.voters - {node_list.pending_node}
    return any(len(each - log_ends.keys()) >= get_quorum_size(len(each)) for each in voter_sets)
