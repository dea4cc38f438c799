"""The current commands against nodes of release 0.1.0, which lack some of their routes."""

import sys

from tests.release import install_release
from tests.upgrade.released_cluster import ReleasedCluster


def test_commands_say_that_the_cluster_is_older(tmp_path):
    with ReleasedCluster(tmp_path / "cluster", install_release(tmp_path), {}) as cluster:
        cluster.enrol_sites()
        for credentials_path, arguments in [
            (cluster.get_site_path(0), ["check"]),
            (cluster.admin_credentials_path, ["backup", "create", tmp_path / "backup"]),
        ]:
            result = cluster.run_command(sys.executable, credentials_path, *arguments, check=False)
            assert result.returncode == 1
            assert "the cluster is older than this command" in result.stdout + result.stderr
