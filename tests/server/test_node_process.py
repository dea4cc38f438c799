"""How a node's process ends, and what a client without a token can make it log."""

import json
import logging
import socket
import ssl
import subprocess
import sys
from contextlib import suppress

from petrel.server.logs import MAX_LIBRARY_RECORDS_PER_MINUTE, RepetitionFilter
from petrel.simulation.local_cluster import LocalCluster

NODE_WITH_DEFECTIVE_LOOPS = """
import asyncio, contextlib, sys
from pathlib import Path
from petrel.server.node import process

async def ignore_cancellation():
    while True:
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1)

async def raise_error():
    raise KeyError("seeded defect")

process.SHUTDOWN_TIMEOUT_SECONDS = 1
process.list_loops = lambda services: [ignore_cancellation(), raise_error()]
process.run_node(Path(sys.argv[1]), Path(sys.argv[1], "data"))
"""


def run_patched_node(directory, script):
    cluster = LocalCluster(directory, 1)
    command = [sys.executable, "-c", script, cluster.get_node_directory(0)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=120)
    finally:
        cluster.stop()


def test_failed_loop_is_logged_and_ends_the_process_even_if_cleanup_hangs(tmp_path):
    result = run_patched_node(tmp_path, NODE_WITH_DEFECTIVE_LOOPS)
    assert result.returncode == 1
    [event] = [json.loads(line) for line in result.stderr.splitlines() if "loop failed" in line]
    assert "in raise_error" in event["exception"]


NODE_WITH_STALLED_UPLOAD = """
import gc, os, signal, sys
from pathlib import Path
from petrel.server.node import background_loops, process

list_loops = process.list_loops

def add_stalled_upload(services):
    services.uploads.gateway.has_attempts = lambda: True
    return list_loops(services)

def report_trim():
    print(gc.get_stats()[2]["collections"] > initial_collection_count, flush=True)
    os.kill(os.getpid(), signal.SIGTERM)
    background_loops.trim_heap = lambda: None

gc.disable()
initial_collection_count = gc.get_stats()[2]["collections"]
process.list_loops, background_loops.trim_heap = add_stalled_upload, report_trim
process.run_node(Path(sys.argv[1]), Path(sys.argv[1], "data"))
"""


def test_node_that_is_never_idle_collects_cycles_and_releases_free_memory(tmp_path):
    result = run_patched_node(tmp_path, NODE_WITH_STALLED_UPLOAD)
    assert result.stdout == "True\n", result.stderr


def send_and_close(connection, data):
    """Raises TimeoutError if the node neither answers nor closes the connection."""
    with connection:
        with suppress(OSError):
            connection.sendall(data)
            connection.shutdown(socket.SHUT_WR)
        with suppress(ConnectionError):
            connection.recv(1)


def test_failed_handshakes_and_malformed_requests_do_not_flood_the_log(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        address = cluster.addresses[0]
        trusting = ssl.create_default_context(cadata=cluster.admin_credentials.ca_certificate)
        distrusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        initial_line_count = len(cluster.get_log_path(0).read_text().splitlines())

        def connect(port):
            connection = socket.create_connection((address.host, port), timeout=60)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            return connection

        for _ in range(100):
            for port in (address.public_port, address.peer_port):
                for data in (b"", b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x02\x00\x01"):
                    send_and_close(connect(port), data)
                with suppress(OSError), connect(port) as connection:
                    distrusting.wrap_socket(connection, server_hostname=address.host)
            with trusting.wrap_socket(
                connect(address.public_port), server_hostname=address.host
            ) as tls:
                tls.sendall(b"GET / HTTP/1.1\r\nmalformed header\r\n\r\n")
                assert b" 400 " in tls.recv(100)
        cluster.wait_until_ready()
    lines = cluster.get_log_path(0).read_text().splitlines()[initial_line_count:]
    assert len(lines) < 5 * MAX_LIBRARY_RECORDS_PER_MINUTE
    assert any('"signal": "SIGTERM"' in line for line in lines)


def test_repeated_records_are_counted_and_do_not_hide_other_errors():
    now = 0
    repetition_filter = RepetitionFilter(lambda: now)

    def create_record(error):
        return logging.makeLogRecord({"msg": "failed", "exc_info": (type(error), error, None)})

    outcomes = [repetition_filter.filter(create_record(OSError())) for _ in range(100)]
    assert outcomes == [True] * 10 + [False] * 90
    assert repetition_filter.filter(create_record(KeyError()))
    now = 60
    assert repetition_filter.filter(record := create_record(OSError()))
    assert "90 similar" in record.getMessage()
