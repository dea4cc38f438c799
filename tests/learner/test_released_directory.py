"""The agent directory of the built-in learner of release 0.5.0 opens with all checkpoints."""

import json
import sys
from contextlib import ExitStack

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.client.agent.provenance import verify_provenance
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, wait_until
from tests.client.network import SiteShell, wait_for_process
from tests.learner.inputs import FINDINGS, write_backbone, write_images, write_table
from tests.release import RELEASE_0_5, install_release

VOTER_COUNT = 8


@pytest.mark.slow
def test_checkpoints_keep_their_scores_and_a_damaged_one_is_repaired(tmp_path):
    (tmp_path / "release").mkdir()
    release_python = install_release(tmp_path / "release", commit=RELEASE_0_5)
    image_ids, proxy_labels = write_images(tmp_path / "proxy", 400, 0)
    proxy_table = write_table(tmp_path / "proxy.csv", ["image_id", *FINDINGS], zip(image_ids))
    names, labels = write_images(tmp_path, 120, 1)
    rows = [[name, index // 2, *labels[index]] for index, name in enumerate(names)]
    write_table(tmp_path / "labels.csv", ["path", "patient_id", *FINDINGS], rows)
    write_backbone(tmp_path / "backbone.onnx")
    agent_directory = tmp_path / "agent"

    options = {"settings": SMALL_NETWORK_SETTINGS, "proxy_set_path": proxy_table}
    with LocalCluster(tmp_path / "cluster", 1, **options) as cluster, ExitStack() as cleanup:
        site, *voters, _ = cluster.add_sites([f"site-{i}" for i in range(VOTER_COUNT + 2)])
        shell = SiteShell(tmp_path, site)

        def run_round(python, number):
            process = shell.start(
                *(python, "-m", "petrel", "agent", "--model=backbone.onnx", "--rounds=1"),
                *("--proxy-images=proxy", "--labels=labels.csv", "--agent-directory=agent"),
            )
            cleanup.callback(process.kill)
            for index, credentials in enumerate(voters):
                logits = np.random.default_rng([number, index]).normal(4 * proxy_labels - 2.5)
                with Client(credentials, state_directory=tmp_path / "voters") as client:
                    client.upload_predictions(expit(logits))
            wait_until(lambda: site.name not in cluster.operator.get_round(number).missing_sites)
            best_model = (agent_directory / "best" / "model.onnx").read_bytes()
            cluster.operator.close_round(number)
            result = wait_for_process(process)
            assert result.returncode == 0, result.stderr
            return json.loads((agent_directory / "report.json").read_text()), best_model

        run_round(release_python, 1)
        released_report, _ = run_round(release_python, 2)
        path = agent_directory / f"checkpoints/{released_report['best_checkpoint']}/model.onnx"
        intact_model = path.read_bytes()
        path.write_bytes(intact_model[:-8] + bytes(8))

        report, best_model = run_round(sys.executable, 3)

    assert best_model == path.read_bytes() == intact_model
    assert report["checkpoints"][:-1] == released_report["checkpoints"]
    assert report["checkpoints"][-1]["versions"] == [1, 2, 3]
    assert json.loads((agent_directory / "health.json").read_text())["warnings"] == []
    verify_provenance(agent_directory / "best", None)
