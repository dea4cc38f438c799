"""Pure rules for starting a member whose disk may be older than what it acknowledged.

A member starts in one of two ways. After a *barrier*, a write that the other members committed
while it was stopped, nothing depends on its disk. Without a quorum, a *recovery* stops the
members, collects their logs, and starts a set that cannot elect a leader that lacks a commit.
"""

from collections.abc import Mapping, Set
from typing import NamedTuple


class LogState(NamedTuple):
    """The end of a Raft log and the member's term. Tuple order is Raft's order of logs."""

    last_term: int
    last_index: int
    current_term: int


class RecoveryPlan(NamedTuple):
    """Start `node_indices` at `term`, which no earlier leader can have had."""

    node_indices: tuple[int, ...]
    term: int


class StartGate(NamedTuple):
    """Which permissions to start are still valid. Never stored, so no disk can replay one.

    A recovery relies on every reporter staying stopped unless its plan names it. So each of its
    steps revokes earlier recoveries, and every barrier that began before that step.
    """

    generation: int = 0
    recovery_id: str | None = None

    def join_recovery(self, recovery_id: str) -> "StartGate":
        return self._replace(generation=self.generation + 1, recovery_id=recovery_id)

    def confirm_recovery(self, recovery_id: str) -> "StartGate | None":
        """Return None if the member has started or joined another recovery since its report.

        Once all reporters confirm, there was an instant at which all were stopped and in this
        recovery. Those instants order concurrent recoveries without any stored ballot.
        """
        return self.join_recovery(recovery_id) if self.is_in_recovery(recovery_id) else None

    def is_in_recovery(self, recovery_id: str) -> bool:
        return self.recovery_id == recovery_id

    def is_barrier_valid(self, generation: int) -> bool:
        """`generation` is the gate's value from before the barrier was sent."""
        return self.generation == generation

    def record_start(self) -> "StartGate":
        return self._replace(generation=self.generation + 1, recovery_id=None)


def get_quorum_size(node_count: int) -> int:
    return node_count // 2 + 1


def get_required_log_count(node_count: int, has_silent_nodes: bool) -> int:
    """A silent node may hold a commit, so one spare log must cover an undetected old disk."""
    return get_quorum_size(node_count) + has_silent_nodes


def get_silent_nodes(node_count: int, reporters: Set[int], lost_nodes: Set[int]) -> list[int]:
    return sorted(set(range(node_count)) - reporters - lost_nodes)


def plan_recovery(
    node_count: int, logs: Mapping[int, LogState | None], lost_nodes: Set[int]
) -> RecoveryPlan | None:
    """Choose the members to start, or return None to wait. `logs` has one entry per reporter.

    A commit is missing from at most f nodes, and from one more per old or empty disk. Each
    reporter that stays stopped has one of the lowest logs and offsets one such disk. So at most f
    running members lack the commit, and they cannot elect a leader among themselves.
    """
    present_logs = {index: log for index, log in logs.items() if log is not None}
    has_silent_nodes = bool(get_silent_nodes(node_count, logs.keys(), lost_nodes))
    if len(present_logs) < get_required_log_count(node_count, has_silent_nodes):
        return None
    ranking = sorted(present_logs, key=present_logs.__getitem__, reverse=True)
    return RecoveryPlan(
        node_indices=tuple(sorted(ranking[: get_quorum_size(node_count)])),
        term=max(log.current_term for log in present_logs.values()) + 1,
    )
