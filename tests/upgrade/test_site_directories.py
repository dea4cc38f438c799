"""The state and agent directories of every release's SDK open whole in the current one."""

import json
import sys
from contextlib import ExitStack, closing

import numpy as np

from tests.admin.operator_support import wait_until
from tests.agent.test_agents import LEARNER, AgentSite
from tests.client.interceptor import Exchange, Interceptor
from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import drop_receipt
from tests.upgrade.released_cluster import (
    SHAPE,
    SITE_COUNT,
    TIMEOUT_SECONDS,
    ReleasedCluster,
    check_labels,
    create_predictions,
    select_formats,
)


def run_release(shell, release, *arguments):
    return wait_for_process(shell.start(release.python, "-m", "petrel", *arguments)).returncode


def publish_round(cluster, number):
    """Upload for every site but the first."""
    cluster.upload_sites(number, range(1, SITE_COUNT))
    cluster.end_round(number, "close")
    return wait_until(lambda: cluster.read_document(f"rounds/{number}").get("teacher_version"))


def test_cached_teacher_opens_and_unresolved_upload_counts_once(tmp_path, release):
    with (
        ReleasedCluster(tmp_path, release, node_count=1) as cluster,
        closing(Interceptor(cluster)) as interceptor,
    ):
        shell = SiteShell(tmp_path, interceptor.route(cluster.sites[0]))
        np.save(tmp_path / "scores.npy", create_predictions(1, 0))
        assert run_release(shell, release, "upload", "scores.npy") == 0
        publish_round(cluster, 1)
        assert run_release(shell, release, "download", "--output=old.npy") == 0
        np.save(tmp_path / "scores.npy", create_predictions(2, 0))
        interceptor.hook = drop_receipt
        assert run_release(shell, release, "upload", "scores.npy", "--retry-seconds=0") == 75
        publish_round(cluster, 2)

        # The site is still cut off.
        result = shell.run_petrel("download", "--cached", "--output=new.npy")
        assert result.returncode == 0, result.stderr
        np.testing.assert_array_equal(np.load(tmp_path / "new.npy"), np.load(tmp_path / "old.npy"))
        cluster.upgrade_nodes()
        interceptor.hook = Exchange.relay

        assert json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)["round"] == 2
        assert cluster.operator.get_round(3).upload_count == 0
        assert shell.run_petrel("download", "--output=new.npy").returncode == 0
        np.testing.assert_array_equal(np.load(tmp_path / "new.npy"), cluster.wait_for_labels(2))
        np.save(tmp_path / "scores.npy", create_predictions(3, 0))
        assert json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)["round"] == 3
        check_labels(cluster.wait_for_labels(publish_round(cluster, 3)))


@select_formats(2, 3, 4)
def test_accepted_proxy_set_and_downloaded_version_are_remembered(tmp_path, release):
    """The site accepts a set after an unresolved upload on the earlier one."""
    with (
        ReleasedCluster(tmp_path, release, node_count=1) as cluster,
        closing(Interceptor(cluster)) as interceptor,
    ):
        shell = SiteShell(tmp_path, interceptor.route(cluster.sites[0]))
        cluster.update_proxy_set(reversed(range(SHAPE[0])))
        publish_round(cluster, 1)
        np.save(tmp_path / "scores.npy", create_predictions(2, 0))
        interceptor.hook = drop_receipt
        assert run_release(shell, release, "upload", "scores.npy", "--retry-seconds=0") == 75
        interceptor.hook = Exchange.relay
        publish_round(cluster, 2)
        assert run_release(shell, release, "proxy-set", "accept") == 0
        assert run_release(shell, release, "download", "--output=old.npy") == 0
        first_id, second_id = (
            cluster.proxy_set_id,
            json.loads(cluster.get_body(0, "/v1/proxy-set"))["id"],
        )

        cluster.upgrade_nodes()

        set_ids = [json.loads(cluster.get_body(index, "/v1/site"))["proxy_set"] for index in (0, 1)]
        assert set_ids == [second_id, first_id]
        result = shell.run_petrel("upload", "scores.npy", "--proxy-set-id", first_id, "--json")
        assert json.loads(result.stdout)["round"] == 2
        assert cluster.operator.get_round(3).upload_count == 0
        download = ("download", "--output=new.npy", "--proxy-set-id", second_id)
        assert shell.run_petrel(*download, "--cached").returncode == 0
        assert (tmp_path / "new.npy").read_bytes() == (tmp_path / "old.npy").read_bytes()
        cluster.run_operator_command(sys.executable, "teacher", "retract", 2, "--reason=test")
        assert "version 2 is retracted" in shell.run_petrel(*download).stderr


@select_formats(3, 4)
def test_agent_continues_from_its_checkpoints_and_returns_to_one(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster, ExitStack() as cleanup:
        agent = AgentSite(tmp_path / "agent", cluster.sites[0], cleanup)

        def publish_with_agent(number):
            wait_until(lambda: cluster.read_document(f"rounds/{number}")["upload_count"])
            return publish_round(cluster, number)

        process = agent.shell.start(release.python, "-m", "petrel", "agent", LEARNER, "--rounds=2")
        cleanup.callback(process.kill)
        publish_with_agent(1)
        wait_until(lambda: cluster.read_document("rounds/2")["upload_count"])
        (agent.directory / "kill-save").touch()
        publish_with_agent(2)
        assert wait_for_process(process).returncode < 0

        cluster.upgrade_nodes()

        agent.start_agent("--rounds=1")
        assert agent.process.wait(TIMEOUT_SECONDS) == 0, agent.read_log()
        assert agent.list_saved_models() == [[], [1], [1, 2], [1, 2]]
        best_path = agent.agent_directory / "best"
        provenance = agent.shell.run_petrel("provenance", "verify", best_path, "--json")
        assert json.loads(provenance.stdout)["verified_versions"] == [1, 2]
        cluster.run_operator_command(sys.executable, "teacher", "retract", 2, "--reason=test")
        agent.start_agent("--rounds=1")
        version = publish_with_agent(3)
        assert agent.process.wait(TIMEOUT_SECONDS) == 0, agent.read_log()
        assert agent.list_saved_models() == [[], [1], [1, version], [1, version]]


@select_formats(4)
def test_jobs_of_both_releases_share_a_state_directory(tmp_path, release):
    with (
        ReleasedCluster(tmp_path, release, node_count=1) as cluster,
        closing(Interceptor(cluster)) as interceptor,
    ):
        cluster.upgrade_nodes()
        shell = SiteShell(tmp_path, interceptor.route(cluster.sites[0]))
        publish_round(cluster, 1)
        assert shell.run_petrel("download", "--output=new.npy").returncode == 0
        np.save(tmp_path / "scores.npy", create_predictions(2, 0))
        upload = ("upload", "scores.npy", "--retry-seconds=0")
        interceptor.hook = lambda exchange: exchange.command == "GET" and exchange.relay()
        assert shell.run_petrel(*upload).returncode == 1
        interceptor.hook = drop_receipt
        assert run_release(shell, release, *upload) == 75
        interceptor.hook = Exchange.relay
        publish_round(cluster, 2)
        assert run_release(shell, release, "download", "--output=old.npy") == 0

        assert shell.run_petrel("download", "--cached", "--output=new.npy").returncode == 0
        assert (tmp_path / "new.npy").read_bytes() == (tmp_path / "old.npy").read_bytes()
        assert json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)["round"] == 2
