"""The commands that read `best/` while the agent replaces it."""

import json

import pytest
from click.testing import CliRunner

from petrel.cli.main import main
from petrel.client.agent import provenance
from petrel.client.agent.lineage import Lineage
from petrel.learner import scoring
from tests.learner.test_checkpoint_scores import site  # noqa: F401


@pytest.mark.parametrize(
    ("command", "module", "function_name"),
    [
        ("verify", provenance, "compute_file_digests"),
        ("predict", provenance, "compute_file_digests"),
        ("predict", scoring, "ImageModel"),
    ],
)
def test_command_reads_one_checkpoint(site, monkeypatch, command, module, function_name):  # noqa: F811
    site.restart_agent()
    site.distill_teacher()
    directory, function, calls = site.agent_directory, getattr(module, function_name), []
    first, second = (Lineage([each]) for each in site.lineage.checkpoints)
    directory.replace_best(first)

    def replace_best_once(path):
        if not calls:
            directory.replace_best(second)
        calls.append(path)
        return function(path)

    monkeypatch.setattr(module, function_name, replace_best_once)
    best_path, output_path = directory.best_path, site.directory / "scores.csv"
    arguments = {
        "verify": ["provenance", "verify", best_path],
        "predict": ["predict", best_path, site.directory / "proxy", "--output", output_path],
    }[command]
    result = CliRunner().invoke(main, [*map(str, arguments), "--json"])
    assert result.exit_code == 0, result.output
    assert len(calls) == 2
    if command == "verify":
        assert json.loads(result.stdout)["files"] == second.best.file_digests
