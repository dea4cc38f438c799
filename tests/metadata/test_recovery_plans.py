"""Which members a recovery starts after failed starts, and when a declaration has no effect."""

from collections import Counter
from itertools import combinations

import pytest

from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.messages import GET_STATUS
from petrel.etcd.supervisor.start_rules import LogState, plan_recovery
from petrel.protocol.errors import ConflictError
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import NodeList
from tests.metadata.member_cluster import MemberCluster


@pytest.mark.parametrize(
    ("last_indices", "expected_nodes"),
    [
        ([9, 9, 9], (1, 2)),
        ([9, 9, 5], (1, 2)),
        ([9, 5, 5], (0, 1)),
        ([9, 9, 9, 5], (1, 2, 3)),
        ([9, 9, 5, 5], (0, 1, 2)),
    ],
)
def test_failing_node_is_left_out_unless_its_log_is_needed(last_indices, expected_nodes):
    logs = {index: LogState(2, last_index, 2) for index, last_index in enumerate(last_indices)}
    assert plan_recovery(set(logs), logs, set(), None, {0: 1}).node_indices == expected_nodes


def test_short_log_of_a_founder_does_not_outrank_the_other_of_two_voters():
    node_list = NodeList(4, (), ("active", "active"), log_index=590, recovery_ids=())
    logs = {0: LogState(3, 130, 3), 1: LogState(2, 606, 3)}
    assert select_current_logs(logs, {0: {}, 1: {}}, node_list) == logs | {0: BLANK_LOG}


async def test_declaration_is_refused_in_a_first_start(tmp_path):
    cluster = MemberCluster(tmp_path, 3)
    try:
        cluster.start(0, 1)
        await cluster.wait_for_status(0, "first start")
        cluster.supervisors[0].declare_lost([2])
        with pytest.raises(ConflictError, match="has no effect"):
            await cluster.supervisors[0].require_possible_recovery()
    finally:
        await cluster.__aexit__()


@pytest.mark.parametrize("node_count", [5, 6, 7])
@pytest.mark.parametrize("has_highest_log", [False, True])
def test_recoveries_omit_any_minority_of_blocked_nodes(node_count, has_highest_log):
    logs = dict.fromkeys(range(node_count), LogState(2, 10, 2))
    if has_highest_log:
        logs[0] = LogState(2, 11, 2)
    for blocked_nodes in combinations(range(has_highest_log, node_count), (node_count - 1) // 2):
        failure_counts = Counter()
        for attempt_index in range(500):
            plan = plan_recovery(set(logs), logs, set(), None, failure_counts, str(attempt_index))
            assert 0 in plan.node_indices or not has_highest_log
            if set(blocked_nodes).isdisjoint(plan.node_indices):
                break
            failure_counts.update(plan.node_indices)
        else:
            pytest.fail(f"every plan starts one of the blocked nodes {blocked_nodes}")


@pytest.mark.slow
async def test_declaration_of_one_of_two_silent_nodes_is_reported_as_not_enough(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.write_receipts(0)
        for index in range(5):
            await cluster.wait_for_status(index, "is serving")
        await cluster.kill(0, 1, 2, 3, 4)
        cluster.start(0, 1, 2)
        await cluster.wait_for_status(0, "may hold the newest data")
        supervisor = cluster.supervisors[0]

        supervisor.declare_lost([3])
        with pytest.raises(ConflictError, match=r"not enough.*4\] do not answer"):
            await supervisor.require_possible_recovery()

        # The second iteration repeats the declaration after the recovery.
        for _ in range(2):
            supervisor.declare_lost([4])
            await supervisor.require_possible_recovery()
            await cluster.wait_for_status(0, "is serving")


async def test_declaration_of_a_node_that_answers_with_its_log_is_refused(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        for index in range(3):
            await cluster.wait_for_status(index, "is serving")
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1)
        await cluster.wait_for_status(0, "[2] do not answer and may")
        supervisor = cluster.supervisors[0]

        supervisor.declare_lost([1])

        with pytest.raises(ConflictError, match=r"nodes \[1\] answer"):
            await supervisor.require_possible_recovery()
        supervisor.declare_lost([2])
        await supervisor.require_possible_recovery()


@pytest.mark.slow
async def test_refused_declaration_takes_no_effect_later(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        for index in range(5):
            await cluster.wait_for_status(index, "is serving")
        await cluster.kill(2, 3, 4)
        await cluster.wait_for_status(0, "cannot reach a quorum")
        supervisor = cluster.supervisors[0]
        supervisor.declare_lost([1, 2])

        with pytest.raises(ConflictError, match=r"nodes \[1\] answer"):
            await supervisor.require_possible_recovery()

        assert (await supervisor.handlers[GET_STATUS](Empty())).lost_nodes == {2}
