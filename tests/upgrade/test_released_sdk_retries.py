"""The 0.4.0 SDK's retries count once, and its uploads are refused where their order is unknown."""

from contextlib import closing

import numpy as np
import pytest

from tests.client.interceptor import Exchange, Interceptor
from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import drop_receipt, start_ordered_network
from tests.upgrade.released_cluster import ReleasedCluster, create_predictions, select_formats
from tests.upgrade.test_site_directories import publish_round, run_release


@select_formats(4)
@pytest.mark.parametrize("is_rotated_before_upgrade", [False, True])
def test_retry_counts_once_across_rotations(tmp_path, release, is_rotated_before_upgrade):
    """It recognizes a retry by its body, so nothing may change the salt that it reads."""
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


@select_formats(4)
def test_upload_after_a_restore_is_refused_with_the_upgrade_step(tmp_path, release):
    with start_ordered_network(tmp_path) as ordered:
        shell = SiteShell(tmp_path, site := ordered.add_site())
        proxy_set = ordered.call_client(site, 0, "get_proxy_set")
        np.save(tmp_path / "scores.npy", ordered.create_scores(proxy_set, 0))
        ordered.restore_backup(ordered.create_backup())
        upload = ("upload", "scores.npy")
        result = wait_for_process(shell.start(release.python, "-m", "petrel", *upload))
        assert result.returncode == 1 and "Upgrade the Petrel SDK" in result.stderr
        assert shell.run_petrel(*upload, "--proxy-set-id", proxy_set.id).returncode == 0


@select_formats(4)
def test_download_keeps_its_order_after_a_restore_and_a_repeated_enrolment(tmp_path, release):
    def download_teacher():
        command = release.python, "-m", "petrel", "download", "--output=teacher.npy"
        return wait_for_process(shell.start(*command))

    with start_ordered_network(tmp_path) as ordered:
        ordered.network.publish_round()
        backup = ordered.create_backup()
        shell = SiteShell(tmp_path, site := ordered.add_site())
        download_teacher().check_returncode()
        expected = np.load(tmp_path / "teacher.npy")
        ordered.restore_backup(backup)
        ordered.update_proxy_set()
        ordered.abandon_round()
        ordered.operator.add_sites([site.name], tokens=[site.token])
        ordered.network.publish_round()
        download_teacher()
        assert np.corrcoef(np.load(tmp_path / "teacher.npy").flat, expected.flat)[0, 1] > 0.5

        assert "the order of this site's arrays is uncertain" in download_teacher().stderr
        remedy = "proxy-set", "accept", "--id", ordered.operator.get_proxy_set().id
        result = wait_for_process(shell.start(release.python, "-m", "petrel", *remedy))
        assert result.returncode == 1 and "Upgrade the Petrel SDK" in result.stderr
        other_directory = tmp_path / "other"
        other_directory.mkdir()
        shell = SiteShell(other_directory, site)
        assert "a .npy file has no image IDs" in download_teacher().stderr
