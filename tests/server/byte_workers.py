"""The byte workers of a local cluster's nodes."""

from contextlib import suppress

import psutil


def set_core_count(cluster, core_count):
    """Call it before the nodes start."""
    for node_index in range(cluster.node_count):
        path = cluster.get_node_directory(node_index) / "node.toml"
        path.write_text(f"core_count = {core_count}\n{path.read_text()}")


def list_byte_workers(cluster, node_index):
    workers = []
    for process in psutil.Process(cluster.get_process_id(node_index)).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            if process.name() == "petrel-bytes":
                workers.append(process)
    return sorted(workers, key=lambda worker: worker.pid)


def find_serving_worker(cluster, node_index, connection):
    """Return the worker that has the other end of a RawConnection."""
    client_port = connection.socket.getsockname()[1]
    [worker] = [
        worker
        for worker in list_byte_workers(cluster, node_index)
        if any(each.raddr and each.raddr.port == client_port for each in worker.net_connections())
    ]
    return worker
