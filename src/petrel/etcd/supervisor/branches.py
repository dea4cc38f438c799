"""Pure rules for logs that continue from before a change of the voters, without that change.

If every voter of an earlier node list has an old disk or missed the change, those nodes cannot
tell that from a restart, and they recover. Their log is then a *branch*. Its terms and its length
can exceed those of the cluster's log, so neither says which log is current. The node list does: it
names every recovery that precedes its last change of the voters.
"""

from collections.abc import Mapping

from petrel.etcd.supervisor.start_rules import LogState
from petrel.etcd.supervisor.timelines import History, select_history
from petrel.rpc.node_list import NodeList

BLANK_LOG = LogState(0, 0, 0)
"""Stands for an unusable log in a recovery: the node adds its vote, and starts without entries."""


def is_branch(history: History, node_list: NodeList) -> bool:
    """Return whether `history` has a recovery that left out the last change of `node_list`."""
    known_ids = node_list.recovery_ids
    return known_ids is not None and any(
        timeline.base_index < node_list.log_index and timeline.recovery_id not in known_ids
        for timeline in history.values()
    )


def is_branched_log(log: LogState, history: History, node_list: NodeList) -> bool:
    """`history` is that of the log's node. A recovery that wrote no entry does not count."""
    return is_branch(select_history([history], log.last_term) or {}, node_list)


def has_unknown_origin(log: LogState, history: History, node_list: NodeList) -> bool:
    """Return whether the log may be a branch, because its node has lost the history."""
    return node_list.log_index > 0 and select_history([history], log.last_term) is None


def select_current_logs(
    logs: Mapping[int, LogState | None], histories: Mapping[int, History], node_list: NodeList
) -> dict[int, LogState | None] | None:
    """Return the logs that a recovery may rank, or None if none has the last change of the voters.

    A branch holds no commit of the cluster that a log with that change lacks. Nor does a log that
    ends before the change. Its member could be elected by the voters of an earlier list.
    """
    current_logs = dict(logs)
    for index, log in logs.items():
        if log and is_branched_log(log, histories[index], node_list):
            current_logs[index] = BLANK_LOG
        elif log and has_unknown_origin(log, histories[index], node_list):
            current_logs[index] = None
        elif log and log.last_index < node_list.log_index:
            current_logs[index] = BLANK_LOG
    last_index = max((log.last_index for log in current_logs.values() if log), default=0)
    return current_logs if last_index >= node_list.log_index else None
