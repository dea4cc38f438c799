"""A node serves and stops although its log cannot be written, and writes no core dump."""

import fcntl
import json
import os
import resource
import subprocess
import sys
from contextlib import ExitStack

import pytest

from petrel.provisioning.node_processes import start_node_process
from petrel.simulation import local_cluster
from tests.admin.small_network import start_small_network


@pytest.mark.parametrize("log_kind", ["closed_pipe", "full_pipe", "full_disk"])
def test_node_publishes_and_stops_with_an_unwritable_log(tmp_path, monkeypatch, log_kind):
    processes = []

    def start_with_unwritable_log(node_path, _, python):
        processes.append(start_node_process(node_path, log, python))
        return processes[-1]

    monkeypatch.setattr(local_cluster, "start_node_process", start_with_unwritable_log)
    with ExitStack() as cleanup:
        if log_kind == "full_disk":
            target = os.open("/dev/full", os.O_WRONLY)
        elif log_kind == "full_pipe":
            reader, target = os.pipe()
            cleanup.callback(os.close, reader)
            os.write(target, bytes(fcntl.fcntl(target, fcntl.F_GETPIPE_SZ)))
        else:
            reader, target = os.pipe()
            os.close(reader)
        log = cleanup.enter_context(os.fdopen(target, "wb"))
        network = cleanup.enter_context(start_small_network(tmp_path, 1))

        assert network.publish_round() == 1
        processes[0].terminate()
        assert processes[0].wait(120) == 0


def test_node_disables_core_dumps(tmp_path):
    with local_cluster.LocalCluster(tmp_path, 1) as cluster:
        assert resource.prlimit(cluster.get_process_id(0), resource.RLIMIT_CORE) == (0, 0)


def test_error_in_a_finalizer_is_logged_as_json():
    script = (
        "from petrel.server import logs; logs.configure_logging(0)\n"
        "class Closer:\n"
        "    def __del__(self): raise OSError('disk error')\n"
        "Closer()"
    )

    result = subprocess.run([sys.executable, "-c", script], capture_output=True, check=True)

    assert "disk error" in json.loads(result.stderr)["exception"]
