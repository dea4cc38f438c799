"""A burst of the SDK's uploads to nodes whose byte workers have a CPU quota.

Each worker gets 28 uploads of 15 MB over the national mix of links, as in a national round, and the
quota makes them take about as long. It needs root and the cgroup CPU controller of version 1.
"""

import hashlib
import json
import math
import multiprocessing
import os
import random
import ssl
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import click
import numpy as np
import psutil

from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.uploads.body import BufferedBody
from petrel.client.uploads.transfer import UploadRecord, UploadTransfer
from petrel.protocol.upload_body import build_votes_body
from petrel.simulation.local_cluster import LocalCluster

sys.path.append(str(Path(__file__).parents[2] / "benchmarks"))
from load_suite.links import Link

SHAPE = (1_000_000, 30)
SETTINGS = {"round.period_seconds": 0, "round.window_seconds": 86400}
MBIT_S = [10] * 2 + [25] * 4 + [100] * 11 + [1000] * 3
BODY = build_votes_body(np.random.default_rng(0).random(SHAPE[::-1], np.float32).astype(np.float16))
SHA256 = hashlib.sha256(BODY).hexdigest()


def create_socket_class(link: Link) -> type[ssl.SSLSocket]:
    class PacedSocket(ssl.SSLSocket):
        def sendall(self, data, flags=0):
            link.wait_for_transfer(len(data))
            super().sendall(data, flags)

    return PacedSocket


def interrupt(offset: int, size: int) -> None:
    if offset > size / 5:
        raise InterruptedError


def upload_bodies(sites: list) -> tuple[list, Counter]:
    counts, fetch_response = Counter(), Endpoint.fetch_response

    def count_request(endpoint, method, path, **options):
        counts[method if "/uploads" in path else path] += path != "/v1/proxy-set"
        return fetch_response(endpoint, method, path, **options)

    class CountingTransport(Transport):
        def record_failure(self, endpoint, error):
            counts[str(getattr(error, "code", "connection"))] += 1
            super().record_failure(endpoint, error)

    def upload_body(site):
        credentials, directory, mbit_s, start_time, has_restart = site
        transport = CountingTransport(
            credentials, retry_seconds=math.inf, state=StateDirectory(directory)
        )
        transport.tls_context.sslsocket_class = create_socket_class(Link(mbit_s * 125_000))
        proxy_set_id = json.loads(transport.send_request("GET", "/v1/proxy-set").body)["id"]
        time.sleep(max(0, start_time - time.time()))
        record = UploadRecord("key", proxy_set_id, SHA256)
        if has_restart:
            with suppress(InterruptedError):
                UploadTransfer(transport, BufferedBody(BODY), record, id, interrupt).send_body(1)
        transfer = UploadTransfer(transport, BufferedBody(BODY), record, id, lambda *_: None)
        assert json.loads(transfer.send_body(1))["sha256"] == SHA256
        return time.time() - start_time, mbit_s

    Endpoint.fetch_response = count_request
    with ThreadPoolExecutor(len(sites)) as executor:
        return list(executor.map(upload_body, sites)), counts


def limit_cpu(processes: list[psutil.Process], core_count: float, cleanup: ExitStack) -> None:
    root = Path("/sys/fs/cgroup/cpu")
    (group := root / f"paced-burst-{os.getpid()}-{processes[0].pid}").mkdir()
    cleanup.callback(group.rmdir)
    (group / "cpu.cfs_period_us").write_text("40000")
    (group / "cpu.cfs_quota_us").write_text(str(int(40000 * core_count)))
    for process in processes:
        (group / "cgroup.procs").write_text(str(process.pid))


@click.command(help=__doc__)
@click.option("--nodes", default=5)
@click.option("--sites", default=140)
@click.option("--cores", default=0.2, help="The quota of a node's byte worker.")
@click.option("--slowdown", default=1.0, help="It divides the last node's quota.")
@click.option("--restarts", default=0, help="This many sites abandon their first attempt.")
def main(nodes: int, sites: int, cores: float, slowdown: float, restarts: int) -> None:
    with ExitStack() as stack:
        pool = stack.enter_context(multiprocessing.get_context("fork").Pool(2))
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        groups = stack.enter_context(ExitStack())
        cluster = LocalCluster(directory / "cluster", nodes, *SHAPE, SETTINGS)
        for index in range(nodes):
            path = cluster.get_node_directory(index) / "node.toml"
            path.write_text("core_count = 1\ncache_mib = 0\n" + path.read_text())
        stack.enter_context(cluster)
        _, *credentials = cluster.add_sites([f"site-{index}" for index in range(sites + 1)])
        workers = []
        for index in range(nodes):
            children = psutil.Process(cluster.get_process_id(index)).children(recursive=True)
            workers.append(next(child for child in children if child.name() == "petrel-bytes"))
            limit_cpu(workers[-1:], cores / (slowdown if index == nodes - 1 else 1), groups)
        links = (MBIT_S * sites)[:sites]
        random.Random(0).shuffle(links)
        start_time = time.time() + 3
        restarting = random.Random(0).sample(credentials, restarts)
        jobs = [
            (c, directory / c.name, m, start_time, c in restarting)
            for c, m in zip(credentials, links, strict=True)
        ]
        initial_seconds = [sum(worker.cpu_times()[:2]) for worker in workers]
        results = pool.map(upload_bodies, [jobs[::2], jobs[1::2]], 1)
        receipts = sorted(receipt for group, _ in results for receipt in group)
        cpu_seconds = [
            sum(w.cpu_times()[:2]) - s for w, s in zip(workers, initial_seconds, strict=True)
        ]
        logs = [cluster.get_log_path(index).read_text() for index in range(nodes)]
        report = {
            "receipts": [round(receipts[int(q * (sites - 1))][0], 1) for q in (0.5, 0.9, 1)],
            "last_mbit_s": [mbit_s for _, mbit_s in receipts[-3:]],
            "worker_seconds": [round(seconds, 1) for seconds in cpu_seconds],
            "read_mb": sum(worker.io_counters().read_bytes for worker in workers) // 10**6,
            "saved": [log.count("upload saved") for log in logs],
            **sum((counts for _, counts in results), Counter()),
        }
        click.echo(json.dumps(report))


if __name__ == "__main__":
    main()
