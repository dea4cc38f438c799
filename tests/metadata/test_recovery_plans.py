"""Which members a recovery starts after failed starts, and when a declaration has no effect."""

import asyncio
from collections import Counter
from itertools import combinations

import pytest

from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.member_rules import PROBE_INTERVAL_SECONDS
from petrel.etcd.supervisor.messages import CALL_ETCD, CALL_SLOW_ETCD, GET_STATUS
from petrel.etcd.supervisor.start_rules import LogState, plan_recovery
from petrel.protocol.errors import ConflictError, UnavailableError
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import NodeList
from tests.metadata.member_cluster import TIMEOUT_SECONDS, GrowingCluster, MemberCluster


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


@pytest.mark.parametrize("node_count", [2, 3])
def test_short_log_of_a_founder_does_not_outrank_a_current_log(node_count):
    node_list = NodeList(4, (), ("active",) * node_count, log_index=590, recovery_ids=())
    logs = {0: LogState(3, 130, 3), 1: LogState(2, 606, 3)}
    assert select_current_logs(logs, {0: {}, 1: {}}, node_list) == logs | {0: BLANK_LOG}


async def test_declaration_is_refused_in_a_first_start(tmp_path):
    cluster = MemberCluster(tmp_path, 3)
    try:
        cluster.start(0, 1)
        await cluster.wait_for_status(0, "first start")
        with pytest.raises(ConflictError, match="has no effect"):
            await cluster.supervisors[0].declare_lost([2])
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

        with pytest.raises(ConflictError, match=r"not enough.*4\] do not answer"):
            await supervisor.declare_lost([3])

        # The second iteration repeats the declaration after the recovery.
        for _ in range(2):
            await supervisor.declare_lost([4])
            await cluster.wait_for_status(0, "is serving")


async def test_declaration_of_a_node_that_answers_with_its_log_is_refused(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        for index in range(3):
            await cluster.wait_for_status(index, "is serving")
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1)
        await cluster.wait_for_status(0, "[2] do not answer and may")
        supervisor = cluster.supervisors[0]

        with pytest.raises(ConflictError, match=r"nodes \[1\] answer"):
            await supervisor.declare_lost([1])
        await supervisor.declare_lost([2])


@pytest.mark.slow
async def test_refused_declaration_takes_no_effect_later(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        for index in range(5):
            await cluster.wait_for_status(index, "is serving")
        await cluster.kill(2, 3, 4)
        await cluster.wait_for_status(0, "cannot reach a quorum")
        supervisor = cluster.supervisors[0]
        with pytest.raises(ConflictError, match=r"nodes \[1\] answer"):
            await supervisor.declare_lost([1, 2])

        assert (await supervisor.handlers[GET_STATUS](Empty())).lost_nodes == set()


async def decline_request(_):
    raise UnavailableError("declined by the test")


async def test_no_peer_sees_a_declaration_before_its_refusal(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(0, 1, 2)
        cluster.start(0, 1)
        await cluster.wait_for_status(0, "[2] do not answer and may")
        get_status, seen_nodes = cluster.supervisors[0].handlers[GET_STATUS], set()

        declaration = asyncio.create_task(cluster.supervisors[0].declare_lost([1]))
        while not declaration.done():
            seen_nodes |= (await get_status(Empty())).lost_nodes

        assert "has no effect" in str(declaration.exception())
        assert not seen_nodes


@pytest.mark.slow
async def test_leader_that_commits_no_barrier_keeps_a_declaration(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(1)
        await cluster.write_receipts(0)
        # As with syncs of 4 s on node 2: it declines, its member votes, and each barrier fails.
        supervisor = cluster.supervisors[0]
        supervisor.handlers |= dict.fromkeys([CALL_ETCD, CALL_SLOW_ETCD], decline_request)
        cluster.supervisors[2].handlers[GET_STATUS] = decline_request
        cluster.start(1)
        await cluster.wait_for_status(1, "waits for a write")

        await supervisor.declare_lost([2])

        await asyncio.sleep(2 * PROBE_INTERVAL_SECONDS)
        await cluster.kill(2)
        await cluster.check_receipts()


@pytest.mark.slow
async def test_declaration_on_a_diverged_node_ends_with_the_outage(tmp_path):
    async with MemberCluster(tmp_path, 5) as cluster:
        await cluster.kill(0, 1, 2, 3, 4)
        (cluster.get_etcd_path(0) / "diverged").write_text("a test")
        cluster.start(0, 1, 2, 3)
        await cluster.wait_for_status(1, "nodes [4] do not answer and may")

        await cluster.supervisors[0].declare_lost([4])

        await cluster.wait_until_serving(1, 2, 3)
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (await cluster.supervisors[0].handlers[GET_STATUS](Empty())).lost_nodes:
                await cluster.write_receipts(1, count=1)
        cluster.start(4)  # No recovery would wait for it while it is absent.
        await cluster.wait_until_serving(4)
        await cluster.kill(1, 4)
        cluster.start(1)
        await cluster.wait_for_status(1, "nodes [4] do not answer and may")


async def test_joining_node_refuses_a_declaration(tmp_path):
    async with GrowingCluster(tmp_path) as cluster:
        registry = cluster.registries[0]
        await cluster.kill(0)
        await registry.adopt_list(registry.node_list.add_node(cluster.nodes[1]))
        await cluster.start_with_list_of(1, 0)
        await cluster.wait_for_status(1, "contacting the other nodes")

        with pytest.raises(ConflictError, match="on another node"):
            await cluster.supervisors[1].declare_lost([0])
