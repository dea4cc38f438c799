"""The real recovery and absence rules, against an abstract Raft with undetectably old disks.

Any quorum of members with one cluster ID can elect its highest log and commit. If that log lacks
the latest commit, the commit is lost. Silent nodes may keep their members running. The nodes
with a current disk may all be witnesses, which allows more recoveries than the product does. They
then report every silent node as dead, or none of them, which the recovery then only skips.

A recovery collects its reports in one step: `test_start_rules_model.py` checks the gate that orders
recoveries. Its confirmations and starts can each fail on any nodes.
"""

from functools import cache
from itertools import chain, combinations, product
from typing import NamedTuple

from petrel.etcd.supervisor.absence_rules import AbsenceRecord, Admission, is_admitted
from petrel.etcd.supervisor.messages import RecoveryReport
from petrel.etcd.supervisor.recovery_rules import RecoveryDecision, decide_recovery
from petrel.etcd.supervisor.start_rules import LogState, get_quorum_size
from petrel.etcd.supervisor.timelines import Timeline, get_first_term, was_left_out
from petrel.placement.membership import get_fault_tolerance
from petrel.rpc.node_list import NodeList
from tests.metadata.state_search import InvariantError, replace_item


class Node(NamedTuple):
    """A history is a tuple of (timeline number, left-out nodes, recovery ID), and stands for the
    cluster ID. A recovery's ID is the list of its reporters."""

    log_timeline: int | None = 0
    """That of the last entry, or None on an empty disk."""
    has_latest_commit: bool = True
    history: tuple = ()
    absences: AbsenceRecord = AbsenceRecord()
    is_running: bool = True
    is_serving: bool = True
    is_faulty: bool = False
    acknowledgements: frozenset | None = None
    """The nodes that have synced the admission; None unless the node has a valid barrier."""

    def stop_member(self):
        return self._replace(is_running=False, is_serving=False, acknowledgements=None)


class State(NamedTuple):
    """`history` is that of the latest commit, and `admissions` are those in etcd."""

    nodes: tuple
    history: tuple = ()
    admissions: frozenset = frozenset()

    def replace_node(self, index, node):
        return self._replace(nodes=replace_item(self.nodes, index, node))


def get_number(history):
    return history[-1][0] if history else 0


@cache
def expand_history(history):
    return {number: Timeline(name, 0, 0, lost_nodes) for number, lost_nodes, name in history}


def list_subsets(items, min_size=0):
    return chain(*(combinations(items, size) for size in range(min_size, len(items) + 1)))


