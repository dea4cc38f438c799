"""Damage to a file that `load` does not read never reaches `best`."""

import hashlib
from contextlib import ExitStack

import pytest

from petrel.client.agent.provenance import verify_provenance
from tests.admin.small_network import start_small_network
from tests.agent.test_agent_directory import run_until_prediction
from tests.agent.test_agents import AgentSite, train_for_one_round
from tests.agent.test_learner_exits import extend_learner
from tests.client.ordered_network import SETTINGS

SAVE_EXPORT = """
save_versions = RecordingLearner.save
def save_export(self, directory):
    save_versions(self, directory)
    (directory / "export").write_text(json.dumps(self.versions))
RecordingLearner.save = save_export
"""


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
