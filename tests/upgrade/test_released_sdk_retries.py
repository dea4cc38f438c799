"""The 0.4.0 SDK recognizes a retry by its body, so nothing may change the salt that it reads."""

from contextlib import closing

import numpy as np
import pytest

from tests.client.interceptor import Exchange, Interceptor
from tests.client.network import SiteShell
from tests.client.ordered_network import drop_receipt
from tests.upgrade.released_cluster import ReleasedCluster, create_predictions, select_formats
from tests.upgrade.test_site_directories import publish_round, run_release


@select_formats(4)
@pytest.mark.parametrize("is_rotated_before_upgrade", [False, True])
def test_retry_counts_once_across_rotations(tmp_path, release, is_rotated_before_upgrade):
    with (
        ReleasedCluster(tmp_path, release, node_count=1) as cluster,
        closing(Interceptor(cluster)) as interceptor,
    ):
        rotation = ("cluster", "rotate-keys", cluster.directory)
        if is_rotated_before_upgrade:
            cluster.run_operator_command(cluster.python, *rotation)
        site = cluster.sites[0]
        shell = SiteShell(tmp_path, interceptor.route(site))
        np.save(tmp_path / "scores.npy", create_predictions(1, 0))
        interceptor.hook = drop_receipt
        assert run_release(shell, release, "upload", "scores.npy", "--retry-seconds=0") == 75
        publish_round(cluster, 1)

        cluster.upgrade_nodes()
        if not is_rotated_before_upgrade:
            cluster.run_operator_command(cluster.python, *rotation)
            site = cluster.operator.rotate_site_token(site.name)

        interceptor.hook = Exchange.relay
        (tmp_path / "site.toml").unlink()
        shell = SiteShell(tmp_path, interceptor.route(site))
        assert run_release(shell, release, "upload", "scores.npy") == 0
        assert cluster.operator.get_round(2).upload_count == 0
