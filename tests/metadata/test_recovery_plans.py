"""Which members a recovery starts after failed starts, and when a declaration has no effect."""

import pytest

from petrel.etcd.supervisor.branches import BLANK_LOG, select_current_logs
from petrel.etcd.supervisor.start_rules import LogState, plan_recovery
from petrel.protocol.errors import ConflictError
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
