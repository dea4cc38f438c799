"""A retention applies once the next round opens, also if full disks let no round finish."""

import time

import pytest

from petrel.client.errors import ProblemError
from tests.admin.operator_support import wait_for_histories, wait_until
from tests.admin.small_network import start_small_network


@pytest.mark.slow
def test_new_retention_prunes_while_no_round_finishes(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        for _ in range(3):
            network.publish_round()
        network.operator.pause_rounds()
        # An archival would also apply the retention.
        wait_for_histories(network.cluster)
        wait_until(lambda: network.operator.get_round(2).enrolled_count is None)

        def is_pruned(version):
            try:
                network.operator.transport.send_request("GET", f"/v1/teachers/{version}/labels.npy")
            except ProblemError as error:
                assert error.status == 410
                return True
            return False

        assert not is_pruned(1)
        settings = {"storage.teacher_retention_days": 1e-9, "round.period_seconds": 1}
        network.operator.set_settings(settings)
        time.sleep(3)
        assert not is_pruned(1)

        network.operator.abandon_round(4)

        wait_until(lambda: is_pruned(1))
        assert not is_pruned(3)
