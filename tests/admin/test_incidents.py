"""Pauses, suspensions and retractions, on real nodes."""

import logging
import shutil
import time

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.admin.small_network import NAMES, start_small_network
from tests.shell_blocks import run_shell_block


def swap_findings(index, predictions):
    return predictions[:, ::-1] if index < 2 else predictions


def get_state_digest(network, round_number):
    return network.operator.get_round(round_number).inputs.parent_state_sha256


def test_runbook_restores_the_last_good_labels_and_tells_the_sites(tmp_path, caplog):
    with start_small_network(tmp_path, 3) as network, network.create_client(7) as client:
        network.publish_round()
        network.publish_round()
        good = client.get_latest_teacher()
        network.publish_round(change=swap_findings)
        good_state_digest = get_state_digest(network, 3)
        network.publish_round(change=swap_findings)
        bad = client.get_latest_teacher()
        assert not np.array_equal(bad.codes, good.codes)
        network.upload_round(change=swap_findings)

        output = run_shell_block("incidents.md", 0, tmp_path)

        assert output.count("yes: Two sites swapped their findings") == 2
        with caplog.at_level(logging.WARNING):
            restored = client.wait_for_teacher(bad.round, timeout=120)
        assert "version 4" in caplog.text and "Two sites swapped" in caplog.text
        assert (restored.version, restored.retraction) == (5, None)
        assert restored.manifest.sha256 == good.manifest.sha256
        assert restored.manifest.privacy.cumulative_rho == bad.manifest.privacy.cumulative_rho
        assert network.operator.retract_teachers(4, "A repeated command") == restored.manifest

        assert network.close_round(5) == 6
        assert get_state_digest(network, 5) == good_state_digest
        categories = network.operator.get_site_categories().sites
        assert [name for name in NAMES if "suspended" in categories[name]] == NAMES[:2]
        caplog.clear()
        assert client.get_latest_teacher().manifest.retractions == restored.manifest.retractions
        assert "retracted" not in caplog.text

        old = client.get_teacher(4)
        assert old.retraction.restored_version == 2 and np.array_equal(old.codes, bad.codes)
        arguments = ["--state-directory", tmp_path / "state", "--output", tmp_path / "old.npy"]
        output = run_command(tmp_path / "site-7.toml", "download", "--version=3", *arguments)
        assert "version 3 is retracted" in caplog.text and "Wrote version 3" in output
        assert client.get_latest_teacher().version == 6

        run_shell_block("incidents.md", 1, tmp_path)
        assert {site.state for site in network.operator.list_sites()} == {"active"}
        actions = [action for action in network.list_actions() if action != "teacher.publish"]
        assert actions[-6:] == [
            *("round.pause", "site.suspend", "teacher.retract", "round.resume"),
            *("round.close", "site.resume"),
        ]


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"storage.kept_state_count": 2}
    with start_small_network(tmp_path_factory.mktemp("incidents"), 1, settings) as network:
        yield network


def test_paused_cluster_saves_uploads_and_closes_only_after_the_pause(network):
    admin_path = network.cluster.admin_credentials_path
    run_command(admin_path, "round", "pause")
    [number] = {receipt.round for receipt in network.upload_round(range(len(NAMES) + 1))}
    assert "has paused" in run_command(admin_path, "round", "close", exit_code=1)
    time.sleep(2)
    assert network.operator.get_round(number).state == "open"
    assert "Paused by admin" in run_command(admin_path, "status")

    run_command(admin_path, "round", "resume")

    wait_until(lambda: network.operator.get_round(number).teacher_version)


def test_suspended_sites_fill_no_quorum_and_move_no_label(network):
    def abstain_on_one_image(index, predictions):
        predictions[0] = predictions[0] if index < 5 else np.nan
        return predictions

    network.operator.suspend_sites(NAMES[:2])
    [number] = {r.round for r in network.upload_round(range(6), abstain_on_one_image)}
    with pytest.raises(ProblemError, match="has 4 uploads"):
        network.operator.close_round(number)
    network.upload_round(range(6, 8), abstain_on_one_image)
    network.close_round(number)
    network.operator.resume_sites(NAMES[:2])

    with network.create_client() as client:
        labels = client.get_latest_teacher(include_provisional=True).labels
    assert np.isnan(labels).any(axis=1).nonzero()[0].tolist() == [0]


def pause_before_publication(network):
    """Return the number of a closed round, or None if its publication preceded the pause."""
    network.operator.resume_rounds()
    number = network.upload_round()[0].round
    network.operator.close_round(number)
    network.operator.pause_rounds("")
    return number if network.operator.get_round(number).state == "closed" else None


@pytest.mark.parametrize("expected_state", ["abandoned", "published"])
def test_resume_refuses_to_publish_the_votes_of_suspended_sites(network, expected_state):
    admin_path = network.cluster.admin_credentials_path
    number = wait_until(lambda: pause_before_publication(network))
    network.operator.suspend_sites(NAMES[:1])

    output = run_command(admin_path, "round", "resume", exit_code=1)

    assert f"Round {number} closed before the suspension of site-0" in output
    [problem] = [p for p in network.operator.get_status().problems if p.key == "pause"]
    assert problem.commands == [f"petrel round abandon {number}", "petrel round resume"]
    if expected_state == "abandoned":
        for command in problem.commands:
            run_command(admin_path, *command.split()[1:])
    else:
        run_command(admin_path, "round", "resume", "--publish-suspended")
    wait_until(lambda: network.operator.get_round(number).state == expected_state)
    assert network.operator.get_status().pause is None
    network.operator.resume_sites(NAMES[:1])


def test_version_whose_state_is_deleted_is_restored_from_its_labels(network):
    first = network.publish_round()
    with network.create_client() as client:
        expected = client.get_latest_teacher(include_provisional=True)
        for _ in range(4):
            latest = network.publish_round(change=swap_findings)
        blobs = network.cluster.get_data_directory(0) / "blobs"
        wait_until(lambda: not list(blobs.glob(f"residuals-{expected.round}-*")))

        network.operator.retract_teachers(first + 1, "Found late")

        restored = client.get_latest_teacher(include_provisional=True)
    assert restored.version == latest + 1 and np.array_equal(restored.codes, expected.codes)
    assert network.publish_round() == latest + 2


def test_repeating_first_releases_costs_privacy_and_needs_the_cluster_key(network, tmp_path):
    network.publish_round()
    before = network.operator.get_privacy_report().cumulative_rho
    token_path = shutil.copy(network.cluster.admin_credentials_path, tmp_path)
    with OperatorClient.from_credentials(token_path) as token_only:
        with pytest.raises(ProblemError, match="needs the cluster key"):
            token_only.retract_teachers(1, "Everything")
        with pytest.raises(ProblemError, match="version 99 is not published"):
            token_only.retract_teachers(99, "A typing error")
        with pytest.raises(ProblemError, match="reason"):
            token_only.retract_teachers(1, "\x1b[2J")

    arguments = ["teacher", "retract", 1, "--reason", "Everything"]
    manifest = run_json_command(network.cluster.admin_credentials_path, *arguments)

    assert manifest["coverage"] == [0, 0] and manifest["privacy"]["cumulative_rho"] > before
    network.publish_round()
    assert min(network.operator.get_status().latest_teacher.coverage) > 0.9
