"""Stopping the etcd member of a local cluster's node."""

from contextlib import contextmanager

import psutil

from tests.admin.operator_support import wait_until


@contextmanager
def suspend_etcd(cluster, node_index):
    """SIGSTOP is asynchronous, and a thread that has not stopped yet can answer a request."""
    children = psutil.Process(cluster.get_process_id(node_index)).children(recursive=True)
    [etcd] = [child for child in children if child.name() == "etcd"]

    def is_stopped():
        return all(psutil.Process(t.id).status() == psutil.STATUS_STOPPED for t in etcd.threads())

    etcd.suspend()
    try:
        wait_until(is_stopped)
        yield
    finally:
        etcd.resume()
