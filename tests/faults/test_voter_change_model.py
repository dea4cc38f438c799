"""An exhaustive check of adding and removing voters together with the restart rules.

The real rules plan each request, each recovery and each restart. Raft is abstract: a member counts
votes by the voters in its own log, and gets the vote of any running member whose log is no higher.

An *epoch* begins with each change of etcd's voters, and with the node list that completes it. A
log is the number of its last epoch, or COMPLETE if it has every commit. A recovery, and a barrier
with its restart, are one step each: test_start_rules_model.py checks the gate that makes them so.
A running member may be arbitrarily slow, which also covers a crash.

The search has every state with at most f faulty disks among the current voters. The voters of an
earlier list may then exceed its own f, and recover a *branch*. Its members have their own cluster
ID, so they count as stopped, and its log outranks every other.
"""

from functools import cache, partial
from itertools import combinations, pairwise, permutations
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.replacement_rules import Action
from petrel.etcd.supervisor.start_rules import (
    LogState,
    get_quorum_size,
    has_current_voters,
    plan_recovery,
)
from petrel.etcd.supervisor.timelines import Timeline, get_first_term
from petrel.etcd.supervisor.voter_rules import plan_join_step, plan_voter_step
from petrel.placement.membership import get_fault_tolerance
from petrel.rpc.node_list import NodeList
from tests.metadata.member_list import create_member_list
from tests.metadata.state_search import InvariantError, explore_states, replace_item

BLANK, COMPLETE = -1, 99
RECEIVER = -2
"""A recovery has started the member blank, because some log lacked the last change. It votes, but
if it leads, it neither serves nor keeps its log: see `StopReason.SELF_ELECTED`."""
BRANCH = 100
"""A branch that continues epoch e is the log BRANCH + e."""


class Node(NamedTuple):
    """`list_version` is that of the node list on the disk."""

    log: int | None
    is_running: bool
    list_version: int
    is_faulty: bool = False


class Stage(NamedTuple):
    """etcd after some requests. With `needs_sync`, the rules wait for a quorum to sync the list."""

    node_list: NodeList
    voters: frozenset
    epoch: int
    needs_sync: bool = False


def list_stages(states):
    """Run the real rules, first for each joining node and then for each drained one."""
    etcd = create_member_list(states)
    stages = [Stage(etcd.node_list, etcd.node_list.voters, 0)]
    while etcd.node_list.select_nodes("joining", "promoting", "drained", "demoting"):
        node_list, last = etcd.node_list, stages[-1]
        joining_node = min(node_list.select_nodes("joining", "promoting"), default=None)
        actor = min(node_list.select_nodes("active")) if joining_node is None else joining_node
        member_id = actor if any(m.member_id == actor for m in etcd.members) else None
        step, unsynced_step = (
            plan_voter_step(view, actor)
            if joining_node is None
            else plan_join_step(view, actor, member_id)
            for view in (etcd.get_view(node_list.voters), etcd.get_view(set()))
        )
        if step != unsynced_step and node_list.pending_node is not None:
            stages[-1] = last._replace(needs_sync=True)
        if step.action is Action.FINISH:
            finished_list = replace(step.node_list, log_index=last.epoch + 1, recovery_ids=())
            step = step._replace(node_list=finished_list)
        etcd = etcd.apply_step(actor, step, actor)
        voters = frozenset(member.node_index for member in etcd.voters)
        if (etcd.node_list, voters) != last[:2]:
            is_new_epoch = voters != last.voters or step.action is Action.FINISH
            stages.append(Stage(etcd.node_list, voters, last.epoch + is_new_epoch))
    return stages


@cache
def list_voter_sets(node_list):
    """Return the voters with and without the pending node."""
    return node_list.voters, node_list.voters - {node_list.pending_node}


def can_be_elected(index, voters, nodes):
    votes = [i for i in voters if nodes[i].is_running and nodes[i].log <= nodes[index].log]
    return index in votes and len(votes) >= get_quorum_size(len(voters))


def is_within_tolerance(node_lists, current_list, nodes):
    faulty_nodes = {index for index, node in enumerate(nodes) if node.is_faulty}
    removed_nodes = {i for i in faulty_nodes - current_list.voters if nodes[i].is_running}
    return all(
        len(faulty_nodes & (voters | removed_nodes)) <= get_fault_tolerance(len(voters))
        for node_list in node_lists
        for voters in list_voter_sets(node_list)
    )


