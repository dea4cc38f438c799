"""The agent on a full disk, and without root's exemption from file modes."""

import errno
import sys
from contextlib import ExitStack

import pytest

from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.agent.test_agents import AgentSite, train_for_one_round, wait_for_uploads
from tests.faults.testbed.commands import run_command

CHECKPOINT_BYTES = 2**20
LARGE_CHECKPOINTS = f"""
save_versions = RecordingLearner.save
def save_weights(self, directory):
    save_versions(self, directory)
    (directory / "weights").write_bytes(bytes({CHECKPOINT_BYTES}))
RecordingLearner.save = save_weights
"""
SAVE_READ_ONLY_CHECKPOINTS = """
import sys
from pathlib import Path
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.lineage import Lineage
from petrel.client.agent.model import CheckpointedModel

class Learner:
    def evaluate(self):
        return 0
    def save(self, directory):
        (directory / "link").symlink_to(Path(sys.argv[1]) / "backbone")
        (directory / "frozen").mkdir()
        (directory / "frozen" / "weights").touch(0o444)
        (directory / "frozen").chmod(0o555)

directory = AgentDirectory(Path(sys.argv[1]) / "agent")
with directory.lock_agent():
    for _ in range(2):  # The second attempt deletes the first.
        lineage = CheckpointedModel(Learner(), directory, 3).prepare_lineage(Lineage())
    directory.update_derived_files(lineage)
"""


def start_site_on_small_disk(tmp_path, cleanup):
    run_command("ip", "link", "set", "lo", "up")
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "site", network.credentials[0], cleanup)
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(LARGE_CHECKPOINTS)
    site.agent_directory.mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", site.agent_directory)
    cleanup.callback(run_command, "umount", "--lazy", site.agent_directory)
    return network, site


def fill_disk(site, free_bytes):
    with (site.agent_directory / "other-data").open("ab", buffering=0) as file:
        with pytest.raises(OSError) as failure:
            while True:
                file.write(bytes(2**16))
        assert failure.value.errno == errno.ENOSPC
        file.truncate(file.tell() - free_bytes)


@pytest.mark.isolated
@pytest.mark.slow
def test_retracted_model_is_dropped_without_a_free_block(tmp_path):
    with ExitStack() as cleanup:
        network, site = start_site_on_small_disk(tmp_path, cleanup)
        version = train_for_one_round(network, site)
        fill_disk(site, free_bytes=0)
        network.operator.retract_teachers(version, "poisoned")
        (site.directory / "kill-predict").touch()

        site.start_agent()

        wait_until(lambda: site.process.poll() or site.read_log().count("ERROR") >= 3)
        assert site.list_saved_models() == [[], []]
        assert site.read_json("report.json")["best_checkpoint"] == 0


@pytest.mark.isolated
@pytest.mark.slow
def test_agent_skips_a_teacher_reports_the_full_disk_and_votes_again(tmp_path):
    with ExitStack() as cleanup:
        network, site = start_site_on_small_disk(tmp_path, cleanup)
        site.start_agent("--rounds=1")
        wait_until(
            lambda: site.read_json("health.json").get("activity") == "waiting for the teacher"
        )
        fill_disk(site, free_bytes=CHECKPOINT_BYTES // 2)
        network.publish_round(range(1, 8))

        wait_until(lambda: site.process.poll() or site.read_log().count("Skipping teacher") > 1)
        assert site.process.returncode == 1
        assert site.list_saved_models() == [[], []]

        fill_disk(site, free_bytes=0)
        site.start_agent("--rounds=1")
        wait_for_uploads(network, [site])
        network.publish_round(range(1, 8))
        assert site.process.wait(120) == 1
        assert "No space left" in site.read_json("health.json")["error"]


def test_checkpoint_may_have_read_only_entries(tmp_path):
    (tmp_path / "backbone").touch(0o444)
    run_command(
        *("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"),
        *(sys.executable, "-c", SAVE_READ_ONLY_CHECKPOINTS, tmp_path),
    )
    assert (tmp_path / "agent" / "best" / "frozen" / "weights").exists()
