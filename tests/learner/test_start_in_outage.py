"""An agent that starts during an outage decides as one that starts after it."""

import json
from contextlib import ExitStack

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, wait_until
from tests.client.network import SiteShell, wait_for_process
from tests.learner.inputs import FINDINGS, write_backbone, write_images, write_table


@pytest.mark.slow
def test_site_without_enough_labels_distills_and_an_unmapped_column_is_refused(tmp_path):
    image_ids, proxy_labels = write_images(tmp_path / "proxy", 400, 0)
    proxy_table = write_table(tmp_path / "proxy.csv", ["image_id", *FINDINGS], zip(image_ids))
    names, labels = write_images(tmp_path, 40, 1)
    write_table(tmp_path / "few.csv", ["path", *FINDINGS], [[name, 0, 0, 0] for name in names])
    rows = np.column_stack([names, labels])
    write_table(tmp_path / "misspelt.csv", ["path", "Oedema", *FINDINGS[1:]], rows)
    write_backbone(tmp_path / "backbone.onnx")

    def read_error(name):
        path = tmp_path / name / "health.json"
        return (json.loads(path.read_text())["error"] or "") if path.exists() else ""

    options = {"settings": SMALL_NETWORK_SETTINGS, "proxy_set_path": proxy_table}
    with LocalCluster(tmp_path / "cluster", 1, **options) as cluster, ExitStack() as cleanup:
        site, *voters = cluster.add_sites([f"site-{index}" for index in range(9)])
        shell, processes = SiteShell(tmp_path, site), {}
        cluster.kill_node(0)
        for name in ("few", "misspelt"):
            processes[name] = shell.start_petrel(
                *("agent", "--model=backbone.onnx", "--proxy-images=proxy", "--rounds=1"),
                *(f"--labels={name}.csv", f"--agent-directory={name}", "--retry-seconds=0"),
            )
            cleanup.enter_context(processes[name])
            cleanup.callback(processes[name].kill)
        wait_until(lambda: all(map(read_error, processes)))
        cluster.start_node(0)
        cluster.wait_until_ready()
        for index, credentials in enumerate(voters):
            logits = np.random.default_rng(index).normal(4 * proxy_labels - 2.5)
            with Client(credentials, state_directory=tmp_path / "voters") as client:
                client.upload_predictions(expit(logits))
        cluster.operator.close_round(1)

        result = wait_for_process(processes["few"])
        assert result.returncode == 0, result.stderr
        wait_until(lambda: "unmapped columns 'Oedema'" in read_error("misspelt"))
    report = json.loads((tmp_path / "few" / "report.json").read_text())
    assert report["checkpoints"][-1]["versions"] == [1]
