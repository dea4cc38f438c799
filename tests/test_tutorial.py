import json

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner

from petrel.cli.main import main
from petrel.protocol.ranking import compute_ranking_scores
from petrel.simulation.local_cluster import reserve_ports
from tests.shell_blocks import REPOSITORY, read_shell_blocks, start_five_node_script


def compute_mean_auroc(table_path):
    scores, labels = (pd.read_csv(p, index_col="path") for p in (table_path, "new/labels.csv"))
    assert scores.index.equals(labels.index)
    return np.mean([compute_ranking_scores(scores[name], labels[name])[0] for name in labels])


@pytest.mark.usefixtures("seeded_commands")
def test_tutorial_ends_with_a_model_that_beats_its_starting_point(tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    server_port, reservation = reserve_ports(1)
    with (
        reservation,
        start_five_node_script(
            read_shell_blocks("tutorial.md").replace("8500", str(server_port)),
            tmp_path,
            EXAMPLES=str(REPOSITORY / "examples"),
            PETREL_STATE_DIRECTORY=str(tmp_path / "state"),
        ) as shell,
    ):
        assert shell.wait(900) == 0, (tmp_path / "output.txt").read_text()
    output = (tmp_path / "output.txt").read_text()
    assert "Problem: In the uploads of rounds 1 to 3. No finding follows the teacher" in output
    assert "Alert on" not in output
    report = json.loads((tmp_path / "agent" / "report.json").read_text())
    assert report["checkpoints"][-1]["versions"] == [2, 3]
    monkeypatch.chdir(tmp_path)
    initial_path = min((tmp_path / "agent" / "checkpoints").iterdir())
    CliRunner().invoke(main, ["predict", str(initial_path), "new", "--output=initial.csv"])
    assert compute_mean_auroc("scores.csv") > compute_mean_auroc("initial.csv") + 0.01


def test_tutorial_overrides_no_setting_of_the_combining_rule():
    assert "aggregation." not in read_shell_blocks("tutorial.md")
