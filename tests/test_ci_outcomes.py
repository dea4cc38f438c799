"""With `CI` set, a skipped test fails, and an expected failure does not."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("mark", "body", "expected_exit_code"),
    [
        ("xfail(strict=True)", "assert False", 0),
        ("xfail(strict=True)", "assert True", 1),
        ("xfail(strict=True)", "pytest.skip('a program is missing')", 1),
        ("skip", "assert True", 1),
    ],
)
def test_exit_code_in_ci(tmp_path, mark, body, expected_exit_code):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    source = f"import pytest\n@pytest.mark.{mark}\ndef test_case(): {body}\n"
    (tmp_path / "test_case.py").write_text(source)
    environment = os.environ | {"CI": "true", "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    result = subprocess.run([sys.executable, "-m", "pytest"], cwd=tmp_path, env=environment)
    assert result.returncode == expected_exit_code
