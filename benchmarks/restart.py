"""Prints for how long `petrel cluster restart` interrupts service. The arguments are node counts.

A site reads the open round from every node, which needs a quorum, 20 times a second.
"""

import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np

from petrel.client.network.transport import Transport
from petrel.protocol.errors import PetrelError
from petrel.simulation.local_cluster import LocalCluster

RUN_COUNT = 3
POLL_INTERVAL_SECONDS = 0.05


def measure_restart(cluster, credentials):
    """Return the longest times without an answer from any node, and from one of them."""
    is_stopping = threading.Event()

    def poll_node(node_index):
        answer_times = []
        with Transport(credentials) as transport:
            while not is_stopping.wait(POLL_INTERVAL_SECONDS):
                with suppress(PetrelError):
                    transport.send_once(
                        transport.endpoints[node_index], "GET", "/v1/rounds/current"
                    )
                    answer_times.append(time.monotonic())
        return answer_times

    command = [sys.executable, "-m", "petrel", "cluster", "restart"]
    command += ["--credentials", cluster.admin_credentials_path]
    with ThreadPoolExecutor(len(cluster.addresses)) as pool:
        results = pool.map(poll_node, range(len(cluster.addresses)))
        try:
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            time.sleep(1)
        finally:
            is_stopping.set()
        answer_times = list(results)
    cluster_seconds = np.diff(np.sort(np.concatenate(answer_times))).max()
    return cluster_seconds, max(np.diff(times).max() for times in answer_times)


def main(node_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", node_count, 10_000, 20) as cluster,
    ):
        [credentials] = cluster.add_sites(["site"])
        for _ in range(RUN_COUNT):
            any_seconds, last_seconds = measure_restart(cluster, credentials)
            print(f"{node_count} nodes: first after {any_seconds:.1f} s, all {last_seconds:.1f} s")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        main(int(argument))
