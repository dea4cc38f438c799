"""`petrel agent` as processes, on real nodes."""

import json
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from petrel.client.agent.provenance import verify_provenance
from petrel.protocol.proxy_set import join_image_ids
from tests.admin.disk_copies import (
    copy_disks,
    lose_every_disk,
    roll_back_disks,
    roll_back_without_evidence,
    start_restored_nodes,
)
from tests.admin.operator_support import run_command, wait_until
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.task_network import TaskNetwork
from tests.client.network import SiteShell

LEARNER = "recording_learner:RecordingLearner"


class AgentSite:
    def __init__(self, directory, credentials, cleanup):
        directory.mkdir()
        shutil.copy(Path(__file__).with_name("recording_learner.py"), directory)
        self.directory, self.name, self._cleanup = directory, credentials.name, cleanup
        self.shell = SiteShell(directory, credentials)
        self.agent_directory = directory / "state" / "agent" / credentials.name

    def start_agent(self, *options):
        with (self.directory / "agent.log").open("a") as log:
            # Unlike `python -m`, the installed command has no working directory on its path.
            command = [Path(sys.executable).with_name("petrel"), "agent", LEARNER, *options]
            self.process = subprocess.Popen(
                command, cwd=self.directory, env=self.shell.environment, stdout=log, stderr=log
            )
        self._cleanup.callback(self.process.wait)
        self._cleanup.callback(self.process.kill)

    def read_json(self, name):
        path = self.agent_directory / name
        return json.loads(path.read_text()) if path.exists() else {}

    def read_log(self):
        return (self.directory / "agent.log").read_text()

    def list_predictions(self):
        calls = map(json.loads, (self.directory / "calls.jsonl").read_text().splitlines())
        return [call for call in calls if call["method"] == "predict"]

    def list_saved_models(self):
        paths = (self.directory / "state").rglob("model.json")
        return sorted(json.loads(path.read_text()) for path in paths)


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


def wait_for_uploads(network, sites):
    """Return the open round once each site has a receipt in it."""
    number = network.operator.get_current_round().round
    names = {site.name for site in sites}
    wait_until(lambda: names.isdisjoint(network.operator.get_round(number).missing_sites))
    return number


