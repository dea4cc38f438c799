import json

import pytest

from tests.shell_blocks import REPOSITORY, read_shell_blocks, start_five_node_script


def test_tutorial_ends_with_a_model_that_beats_its_starting_point(tmp_path):
    pytest.importorskip("transformers")
    with start_five_node_script(
        read_shell_blocks("tutorial.md"),
        tmp_path,
        EXAMPLES=str(REPOSITORY / "examples"),
        OMP_NUM_THREADS="2",
        PETREL_STATE_DIRECTORY=str(tmp_path / "state"),
    ) as shell:
        assert shell.wait(900) == 0, (tmp_path / "output.txt").read_text()
    output = (tmp_path / "output.txt").read_text()
    assert "Problem: In the uploads of rounds 1 to 3. No finding follows the teacher" in output
    assert "Alert on" not in output
    assert "Finding Cavity:\n  A ring" in output
    report = json.loads((tmp_path / "agent" / "report.json").read_text())
    assert report["checkpoints"][-1]["versions"] == [2, 3]
    assert report["gain"] > 0.01


def test_tutorial_overrides_no_setting_of_the_combining_rule():
    assert "aggregation." not in read_shell_blocks("tutorial.md")
