"""A node erases the plaintext receipts of release 0.1.0 from etcd's files."""

import os
import subprocess
import sys

import pytest

from petrel import Client
from petrel.etcd.supervisor.wal import FIRST_SEGMENT_NAME
from petrel.protocol.credentials import read_credentials
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import create_predictions, upload_predictions, wait_until
from tests.release import RELEASE_0_1, install_release
from tests.stored_files import read_written_bytes

pytestmark = pytest.mark.slow
SHAPE = (300, 2)
SHORT_DELAYS = """
import sys
if "node" in sys.orig_argv:
    from petrel.server import plaintext_erasure
    plaintext_erasure.FIRST_CHECK_DELAY_SECONDS = 0
    plaintext_erasure.REPEAT_DELAY_SECONDS = 300
"""


def has_file_with(directory, content):
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return any(content in read_written_bytes(path) for path in paths)


def test_node_erases_the_plaintext_digests_of_format_1(tmp_path, monkeypatch):
    python = install_release(tmp_path, commit=RELEASE_0_1)
    settings = {"round.period_seconds": 0}
    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, settings, python=python) as cluster:
        options = ["--output-directory", tmp_path, "--credentials", cluster.admin_credentials_path]
        subprocess.run(
            [cluster.python, "-m", "petrel", "site", "add", "site", *options], check=True
        )
        site = read_credentials(tmp_path / "site.toml")
        receipt = upload_predictions(site, create_predictions(SHAPE, 0))
        data_directory, digest = cluster.get_data_directory(0), receipt.sha256.encode()
        cluster.kill_node(0)
        assert has_file_with(data_directory, digest)
        database_path = data_directory / "etcd/member/snap/db"
        (tmp_path / "first-database").hardlink_to(database_path)
        (tmp_path / "sitecustomize.py").write_text(SHORT_DELAYS)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        cluster.python = sys.executable
        cluster.start_node(0)
        cluster.wait_until_ready()

        cluster.operator.abandon_round(1)

        first_segment = data_directory / "etcd/member/wal" / FIRST_SEGMENT_NAME
        wait_until(lambda: not first_segment.exists(), 500)
        cluster.kill_node(0)
        assert not has_file_with(data_directory, digest)
        # A defragmentation replaces the file, and can overwrite a snapshot from the leader.
        assert database_path.samefile(tmp_path / "first-database")
        cluster.start_node(0)
        cluster.wait_until_ready()
        with Client(site, state_directory=tmp_path / "state", retry_seconds=60) as client:
            assert client.get_receipt(1).sha256 == receipt.sha256
