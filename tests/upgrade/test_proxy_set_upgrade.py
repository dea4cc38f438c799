"""A proxy set's update on a cluster that the last release created, with that release's client."""

import sys

import numpy as np
import pytest

from petrel import Client
from petrel.protocol.proxy_set import create_synthetic_image_ids
from tests.release import RELEASE_0_3, install_release
from tests.upgrade.released_cluster import SHAPE, ReleasedCluster, create_predictions

SETTINGS = {
    "round.min_uploads": 5,
    "aggregation.min_contributors": 4,
    "aggregation.max_faulty_fraction": 0,
    "aggregation.quorum_margin": 2,
    "aggregation.noise_sigma_logits": 0.01,
}


def test_released_client_is_refused_until_it_accepts_the_new_order(tmp_path):
    release_python = install_release(tmp_path)
    with ReleasedCluster(tmp_path / "cluster", release_python, SETTINGS) as cluster:
        cluster.enrol_sites()

        def run_released_client(index, *arguments, check=True):
            path = cluster.get_site_path(index)
            return cluster.run_command(release_python, path, *arguments, check=check)

        def publish_round(number, step=1):
            for index in range(6):
                np.save(tmp_path / "upload.npy", create_predictions(1, index + 20)[::step, ::step])
                run_released_client(index, "upload", tmp_path / "upload.npy")
            cluster.end_round(number, "close")
            with Client(cluster.sites[9], state_directory=tmp_path / "state") as client:
                return client.wait_for_teacher(number, timeout=120)

        for index in range(cluster.node_count):
            cluster.kill_node(index)
        for index in range(cluster.node_count):
            cluster.upgrade_node(index)
        cluster.wait_until_ready()
        first = publish_round(1)
        # Only the order changes, which no check of a shape would notice.
        image_id_file = "".join(f"{name}\n" for name in first.image_ids[::-1]).encode()
        operator = cluster.operator
        change = operator.update_proxy_set(
            operator.prepare_proxy_set_update(image_id_file, first.findings[::-1])
        )
        cluster.end_round(2, "abandon")

        refused = run_released_client(6, "upload", tmp_path / "upload.npy", check=False)
        assert refused.returncode == 1 and "Upgrade the SDK" in refused.stderr
        for index in range(6):
            cluster.send_request(cluster.sites[index], "POST", f"/v1/proxy-sets/{change.id}/accept")
        second = publish_round(3, step=-1)

        assert second.manifest.proxy_set == change.id and second.labels.shape == SHAPE
        assert np.abs(second.labels - first.labels)[100:].mean() < 0.02
        download = ["download", "--output", tmp_path / "teacher.npy"]
        run_released_client(0, *download)
        labels = np.load(tmp_path / "teacher.npy")
        assert np.array_equal(labels[::-1, ::-1], second.labels, equal_nan=True)


@pytest.mark.parametrize("should_accept", [False, True])
def test_uploads_that_release_0_3_saved_on_a_small_accepted_set_count(tmp_path, should_accept):
    release_python = install_release(tmp_path, commit=RELEASE_0_3)
    with ReleasedCluster(tmp_path / "cluster", release_python, SETTINGS, 1) as cluster:
        cluster.enrol_sites()
        operator, image_ids = cluster.operator, create_synthetic_image_ids(12 * SHAPE[0])
        findings = operator.get_proxy_set().findings
        operator.update_proxy_set(operator.prepare_proxy_set_update(image_ids, findings))
        cluster.end_round(1, "abandon")
        cluster.upload_sites(2)
        for index in range(len(cluster.sites)) if should_accept else ():
            path = cluster.get_site_path(index)
            cluster.run_command(release_python, path, "proxy-set", "accept")
        cluster.stop_nodes()
        cluster.start_nodes(sys.executable)
        cluster.wait_until_ready()
        cluster.end_round(2, "close")

        assert np.isfinite(cluster.wait_for_labels(1)[: SHAPE[0]]).mean() > 0.9
