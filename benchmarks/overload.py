"""Time a burst of honest uploads on a local cluster, alternately alone and beside misbehaviour.

The misbehaving clients are 15% of the sites and a client without a token, on every node, and all
clients have one source address. overload_traffic.py has what they send.
"""

import asyncio
import json
import multiprocessing
import os
import resource
import ssl
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager, nullcontext, suppress
from itertools import chain, product
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import psutil
import uvloop
from load_suite.resources import WORKER_NAME_PREFIX, list_node_processes, measure_worker_memory
from overload_client import SiteClient
from overload_traffic import TrafficPlan, send_traffic
from round import POSITIVE, SECONDS, PinnedCluster, parse_cores

from petrel.protocol.upload_body import CODES_MEDIA_TYPE, build_codes_body
from petrel.simulation.local_cluster import LocalCluster

MISBEHAVING_FRACTION = 0.15
CHUNK_BYTES = 2**18
# The sites share one body, which these checks would take for collusion. They run after the burst.
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "aggregation.enable_screening": False,
    "aggregation.enable_collusion_filter": False,
    "aggregation.enable_audit": False,
}


def is_worker(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.name().startswith(WORKER_NAME_PREFIX)
    return False


class Experiment:
    def __init__(self, cluster: LocalCluster, options: SimpleNamespace) -> None:
        self._cluster = cluster
        self._options = options
        self._proxy_set_id = cluster.operator.get_proxy_set().id
        sites = cluster.add_sites([f"site-{index}" for index in range(options.sites)])
        misbehaving_count = int(MISBEHAVING_FRACTION * len(sites))
        self._misbehaving_sites = sites[:misbehaving_count]
        self._honest_sites = sites[misbehaving_count:]
        shape = (options.findings, options.images)
        codes = np.random.default_rng(0).integers(0, 255, shape, np.uint8)
        self._body = memoryview(build_codes_body(codes))
        self._nodes: list[list[psutil.Process]] = []
        self._cpu_seconds: dict[psutil.Process, float] = {}
        for process in chain(*self._list_processes()):
            with suppress(psutil.NoSuchProcess):
                process.rlimit(resource.RLIMIT_NOFILE, (options.descriptors, options.descriptors))

    def fill_first_round(self) -> None:
        """Upload enough for a teacher, which the misbehaving sites then download."""
        site_count = self._cluster.operator.get_round(1).min_uploads
        uvloop.run(self._time_burst(1, self._honest_sites[:site_count]))

    def run_round(self, round_number: int, is_overloaded: bool) -> dict:
        status_counts = Counter()
        with self._misbehave(round_number, status_counts) if is_overloaded else nullcontext():
            result = uvloop.run(self._time_burst(round_number, self._honest_sites))
        indices = range(self._cluster.node_count)
        logs = [self._cluster.get_log_path(index).read_text() for index in indices]
        return {
            "is_overloaded": is_overloaded,
            **result,
            "exited_node_count": sum(not self._cluster.is_running(index) for index in indices),
            "loss_report_count": sum(log.count("stored data lost") for log in logs),
            "worker_loss_reasons": [
                json.loads(line)["reason"]
                for log in logs
                for line in log.splitlines()
                if '"worker process lost"' in line
            ],
            "misbehaviour_responses": dict(sorted(status_counts.items())),
        }

    def publish_round(self, round_number: int) -> None:
        operator = self._cluster.operator
        operator.close_round(round_number)
        while operator.get_round(round_number).state != "published":
            time.sleep(0.2)
        time.sleep(3)  # The nodes delete the round's fragments.

    def _list_processes(self) -> list[list[psutil.Process]]:
        """Return each node's process and then its workers. A node replaces a starved worker."""
        if not self._nodes or not all(process.is_running() for process in chain(*self._nodes)):
            process_ids = map(self._cluster.get_process_id, range(self._options.nodes))
            self._nodes = [
                [node, *filter(is_worker, others)]
                for node, *others in map(list_node_processes, process_ids)
            ]
        return self._nodes

    def _get_cpu_seconds(self) -> float:
        for process in chain(*self._list_processes()):
            with suppress(psutil.NoSuchProcess):
                self._cpu_seconds[process] = sum(process.cpu_times()[:2])
        return sum(self._cpu_seconds.values())

    def _get_max_memory_bytes(self) -> int:
        return max(
            node.memory_info().rss + sum(measure_worker_memory(workers).values())
            for node, *workers in self._list_processes()
        )

    @contextmanager
    def _misbehave(self, round_number: int, status_counts: Counter):
        context, processes = multiprocessing.get_context("spawn"), {}
        try:
            # Reopening idle sockets fills a process, and would delay its TLS connections.
            for address, idle_count in product(
                self._cluster.addresses, (0, self._options.descriptors)
            ):
                plan = TrafficPlan(
                    address.public_port,
                    self._cluster.admin_credentials.ca_certificate,
                    [site.token for site in self._misbehaving_sites],
                    self._proxy_set_id,
                    round_number,
                    self._options.images,
                    self._options.findings,
                    idle_connection_count=idle_count,
                )
                pipe, child_pipe = context.Pipe()
                process = context.Process(target=send_traffic, args=(plan, child_pipe))
                process.start()
                child_pipe.close()
                processes[pipe] = process
            for pipe in processes:
                pipe.recv()
            time.sleep(self._options.lead_seconds)
            yield
            for pipe in processes:
                pipe.send(None)
                status_counts.update(pipe.recv())
        finally:
            for process in processes.values():
                process.kill()
                process.join()

    async def _time_burst(self, round_number: int, sites: list) -> dict:
        # uvloop would log each liveness probe that is cancelled during its handshake.
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        ca_certificate = self._cluster.admin_credentials.ca_certificate
        tls_context, failure_counts = ssl.create_default_context(cadata=ca_certificate), Counter()
        clients = [SiteClient(site, tls_context, failure_counts) for site in sites]
        body = SimpleNamespace(media_type=CODES_MEDIA_TYPE, size=len(self._body))
        started_at, receipt_seconds, peak_bytes = time.monotonic(), [], 0

        async def stream_body():
            for offset in range(0, len(self._body), CHUNK_BYTES):
                yield self._body[offset : offset + CHUNK_BYTES]

        async def upload_body(client):
            key = f"key-{round_number}"
            await client.upload_body(round_number, self._proxy_set_id, key, body, stream_body)
            receipt_seconds.append(time.monotonic() - started_at)

        initial_cpu_seconds = self._get_cpu_seconds()
        uploads = {asyncio.create_task(upload_body(client)) for client in clients}
        while uploads and time.monotonic() < started_at + self._options.timeout_seconds:
            finished, uploads = await asyncio.wait(uploads, timeout=1)
            await asyncio.gather(*finished)
            peak_bytes = max(peak_bytes, self._get_max_memory_bytes())
        for upload in uploads:
            upload.cancel()
        await asyncio.gather(*(client.close() for client in clients))
        receipt_seconds += [self._options.timeout_seconds] * len(uploads)
        return {
            "burst_seconds": round(max(receipt_seconds), 2),
            "median_receipt_seconds": round(statistics.median(receipt_seconds), 2),
            "missing_receipt_count": len(uploads),
            "node_cpu_seconds": round(self._get_cpu_seconds() - initial_cpu_seconds, 1),
            "peak_memory_mib": peak_bytes // 2**20,
            "honest_retries": dict(failure_counts),
        }


@click.command(help=__doc__)
@click.option("--nodes", default=3, type=POSITIVE)
@click.option("--sites", default=600, type=POSITIVE)
@click.option("--images", default=500_000, type=POSITIVE)
@click.option("--findings", default=20, type=POSITIVE)
@click.option("--pairs", default=3, type=POSITIVE, help="Of a quiet and an overloaded burst.")
@click.option("--lead-seconds", default=0.0, type=SECONDS, help="Misbehaviour before the burst.")
@click.option("--descriptors", default=8192, type=POSITIVE, help="Limit, and idle connections.")
@click.option("--timeout-seconds", default=300.0, type=SECONDS, help="Per burst.")
@click.option("--node-cores", callback=parse_cores, help="Two for each node, such as 0-5.")
@click.option("--python", default=sys.executable, help="The interpreter that runs the nodes.")
def main(**values) -> None:
    options, results = SimpleNamespace(**values), []
    cores = sorted(options.node_cores or ())
    with tempfile.TemporaryDirectory() as directory:
        shape, path = (options.images, options.findings), Path(directory, "cluster")
        cluster = PinnedCluster(path, options.nodes, *shape, SETTINGS, python=options.python)
        cluster.cores = tuple(cores)
        try:
            for index in range(options.nodes):
                config_path = cluster.get_node_directory(index) / "node.toml"
                # Pinned nodes count their own cores, which also suits a release without the key.
                header = "cache_mib = 0\n" + ("" if cores else "core_count = 2\n")
                config_path.write_text(header + config_path.read_text())
                cluster.start_node(index)
            os.sched_setaffinity(0, os.sched_getaffinity(0) - set(cores))
            cluster.wait_until_ready()
            experiment = Experiment(cluster, options)
            experiment.fill_first_round()
            for index, is_overloaded in enumerate([False, True] * options.pairs):
                experiment.publish_round(index + 1)
                results.append(experiment.run_round(index + 2, is_overloaded))
                click.echo(json.dumps(results[-1]))
                if results[-1]["missing_receipt_count"] or results[-1]["exited_node_count"]:
                    raise click.ClickException("a receipt is missing, or a node has exited")
        finally:
            cluster.stop()
    seconds = [result["burst_seconds"] for result in results]
    ratio = statistics.median(seconds[1::2]) / statistics.median(seconds[::2])
    click.echo(json.dumps({"burst_ratio": round(ratio, 2)}))


if __name__ == "__main__":
    main()
