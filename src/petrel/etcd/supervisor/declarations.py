"""Pure rules for an operator's declaration that nodes are lost."""

from collections.abc import Set

from petrel.etcd.supervisor.messages import SupervisorStatus
from petrel.etcd.supervisor.start_rules import get_quorum_size


def is_recovery_needed(
    voters: Set[int], node_index: int, statuses: dict[int, SupervisorStatus]
) -> bool:
    """Return whether `node_index` accepts and keeps a declaration.

    Its own leader proves no usable quorum: a member on a failed disk can still vote, but commits
    no barrier for a stopped member.
    """
    followers = {index for index, status in statuses.items() if status.has_leader}
    if len(followers) >= get_quorum_size(len(voters)):
        return False
    return node_index not in followers or not all(each.is_running for each in statuses.values())


def select_current_nodes(statuses: dict[int, SupervisorStatus]) -> set[int]:
    """Return the nodes that answer with a log which is no copy. No declaration applies to them."""
    return {index for index, each in statuses.items() if each.has_log and not each.is_outdated}


def describe_refusal(node_indices: Set[int], statuses: dict[int, SupervisorStatus]) -> str | None:
    """Return why some of `node_indices` cannot be declared lost."""
    for index in sorted(node_indices & statuses.keys()):
        if statuses[index].failed_start_count and not statuses[index].is_outdated:
            return (
                f"node {index} answers, but its etcd member cannot start. Repair that node, or "
                "stop it and repeat this command"
            )
    if current_nodes := sorted(node_indices & select_current_nodes(statuses)):
        return (
            f"nodes {current_nodes} answer with their data. If the cluster stays down, stop or "
            "omit those nodes, and repeat this command"
        )
    return None
