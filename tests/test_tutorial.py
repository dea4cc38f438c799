import numpy as np
import pytest

from tests.shell_blocks import REPOSITORY, read_shell_blocks, start_five_node_script


def test_tutorial_ends_with_a_student_that_follows_the_teacher(tmp_path, monkeypatch):
    torch = pytest.importorskip("torch")
    with start_five_node_script(
        read_shell_blocks("tutorial.md"),
        tmp_path,
        EXAMPLES=str(REPOSITORY / "examples"),
        PETREL_STATE_DIRECTORY=str(tmp_path / "state"),
    ) as shell:
        assert shell.wait(900) == 0, (tmp_path / "output.txt").read_text()
    output = (tmp_path / "output.txt").read_text()
    assert "Problem: In the uploads of rounds 1 to 3. No finding follows the teacher" in output
    assert "Alert on" not in output

    monkeypatch.syspath_prepend(REPOSITORY / "examples")
    from hourly_job import load_model, score_images

    features = torch.from_numpy(np.load(tmp_path / "features.npy")).float()
    labels = np.loadtxt(tmp_path / "teacher.csv", delimiter=",", skiprows=1, usecols=range(1, 5))
    scores = score_images(load_model(tmp_path / "student.pt", features.shape[1], 4), features)
    assert np.corrcoef(labels.T, scores.numpy().T).diagonal(4).min() > 0.8


def test_tutorial_overrides_no_setting_of_the_combining_rule():
    assert "aggregation." not in read_shell_blocks("tutorial.md")
