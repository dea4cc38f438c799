"""The signed index across a key rotation, an update of the proxy set and a restore."""

import json
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from petrel.cli import proxy_image_sources
from petrel.client.images.directory import fetch_signed_index
from petrel.client.operator import OperatorClient
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.agent.test_modes import add_download_only_sites
from tests.client.network import SiteShell
from tests.expected_failures import expect_failure, require_setup
from tests.images.image_sources import create_set, read_files, write_png
from tests.images.published_set import publish_set
from tests.images.test_fetch import FIRST_ID, SECOND_ID
from tests.learner.inputs import write_backbone


@pytest.mark.slow
def test_index_survives_a_rotation_an_update_and_a_restore(tmp_path):
    with publish_set(tmp_path) as published:
        network, cluster_path = published.network, published.network.cluster.directory
        path, backup = tmp_path / "first" / "images", tmp_path / "backup"
        update_arguments = "proxy-set", "update", published.output / "proxy-set.csv"
        assert "set-images" in published.fetch_images(path, exit_code=1)
        published.sign_images()
        published.run_operator("cluster", "rotate-keys", cluster_path)
        for _ in range(2):
            network.publish_round()
        assert published.fetch_images(path)["downloaded_count"] == 300
        published.run_operator("backup", "create", backup)

        (published.source / FIRST_ID).unlink()
        write_png(published.source / SECOND_ID, 1000)
        write_png(published.source / "ward 3" / "é300.png", 1001)
        published.pack_images()
        assert FIRST_ID in published.sign_images(exit_code=1)
        published.run_operator(*update_arguments)
        assert list(published.fetch_images(path, exit_code=1)["failures"]) == ["ward 3/é300.png"]
        published.sign_images()
        assert published.fetch_images(path)["downloaded_count"] == 2
        assert "Note: an array has no image IDs" in published.invoke_site(path, "check").stdout
        expected = read_files(published.source)
        assert read_files(path).items() > expected.items()

        lose_every_disk(network)
        published.run_operator("backup", "restore", backup, cluster_path)
        start_restored_nodes(network)
        published.run_operator(*update_arguments)
        # The cluster has the earlier index again, and the site does not return to it.
        assert published.fetch_images(path)["downloaded_count"] == 0
        path = tmp_path / "second" / "images"
        assert "set-images" in published.fetch_images(path, exit_code=1)
        published.sign_images()
        published.fetch_images(path)
        assert read_files(path) == expected


@pytest.mark.slow
def test_fetch_moves_a_download_only_agent_to_the_new_set_and_its_provenance(tmp_path):
    with publish_set(tmp_path) as published, ExitStack() as cleanup:
        network, directory = published.network, tmp_path / "reader"
        published.sign_images()
        signed_indexes = [fetch_signed_index(network.operator.transport)]
        shell = SiteShell(
            directory, *add_download_only_sites(network.cluster, directory, ["reader"])
        )
        assert shell.run_petrel("proxy-set", "fetch", "images").returncode == 0
        options = "--proxy-images=images", "--agent-directory=agent"
        agent = shell.start_petrel(
            "agent", "--model", write_backbone(tmp_path / "a.onnx"), *options
        )
        cleanup.callback(cleanup.enter_context(agent).kill)

        def publish_round():
            """Return the agent's warnings once it waits for the next teacher."""
            number = network.operator.get_current_round().round
            network.publish_round()

            def find_health():
                assert agent.poll() is None, agent.stderr.read()
                path = directory / "agent" / "health.json"
                health = json.loads(path.read_text()) if path.exists() else {}
                is_waiting = health.get("activity") == "waiting for the teacher"
                return is_waiting and health["last_round"] == number and health

            return wait_until(find_health)["warnings"]

        assert publish_round() == []
        write_png(published.source / "ward 3" / "é300.png", 1001)
        published.pack_images()
        published.run_operator("proxy-set", "update", published.output / "proxy-set.csv")
        published.sign_images()
        signed_indexes.append(fetch_signed_index(network.operator.transport))
        assert "petrel proxy-set fetch" in publish_round()[0]
        assert shell.run_petrel("proxy-set", "fetch", "images").returncode == 0
        assert publish_round() == []

    arguments = directory / "site.toml", "provenance", "verify", directory / "agent" / "best"
    report = run_json_command(*arguments)
    assert report["verified_versions"] == [1, 2, 3] and "model.onnx" in report["files"]
    assert report["image_indexes"] == [each.index_sha256 for each in signed_indexes]
    assert "backbone" in json.dumps(report["model"])
    path = directory / "agent" / "best" / "provenance.json"
    path.write_text(path.read_text().replace(signed_indexes[0].index_sha256, "0" * 64))
    assert "the image index of teacher version 1" in run_command(*arguments, exit_code=1)


