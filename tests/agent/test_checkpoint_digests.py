"""Damage to a file that `load` does not read never reaches `best`."""

import hashlib
import os
import subprocess
import sys
from contextlib import ExitStack

import pytest

from petrel.client.agent.provenance import verify_provenance
from tests.admin.small_network import start_small_network
from tests.agent.test_agent_directory import run_until_prediction
from tests.agent.test_agents import AgentSite, train_for_one_round
from tests.agent.test_learner_exits import extend_learner
from tests.client.ordered_network import SETTINGS
from tests.release import REPOSITORY_DIRECTORY

SAVE_EXPORT = """
save_versions = RecordingLearner.save
def save_export(self, directory):
    save_versions(self, directory)
    (directory / "export").write_text(json.dumps(self.versions))
RecordingLearner.save = save_export
"""
CHECK_BEST_AFTER_FAULT = """
import sys
from contextlib import suppress
from pathlib import Path
from petrel.client.agent.directory import AgentDirectory
from petrel.client.agent.learner import LearnerError
from petrel.client.agent.lineage import Lineage
from petrel.client.agent.model import CheckpointedModel
from petrel.client.agent.provenance import Origin, TeacherRecord
from petrel.client.errors import StateError
from tests.metadata.test_forks import create_manifest

root, fault = Path(sys.argv[1]), sys.argv[2]

class Learner:
    step_count, manifest = 0, create_manifest(1)
    def distill(self, teacher):
        self.step_count += 1
    def evaluate(self):
        return -abs(self.step_count - 1)
    def save(self, directory):
        (directory / "weights").write_text(str(self.step_count))
        (directory / "notes").symlink_to(root / "notes")
    def load(self, directory):
        self.step_count = int((directory / "weights").read_text())

(root / "notes").write_text("first")
directory = AgentDirectory(root / "agent")
with directory.lock_agent():
    model = CheckpointedModel(Learner(), directory, 8)
    lineage = model.prepare_lineage(Lineage())
    for _ in range(2):
        lineage = model.distill_teacher(lineage, Learner(), TeacherRecord(1), Origin())
    directory.update_derived_files(lineage)
    if fault == "read_error":
        for name in ("best", "checkpoints/1"):
            (root / "agent" / name / "weights").chmod(0)
    else:
        (root / "notes").write_text("second")
    with suppress(StateError):
        model.repair_copies(lineage)
    lineage = model.verify_best(lineage)
    for _ in range(2):
        with suppress(LearnerError if fault == "read_error" else ()):
            lineage = model.prepare_lineage(lineage)
    assert lineage.best.number == 1 and not model.warnings
"""


@pytest.mark.parametrize("fault", ["read_error", "changed_link_target"])
def test_checkpoint_without_damage_stays_the_best(tmp_path, fault):
    capabilities = "-dac_override,-dac_read_search"
    prefix = ["setpriv", f"--bounding-set={capabilities}", f"--inh-caps={capabilities}"]
    command = [sys.executable, "-c", CHECK_BEST_AFTER_FAULT, tmp_path, fault]
    subprocess.run(prefix * (os.getuid() == 0) + command, cwd=REPOSITORY_DIRECTORY, check=True)


@pytest.mark.slow
def test_best_has_only_files_as_they_were_saved(tmp_path):
    with start_small_network(tmp_path, 1, SETTINGS) as network, ExitStack() as cleanup:
        site = AgentSite(tmp_path / "site", network.credentials[0], cleanup)
        extend_learner(site, SAVE_EXPORT)
        versions = [train_for_one_round(network, site) for _ in range(3)]

        def restart_with_damage(*directories):
            for directory in directories:
                (site.agent_directory / directory / "export").write_text("damaged")
            run_until_prediction(site)
            provenance, _ = verify_provenance(site.agent_directory / "best", None)
            content = (site.agent_directory / "best" / "model.json").read_bytes()
            assert provenance.files["export"] == hashlib.sha256(content).hexdigest()
            return site.read_json("best/export")

        assert restart_with_damage("checkpoints/2") == versions[:2]
        assert site.read_json("checkpoints/2/export") == versions[:2]
        assert restart_with_damage("best") == versions[:2]
        assert restart_with_damage("best", "checkpoints/2", "checkpoints/0") == versions
        assert len(site.read_json("health.json")["warnings"]) == 2
