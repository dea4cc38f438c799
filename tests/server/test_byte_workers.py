"""Uploads and downloads across a node's byte workers, and what the loss of one costs."""

import hashlib
import itertools
import subprocess
from contextlib import ExitStack, contextmanager

import numpy as np
import psutil
import pytest

from petrel.protocol.upload_body import CODES_MEDIA_TYPE, build_codes_body
from petrel.simulation import local_cluster
from petrel.simulation.local_cluster import LocalCluster
from tests.server.byte_workers import find_serving_workers, list_byte_workers, set_core_count
from tests.server.raw_http import RawConnection, format_digest

IMAGE_COUNT, FINDING_COUNT, WORKER_COUNT = 400_000, 10, 3
BODY = build_codes_body(
    np.random.default_rng(0).integers(0, 255, (FINDING_COUNT, IMAGE_COUNT), np.uint8)
)
SITE_NUMBERS = itertools.count()
NODE_WITHOUT_SCRUBBING = """
import asyncio, sys
from pathlib import Path
from petrel.server.node import process
from petrel.server.blobs.reconciler import BlobReconciler

BlobReconciler.scrub_blobs = lambda self: asyncio.Event().wait()
process.run_node(Path(sys.argv[1]), Path(sys.argv[1], "data"))
"""


def start_node_without_scrubbing(node_path, log, python):
    """The periodic scrub reads every blob, which would count among a node's transferred bytes."""
    command = [python, "-c", NODE_WITHOUT_SCRUBBING, node_path]
    return subprocess.Popen(command, stdout=log, stderr=log)


@contextmanager
def start_cluster(directory):
    """The idle site keeps round 1 open."""
    settings = {"round.window_seconds": 3600}
    cluster = LocalCluster(directory / "cluster", 2, IMAGE_COUNT, FINDING_COUNT, settings)
    set_core_count(cluster, WORKER_COUNT)
    with cluster:
        cluster.add_sites(["idle"])
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("bytes")) as cluster:
        yield cluster


@pytest.fixture
def unscrubbed_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(local_cluster, "start_node_process", start_node_without_scrubbing)
    with start_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    [site] = cluster.add_sites([f"site-{next(SITE_NUMBERS)}"])
    return site


def get_headers(cluster):
    return {
        "Idempotency-Key": "key",
        "Content-Type": CODES_MEDIA_TYPE,
        "Petrel-Proxy-Set": cluster.operator.get_proxy_set().id,
        "Repr-Digest": format_digest(BODY),
    }


def start_upload(cluster, connection):
    headers = get_headers(cluster) | {"Upload-Length": len(BODY)}
    status, _, progress = connection.send_request("POST /v1/rounds/1/uploads", headers)
    assert status == 201
    return f"/v1/rounds/1/uploads/{progress['upload_id']}"


def send_part(connection, path, start, stop=None):
    status, _, answer = connection.send_request(
        f"PATCH {path}", {"Upload-Offset": start}, BODY[start:stop]
    )
    return status, answer


def test_upload_continues_through_every_worker_of_two_nodes(cluster, site):
    with ExitStack() as stack:
        connections_by_node = []
        for node_index in (0, 1):
            candidates = [
                stack.enter_context(RawConnection(site, node_index))
                for _ in range(3 * WORKER_COUNT)
            ]
            workers = find_serving_workers(cluster, node_index, candidates)
            connections_by_node.append(dict(zip(workers, candidates, strict=True)).values())
        assert list(map(len, connections_by_node)) == [WORKER_COUNT] * 2
        connections = list(itertools.chain(*zip(*connections_by_node, strict=True)))
        path = start_upload(cluster, connections[0])
        offsets = np.linspace(0, len(BODY), len(connections) + 1).astype(int).tolist()
        answers = [
            send_part(connection, path, *part)
            for connection, part in zip(connections, itertools.pairwise(offsets), strict=True)
        ]
    assert [status for status, _ in answers] == [202] * (len(answers) - 1) + [201]
    assert answers[-1][1]["sha256"] == hashlib.sha256(BODY).hexdigest()


@pytest.mark.parametrize("fault", [psutil.Process.kill, psutil.Process.suspend])
def test_lost_writer_costs_one_new_attempt(cluster, site, fault):
    with RawConnection(site) as connection:
        path = start_upload(cluster, connection)
        assert send_part(connection, path, 0, len(BODY) // 2)[0] == 202
        [writer] = find_serving_workers(cluster, 0, [connection])
        fault(writer)
        with RawConnection(site, 1) as other:
            status, _, problem = other.send_request(f"GET {path}")
            assert (status, problem["code"]) == (404, "upload_not_found")
        assert connection.socket.recv(1) == b""
    with RawConnection(site) as connection:
        assert send_part(connection, start_upload(cluster, connection), 0)[0] == 201
    writer.wait(30)


def test_node_passes_on_no_byte_of_an_upload_and_each_block_of_a_file_once(unscrubbed_cluster):
    cluster, [site] = unscrubbed_cluster, unscrubbed_cluster.add_sites(["site"])

    def count_transferred_bytes():
        nodes = [psutil.Process(cluster.get_process_id(index)) for index in range(2)]
        return sum(node.io_counters().read_chars + node.io_counters().write_chars for node in nodes)

    with RawConnection(site) as connection:
        image_ids = connection.send_request("GET /v1/proxy-set/image-ids")[2]
        initial_count = count_transferred_bytes()
        assert (
            connection.send_request("PUT /v1/rounds/1/upload", get_headers(cluster), BODY)[0] == 201
        )
        assert connection.send_request("GET /v1/proxy-set/image-ids")[2] == image_ids
        assert count_transferred_bytes() - initial_count < min(len(BODY), len(image_ids)) / 4


def test_no_worker_outlives_its_node(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        workers = list_byte_workers(cluster, 0)
        workers[0].suspend()
        psutil.Process(cluster.get_process_id(0)).kill()
        _, survivors = psutil.wait_procs(workers, timeout=30)
        assert [each for each in survivors if each.status() != psutil.STATUS_ZOMBIE] == []
