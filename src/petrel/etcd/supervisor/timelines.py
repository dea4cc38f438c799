"""Pure rules for noticing that a log holds commits which the cluster lacks.

Raft keeps one history, so only a recovery can fork it: with more than f faulty disks, or without
nodes that were declared lost. Each recovery therefore starts a numbered *timeline*, and records
the log from which it continues. Timeline n owns the terms from n * TERMS_PER_TIMELINE on, so the
term of any entry names its timeline.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

TERMS_PER_TIMELINE = 10**13


class Timeline(NamedTuple):
    """It continues the log that ends at (`base_term`, `base_index`), without `lost_nodes`.

    Those were silent: absent, dead or declared lost.
    With `is_rollback`, an operator let it continue without a quorum's current disks.
    """

    recovery_id: str
    base_term: int
    base_index: int
    lost_nodes: tuple[int, ...]
    is_rollback: bool = False


class LogEnd(NamedTuple):
    """`commit_index` may lag: etcd does not sync it."""

    last_term: int
    last_index: int
    commit_index: int
    last_write: tuple[int, int]
    """The term and the index after which no entry changes any data."""


History = dict[int, Timeline]
"""Timeline number -> timeline. The first start's timeline, number 0, has no entry."""


def get_timeline_number(term: int) -> int:
    return term // TERMS_PER_TIMELINE


def get_first_term(timeline_number: int) -> int:
    return timeline_number * TERMS_PER_TIMELINE


def select_history(candidates: Iterable[History], term: int) -> History | None:
    """Return the history that leads to `term`, from the first candidate that has its timeline."""
    last_number = get_timeline_number(term)
    if last_number == 0:
        return {}
    for history in candidates:
        if last_number in history:
            return {number: history[number] for number in history if number <= last_number}
    return None


def was_left_out(node_index: int, last_term: int, history: Mapping[int, Timeline]) -> bool:
    """Return whether a recovery went ahead without the node after its log ended in `last_term`."""
    own_number = get_timeline_number(last_term)
    return any(node_index in history[n].lost_nodes for n in history if n > own_number)


def find_divergence(
    node_index: int,
    log: LogEnd,
    own_history: Mapping[int, Timeline],
    cluster_history: Mapping[int, Timeline],
    cluster_term: int,
) -> str | None:
    """Return why the stopped member's `log` is not part of the cluster's history, or None.

    `cluster_term` is that of a barrier or of a recovery's highest log. A history with missing
    entries can hide a divergence, but never reports a false one.
    """
    number = get_timeline_number(log.last_term)
    if log.last_term > cluster_term:
        return f"its log ends in term {log.last_term}, but the cluster is in term {cluster_term}"
    own_timeline, cluster_timeline = own_history.get(number), cluster_history.get(number)
    if own_timeline and cluster_timeline and own_timeline != cluster_timeline:
        return f"its log continues from another recovery than the cluster's recovery {number}"
    next_number = min((n for n in cluster_history if n > number), default=None)
    if next_number is None:
        return None
    timeline = cluster_history[next_number]
    base = (timeline.base_term, timeline.base_index)
    # A further write of a lost node can be committed only if its quorum had no current reporter.
    is_uncompared = timeline.is_rollback and node_index in timeline.lost_nodes
    may_be_committed = is_uncompared and log.last_write > base
    if may_be_committed or log.commit_index > timeline.base_index:
        return (
            f"its log ends at (term, index) {(log.last_term, log.last_index)}, "
            f"but recovery {next_number} continued from {base}"
        )
    return None