class ChangeModel:
    """A state is (stage index, whether a quorum has synced its list, nodes).

    The nodes that stay active come first, and are interchangeable, so a state keeps them sorted.
    """

    def __init__(
        self, states, plan=plan_recovery, may_restart=has_current_voters, select=select_current_logs
    ):
        self.stages = list_stages(states)
        self.node_lists = sorted({s.node_list for s in self.stages}, key=lambda each: each.version)
        self.active_count = states.count("active")
        self.may_restart = may_restart
        self.list_plans = cache(partial(list_plans, plan, select))
        # A log whose last entry is a change may not have applied it.
        self.voter_sets = {stage.epoch: {stage.voters} for stage in self.stages}
        for previous, stage in pairwise(self.stages):
            self.voter_sets[stage.epoch].add(previous.voters)

    def explore(self):
        voters = self.stages[0].voters
        nodes = tuple(
            Node(COMPLETE, True, 1) if index in voters else Node(None, False, 0)
            for index in range(len(self.node_lists[0].states))
        )
        return explore_states([(0, False, nodes)], self.list_successors)

    def list_successors(self, state):
        stage, nodes = self.stages[state[0]], state[2]
        self.check_elections(nodes)
        self.check_recovery_succeeds(stage, nodes)
        for list_steps in (self.list_commits, self.list_recoveries, self.list_disk_changes):
            for action, (stage_index, is_synced, nodes) in list_steps(*state):
                if self.is_within_promise(self.stages[stage_index].node_list, nodes):
                    active_nodes = sorted(nodes[: self.active_count], key=hash)
                    nodes = (*active_nodes, *nodes[self.active_count :])
                    yield action, (stage_index, is_synced, nodes)

    def is_within_promise(self, current_list, nodes):
        """At most f disks are faulty, where a new list counts once any node has stored it.

        The disk of a removed node is left out if no earlier list can recover because of it.
        """
        faulty_count = sum(node.is_faulty for node in nodes)
        stored_version = max(1, *(node.list_version for node in nodes))
        return all(
            faulty_count <= get_fault_tolerance(len(voters))
            for node_list in self.node_lists[stored_version - 1 : current_list.version]
            for voters in list_voter_sets(node_list)
        ) or is_within_tolerance(
            self.list_unrefuted_lists(current_list, nodes), current_list, nodes
        )

    def list_recoverable_lists(self, current_list, nodes):
        """Each voter confirms that it has the recovery's list; it may have just received it."""
        return self.list_unrefuted_lists(current_list, nodes)

    def list_unrefuted_lists(self, current_list, nodes):
        """Return the current list, and each earlier one that none of its nodes knows to be old."""
        return [
            node_list
            for node_list in self.node_lists[: current_list.version]
            if all(
                nodes[i].list_version <= node_list.version for i in list_voter_sets(node_list)[0]
            )
        ]

    def check_elections(self, nodes):
        for index, node in enumerate(nodes):
            for voters in self.voter_sets.get(node.log, ()) if node.is_running else ():
                if can_be_elected(index, voters, nodes):
                    raise InvariantError(f"leader {index} of {nodes} loses a commit")

    def check_recovery_succeeds(self, stage, nodes):
        """Once all nodes answer and know the current list, the starters can elect a leader."""
        plans = self.list_plans(stage.node_list, tuple(node.log for node in nodes))
        for starters, logs in plans or [((), ())]:
            if any(logs[index] >= BRANCH for index in starters):
                raise InvariantError(f"the recovery of {nodes} continues a branch")
            started = [Node(log, index in starters, 0) for index, log in enumerate(logs)]
            if not any(can_be_elected(index, stage.voters, started) for index in starters):
                raise InvariantError(f"the recovery of {nodes} elects no leader")

    def list_commits(self, stage_index, is_synced, nodes):
        """Yield a write, a barrier with its restart, and the change's next step, by each quorum."""
        stage = self.stages[stage_index]
        node_list = stage.node_list
        running = [index for index in stage.voters if nodes[index].is_running]
        for quorum in combinations(running, get_quorum_size(len(stage.voters))):
            committed = tuple(
                Node(COMPLETE, True, node.list_version)
                if index in quorum
                else node._replace(log=stage.epoch if node.log == COMPLETE else node.log)
                for index, node in enumerate(nodes)
            )
            yield ("commit", quorum), (stage_index, is_synced, committed)
            for index in stage.voters.difference(quorum) if node_list.pending_node is None else ():
                log, _, _, is_faulty = committed[index]
                is_replaced = log in (None, BLANK, RECEIVER) or log >= BRANCH
                is_replaced = is_replaced or not self.may_restart(log, node_list)
                node = Node(stage.epoch if is_replaced else log, True, node_list.version, is_faulty)
                restarted = replace_item(committed, index, node)
                yield ("restart", index), (stage_index, is_synced, restarted)
            if stage_index + 1 < len(self.stages) and self.may_advance(stage, is_synced):
                for index in self.stages[stage_index + 1].node_list.voters - node_list.voters:
                    learner = Node(stage.epoch, True, node_list.version)
                    committed = replace_item(committed, index, learner)
                yield ("advance", quorum), (stage_index + 1, False, committed)

    def may_advance(self, stage, is_synced):
        return is_synced or not stage.needs_sync

    def list_recoveries(self, stage_index, is_synced, nodes):
        current_list = self.stages[stage_index].node_list
        for node_list in self.list_recoverable_lists(current_list, nodes):
            voters, version = list_voter_sets(node_list)[0], node_list.version
            for starters, logs in self.list_plans(node_list, tuple(node.log for node in nodes)):
                reported = tuple(
                    Node(logs[i], False, version, node.is_faulty) if i in voters else node
                    for i, node in enumerate(nodes)
                )
                # Only the starters have the new cluster ID. A blank one replays the first voters.
                started = tuple(
                    node._replace(log=0 if node.log == BLANK else node.log, is_running=True)
                    if i in starters
                    else node._replace(is_running=False)
                    for i, node in enumerate(reported)
                )
                base = max(logs[index] for index in starters)
                if not self.has_leader(stage_index, started):
                    yield ("stop", version), (stage_index, is_synced, reported)
                elif base == COMPLETE:
                    yield ("recover", version, starters), (stage_index, is_synced, started)
                else:
                    self.check_branch_is_undetectable(node_list, current_list, nodes)
                    # The other voters may join the branch through a barrier.
                    for members in (starters, voters):
                        branched = tuple(
                            node._replace(log=BRANCH + base % BRANCH) if i in members else node
                            for i, node in enumerate(reported)
                        )
                        yield ("branch", version, members), (stage_index, is_synced, branched)

    def has_leader(self, stage_index, nodes):
        voter_sets = self.voter_sets | {COMPLETE: self.voter_sets[self.stages[stage_index].epoch]}
        return any(
            can_be_elected(index, voters, nodes)
            for index, node in enumerate(nodes)
            if node.is_running and node.log != RECEIVER
            for voters in voter_sets[node.log % BRANCH]
        )

    def check_branch_is_undetectable(self, node_list, current_list, nodes):
        """A branch needs more faults than its list tolerates, and includes no complete log."""
        voters = list_voter_sets(node_list)[0]
        has_complete_log = any(nodes[index].log == COMPLETE for index in voters)
        faults = [node._replace(is_faulty=node.is_faulty or is_branched(node)) for node in nodes]
        if has_complete_log or is_within_tolerance([node_list], current_list, faults):
            raise InvariantError(f"the recovery of list {node_list.version} loses a commit")

    def list_disk_changes(self, stage_index, is_synced, nodes):
        """Yield each sync of the list, and each erased or restored disk.

        One informed node makes the earlier lists obsolete, so a further one adds no new behaviour.
        """
        stage = self.stages[stage_index]
        version, voters = stage.node_list.version, list_voter_sets(stage.node_list)[1]
        serving = [i for i in voters if nodes[i].is_running and not nodes[i].is_faulty]
        needs_quorum = stage.needs_sync and not is_synced
        if needs_quorum or all(nodes[index].list_version < version for index in voters):
            for group in combinations(serving, get_quorum_size(len(voters)) if needs_quorum else 1):
                informed = tuple(
                    node._replace(list_version=version) if index in group else node
                    for index, node in enumerate(nodes)
                )
                yield ("sync", group), (stage_index, stage.needs_sync, informed)
        for index, node in enumerate(nodes):
            if node.log is None:
                continue
            # A copy has the oldest list that is possible in its epoch.
            copies = {
                old.epoch: min(old.node_list.version, node.list_version)
                for old in reversed(self.stages[: stage_index + 1])
                if old.epoch <= node.log % BRANCH and index in list_voter_sets(old.node_list)[0]
            }
            for log, list_version in [(None, 0), *copies.items()]:
                restored = replace_item(nodes, index, Node(log, False, list_version, True))
                yield ("restore", index, log), (stage_index, is_synced, restored)