@pytest.mark.slow
def test_restarted_download_only_agent_uses_the_newest_set_that_it_has_fetched(tmp_path):
    with publish_set(tmp_path) as published:
        network, directory = published.network, tmp_path / "reader"
        [site] = add_download_only_sites(network.cluster, directory, ["reader"])
        shell, model_path = SiteShell(directory, site), write_backbone(tmp_path / "a.onnx")

        def update_proxy_set(*findings):
            create_set(published.source, published.output, *(f"--finding={f}" for f in findings))
            published.run_operator("proxy-set", "update", published.output / "proxy-set.csv")
            published.sign_images()

        def run_agent():
            """Return the findings of the agent's model."""
            network.publish_round()
            options = "--proxy-images=images", "--agent-directory=agent", "--rounds=1"
            result = shell.run_petrel("agent", "--model", model_path, *options)
            assert result.returncode == 0, result.stderr
            predict = "predict", "agent/best", "images/ward 0", "--output=scores.csv"
            assert shell.run_petrel(*predict).returncode == 0
            return (directory / "scores.csv").read_text().splitlines()[0].split(",")[1:]

        update_proxy_set("Nodule")
        assert shell.run_petrel("proxy-set", "fetch", "images").returncode == 0
        assert run_agent() == ["Edema", "Mass", "Nodule"]
        write_png(published.source / "ward 3" / "é300.png", 1001)
        (published.source / FIRST_ID).unlink()
        update_proxy_set("Nodule", "Effusion")
        assert run_agent() == ["Edema", "Mass", "Nodule"]


def fetch_after_lost_statement(directory, target, name, replacement):
    """Return the downloads of one changed image's index. The patch applies to the lost one."""
    with require_setup(), publish_set(directory) as published:
        network, backup = published.network, directory / "backup"
        path = directory / "site" / "images"
        published.run_operator("backup", "create", backup)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(target, name, replacement, raising=False)
            published.sign_images()
        published.fetch_images(path)
        lose_every_disk(network)
        published.run_operator("backup", "restore", backup, network.cluster.directory)
        start_restored_nodes(network)
        write_png(published.source / SECOND_ID, 1000)
        published.pack_images()
        published.sign_images()
        return published.fetch_images(path)["downloaded_count"]


@pytest.mark.slow
def test_lost_statement_of_an_operator_whose_clock_was_ahead_is_superseded(tmp_path):
    clock = SimpleNamespace(now=lambda _: datetime.now(UTC) + timedelta(days=1))
    assert fetch_after_lost_statement(tmp_path, proxy_image_sources, "datetime", clock) == 1


@pytest.mark.slow
@expect_failure("sites use the statement with the latest signed_at, which is one node's time")
def test_lost_statement_of_a_node_whose_clock_was_ahead_is_superseded(tmp_path):
    get_current_round = OperatorClient.get_current_round

    def get_round_with_future_time(client):
        current = get_current_round(client)
        return replace(current, server_time=current.server_time + timedelta(days=1))

    patch = OperatorClient, "get_current_round", get_round_with_future_time
    assert fetch_after_lost_statement(tmp_path, *patch) == 1
