"""A mistake in node.toml ends the node with an error that names it."""

import re
import subprocess
import sys

import pytest

from petrel.simulation.local_cluster import LocalCluster


@pytest.mark.slow
@pytest.mark.parametrize(
    ("line", "expected_message"),
    [
        ('bind_host = "192.0..2"', "bind_host '192.0..2'"),
        ('bind_host = "[::]"', "bind_host '[::]'"),
        ('bind_host = ""', "bind_host ''"),
        ("bind_host = ::", "node.toml: Invalid value"),
    ],
)
def test_error_names_the_invalid_bind_host(tmp_path, line, expected_message):
    with LocalCluster(tmp_path, 1, 10, 1):
        [path] = tmp_path.rglob("node.toml")
    path.write_text(re.sub("bind_host = .*", line, path.read_text()))
    command = [sys.executable, "-m", "petrel", "node", "run", path.parent]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    assert expected_message in result.stderr and "Traceback" not in result.stderr