def is_branched(node):
    return node.log is not None and node.log >= BRANCH


def describe_log(log):
    """Return what a node with this log reports: its end, and its history."""
    if log in (None, BLANK, RECEIVER):
        return log and BLANK_LOG, {}
    if log < BRANCH:
        return LogState(1, log, 1), {}
    term = get_first_term(1)
    return LogState(term, log, term), {1: Timeline("branch", 1, log - BRANCH, ())}


def list_plans(plan, select, node_list, logs):
    """Return the starters for each tie-break, and the logs after each found branch is moved."""
    voters = node_list.voters
    states, histories = ({i: describe_log(logs[i])[part] for i in voters} for part in (0, 1))
    if (states := select(states, histories, node_list)) is None:
        return []
    blank_nodes = {index for index, state in states.items() if state == BLANK_LOG}
    logs = [BLANK if i in blank_nodes and log >= BRANCH else log for i, log in enumerate(logs)]
    # A short log ranks equal to a moved branch, so a plan may select either.
    receivers = blank_nodes if any(logs[index] != BLANK for index in blank_nodes) else ()
    orders = permutations(states.items())
    plans = {plan(voters, dict(order), set(), node_list.pending_node) for order in orders}
    return [
        (
            starters,
            [RECEIVER if i in receivers and i in starters else log for i, log in enumerate(logs)],
        )
        for starters, _ in plans - {None}
    ]


