"""Which node restarts a serving cluster without its dead nodes, and which members then start."""

import pytest
from msgspec.structs import replace

from petrel.etcd.supervisor.absence_rules import AbsenceRecord
from petrel.etcd.supervisor.messages import RecoveryReport, SupervisorStatus
from petrel.etcd.supervisor.outage_rules import plan_exclusion
from petrel.etcd.supervisor.recovery_rules import decide_recovery
from petrel.etcd.supervisor.start_rules import LogState
from petrel.rpc.node_list import NodeList
from tests.expected_failures import expect_failure

NODE_LIST = NodeList(2, (), ("active",) * 5)
WITNESS_STATUS = SupervisorStatus(
    has_log=True,
    can_bootstrap=False,
    is_running=True,
    has_leader=True,
    is_serving=True,
    is_replacing=False,
    is_copying=False,
    is_diverged=False,
    lost_nodes=set(),
    sync_seconds=0.0,
    timeline=(0, ""),
    refusal=None,
    is_outdated=False,
    failed_start_count=0,
    absences=AbsenceRecord(),
    dead_nodes={4},
    can_restart=True,
    recovery_timeout_seconds=None,
    node_list_version=2,
    is_coordinating=False,
    silent_nodes={4},
)
WITNESS_REPORT = RecoveryReport(
    LogState(2, 9, 2), False, {}, 8, 2**63, False, None, 0, AbsenceRecord(), {4}
)


def test_every_witness_excludes_a_dead_node_after_a_delay_by_its_rank():
    statuses = dict.fromkeys(range(4), WITNESS_STATUS)
    check_counts = [plan_exclusion(index, NODE_LIST, statuses)[1] for index in statuses]
    assert check_counts == [0, 3, 6, 9]
    statuses[0] = replace(WITNESS_STATUS, is_serving=False, dead_nodes=set())
    assert plan_exclusion(1, NODE_LIST, statuses)[1] == 3


def test_second_silent_node_delays_an_exclusion_by_one_check():
    recovery, check_count = plan_exclusion(0, NODE_LIST, dict.fromkeys(range(3), WITNESS_STATUS))
    assert (recovery.exclusion.dead_nodes, check_count) == ({4}, 1)


def test_exclusion_stops_only_nodes_with_the_same_node_list_and_needs_a_quorum_of_them():
    statuses = dict.fromkeys(range(4), WITNESS_STATUS)
    statuses[3] = replace(WITNESS_STATUS, node_list_version=1)
    assert plan_exclusion(0, NODE_LIST, statuses)[0].node_indices == [0, 1, 2]
    assert plan_exclusion(0, NODE_LIST, statuses | {2: statuses[3]}) is None


def test_exclusion_needs_a_quorum_of_witnesses_that_reach_each_other():
    statuses = dict.fromkeys(range(4), WITNESS_STATUS)
    statuses[1] = replace(WITNESS_STATUS, silent_nodes={2, 4})
    assert plan_exclusion(0, NODE_LIST, statuses) is not None
    del statuses[3]
    assert plan_exclusion(0, NODE_LIST, statuses) is None


def test_recovery_starts_every_witness_and_no_other_node():
    reports = dict.fromkeys(range(4), WITNESS_REPORT)
    assert list(decide_recovery("", NODE_LIST, reports, set()).starts) == [0, 1, 2, 3]
    reports[0] = replace(WITNESS_REPORT, dead_nodes=set())
    assert list(decide_recovery("", NODE_LIST, reports, set()).starts) == [1, 2, 3]


def test_recovery_selects_another_node_after_the_witnesses_failed_to_start():
    reports = dict.fromkeys(range(3), replace(WITNESS_REPORT, failed_start_count=1))
    reports[3] = replace(WITNESS_REPORT, dead_nodes=set())
    assert list(decide_recovery("", NODE_LIST, reports, set()).starts) == [0, 1, 3]


def test_recovery_of_uncommitted_entries_has_a_base_that_covers_every_log():
    """Any witness may win the election, but no node may then appear to have diverged."""
    reports = dict.fromkeys(range(3), WITNESS_REPORT)
    reports[3] = replace(WITNESS_REPORT, log=LogState(2, 12, 2), commit_index=9)
    timeline = decide_recovery("", NODE_LIST, reports, set()).starts[0].history[1]
    assert (timeline.base_index, timeline.lost_nodes) == (12, (4,))


@pytest.mark.parametrize(
    "broken_links",
    [
        pytest.param([{0, 3}], id="one"),
        pytest.param(
            [{0, 3}, {1, 2}], id="two", marks=expect_failure("restarted members could not serve")
        ),
    ],
)
def test_some_node_excludes_a_dead_one_while_each_reaches_a_quorum(broken_links):
    statuses = {
        index: replace(
            WITNESS_STATUS, silent_nodes={4, *(i for i in range(4) if {i, index} in broken_links)}
        )
        for index in range(4)
    }

    def get_received_statuses(index):
        return {i: each for i, each in statuses.items() if i not in statuses[index].silent_nodes}

    assert any(plan_exclusion(index, NODE_LIST, get_received_statuses(index)) for index in statuses)