class AbsenceModel:
    """Any number of commits and crashes, and up to f faulty disks at a time.

    The recovery that follows timeline `max_timeline_number` is checked, but starts no member.
    """

    def __init__(self, node_count, max_timeline_number):
        self.indices = range(node_count)
        self.max_timeline_number = max_timeline_number
        self.quorum_size = get_quorum_size(node_count)
        self.node_list = NodeList(1, (), ("active",) * node_count)
        self.initial_state = State((Node(),) * node_count)
        self.decide = cache(self.decide)

    def list_successors(self, state):
        yield from self.list_commits(state)
        for index, node in enumerate(state.nodes):
            for action, successor in self.list_node_actions(state, index, node):
                yield (action, index), successor
        # Joining a recovery stops a member and revokes its barrier, as a crash does.
        stopped_indices = [i for i, node in enumerate(state.nodes) if node == node.stop_member()]
        for reporters in list_subsets(stopped_indices, self.quorum_size):
            yield from self.list_recoveries(state, reporters)

    def list_quorums(self, state):
        running_indices = [index for index in self.indices if state.nodes[index].is_running]
        for quorum in combinations(running_indices, self.quorum_size):
            if len({state.nodes[index].history for index in quorum}) == 1:
                yield quorum

    def list_commits(self, state):
        for quorum in self.list_quorums(state):
            if not any(state.nodes[index].has_latest_commit for index in quorum):
                raise InvariantError(f"members {quorum} lose a commit")
            history = max((state.nodes[index].history for index in quorum), key=get_number)
            number = get_number(history)
            nodes = tuple(
                node._replace(log_timeline=number, has_latest_commit=True)
                if index in quorum
                else node._replace(has_latest_commit=False)
                for index, node in enumerate(state.nodes)
            )
            admissions = state.admissions if history == state.history else frozenset()
            committed = State(nodes, history, admissions)
            yield ("commit", quorum), committed
            for index, node in enumerate(nodes):
                if not node.is_running:
                    yield ("barrier", quorum, index), self.pass_barrier(committed, index)

    def pass_barrier(self, state, index):
        node = state.nodes[index]._replace(history=state.history, acknowledgements=frozenset())
        if self.needs_admission(index, node):
            admission = Admission(index, get_number(state.history))
            state = state._replace(admissions=state.admissions | {admission})
        return state.replace_node(index, node)

    def needs_admission(self, index, node):
        last_term = get_first_term(node.log_timeline or 0)
        return was_left_out(index, last_term, expand_history(node.history))

    def is_admitted(self, node):
        return is_admitted(len(self.indices), len(node.acknowledgements))

    def record_commit(self, state, node):
        history = expand_history(node.history)
        return node.absences.record_commit(history, self.node_list.version, state.admissions)

    def list_node_actions(self, state, index, node):
        yield "crash", state.replace_node(index, node.stop_member())
        faulty_count = sum(other.is_faulty for other in state.nodes)
        if node.is_faulty or faulty_count < get_fault_tolerance(len(self.indices)):
            for name, disk in self.list_old_disks(state, node):
                faulty_node = disk.stop_member()._replace(is_faulty=True)
                yield name, state.replace_node(index, faulty_node)
        if node.is_running and node.log_timeline == get_number(node.history):
            # A faulty disk needs a commit after the fault. Another may have missed later ones.
            if node.has_latest_commit or not node.is_faulty:
                serving_node = node._replace(is_serving=True, is_faulty=False)
                absences = self.record_commit(state, node)
                yield "serve", state.replace_node(index, serving_node._replace(absences=absences))
        elif node.acknowledgements is not None:
            yield from self.list_restart_actions(state, index, node)

    def list_old_disks(self, state, node):
        """Yield any earlier log, with an absence record that has lost every admission."""
        yield "erase disk", Node(None, False)
        for length in range(len(state.history) + 1):
            history = state.history[:length]
            if get_number(history) <= (node.log_timeline or 0):
                absences = AbsenceRecord().record_commit(expand_history(history), 1, ())
                number = get_number(history)
                yield f"restore timeline {number}", Node(number, False, history, absences)

    def list_restart_actions(self, state, index, node):
        if not self.needs_admission(index, node) or self.is_admitted(node):
            started_node = node._replace(is_running=True, acknowledgements=None)
            yield "restart", state.replace_node(index, started_node)
            return
        admission = Admission(index, get_number(node.history))
        for peer_index, peer in enumerate(state.nodes):
            if peer.is_serving and get_number(peer.history) == admission.timeline_number:
                peer = peer._replace(absences=peer.absences.add_admissions([admission]))
                requester = node._replace(acknowledgements=node.acknowledgements | {peer_index})
                successor = state.replace_node(peer_index, peer).replace_node(index, requester)
                yield f"node {peer_index} admits", successor

    def list_recoveries(self, state, reporters):
        disks = tuple((index, state.nodes[index]) for index in reporters)
        for admissions, history, starters in self.decide(disks):
            if not any(state.nodes[index].has_latest_commit for index in starters):
                raise InvariantError(f"the members {starters} of a recovery lose a commit")
            if get_number(history) > self.max_timeline_number:
                continue
            for index in reporters if admissions else ():
                yield ("confirm", reporters, index), self.confirm(state, [index], admissions)
            confirmed = self.confirm(state, reporters, admissions)
            for started_indices in list_subsets(starters, 1):
                successor = confirmed
                for index in started_indices:
                    node = self.start_in_recovery(confirmed.nodes[index], history)
                    successor = successor.replace_node(index, node)
                yield ("recover", reporters, started_indices), successor

    def confirm(self, state, indices, admissions):
        for index in indices:
            node = state.nodes[index]
            absences = node.absences.add_admissions(admissions)
            state = state.replace_node(index, node._replace(absences=absences))
        return state

    def start_in_recovery(self, node, history):
        return node._replace(history=history, is_running=True)

    def decide(self, disks):
        """Return each (admissions, history, starters) that some counts of failed starts give."""
        outcomes = set()
        failures = {(), *combinations(dict(disks), len(disks) - self.quorum_size)}
        # Without one witness, a failed start leads to a bare quorum. No node has the index -1.
        for failing_nodes, dead_nodes, restarted_node in product(
            failures, (set(), {-1}, set(self.indices)), (None, disks[0][0])
        ):
            reports = {
                i: self.create_report(
                    node, i in failing_nodes, set() if i == restarted_node else dead_nodes
                )
                for i, node in disks
            }
            decision = decide_recovery(str(list(reports)), self.node_list, reports, set())
            if isinstance(decision, RecoveryDecision):
                start = next(iter(decision.starts.values()))
                history = tuple((n, t.lost_nodes, t.recovery_id) for n, t in start.history.items())
                admissions = tuple(decision.confirmation.admissions)
                outcomes.add((admissions, history, tuple(decision.starts)))
        return sorted(outcomes)

    def create_report(self, node, failed_start_count, dead_nodes):
        log = None
        if node.log_timeline is not None:
            last_term, term = map(get_first_term, (node.log_timeline, get_number(node.history)))
            log = LogState(last_term, 1 + node.has_latest_commit, term)
        return RecoveryReport(
            log,
            can_bootstrap=False,
            history=expand_history(node.history),
            commit_index=0,
            cluster_id=2**63,
            is_outdated=False,
            reference_position=None,
            failed_start_count=failed_start_count,
            absences=node.absences,
            dead_nodes=set() if node.is_faulty else dead_nodes,
        )
