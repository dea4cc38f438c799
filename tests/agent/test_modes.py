"""Sites that only train, and sites that only vote."""

from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from petrel import Client, NotSavedError
from petrel.client.errors import ProblemError
from petrel.protocol.credentials import read_credentials
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    run_command,
    upload_predictions,
    wait_until,
)
from tests.admin.small_network import SHAPE, start_small_network
from tests.agent.test_agents import AgentSite, train_for_one_round, wait_for_uploads
from tests.agent.test_learner_exits import extend_learner


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def add_download_only_sites(cluster, directory, names):
    arguments = "site", "add", *names, "--download-only", "--output-directory", directory
    run_command(cluster.admin_credentials_path, *arguments)
    return [read_credentials(directory / f"{name}.toml") for name in names]


def test_download_only_sites_count_toward_nothing(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, SMALL_NETWORK_SETTINGS) as cluster:
        operator, admin_path = cluster.operator, cluster.admin_credentials_path
        voters = cluster.add_sites([f"voter-{index}" for index in range(4)])
        [reader] = add_download_only_sites(cluster, tmp_path, ["reader"])
        voters += cluster.add_sites([f"voter-{index}" for index in range(4, 8)])

        def read_reports():
            # The cluster's start counts as an outage, which moves the deadline at any moment.
            return replace(operator.get_round(1), deadline=None), operator.list_findings()

        expected = read_reports()

        add_download_only_sites(cluster, tmp_path, [f"reader-{index}" for index in range(40)])

        assert read_reports() == expected
        assert expected[0].enrolled_count == 8 and "reader" not in expected[0].missing_sites
        assert run_command(admin_path, "site", "list").count("download-only") == 41
        with pytest.raises(ProblemError, match="download-only"):
            upload_predictions(reader, create_predictions(SHAPE, 0))
        for arguments in (["suspend"], ["approve"], ["add", "--output-directory", tmp_path]):
            output = run_command(admin_path, "site", *arguments, "reader", exit_code=1)
            assert "download-only" in output
        for index, voter in enumerate(voters):
            upload_predictions(voter, create_predictions(SHAPE, index))
        with Client(reader, state_directory=tmp_path / "state") as client:
            # The round closes an hour before its deadline, because every voter has uploaded.
            assert min(client.wait_for_teacher(1, timeout=120).manifest.coverage) > 0.9
            with pytest.raises(NotSavedError, match="download-only"):
                client.upload_predictions(create_predictions(SHAPE, 0))
        assert operator.get_site_categories().sites.keys() == {voter.name for voter in voters}
        assert "reader" not in run_command(admin_path, "status")
        state_options = "--state-directory", tmp_path / "state"
        assert "download-only" in run_command(tmp_path / "reader.toml", "check", *state_options)
        run_command(tmp_path / "reader.toml", "report", *state_options)
        assert operator.revoke_sites(["reader"])[0].state == "revoked"


@pytest.mark.slow
def test_download_only_agent_follows_teachers_and_retractions(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    operator = network.operator
    [credentials] = add_download_only_sites(network.cluster, tmp_path, ["reader"])
    site = AgentSite(tmp_path / "site", credentials, cleanup)
    extend_learner(site, "RecordingLearner.evaluate = lambda self: 0")
    first = network.publish_round()
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == 0 and site.read_json("best/model.json") == [first]

    def wait_for_versions(*versions):
        def has_versions():
            checkpoints = site.read_json("state.json")["lineage"]
            return checkpoints["versions"] == list(versions)

        wait_until(has_versions)

    site.start_agent()
    operator.abandon_round(operator.get_current_round().round)
    wait_for_versions(first, second := network.publish_round())
    operator.retract_teachers(second, "poisoned")
    wait_for_versions(first, second + 1)
    wait_for_versions(first, second + 1, network.publish_round())
    assert not site.list_predictions() and "ERROR" not in site.read_log()


@pytest.mark.slow
def test_predict_only_agent_votes_with_its_own_model_and_keeps_checkpoints(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    trained, new = (AgentSite(tmp_path / str(i), network.credentials[i], cleanup) for i in (0, 1))
    version = train_for_one_round(network, trained)
    for site in (trained, new):
        extend_learner(
            site,
            "for name in 'distill evaluate save load'.split(): delattr(RecordingLearner, name)",
        )
        site.start_agent("--predict-only", "--rounds=2")
    for _ in range(2):
        wait_for_uploads(network, [trained, new])
        network.publish_round(range(2, 8))
    for site in (trained, new):
        assert site.process.wait(120) == 0 and site.read_json("health.json")["last_round"] == 3
        assert site.list_predictions()[-1]["versions"] == []
    assert trained.list_saved_models() == [[], [version], [version]]
    assert new.list_saved_models() == []
