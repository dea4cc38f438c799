"""With `CI` set, a skipped test fails, and an expected failure does not."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("mark", "body", "expected_outcome"),
    [
        ("xfail(strict=True)", "assert False", "1 xfailed"),
        ("xfail(strict=True)", "assert True", "1 failed"),
        ("xfail(strict=True)", "pytest.skip('a program is missing')", "1 failed"),
        ("skip", "assert True", "1 error"),
    ],
)
def test_outcome_in_ci(tmp_path, mark, body, expected_outcome):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    source = f"import pytest\n@pytest.mark.{mark}\ndef test_case(): {body}\n"
    (tmp_path / "test_case.py").write_text(source)
    environment = os.environ | {"CI": "true", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    environment["PYTHONPATH"] = str(Path(__file__).parents[1])
    command = [sys.executable, "-m", "pytest", "--quiet"]
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert expected_outcome in result.stdout.splitlines()[-1]
    assert (result.returncode == 0) == (expected_outcome == "1 xfailed")
