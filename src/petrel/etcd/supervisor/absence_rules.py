"""Pure rules for recovering without silent nodes, whichever f disks are old.

A recovery gives etcd a new cluster ID, so the nodes that it left out reach no member. Once its
timeline has a commit, every commit is on a quorum without them: they are *absent*, and later
recoveries do not wait for them.

Invariant: an absent node starts a member only after f + 1 nodes that are not absent have synced its
*admission*. One of those has a current disk, and reports the admission in every later recovery.

The first recovery without a silent node needs a quorum of *witnesses*: nodes whose process has
run since their member last committed, and whose disk is therefore not old. Such a recovery also
skips any other silent node, which does not become absent.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Set
from typing import NamedTuple

from petrel.etcd.supervisor.start_rules import get_quorum_size
from petrel.etcd.supervisor.timelines import History
from petrel.placement.membership import get_fault_tolerance


class Admission(NamedTuple):
    """The node may run a member in this timeline."""

    node_index: int
    timeline_number: int


class AbsenceRecord(NamedTuple):
    """What one node has synced. It has seen a commit in timeline `timeline_number`."""

    timeline_number: int = 0
    excluded_nodes: frozenset[int] = frozenset()
    """The nodes that the recovery of that timeline left out."""
    node_list_version: int = 0
    """`admissions` has all that preceded this list. The f + 1 nodes that synced an earlier one
    need not be voters of a later list."""
    admissions: frozenset[Admission] = frozenset()

    def add_admissions(self, admissions: Iterable[Admission]) -> "AbsenceRecord":
        merged = self.admissions.union(admissions)
        current = frozenset(each for each in merged if each.timeline_number >= self.timeline_number)
        return self._replace(admissions=current)

    def record_commit(
        self, history: History, node_list_version: int, admissions: Iterable[Admission]
    ) -> "AbsenceRecord":
        """Return the record after a commit in the last timeline of `history`.

        `admissions` must be read from etcd, after the node list, since an old disk lacks some.
        """
        number = max(history, default=0)
        excluded_nodes = frozenset(history[number].lost_nodes if number else ())
        if self == AbsenceRecord() and not any(each.lost_nodes for each in history.values()):
            return self  # A cluster that has never left a node out stores no record.
        record = AbsenceRecord(number, excluded_nodes, node_list_version, self.admissions)
        return record.add_admissions(admissions)

    def withdraw_exclusions(self) -> "AbsenceRecord":
        """For a node whose timeline may not be the cluster's. Its admissions still count."""
        return self._replace(excluded_nodes=frozenset())


def find_absent_nodes(
    records: Collection[AbsenceRecord], node_list_version: int | None = None
) -> set[int]:
    """A recovery may omit these nodes if `records` are those of all others, for its node list."""
    number = max((record.timeline_number for record in records), default=0)
    excluded_nodes = {
        index
        for record in records
        if record.timeline_number == number
        and node_list_version in (None, record.node_list_version)
        for index in record.excluded_nodes
    }
    return excluded_nodes - {
        admission.node_index
        for record in records
        for admission in record.admissions
        if admission.timeline_number >= number
    }


def find_dead_nodes(voter_count: int, witness_reports: Iterable[Set[int]]) -> set[int]:
    """Return the nodes that a quorum of witnesses reports as dead. A recovery may omit them.

    That quorum shares a node with the quorum of every commit.
    """
    counts = Counter(index for dead_nodes in witness_reports for index in dead_nodes)
    return {index for index, count in counts.items() if count >= get_quorum_size(voter_count)}


def is_admitted(voter_count: int, acknowledgement_count: int) -> bool:
    """Each acknowledgement is that of another voter, which serves in the admission's timeline."""
    return acknowledgement_count > get_fault_tolerance(voter_count)
