"""Time bursts of uploads on a local cluster, and split their CPU time by kind of process.

Unlike round.py, it publishes nothing, and its sites share one body and send the SDK's requests
from plain threads. So a few cores can saturate nodes that have many. With --spread-seconds, the
CPU time is that of evenly spaced uploads, and of the caching that follows the last one.
"""

import base64
import hashlib
import http.client
import io
import json
import multiprocessing
import os
import ssl
import statistics
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
from load_suite.resources import list_node_processes, measure_worker_memory
from round import POSITIVE, SECONDS, PinnedCluster, parse_cores

from petrel.client.uploads.transfer import INITIAL_CHUNK_BYTES
from petrel.protocol.upload_body import VOTES_MEDIA_TYPE, build_votes_body

SHAPE = (1_000_000, 20)
# The sites share one body, which screening would take for collusion.
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 86400,
    "aggregation.enable_screening": False,
}
START_DELAY_SECONDS = 0.5
CACHING_SECONDS = 6


@cache
def build_body(body_format: str) -> tuple[memoryview, str]:
    """Return the body and its Repr-Digest."""
    logits = np.random.default_rng(0).normal(-2, 2, SHAPE).astype(np.float32)
    probabilities = (1 / (1 + np.exp(-logits))).astype(np.float16)
    np.save(buffer := io.BytesIO(), probabilities)
    body = buffer.getvalue() if body_format == "float16" else build_votes_body(probabilities.T)
    return memoryview(body), f"sha-256=:{base64.b64encode(hashlib.sha256(body).digest()).decode()}:"


def upload_body(body_format: str, context: ssl.SSLContext, site: tuple[int, str, float]) -> float:
    """Return the time of the receipt. A refusal ends the benchmark."""
    (port, token, start_time), (body, digest) = site, build_body(body_format)
    time.sleep(max(0, start_time - time.time()))
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)

    def send_request(method: str, path: str, headers: dict, content=None) -> dict:
        headers = {"Authorization": f"Bearer {token}", **headers}
        connection.request(method, f"/v1/{path}", content, headers)
        response = connection.getresponse()
        answer = json.loads(response.read())
        if response.status >= 300:
            raise click.ClickException(f"{method} {path}: {answer}")
        return answer

    proxy_set_id = send_request("GET", "proxy-set", {})["id"]
    send_request("GET", "rounds/current", {})
    headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": proxy_set_id, "Repr-Digest": digest}
    if body_format == "float16":
        receipt = send_request("PUT", "rounds/1/upload", headers, body)
    else:
        headers |= {"Upload-Length": len(body), "Content-Type": VOTES_MEDIA_TYPE}
        path = f"rounds/1/uploads/{send_request('POST', 'rounds/1/uploads', headers)['upload_id']}"
        offset, size = 0, INITIAL_CHUNK_BYTES
        while offset < len(body):
            receipt = send_request("PATCH", path, {"Upload-Offset": offset}, body[offset:][:size])
            offset, size = offset + size, 4 * size
    assert base64.b64encode(bytes.fromhex(receipt["sha256"])).decode() in digest
    connection.close()
    return time.time()


def upload_bodies(body_format: str, authority: str, sites: list) -> list[float]:
    upload = partial(upload_body, body_format, ssl.create_default_context(cadata=authority))
    with ThreadPoolExecutor(len(sites)) as executor:
        return list(executor.map(upload, sites))


def measure_cpu_seconds(nodes: list[list]) -> Counter:
    seconds = Counter()
    for node, *descendants in nodes:
        for name, process in [("node", node), *((each.name(), each) for each in descendants)]:
            seconds[name] += sum(process.cpu_times()[:2])
    return seconds


def time_burst(cluster: PinnedCluster, pool, options: SimpleNamespace, burst_index: int) -> dict:
    names = [f"site-{burst_index}-{index}" for index in range(options.sites)]
    tokens = [credentials.token for credentials in cluster.add_sites(names)]
    nodes = [list_node_processes(cluster.get_process_id(i)) for i in range(options.nodes)]
    start_time, initial_seconds = time.time() + START_DELAY_SECONDS, measure_cpu_seconds(nodes)
    sites = [
        (
            cluster.addresses[index % options.nodes].public_port,
            token,
            start_time + options.spread_seconds * index / options.sites,
        )
        for index, token in enumerate(tokens)
    ]
    authority = cluster.admin_credentials.ca_certificate
    groups = [sites[index :: options.processes] for index in range(options.processes)]
    results = pool.map(partial(upload_bodies, options.body, authority), groups, 1)
    receipt_seconds = [received_at - start_time for group in results for received_at in group]
    time.sleep(CACHING_SECONDS if options.spread_seconds else 0)
    cpu_seconds = measure_cpu_seconds(nodes) - initial_seconds
    worker_bytes = measure_worker_memory(nodes[0])
    memory_bytes = sum(worker_bytes.get(each.pid) or each.memory_info().rss for each in nodes[0])
    return {
        "burst_seconds": round(max(receipt_seconds), 2),
        "median_receipt": round(statistics.median(receipt_seconds) / max(receipt_seconds), 2),
        "ms_per_upload": round(1000 * cpu_seconds.total() / options.sites),
        **{name: round(1000 * value / options.sites) for name, value in cpu_seconds.items()},
        "final_mib": memory_bytes // 2**20,
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", default=3, type=POSITIVE)
@click.option("--sites", default=600, type=POSITIVE)
@click.option("--idle-sites", default=1, type=POSITIVE, help="They keep the round open.")
@click.option("--bursts", default=1, type=POSITIVE)
@click.option("--spread-seconds", default=0.0, type=SECONDS, help="Spread the arrivals.")
@click.option("--body", default="votes", type=click.Choice(["votes", "float16"]))
@click.option("--node-cores", callback=parse_cores, help="Such as 0-5. Each node gets a part.")
@click.option("--processes", default=8, type=POSITIVE, help="For sites, on the other cores.")
@click.option("--directory", type=click.Path(exists=True, file_okay=False), help="For node data.")
@click.option("--python", default=sys.executable, help="The interpreter that runs the nodes.")
def main(**values) -> None:
    options, all_cores = SimpleNamespace(**values), os.sched_getaffinity(0)
    build_body(options.body)
    os.sched_setaffinity(0, all_cores - (options.node_cores or set()) or all_cores)
    with (
        multiprocessing.get_context("fork").Pool(options.processes) as pool,
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
    ):
        path = Path(directory, "cluster")
        cluster = PinnedCluster(path, options.nodes, *SHAPE, SETTINGS, python=options.python)
        cluster.cores = tuple(sorted(options.node_cores or ()))
        with cluster:
            cluster.add_sites([f"idle-{index}" for index in range(options.idle_sites)])
            for burst_index in range(options.bursts):
                click.echo(json.dumps(time_burst(cluster, pool, options, burst_index)))


if __name__ == "__main__":
    main()
