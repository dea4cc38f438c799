"""`best/provenance.json`, as a real agent writes it, verified after the cluster has stopped."""

import json
import shutil
from contextlib import ExitStack

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from petrel.cli.main import main
from petrel.client.agent.directory import AgentDirectory
from petrel.protocol.credentials import read_credentials, write_credentials
from petrel.provisioning.certificates import Authority
from tests.admin.operator_support import run_command
from tests.admin.small_network import start_small_network
from tests.agent.test_agent_directory import run_until_prediction
from tests.agent.test_agents import AgentSite, train_for_one_round
from tests.agent.test_learner_exits import extend_learner
from tests.agent.test_lineage import commit_lineage, train_on

INSIGNIFICANT_DECLINE = """
from petrel import Evaluation
def evaluate_resamples(self):
    score = np.float32(0.8 - 0.001 * len(self.versions))
    return Evaluation(score, np.random.default_rng(len(self.versions)).normal(score, 0.05, 200))
RecordingLearner.evaluate = evaluate_resamples
RecordingLearner.describe_model = lambda self: {"backbone": "resnet"}
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """It has trained on three teachers, of which the last has a rotated key."""
    directory = tmp_path_factory.mktemp("provenance")
    with start_small_network(directory, 1) as network, ExitStack() as cleanup:
        site, cluster = (
            AgentSite(directory / "site", network.credentials[0], cleanup),
            network.cluster,
        )
        extend_learner(site, INSIGNIFICANT_DECLINE)
        train_for_one_round(network, site)
        run_command(cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory)
        for _ in range(2):
            train_for_one_round(network, site)
        shutil.copytree(site.agent_directory / "best", site.directory / "deployed")
        shutil.rmtree(site.agent_directory / ".teachers")
        run_until_prediction(site)
    return site


@pytest.fixture
def model_directory(site, tmp_path):
    return shutil.copytree(site.directory / "deployed", tmp_path / "model")


def verify_model(directory, *options, exit_code=0):
    result = CliRunner().invoke(main, ["provenance", "verify", *map(str, [directory, *options])])
    assert result.exit_code == exit_code, result.output
    return result.output


def test_record_names_the_teachers_of_both_keys_and_the_backbone(site, model_directory):
    options = "--json", "--credentials", site.directory / "site.toml"
    report = json.loads(verify_model(model_directory, *options))
    assert report["verified_versions"] == site.read_json("best/model.json") == [1, 2, 3]
    assert (list(report["files"]), report["model"]) == (["model.json"], {"backbone": "resnet"})
    assert report["key_fingerprint"] in verify_model(model_directory)
    token = read_credentials(site.directory / "site.toml").token
    assert token not in (model_directory / "provenance.json").read_text()


def test_lost_records_are_fetched_again(site, model_directory):
    expected = json.loads((model_directory / "provenance.json").read_text())
    assert site.read_json("best/provenance.json") == expected


def test_added_changed_and_missing_files_are_named(model_directory):
    (model_directory / "export.onnx").touch()
    assert "export.onnx" in verify_model(model_directory)
    (model_directory / "model.json").write_text("[]")
    assert "'model.json' has another SHA-256" in verify_model(model_directory, exit_code=1)
    (model_directory / "model.json").unlink()
    assert "'model.json' is missing" in verify_model(model_directory, exit_code=1)


@pytest.mark.parametrize(
    ("edit_record", "message"),
    [
        (lambda r: r["teachers"][0]["manifest"].update(sha256="0" * 64), "1 has no trusted"),
        (lambda r: r["teachers"][0].update(version=7), "another version"),
        (lambda r: r["origin"]["successor_keys"][0].update(endorsement="00"), "3 has no trusted"),
        (lambda r: r.pop("files"), "cannot verify"),
    ],
)
def test_edited_record_is_refused(model_directory, edit_record, message):
    path = model_directory / "provenance.json"
    edit_record(record := json.loads(path.read_text()))
    path.write_text(json.dumps(record))
    assert message in verify_model(model_directory, exit_code=1)


def test_keys_of_another_cluster_are_refused(site, model_directory, tmp_path):
    certificate = Authority.create("Petrel other public authority").certified_key.certificate
    credentials = read_credentials(site.directory / "site.toml")
    other = replace(
        credentials, ca_certificate=certificate.decode(), signing_public_keys=["1" * 64]
    )
    write_credentials(path := tmp_path / "other.toml", other)
    assert "no trusted signature" in verify_model(
        model_directory, "--credentials", path, exit_code=1
    )


def test_provenance_file_of_a_learner_is_kept(tmp_path):
    directory = AgentDirectory(tmp_path)
    with directory.lock_agent():
        directory.write_checkpoint(0, lambda path: (path / "provenance.json").write_text("own"))
        commit_lineage(directory, train_on([]))
        shutil.rmtree(directory.get_checkpoint_path(0))
        directory.recover_checkpoint(0)
    assert [path.read_text() for path in directory.get_checkpoint_path(0).iterdir()] == ["own"]
    report = json.loads(verify_model(directory.best_path, "--json"))
    assert list(report["files"]) == ["provenance.json"]
