"""State and agent directories, and the sites' array orders, as release 0.3.0 left them."""

import json
import shutil
import sys
from contextlib import ExitStack

import numpy as np
import pytest

from tests.agent.test_agents import LEARNER, AgentSite, train_for_one_round, wait_for_uploads
from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import drop_receipt, start_ordered_network
from tests.release import RELEASE_0_3, install_release


@pytest.mark.slow
def test_directories_and_orders_of_release_0_3_open_whole(tmp_path):
    python = install_release(tmp_path, commit=RELEASE_0_3)
    with start_ordered_network(tmp_path, python=python) as ordered, ExitStack() as cleanup:
        network, cluster = ordered.network, ordered.network.cluster
        site, idle_site = ordered.add_site(), ordered.add_site()
        (directory := tmp_path / "job").mkdir()
        shell = SiteShell(directory, ordered.interceptor.route(site))

        def run_release(*arguments):
            return wait_for_process(shell.start(python, "-m", "petrel", *arguments)).returncode

        agent = AgentSite(tmp_path / "agent", network.credentials[0], cleanup)
        process = agent.shell.start(python, "-m", "petrel", "agent", LEARNER, "--rounds=2")
        cleanup.callback(process.kill)
        wait_for_uploads(network, [agent])
        assert network.publish_round(range(1, 8)) == 1
        wait_for_uploads(network, [agent])
        (agent.directory / "kill-save").touch()
        first_set = ordered.call_client(idle_site, 0, "get_proxy_set")
        np.save(directory / "scores.npy", ordered.create_scores(first_set, 0))
        with ordered.intercept_requests(drop_receipt):
            assert run_release("upload", "scores.npy", "--retry-seconds=0") == 75
        second_id = ordered.update_proxy_set()
        assert network.publish_round(range(1, 8)) == 2
        assert wait_for_process(process).returncode < 0
        assert run_release("download", "--output=old.npy") == 0
        backup = tmp_path / "backup"
        options = ["--credentials", cluster.admin_credentials_path]
        assert run_release("backup", "create", backup, *options) == 0
        assert run_release("proxy-set", "accept") == 0
        assert run_release("download", "--output=old.npy") == 0
        late_site = ordered.add_site()
        shutil.copytree(directory / "state", ordered.get_state_directory(site, "idle"))

        cluster.kill_node(0)
        assert shell.run_petrel("download", "--cached", "--output=new.npy").returncode == 0
        assert (directory / "new.npy").read_bytes() == (directory / "old.npy").read_bytes()
        cluster.python = sys.executable
        cluster.start_node(0)
        cluster.wait_until_ready()

        for each, set_id in [(site, second_id), (idle_site, first_set.id), (late_site, second_id)]:
            assert ordered.call_client(each, "new", "get_proxy_set").id == set_id
        assert json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)["round"] == 2
        agent.start_agent("--rounds=1")
        assert agent.process.wait(120) == 0
        assert agent.list_saved_models() == [[], [1], [1, 2], [1, 2]]
        ordered.operator.retract_teachers(2, "poisoned")
        assert "version 2 is retracted" in shell.run_petrel("download", "--output=new.npy").stderr
        version = train_for_one_round(network, agent)
        assert agent.list_saved_models() == [[], [1], [1, version], [1, version]]

        # The only record of the acceptance is now under the site's earlier token.
        ordered.restore_backup(backup)
        site = ordered.operator.rotate_site_token(site.name)
        assert ordered.call_client(site, "idle", "get_proxy_set").id == second_id


@pytest.mark.slow
def test_cache_follows_a_job_of_release_0_3_in_the_same_state_directory(tmp_path):
    python = install_release(tmp_path, commit=RELEASE_0_3)
    with start_ordered_network(tmp_path) as ordered:
        shell = SiteShell(tmp_path, ordered.add_site())
        ordered.network.publish_round()
        assert shell.run_petrel("download", "--output=new.npy").returncode == 0
        ordered.update_proxy_set()
        ordered.network.publish_round()
        for command in ["proxy-set accept", "download --output=old.npy"]:
            process = shell.start(python, "-m", "petrel", *command.split())
            assert wait_for_process(process).returncode == 0
    assert shell.run_petrel("download", "--cached", "--output=new.npy").returncode == 0
    assert (tmp_path / "new.npy").read_bytes() == (tmp_path / "old.npy").read_bytes()


@pytest.mark.slow
@pytest.mark.parametrize("event", ["acceptance", "earlier failure"])
def test_unresolved_upload_of_release_0_3_counts_once(tmp_path, event):
    python = install_release(tmp_path, commit=RELEASE_0_3)
    with start_ordered_network(tmp_path) as ordered:
        site = ordered.add_site()
        shell = SiteShell(tmp_path, ordered.interceptor.route(site))
        scores = ordered.create_scores(ordered.call_client(site, 0, "get_proxy_set"), 0)
        np.save(tmp_path / "scores.npy", scores)
        upload_arguments = ("upload", "scores.npy", "--retry-seconds=0")

        def run_release(*arguments):
            return wait_for_process(shell.start(python, "-m", "petrel", *arguments)).returncode

        if event == "acceptance":
            ordered.update_proxy_set()
            ordered.abandon_round()
        else:
            with ordered.intercept_requests(lambda each: each.command == "GET" and each.relay()):
                assert shell.run_petrel(*upload_arguments).returncode == 1
        with ordered.intercept_requests(drop_receipt):
            assert run_release(*upload_arguments) == 75
        expected_round = ordered.get_round_number()
        ordered.network.publish_round()
        if event == "acceptance":
            assert run_release("proxy-set", "accept") == 0

        receipt = json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)
        assert receipt["round"] == expected_round
