"""The byte workers of a local cluster's nodes."""

from contextlib import suppress

import psutil

from tests.admin.operator_support import wait_until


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


def find_serving_workers(cluster, node_index, connections):
    """Return the worker that has the other end of each RawConnection.

    A lookup parses every socket of the machine, and the node closes a connection without a request
    after 30 s, so all connections share one. It can omit a socket while others are being closed.
    """
    addresses = [(each.socket.getpeername(), each.socket.getsockname()) for each in connections]
    workers_by_address = {}

    def has_found_all():
        for worker in list_byte_workers(cluster, node_index):
            for each in worker.net_connections("tcp4"):
                workers_by_address[each.laddr, each.raddr] = worker
        return workers_by_address.keys() >= set(addresses)

    wait_until(has_found_all)
    return [workers_by_address[address] for address in addresses]
