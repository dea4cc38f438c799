"""Runs the nodes of a LocalCluster with a function of `node_patches.py`."""

import subprocess

from petrel.simulation import local_cluster
from tests.faults.testbed.isolation import REPOSITORY_DIRECTORY


def patch_nodes(monkeypatch, cluster, patch_name, node_indices):
    """Call it before the nodes start."""
    paths = set(map(cluster.get_node_directory, node_indices))

    def start_node_process(node_path, log, python):
        module = ["tests.faults.node_patches", patch_name] if node_path in paths else ["petrel"]
        command = [python, "-m", *module, "node", "run", node_path]
        return subprocess.Popen(command, stdout=log, stderr=log, cwd=REPOSITORY_DIRECTORY)

    monkeypatch.setattr(local_cluster, "start_node_process", start_node_process)
