"""Searches of the absence model, with the product's rules and with seeded defects."""

import os
import random
from collections import defaultdict
from itertools import combinations

import pytest

from petrel.etcd.supervisor.absence_rules import AbsenceRecord, find_absent_nodes
from petrel.etcd.supervisor.start_rules import get_quorum_size
from tests.metadata.absence_model import AbsenceModel, Node, State, expand_history
from tests.metadata.state_search import InvariantError, explore_states

ACTION_WEIGHTS = {"erase": 0.05, "restore": 0.2, "commit": 0.5, "node": 8, "restart": 4, "serve": 4}
# "3:2" takes minutes; journal/absent-nodes.md has the results of the larger searches.
EXHAUSTIVE_SIZE = tuple(map(int, os.environ.get("PETREL_ABSENCE_MODEL", "3:1").split(":")))


def explore_model(model, absent_nodes=()):
    """With `absent_nodes`, start from a cluster that serves in timeline 1 without them."""
    state = model.initial_state
    if absent_nodes:
        history = ((1, absent_nodes, ""),)
        absences = AbsenceRecord().record_commit(expand_history(history), 1, ())
        absent_node, node = Node(0, False, is_serving=False), Node(1, True, history, absences)
        nodes = tuple(absent_node if i in absent_nodes else node for i in model.indices)
        state = State(nodes, history)
    return explore_states([state], model.list_successors)


def sample_paths(model, path_count, step_count=150):
    """Yield the states of random paths. Faults are rare enough for readmissions to finish."""
    for seed in range(path_count):
        generator, state = random.Random(seed), model.initial_state
        for _ in range(step_count):
            successors = defaultdict(list)
            for action, successor in model.list_successors(state):
                if successor != state:
                    successors[action[0].split()[0]].append(successor)
            weights = [ACTION_WEIGHTS.get(kind, 1) for kind in successors]
            (states,) = generator.choices(list(successors.values()), weights)
            yield (state := generator.choice(states))


def has_readmitted_node_and_old_disk(state):
    is_readmitted = any(state.nodes[each.node_index].is_serving for each in state.admissions)
    return is_readmitted and any(node.is_faulty for node in state.nodes)


@pytest.mark.slow
def test_no_interleaving_of_recoveries_loses_a_commit():
    states = explore_model(AbsenceModel(*EXHAUSTIVE_SIZE))
    print(f"{len(states)} states")
    assert any(map(has_readmitted_node_and_old_disk, states))


@pytest.mark.slow
def test_no_interleaving_of_two_recoveries_after_an_absence_loses_a_commit():
    assert any(map(has_readmitted_node_and_old_disk, explore_model(AbsenceModel(3, 2), (2,))))


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [3, 4, 5])
def test_no_sampled_path_of_many_recoveries_loses_a_commit(node_count):
    states = sample_paths(AbsenceModel(node_count, 1000), path_count=30)
    assert sum(map(has_readmitted_node_and_old_disk, states)) > 0


class UncommittedAbsenceCounts(AbsenceModel):
    def start_in_recovery(self, node, history):
        absences = node.absences.record_commit(expand_history(history), 1, ())
        return super().start_in_recovery(node, history)._replace(absences=absences)


class AbsentMemberStillVotes(AbsenceModel):
    def list_quorums(self, state):
        running_indices = [index for index, node in enumerate(state.nodes) if node.is_running]
        return combinations(running_indices, self.quorum_size)


class AbsentMembersAreRemoved(AbsenceModel):
    def list_quorums(self, state):
        yield from super().list_quorums(state)
        if state.history and not state.admissions:
            members = [
                i for i, n in enumerate(state.nodes) if n.is_serving and n.history == state.history
            ]
            voter_count = len(state.nodes) - len(state.history[-1][1])
            for quorum in combinations(members, get_quorum_size(voter_count)):
                if any(state.nodes[index].has_latest_commit for index in quorum):
                    yield quorum


class AdmissionOnFewerNodes(AbsenceModel):
    def is_admitted(self, node):
        return super().is_admitted(node._replace(acknowledgements=node.acknowledgements | {-1}))


class RecoveryAdmitsNoNode(AbsenceModel):
    def confirm(self, state, indices, admissions):
        return state


class OldDiskStartsWithWitnesses(AbsenceModel):
    def create_report(self, node, failed_start_count, dead_nodes):
        return super().create_report(node._replace(is_faulty=False), failed_start_count, dead_nodes)


class OldDiskReadsNoAdmissions(AbsenceModel):
    def record_commit(self, state, node):
        return super().record_commit(state._replace(admissions=()), node)


@pytest.mark.slow
@pytest.mark.parametrize(
    "model_class",
    [
        UncommittedAbsenceCounts,
        AbsentMemberStillVotes,
        AdmissionOnFewerNodes,
        OldDiskReadsNoAdmissions,
        OldDiskStartsWithWitnesses,
    ],
)
def test_search_catches_seeded_defect(model_class):
    with pytest.raises(InvariantError, match="lose a commit"):
        explore_model(model_class(3, 1))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("model", "absent_nodes"),
    [(AbsentMembersAreRemoved(5, 1), (3, 4)), (RecoveryAdmitsNoNode(3, 2), (2,))],
    ids=["AbsentMembersAreRemoved", "RecoveryAdmitsNoNode"],
)
def test_search_after_an_absence_catches_seeded_defect(model, absent_nodes):
    with pytest.raises(InvariantError, match="lose a commit"):
        explore_model(model, absent_nodes)


def test_absence_counts_only_for_the_node_list_of_its_record():
    records = [AbsenceRecord(1, frozenset({4}), node_list_version=1)]
    assert find_absent_nodes(records, 1) == {4} and not find_absent_nodes(records, 2)
