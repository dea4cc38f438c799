"""Exhaustive check of elections among members whose disks forget votes and entries.

It takes five nodes: with three, the barrier's quorum includes every other candidate. Nodes 0 and
1 stand for election, and their requests may arrive at any time and repeatedly. Node 2 leads term
0. Nodes 3 and 4 may be restored from old copies at any time, and then restart after a barrier.
"""

from itertools import combinations
from typing import NamedTuple

import pytest

from petrel.etcd.supervisor.start_rules import get_restart_term
from tests.metadata.state_search import InvariantError, explore_states, replace_item

QUORUM_SIZE = 3
CANDIDATES = (0, 1)
RESTORABLE_NODES = (3, 4)


class Node(NamedTuple):
    """`log` is (term, index) of the last entry. `voters` is None unless the node is a candidate."""

    term: int = 0
    vote: int | None = None
    log: tuple[int, int] = (0, 0)
    voters: frozenset | None = None
    is_running: bool = True


class State(NamedTuple):
    """`leaders` holds (term, node), and `commit` is the (term, index) of the last barrier."""

    nodes: tuple[Node, ...] = (Node(),) * 5
    leaders: frozenset = frozenset([(0, 2)])
    commit: tuple[int, int] = (0, 0)
    candidacy_count: int = 0


def enter_term(node, term):
    return node if node.term == term else node._replace(term=term, vote=None, voters=None)


def list_candidacies(state):
    """A candidate may first learn the term of any node."""
    for index in CANDIDATES:
        node = state.nodes[index]
        for term in {other.term for other in state.nodes if other.term >= node.term}:
            candidate = Node(term + 1, index, node.log, frozenset([index]))
            nodes = replace_item(state.nodes, index, candidate)
            yield (
                f"{index} stands in term {term + 1}",
                state._replace(nodes=nodes, candidacy_count=state.candidacy_count + 1),
            )


def list_votes(state):
    for index in CANDIDATES:
        candidate = state.nodes[index]
        for voter_index, voter in enumerate(state.nodes if candidate.voters else ()):
            if voter.is_running and voter.term <= candidate.term:
                voter = enter_term(voter, candidate.term)
                if voter.vote is None and voter.log <= candidate.log:
                    nodes = replace_item(state.nodes, voter_index, voter._replace(vote=index))
                    successor = count_vote(state._replace(nodes=nodes), index, voter_index)
                    yield f"{voter_index} votes for {index}", successor


def count_vote(state, index, voter_index):
    candidate, leaders = state.nodes[index], state.leaders
    voters = candidate.voters | {voter_index}
    if len(voters) == QUORUM_SIZE:
        if candidate.term in dict(leaders):
            raise InvariantError(f"term {candidate.term} has two leaders")
        if candidate.term > state.commit[0] and candidate.log < state.commit:
            raise InvariantError(f"the leader of term {candidate.term} lacks a commit")
        voters, leaders = None, leaders | {(candidate.term, index)}
    nodes = replace_item(state.nodes, index, candidate._replace(voters=voters))
    return state._replace(nodes=nodes, leaders=leaders)


def list_restores(state):
    """The copy is from the first start, or from just before the node's last vote."""
    for index in RESTORABLE_NODES:
        node = state.nodes[index]
        for copy in (Node(), Node(node.term, None, node.log)):
            nodes = replace_item(state.nodes, index, copy._replace(is_running=False))
            yield f"restore {index} to term {copy.term}", state._replace(nodes=nodes)


def list_restarts(state, restart_node):
    """Commit a barrier through any leader and quorum, and start a stopped node."""
    for term, leader in state.leaders:
        commit = (term, state.commit[1] + 1)
        followers = [i for i, n in enumerate(state.nodes) if n.is_running and n.term <= term]
        for quorum in (q for q in combinations(followers, QUORUM_SIZE) if leader in q):
            nodes = tuple(
                enter_term(node, term)._replace(log=commit, voters=None) if i in quorum else node
                for i, node in enumerate(state.nodes)
            )
            # A silent node makes a restart assume a candidate even if there is none.
            for may_have_candidate in {True, any(node.voters for node in nodes)}:
                for index in (i for i in RESTORABLE_NODES if not nodes[i].is_running):
                    node = restart_node(nodes[index], commit, may_have_candidate)
                    new_nodes = replace_item(nodes, index, node._replace(is_running=True))
                    yield (
                        f"restart {index} in term {node.term} after {quorum} commit",
                        state._replace(nodes=new_nodes, commit=commit),
                    )


def explore_elections(restart_node, max_candidacy_count=2, max_barrier_count=2):
    def list_successors(state):
        yield from list_votes(state)
        if state.candidacy_count < max_candidacy_count:
            yield from list_candidacies(state)
        if state.commit[1] < max_barrier_count:
            yield from list_restores(state)
            yield from list_restarts(state, restart_node)

    return explore_states([State()], list_successors)


def restart_by_rule(node, barrier, may_have_candidate):
    return enter_term(node, max(node.term, get_restart_term(*barrier, may_have_candidate)))


def restart_unchanged(node, barrier, may_have_candidate):
    return node


def restart_without_vote_in_barrier_term(node, barrier, may_have_candidate):
    return node._replace(term=barrier[0], vote=-1) if node.term <= barrier[0] else node


def test_forgotten_votes_elect_no_second_leader_and_none_without_a_commit():
    states = explore_elections(restart_by_rule)
    assert any(state.commit[1] == 2 and len(state.leaders) == 3 for state in states)


@pytest.mark.parametrize("restart_node", [restart_unchanged, restart_without_vote_in_barrier_term])
def test_search_catches_seeded_defect(restart_node):
    with pytest.raises(InvariantError):
        explore_elections(restart_node)
