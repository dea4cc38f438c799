"""Compare four ways to spread a gateway's TLS and SHA-256 over cores, on loopback.

The rest of a node's work is a loop that holds the GIL for `--interpreter-ns` per received byte.
journal/all-cores.md has the results.
"""

import asyncio
import hashlib
import multiprocessing
import os
import socket
import ssl
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil
import uvloop

from petrel.server.config import PUBLIC_CERTIFICATE_FILE, PUBLIC_KEY_FILE
from petrel.simulation.local_cluster import LocalCluster

CHUNK_BYTES = 2**19
SENDER_COUNT = 8
CONNECTIONS_PER_SENDER = 4
DESIGNS = ["one-loop", "hash-threads", "tls-threads", "processes"]
# The loop releases the GIL about this often, for a system call or a peer's TLS record.
GIL_SLICE_SECONDS = 5e-5


class Gateway:
    def __init__(self, design, tls_context, interpreter_ns, received_bytes, core_count):
        self._design = design
        self._tls_context = tls_context
        self._interpreter_ns = interpreter_ns
        self._received_bytes = received_bytes
        self._pool = ThreadPoolExecutor(max(1, core_count - 2))

    async def serve_socket(self, listening_socket):
        if self._design != "tls-threads":
            server = await asyncio.start_server(
                self._read_on_loop, sock=listening_socket, ssl=self._tls_context, limit=CHUNK_BYTES
            )
            await server.serve_forever()
        listening_socket.setblocking(False)
        async with asyncio.TaskGroup() as tasks:
            while True:
                accepted, _ = await asyncio.get_running_loop().sock_accept(listening_socket)
                accepted.setblocking(True)
                connection = self._tls_context.wrap_socket(accepted, server_side=True)
                tasks.create_task(self._read_in_threads(connection))

    async def _read_on_loop(self, reader, _):
        sha256, loop = hashlib.sha256(), asyncio.get_running_loop()
        while chunk := await reader.read(CHUNK_BYTES):
            if self._design == "hash-threads":
                await loop.run_in_executor(self._pool, sha256.update, chunk)
            else:
                sha256.update(chunk)
            self._simulate_pipeline(len(chunk))

    async def _read_in_threads(self, connection):
        sha256, buffer = hashlib.sha256(), memoryview(bytearray(CHUNK_BYTES))

        def read_chunk():
            size = 0
            while size < CHUNK_BYTES:
                size += connection.recv_into(buffer[size:])
            sha256.update(buffer)

        while True:
            await asyncio.get_running_loop().run_in_executor(self._pool, read_chunk)
            self._simulate_pipeline(CHUNK_BYTES)

    def _simulate_pipeline(self, byte_count):
        for _ in range(round(byte_count * self._interpreter_ns * 1e-9 / GIL_SLICE_SECONDS)):
            end_time = time.perf_counter() + GIL_SLICE_SECONDS
            while time.perf_counter() < end_time:
                pass
            os.fstat(0)
        with self._received_bytes.get_lock():
            self._received_bytes.value += byte_count


def run_gateway(listening_socket, cores, *arguments):
    os.sched_setaffinity(0, cores)
    uvloop.run(Gateway(*arguments, len(cores)).serve_socket(listening_socket))


def run_sender(address, cores, ca_certificate):
    os.sched_setaffinity(0, cores)
    tls_context, chunk = ssl.create_default_context(cadata=ca_certificate), bytes(CHUNK_BYTES)

    def send_chunks():
        raw_socket = socket.create_connection(address)
        connection = tls_context.wrap_socket(raw_socket, server_hostname=address[0])
        while True:
            connection.sendall(chunk)

    for _ in range(CONNECTIONS_PER_SENDER):
        threading.Thread(target=send_chunks).start()


def measure_design(design, cluster, core_count, interpreter_ns, duration_seconds):
    """Return MB per second, and the gateways' use of cores."""
    tls_context, path = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), cluster.get_node_directory(0)
    tls_context.load_cert_chain(path / PUBLIC_CERTIFICATE_FILE, path / PUBLIC_KEY_FILE)
    cores, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
    received_bytes, address, gateways = context.Value("q"), ("127.0.0.1", 0), []
    for _ in range(max(2, core_count // 2) if design == "processes" else 1):
        with socket.create_server(address, reuse_port=True) as listening_socket:
            address = listening_socket.getsockname()
            arguments = (listening_socket, cores[:core_count], design, tls_context, interpreter_ns)
            gateways.append(context.Process(target=run_gateway, args=(*arguments, received_bytes)))
            gateways[-1].start()
    arguments = (address, cores[core_count:], cluster.admin_credentials.ca_certificate)
    senders = [context.Process(target=run_sender, args=arguments) for _ in range(SENDER_COUNT)]
    for sender in senders:
        sender.start()

    def read_counters():
        cpu_seconds = sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in gateways)
        return received_bytes.value / 1e6, cpu_seconds

    time.sleep(0.5)
    initial_counters = read_counters()
    time.sleep(duration_seconds)
    rates = [
        (b - a) / duration_seconds for a, b in zip(initial_counters, read_counters(), strict=True)
    ]
    for process in gateways + senders:
        psutil.Process(process.pid).suspend()
    for process in gateways + senders:
        process.kill()
        process.join()
    return rates


@click.command(help=__doc__)
@click.option("--cores", "core_counts", multiple=True, default=[8, 2])
@click.option("--interpreter-ns", default=1.5)
@click.option("--seconds", "duration_seconds", default=2.0)
def main(core_counts, interpreter_ns, duration_seconds):
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory, "cluster"), 1)
        for core_count in core_counts:
            for design in DESIGNS:
                rate, used_cores = measure_design(
                    design, cluster, core_count, interpreter_ns, duration_seconds
                )
                click.echo(f"{core_count} cores, {design}: {rate:.0f} MB/s on {used_cores:.1f}")
        cluster.stop()


if __name__ == "__main__":
    main()
