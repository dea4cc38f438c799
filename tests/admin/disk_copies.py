"""Losing every data directory of a local cluster, or returning all of them to a copy."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from petrel.client.operator import OperatorClient
from tests.admin.operator_support import wait_until
from tests.metadata.member_cluster import copy_sparse_file, delete_reference_files


def copy_while_stopped(cluster, list_paths):
    """`list_paths` maps a node directory to the source and the destination."""
    for index in range(cluster.node_count):
        cluster.kill_node(index)
    for index in range(cluster.node_count):
        source, destination = list_paths(cluster.get_node_directory(index))
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(source, destination, copy_function=copy_sparse_file)
        delete_reference_files(cluster.get_node_directory(index), destination)
        cluster.start_node(index)
    cluster.wait_until_ready()


def copy_disks(cluster):
    copy_while_stopped(cluster, lambda path: (path / "data", path / "copy"))


def roll_back_disks(cluster):
    copy_while_stopped(cluster, lambda path: (path / "copy", path / "data"))


def roll_back_without_evidence(network):
    """The sites also forget their receipts, as those that use curl do."""
    roll_back_disks(network.cluster)
    for path in network.directory.glob("state-*/v1/receipts"):
        shutil.rmtree(path)


def declare_lost(cluster, node_index, lost_indices):
    """Repeat the command until the node has started and the declaration suffices."""
    arguments = ["node", "declare-lost", cluster.get_node_directory(node_index), *lost_indices]
    command = [sys.executable, "-m", "petrel", *map(str, arguments)]
    wait_until(lambda: subprocess.run(command).returncode == 0)


def lose_every_disk(network, keeps_reference_files=False):
    """Return where node 0's data directory was moved."""
    cluster, destination = network.cluster, Path(tempfile.mkdtemp(dir=network.directory))
    for index in range(cluster.node_count):
        cluster.kill_node(index)
        cluster.get_data_directory(index).rename(destination / str(index))
        if not keeps_reference_files:
            delete_reference_files(
                cluster.get_node_directory(index), cluster.get_data_directory(index)
            )
    return destination / "0"


def start_restored_nodes(network):
    """A restore replaces the cluster key, so the network gets a new operator client."""
    for index in range(network.cluster.node_count):
        network.cluster.start_node(index)
    network.cluster.wait_until_ready()
    network.operator = OperatorClient.from_credentials(
        network.cluster.admin_credentials_path, retry_seconds=60
    )