def test_agents_continue_through_kills_an_outage_a_retraction_and_an_update(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 3))
    cluster, operator = network.cluster, network.operator
    sites = [AgentSite(tmp_path / f"agent-{i}", network.credentials[i], cleanup) for i in range(3)]

    def publish_round():
        number = wait_for_uploads(network, sites)
        network.upload_round(range(3, 8))
        return network.close_round(number)

    for site in sites:
        site.start_agent("--retry-seconds=1", "--max-checkpoints=5")

    # Kills: while waiting with a saved upload, during training, and halfway through a checkpoint.
    wait_for_uploads(network, sites)
    sites[0].process.kill()
    (sites[1].directory / "kill-distill").touch()
    (sites[2].directory / "kill-save").touch()
    assert publish_round() == 1
    for site in sites:
        assert site.process.wait(120) == -signal.SIGKILL
        site.start_agent("--retry-seconds=1", "--max-checkpoints=5")
    wait_for_uploads(network, sites)
    for site in sites:
        assert [call["versions"] for call in site.list_predictions()] == [[], [1]]

    # An outage of the whole cluster, during which one agent restarts.
    for index in range(3):
        cluster.kill_node(index)
    sites[0].process.kill()
    sites[0].start_agent("--retry-seconds=1", "--max-checkpoints=5")
    wait_until(lambda: sites[0].read_json("health.json")["is_healthy"] is False)
    for index in range(3):
        cluster.start_node(index)
    cluster.wait_until_ready()
    assert [publish_round(), publish_round()] == [2, 3]

    # A retraction, which one agent sleeps through, and an abandoned round.
    number = wait_for_uploads(network, sites)
    for site in sites:
        assert site.list_saved_models() == [[], [1], [1, 2], [1, 2], [1, 2, 3]]
    sites[0].process.kill()
    operator.retract_teachers(2, "poisoned")
    operator.abandon_round(number)
    sites[0].start_agent("--max-checkpoints=5")
    wait_for_uploads(network, sites)
    for site in sites:
        assert site.list_predictions()[-1]["versions"] == [1]
        assert site.list_saved_models() == [[], [1], [1]]
        assert "poisoned" in site.read_log()

    # A new proxy set with an added finding, which only one site scores.
    image_ids = [*(f"image-{index:07d}" for index in range(SHAPE[0])), "added"]
    findings = ["finding-00", "finding-01", "added"]
    update = operator.prepare_proxy_set_update(join_image_ids(image_ids), findings)
    option = f"--proxy-set-id={operator.update_proxy_set(update).id}"
    sites[0].process.kill()
    sites[0].start_agent("--retry-seconds=1", "--max-checkpoints=5", option)
    assert [publish_round() for _ in range(3)] == [5, 6, 7]
    wait_for_uploads(network, sites)

    for site in sites:
        has_new_set = site is sites[0]
        assert site.list_predictions()[-1]["shape"] == ([301, 3] if has_new_set else [300, 2])
        health, report = site.read_json("health.json"), site.read_json("report.json")
        assert health["is_healthy"] and health["last_round"] == 7
        assert any("--proxy-set-id" in text for text in health["warnings"]) != has_new_set
        assert (report["initial_score"], report["gain"]) == (-2, 2)
        assert json.loads((site.agent_directory / "best" / "model.json").read_text()) == [1, 5]
        assert site.list_saved_models() == [[], [1], [1, 5], [1, 5], [1, 5, 6], [1, 5, 6, 7]]
        assert report["checkpoints"][-1]["versions"] == [1, 5, 6, 7]
        # One prediction for each of the eight rounds: none was repeated, and none was reused.
        assert len(site.list_predictions()) == operator.get_current_round().round == 8


def train_for_one_round(network, site):
    """Return the version."""
    site.start_agent("--rounds=1", "--retry-seconds=1")
    number = wait_for_uploads(network, [site])
    network.upload_round(range(1, 8))
    version = network.close_round(number)
    assert site.process.wait(120) == 0
    return version


@pytest.mark.slow
def test_agent_takes_part_only_in_the_task_that_it_names(tmp_path, cleanup):
    default = cleanup.enter_context(start_small_network(tmp_path, 1))
    chest = cleanup.enter_context(TaskNetwork(default, "chest"))
    site = AgentSite(tmp_path / "agent", default.credentials[0], cleanup)
    site.shell.environment["PETREL_TASK"] = "chest"
    site.agent_directory = site.directory / "state/tasks/chest/agent" / site.name

    assert train_for_one_round(chest, site) == 1

    assert default.operator.get_round(1).upload_count == 0
    assert verify_provenance(site.agent_directory / "best", None)[0].origin.task == "chest"
    site.start_agent("--task=default", f"--agent-directory={site.agent_directory}")
    assert site.process.wait(120) != 0
    assert "belongs to the task chest" in site.read_log()


def test_restore_drops_the_checkpoints_of_lost_versions(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "agent", network.credentials[0], cleanup)
    admin_path, backup_path = network.cluster.admin_credentials_path, tmp_path / "backup"
    train_for_one_round(network, site)
    run_command(admin_path, "backup", "create", backup_path)
    assert [train_for_one_round(network, site) for _ in range(2)] == [2, 3]
    # The stopped agent never learns of this retraction, because the restore undoes it.
    network.operator.retract_teachers(2, "poisoned")
    lose_every_disk(network)
    run_command(admin_path, "backup", "restore", backup_path, network.cluster.directory)
    start_restored_nodes(network)
    network.operator.confirm_recovery()

    version = train_for_one_round(network, site)

    assert site.list_predictions()[-1]["versions"] == [1]
    assert site.list_saved_models() == [[], [1], [1, version], [1, version]]
    assert "lost by the cluster" in site.read_log()


