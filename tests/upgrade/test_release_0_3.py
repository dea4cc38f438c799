"""The scenarios of `test_release_0_2`, on clusters, backups and clients of release 0.3.0."""

import pytest

from tests.release import RELEASE_0_3, build_publication_stall, install_release
from tests.upgrade.test_release_0_2 import (  # noqa: F401
    STALLED_ROUND,
    test_backup_is_restored_whole,
    test_changed_nodes_proxy_set_and_reference_labels_survive_an_upgrade,
    test_release_refuses_migrated_data_and_leaves_it_whole,
    test_rounds_in_every_state_survive_an_upgrade,
    used,
)

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def release_python(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    return install_release(directory, build_publication_stall(STALLED_ROUND), RELEASE_0_3)
