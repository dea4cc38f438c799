"""A command syncs the parent of each directory entry that it creates, so a power cut keeps it."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.admin.disk_copies import lose_every_disk
from tests.admin.small_network import start_small_network

pytestmark = pytest.mark.slow
ENTRY_PATTERN = re.compile(r'(?:mkdir|rename)\w*\(.*"(.+?)"[^"]*$')
SYNC_PATTERN = re.compile(r"fsync\(\d+<(.+?)>")


def list_unsynced_entries(directory, *arguments):
    """Run a command, and return the remaining entries that it created or renamed without a sync."""
    trace_path = directory / "trace"
    tracer = ["strace", "--follow-forks", "--decode-fds=path", "--successful-only", "--quiet=all"]
    tracer += ["--trace=/^(mkdir|rename|fsync)", f"--output={trace_path}"]
    subprocess.run(
        [*tracer, sys.executable, "-B", "-m", "petrel", *map(str, arguments)], check=True
    )
    created_paths, unsynced_paths = set(), set()
    for line in trace_path.read_text().splitlines():
        if match := ENTRY_PATTERN.search(line):
            created_paths.add(Path(match[1]))
            unsynced_paths.add(Path(match[1]))
        elif match := SYNC_PATTERN.search(line):
            unsynced_paths = {path for path in unsynced_paths if path.parent != Path(match[1])}
    assert any(path.is_relative_to(directory) for path in created_paths)
    return [path for path in unsynced_paths if path.is_relative_to(directory) and path.exists()]


def test_cluster_init_syncs_its_new_directories(tmp_path):
    path = tmp_path / "new" / "cluster"
    assert not list_unsynced_entries(tmp_path, "cluster", "init", path, "--nodes=1")


def test_site_add_backup_and_restore_sync_their_new_directories(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        option = f"--credentials={network.cluster.admin_credentials_path}"
        addition = ["site", "add", "new", "--output-directory", tmp_path / "new" / "sites"]
        backup_path = tmp_path / "disk" / "backup"

        assert not list_unsynced_entries(tmp_path, *addition, option)
        assert not list_unsynced_entries(tmp_path, "backup", "create", backup_path, option)
        lose_every_disk(network)
        restore = ["backup", "restore", backup_path, network.cluster.directory, "--yes"]
        assert not list_unsynced_entries(tmp_path, *restore)