ACTIVE, JOINING, DRAINED = ("active",), ("joining",), ("drained",)
CHANGES = {
    "grow_1_to_3": ACTIVE + 2 * JOINING,
    "shrink_3_to_1": ACTIVE + 2 * DRAINED,
    "grow_3_to_4": 3 * ACTIVE + JOINING,
    "shrink_4_to_3": 3 * ACTIVE + DRAINED,
    "move_1_of_3": 2 * ACTIVE + DRAINED + JOINING,
    "grow_3_to_5": 3 * ACTIVE + 2 * JOINING,
    "shrink_5_to_3": 3 * ACTIVE + 2 * DRAINED,
}


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("change", CHANGES)
def test_no_interleaving_loses_a_commit_or_blocks_a_recovery(change):
    model = ChangeModel(CHANGES[change])
    states = model.explore()
    print(f"{change}: {len(states)} states")
    assert {stage_index for stage_index, _, _ in states} == set(range(len(model.stages)))
    assert any(node.is_faulty and node.is_running for _, _, nodes in states for node in nodes)
    if change in ("grow_1_to_3", "grow_3_to_5"):
        branch_sizes = {sum(map(is_branched, nodes)) for _, _, nodes in states}
        assert max(branch_sizes) == CHANGES[change].count("active")


class ModelWithoutListSync(ChangeModel):
    def may_advance(self, stage, is_synced):
        return True


class ModelWithoutListComparison(ChangeModel):
    def list_recoverable_lists(self, current_list, nodes):
        versions = {node.list_version for node in nodes}
        return [node_list for node_list in self.node_lists if node_list.version in versions]


class ModelWithoutSelfElectionCheck(ChangeModel):
    """A receiver that has elected itself serves, like any other blank member."""

    def __init__(self, states):
        super().__init__(states)
        list_checked_plans = self.list_plans
        self.list_plans = lambda *arguments: [
            (starters, [BLANK if log == RECEIVER else log for log in logs])
            for starters, logs in list_checked_plans(*arguments)
        ]


def select_every_log(logs, histories, node_list):
    """The rule of release 0.2.0."""
    return logs


def select_no_blank_log(logs, histories, node_list):
    logs = select_current_logs(logs, histories, node_list)
    return logs and {index: None if log == BLANK_LOG else log for index, log in logs.items()}


def plan_as_if_voter(voters, logs, lost_nodes, pending_node):
    return plan_recovery(voters, logs, lost_nodes)


def plan_as_if_no_voter(voters, logs, lost_nodes, pending_node):
    other_logs = {index: log for index, log in logs.items() if index != pending_node}
    return plan_recovery(voters - {pending_node}, other_logs, lost_nodes)


GROW, ADD, REMOVE = (CHANGES[name] for name in ("grow_3_to_5", "grow_3_to_4", "shrink_4_to_3"))
DEFECTIVE_MODELS = {
    "list_not_synced": lambda: ModelWithoutListSync(REMOVE),
    "lists_not_compared": lambda: ModelWithoutListComparison(REMOVE),
    "pending_node_taken_for_voter": lambda: ChangeModel(ADD, plan=plan_as_if_voter),
    "pending_node_ignored": lambda: ChangeModel(ADD, plan=plan_as_if_no_voter),
    "restart_with_old_voters": lambda: ChangeModel(GROW, may_restart=lambda *_: True),
    "branch_ranked": lambda: ChangeModel(CHANGES["grow_1_to_3"], select=select_every_log),
    "receiver_serves": lambda: ModelWithoutSelfElectionCheck(CHANGES["grow_1_to_3"]),
    "branch_has_no_vote": lambda: ChangeModel(GROW, select=select_no_blank_log),
}


@pytest.mark.parametrize("defect", DEFECTIVE_MODELS)
def test_search_catches_seeded_defect(defect):
    with pytest.raises(InvariantError) as caught:
        DEFECTIVE_MODELS[defect]().explore()
    print(f"{defect}: {caught.value}")
