"""Why the nodes wait instead of repeating a recovery."""

from msgspec.structs import replace

from petrel.etcd.supervisor.outage_rules import get_blocking_reason
from tests.metadata.member_list import create_member_list
from tests.metadata.test_exclusion_rules import WITNESS_STATUS


def test_declared_node_without_a_voter_does_not_hide_a_second_empty_disk():
    def get_reason(lost_nodes, failed_start_count):
        stopped = replace(WITNESS_STATUS, is_running=False, has_leader=False, dead_nodes=set())
        empty = replace(stopped, has_log=False)
        failing = replace(empty, failed_start_count=failed_start_count)
        statuses = dict(enumerate([stopped, stopped, empty, failing]))
        return get_blocking_reason(
            create_member_list(4 * ("active",)).node_list, statuses, lost_nodes
        )

    assert get_reason({3}, 1) is None
    assert "declare-lost` for nodes [2] too" in str(get_reason({3}, 2))
    assert get_reason({2, 3}, 2) is None
