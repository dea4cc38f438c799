"""What an upgrade from an old release still gets wrong."""

import sys

import msgspec
import pytest

from petrel.client.errors import ProblemError
from petrel.server.config import KeyPair, read_secrets
from petrel.simulation.local_cluster import LocalCluster
from tests.release import RELEASE_0_2, install_release

pytestmark = pytest.mark.slow
SHAPE = (300, 2)


def create_cluster(directory, commit):
    python = install_release(directory, commit=commit)
    return LocalCluster(
        directory / "cluster", 1, *SHAPE, {"round.period_seconds": 0}, python=python
    )


def upgrade_node(cluster):
    cluster.kill_node(0)
    cluster.python = sys.executable
    cluster.start_node(0)
    cluster.wait_until_ready()


@pytest.mark.xfail(strict=True, raises=ProblemError, reason="the key looks like a lost rotation")
def test_unfinished_rotation_of_release_0_2_is_no_fork(tmp_path):
    with create_cluster(tmp_path, RELEASE_0_2) as cluster:
        path = cluster.get_node_directory(0)
        secrets = msgspec.structs.replace(read_secrets(path), rotations=[KeyPair.generate()])
        (path / "secrets.toml").write_bytes(msgspec.toml.encode(secrets))
        upgrade_node(cluster)

        cluster.operator.transport.send_request("GET", "/v1/rounds/current", retry_seconds=3)
