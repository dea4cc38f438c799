"""`petrel agent --model` and `petrel predict` as processes, on a real node."""

import json
import shutil
from contextlib import ExitStack, suppress

import numpy as np
import onnx
import pandas as pd
from click.testing import CliRunner
from scipy.special import expit

from petrel import Client
from petrel.cli.main import main
from petrel.protocol.ranking import compute_ranking_scores
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, run_command, wait_until
from tests.client.network import SiteShell, wait_for_process
from tests.learner.inputs import FINDINGS, write_backbone, write_images, write_table

SUFFIXES = ("png", "jpg", "dcm")
VOTER_COUNT = 8


def invoke_command(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)


def test_sites_of_each_kind_get_from_image_files_to_a_deployed_model(tmp_path):
    image_ids, proxy_labels = write_images(tmp_path / "proxy", 400, 0, SUFFIXES)
    (tmp_path / "proxy" / image_ids[0]).write_bytes(b"\x89PNG\r\n\x1a\n truncated")
    proxy_table = write_table(tmp_path / "proxy.csv", ["image_id", *FINDINGS], zip(image_ids))
    names, labels = write_images(tmp_path / "private", 60, 1, SUFFIXES)
    (tmp_path / "private" / names[2]).write_bytes(b"")
    labels[::7] = -1
    rows = [[name, index // 2, *labels[index, 1::-1]] for index, name in enumerate(names)]
    header = ["path", "patient_id", "pleural_effusion", "edema"]
    label_table = write_table(tmp_path / "private" / "labels.csv", header, rows)
    short_table = write_table(tmp_path / "private" / "short.csv", header, rows[:4])
    test_names, test_labels = write_images(tmp_path / "test", 150, 2, SUFFIXES)
    (tmp_path / "test" / "=damaged.dcm").write_text("not an image")
    (tmp_path / "test" / "IM0001").touch()
    (tmp_path / "test" / "IM0002").symlink_to("offline")
    backbone = write_backbone(tmp_path / "backbone.onnx")

    def compute_test_aurocs(model_path):
        output = tmp_path / "scores.csv"
        result = invoke_command("predict", model_path, tmp_path / "test", "--output", output)
        assert result.exit_code == 0, result.output
        assert "=damaged.dcm: the format is not PNG, JPEG or DICOM" in result.stderr
        scores = pd.read_csv(output, index_col="path")
        assert list(scores.columns) == FINDINGS
        assert scores.loc[["./=damaged.dcm", "IM0002"]].isna().all(axis=None)
        assert "IM0001" in result.stderr
        columns = zip(scores.loc[test_names].to_numpy().T, test_labels.T, strict=True)
        return np.array([compute_ranking_scores(*each)[0] for each in columns])

    options = {"settings": SMALL_NETWORK_SETTINGS, "proxy_set_path": proxy_table}
    with LocalCluster(tmp_path / "cluster", 1, **options) as cluster, ExitStack() as cleanup:
        operator = cluster.operator
        voters = cluster.add_sites([f"voter-{index}" for index in range(VOTER_COUNT)])
        shells = {}
        for credentials in cluster.add_sites(["labelled", "unlabelled", "few-labels", "finished"]):
            (tmp_path / credentials.name).mkdir()
            shells[credentials.name] = SiteShell(tmp_path / credentials.name, credentials)

        def start_agent(name, model, *arguments):
            arguments += ("--proxy-images=../proxy", "--agent-directory=agent", "--rounds=1")
            process = shells[name].start_petrel("agent", "--model", model, *arguments)
            cleanup.callback(process.kill)
            return process

        def publish_round(number, voting_sites):
            for index, credentials in enumerate(voters):
                logits = np.random.default_rng([number, index]).normal(4 * proxy_labels - 2.5)
                with Client(credentials, state_directory=tmp_path / "state") as client:
                    client.upload_predictions(expit(logits))
            wait_until(lambda: voting_sites.isdisjoint(operator.get_round(number).missing_sites))
            operator.close_round(number)

        def read_log(process):
            result = wait_for_process(process)
            assert result.returncode == 0, result.stderr
            return result.stderr

        process = start_agent("labelled", backbone, "--labels", label_table)
        publish_round(1, {"labelled"})
        log = read_log(process)
        assert f"Abstaining on one image: cannot decode the image {tmp_path}" in log
        assert (log.count(image_ids[0]), log.count(names[2]), log.count("one image")) == (1, 1, 2)
        assert "Abstaining on 'Mass'" in log
        agent_directory = tmp_path / "labelled" / "agent"
        deployed_path = shutil.copy(agent_directory / "best" / "model.onnx", tmp_path / "copy.onnx")
        onnx.checker.check_model(deployed_path, full_check=True)
        initial_aurocs = compute_test_aurocs(min((agent_directory / "checkpoints").iterdir()))
        assert pd.read_csv(tmp_path / "scores.csv")["Mass"].isna().all()
        aurocs = compute_test_aurocs(agent_directory / "best")
        assert (aurocs > 0.95).all() and aurocs[:2].mean() > initial_aurocs[:2].mean()

        processes = [
            start_agent("labelled", backbone, "--labels", label_table),
            start_agent("finished", deployed_path, "--predict-only"),
            start_agent("unlabelled", backbone),
            start_agent("few-labels", backbone, "--labels", short_table),
        ]
        publish_round(2, {"labelled", "finished"})
        assert all(image_ids[0] in read_log(process) for process in processes)
        for name in ("unlabelled", "few-labels"):
            assert json.loads(shells[name].run_petrel("report", "--json").stdout)["receipts"] == []
            assert (compute_test_aurocs(tmp_path / name / "agent" / "best") > 0.95).all()
        assert not (tmp_path / "finished" / "agent" / "best").exists()
        report = json.loads((agent_directory / "report.json").read_text())
        assert report["checkpoints"][-1]["versions"] == [1, 2]

        run_command(
            cluster.admin_credentials_path, "teacher", "retract", "2", "--reason=x", "--yes"
        )
        process = start_agent("labelled", backbone, "--labels", label_table)
        report_path = agent_directory / "report.json"

        def has_dropped_retracted_version():
            with suppress(FileNotFoundError):  # The agent deletes an outdated report first.
                return json.loads(report_path.read_text())["checkpoints"][-1]["versions"] == [1]

        wait_until(has_dropped_retracted_version)
        process.kill()
        process.communicate()
        assert (agent_directory / "best" / "model.onnx").read_bytes() == deployed_path.read_bytes()

        label_table.write_text(label_table.read_text().replace("edema", "oedema"))
        for arguments, message in [
            ([], "expected either --model MODEL or MODULE:CLASS"),
            (["module:Class", "--labels", label_table], "need --model"),
            (["--model", backbone], "--model needs --proxy-images"),
            (["--model", backbone, "--proxy-images=.", "--labels", label_table], "'oedema'; map"),
            (["--model", backbone, "--proxy-images=.", "--predict-only"], "outputs are unnamed"),
        ]:
            assert message in shells["labelled"].run_petrel("agent", *arguments).stderr

    damaged_path = shutil.copytree(agent_directory / "best", tmp_path / "damaged")
    shutil.copy(tmp_path / "unlabelled" / "agent" / "best" / "model.onnx", damaged_path)
    for path, message in [(backbone, "is no result of"), (damaged_path, "has another SHA-256")]:
        result = invoke_command("predict", path, tmp_path / "test", "--output", tmp_path / "x.csv")
        assert message in result.stderr
        assert (result.exit_code, (tmp_path / "x.csv").exists()) == (1, False)
