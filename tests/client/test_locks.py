"""A training program may fork, as for data loaders, while another thread holds an SDK lock."""

import subprocess
import sys

import pytest

from petrel.files.locks import LockTimeoutError, lock_file


def test_child_that_inherits_the_descriptor_does_not_prolong_the_lock(tmp_path):
    path = tmp_path / "lock"
    with lock_file(path) as descriptor:
        command = [sys.executable, "-c", "import sys; sys.stdin.read()"]
        child = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[descriptor])
        with pytest.raises(LockTimeoutError), lock_file(path, timeout_seconds=0):
            pass

    with child, lock_file(path, timeout_seconds=0):
        assert child.poll() is None
