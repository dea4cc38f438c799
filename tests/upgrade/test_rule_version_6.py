"""The states and the closed rounds of release 0.5.0 publish under the current combining rule."""

import json
import sys

from petrel.aggregation import ALGORITHM_VERSION
from tests.release import RELEASE_0_5, build_publication_stall, install_release
from tests.upgrade.conftest import Release
from tests.upgrade.released_cluster import ReleasedCluster, check_labels


def test_rounds_in_every_state_publish_after_an_upgrade(tmp_path):
    """Round 1 is published, round 2 has its statistics, round 3 is closed, and round 4 is open."""
    (tmp_path / "release").mkdir()
    python = install_release(tmp_path / "release", build_publication_stall(2), RELEASE_0_5)
    with ReleasedCluster(tmp_path, Release(5, str(python)), node_count=1) as cluster:
        for round_number in (1, 2, 3):
            cluster.upload_sites(round_number)
            cluster.end_round(round_number, "close")
        cluster.upload_sites(4)
        first_labels = cluster.wait_for_labels(1)

        cluster.upgrade_nodes()
        cluster.run_operator_command(sys.executable, "round", "close", 4)

        assert cluster.wait_for_labels(1).tobytes() == first_labels.tobytes()
        for version in (2, 3, 4):
            check_labels(cluster.wait_for_labels(version))
        manifests = [json.loads(cluster.get_body(0, f"/v1/teachers/{v}")) for v in (1, 2, 3, 4)]
        assert [each["algorithm_version"] for each in manifests] == [6, *[ALGORITHM_VERSION] * 3]
