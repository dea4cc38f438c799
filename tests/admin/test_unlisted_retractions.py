"""A retraction that the latest manifest no longer lists does not count as lost."""

import pytest

from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT
from tests.admin.recovery_support import create_backup, restore_backup
from tests.admin.small_network import start_small_network
from tests.admin.test_lost_changes import present_manifest


@pytest.mark.slow
def test_kept_retraction_that_followed_a_restore_pauses_nothing(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        version = network.publish_round()
        create_backup(network)
        restore_backup(network)
        network.operator.retract_teachers(version, "test")
        create_backup(network)
        network.publish_round()
        [lost] = network.operator.list_teachers(1)
        restore_backup(network)
        version = network.publish_round()
        for _ in range(MAX_LISTED_RETRACTION_COUNT):
            version = network.operator.retract_teachers(version, "test").version

        present_manifest(network, lost)

        assert network.operator.get_status().pause is None
