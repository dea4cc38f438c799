"""A retention applies once the next round opens, also if full disks let no round finish."""

import sys
import time

import pytest

from petrel.client.errors import ProblemError
from tests.admin.operator_support import wait_for_histories, wait_until
from tests.admin.recovery_support import create_backup, restore_backup
from tests.admin.small_network import start_small_network

NO_ARCHIVAL_CODE = """
import sys
from petrel.cli.main import main
from petrel.metadata.teachers import history

history.find_archivable_round = lambda snapshot: None
if __name__ == "__main__":
    main(sys.argv[sys.argv.index("petrel") + 1 :])
"""


def is_pruned(network, version):
    try:
        network.operator.transport.send_request("GET", f"/v1/teachers/{version}/labels.npy")
    except ProblemError as error:
        assert error.status == 410
        return True
    return False


@pytest.mark.slow
def test_new_retention_prunes_while_no_round_finishes(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        for _ in range(3):
            network.publish_round()
        network.operator.pause_rounds()
        # An archival would also apply the retention.
        wait_for_histories(network.cluster)
        wait_until(lambda: network.operator.get_round(2).enrolled_count is None)

        assert not is_pruned(network, 1)
        settings = {"storage.teacher_retention_days": 1e-9, "round.period_seconds": 1}
        network.operator.set_settings(settings)
        time.sleep(3)
        assert not is_pruned(network, 1)

        network.operator.abandon_round(4)

        wait_until(lambda: is_pruned(network, 1))
        assert not is_pruned(network, 3)


@pytest.mark.slow
def test_archival_that_was_pending_in_a_backup_prunes_only_after_the_confirmation(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        cluster = network.cluster
        cluster.kill_node(0)
        cluster.python = tmp_path / "python"
        cluster.python.write_text(f"#!{sys.executable}\n{NO_ARCHIVAL_CODE}")
        cluster.python.chmod(0o755)
        cluster.start_node(0)
        cluster.wait_until_ready()
        for _ in range(3):
            network.publish_round()
        wait_for_histories(cluster)
        # Without a period, a version needs ten later rounds to exceed the retention.
        settings = {"storage.teacher_retention_days": 1e-9, "round.period_seconds": 1}
        network.operator.set_settings(settings)
        create_backup(network)
        network.operator.set_settings({"storage.teacher_retention_days": None})
        cluster.python = sys.executable

        restore_backup(network, should_resume=False)

        # The archival of round 1 has ended once round 2 is archived.
        wait_until(lambda: network.operator.get_round(2).enrolled_count is None)
        assert not is_pruned(network, 1)
        network.operator.confirm_recovery()
        wait_until(lambda: is_pruned(network, 1))