def test_reused_number_is_dropped_only_once_the_fork_is_acknowledged(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "agent", network.credentials[0], cleanup)
    train_for_one_round(network, site)
    copy_disks(network.cluster)
    assert train_for_one_round(network, site) == 2
    roll_back_without_evidence(network)
    assert network.publish_round(range(1, 8)) == 2

    site.start_agent()
    wait_until(lambda: "acknowledge-fork" in (site.read_json("health.json")["error"] or ""))
    assert site.list_saved_models() == [[], [1], [1, 2], [1, 2]]
    run_command(network.cluster.admin_credentials_path, "teacher", "acknowledge-fork")
    wait_for_uploads(network, [site])

    assert [call["versions"] for call in site.list_predictions()] == [[], [1], [1]]
    assert site.list_saved_models() == [[], [1], [1]]


@pytest.mark.slow
def test_waiting_agent_reveals_its_lost_receipt_and_votes_again(tmp_path, cleanup):
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "agent", network.credentials[0], cleanup)
    copy_disks(network.cluster)
    site.start_agent()
    wait_until(lambda: "The upload is saved" in site.read_log())

    roll_back_disks(network.cluster)

    assert wait_until(lambda: network.operator.get_status().fork).receipt.round == 1
    wait_for_uploads(network, [site])
    assert "counts in no version" in site.read_log()


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("agents"), 1) as network:
        yield network


@pytest.fixture
def site(network, tmp_path, cleanup):
    [credentials] = network.cluster.add_sites([tmp_path.name])
    return AgentSite(tmp_path / "site", credentials, cleanup)


def test_failing_learner_leaves_no_trace_and_prevents_no_rollback(network, site):
    (site.directory / "raise-predict").write_text("1")
    (site.directory / "raise-distill").write_text("1")
    site.start_agent("--rounds=1")
    wait_for_uploads(network, [site])
    first = network.publish_round()
    assert site.process.wait(120) == 0
    assert site.list_saved_models() == [[], [first], [first]]
    assert "RuntimeError: out of memory" in site.read_log()
    assert "a gain of +1.0000 over the initial model" in site.read_log()

    (site.directory / "offset").write_text("10")
    (site.directory / "raise-distill").write_text("4")
    site.start_agent("--rounds=1")
    wait_for_uploads(network, [site])
    network.publish_round()
    assert site.process.wait(120) == 1
    assert site.list_saved_models() == [[], [first], [first]]
    assert site.read_json("report.json")["initial_score"] == 8
    assert "distill failed" in site.read_json("health.json")["error"]

    network.operator.retract_teachers(first, "poisoned")
    (site.directory / "raise-load").write_text("4")
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == 1
    assert site.list_saved_models() == [[], []]


def test_second_agent_and_another_site_are_refused(network, site, tmp_path, cleanup):
    site.start_agent()
    wait_for_uploads(network, [site])
    result = site.shell.run_petrel("agent", LEARNER)
    assert result.returncode == 1 and f"process {site.process.pid} on" in result.stderr
    site.process.kill()
    other = AgentSite(tmp_path / "other", network.credentials[-1], cleanup)
    result = other.shell.run_petrel("agent", LEARNER, "--agent-directory", site.agent_directory)
    assert result.returncode == 1 and f"belongs to the site {site.name!r}" in result.stderr


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("model.py", "expected MODULE:CLASS"),
        ("absent:Learner", "No module named 'absent'"),
        ("pathlib:Path", "lacks the methods predict"),
    ],
)
def test_unusable_learner_is_named(site, name, message):
    process = site.shell.start_petrel("agent", name)
    assert message in process.communicate(timeout=120)[1] and process.returncode == 1
