"""The order in which an overloaded node admits uploads, and what it tells the other sites."""

import asyncio
import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.client.network.endpoint import Endpoint
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.messages import SLOW_NODE_HEADER
from petrel.provisioning.node_processes import stop_node_processes
from petrel.rpc.methods import NodeStatus
from petrel.server.http import upload_queue
from petrel.server.http.upload_queue import UploadQueue, get_max_wait_seconds
from petrel.server.upload import gateway
from petrel.server.upload.messages import BodyDescription, UploadActivity
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import create_predictions, wait_until

NODE_THAT_IS_FULL_WHILE_A_FILE_EXISTS = """
import sys
from pathlib import Path
from petrel.server.node import process
from petrel.server.upload.gateway import Gateway

Gateway.count_admitted_uploads = lambda _: 10**6 * Path(sys.argv[2]).exists()
process.run_node(Path(sys.argv[1]), Path(sys.argv[1], "data"))
"""


class BusyNode:
    """It has one slot, which is in use."""

    def __init__(self):
        self.upload_count, self.delays = 1, asyncio.Queue()
        self._admitted_names = asyncio.Queue()
        self.queue = UploadQueue(1, lambda: self.upload_count, self.delays.put_nowait)

    async def start_upload(self, site_name, may_defer=False):
        await self.queue.admit_upload(site_name, may_defer)
        self.upload_count += 1
        self._admitted_names.put_nowait(site_name)

    async def finish_upload(self):
        """Return the site that gets the slot."""
        self.upload_count -= 1
        return await asyncio.wait_for(self._admitted_names.get(), 60)


async def test_site_that_returns_precedes_later_ones_and_an_absent_one_blocks_none(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_HOLD_SECONDS", 0.01)
    monkeypatch.setattr(upload_queue, "RETURN_GRACE_SECONDS", 3600)
    node = BusyNode()
    for name in ("absent", "returning"):
        with pytest.raises(ApiError) as refusal:
            await node.start_upload(name, may_defer=True)
        assert refusal.value.code is ErrorCode.UPLOAD_QUEUED
        assert 1 <= int(refusal.value.response_headers["Retry-After"]) <= 20
    names = ["cancelled", "later", "last", "returning"]
    requests = [asyncio.create_task(node.start_upload(name)) for name in names]
    await asyncio.sleep(0)
    requests[0].cancel()

    assert [await node.finish_upload() for _ in range(3)] == ["returning", "later", "last"]
    assert node.upload_count == 1


async def test_deadline_waits_for_a_site_that_was_told_to_return(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_HOLD_SECONDS", 0)
    monkeypatch.setattr(upload_queue, "RETURN_GRACE_SECONDS", 3600)
    node = BusyNode()
    with pytest.raises(ApiError):
        await node.start_upload("returning", may_defer=True)
    node.upload_count = 0
    async with asyncio.timeout(60):
        assert 0 < await node.delays.get() < (delay_seconds := await node.delays.get())
    assert await node.queue.admit_upload("returning", may_defer=True) >= delay_seconds


async def test_position_outlasts_the_longest_pause_of_the_sdk(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr(upload_queue, "time", clock)
    monkeypatch.setattr(upload_queue, "MAX_HOLD_SECONDS", 0)
    node, now = BusyNode(), 0
    for index in range(100):
        now = index / 1000
        with pytest.raises(ApiError) as refusal:
            await node.start_upload(f"site-{index}", may_defer=True)
    assert refusal.value.response_headers["Retry-After"] == "20"
    now = 1.25 * 20 + 2
    assert await asyncio.wait_for(node.delays.get(), 60) > now - 0.1


async def test_site_that_may_move_blocks_none_and_is_awaited_until_its_receipt(monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_HOLD_SECONDS", 0)
    monkeypatch.setattr(upload_queue, "RETURN_GRACE_SECONDS", 3600)
    delays, receipts = asyncio.Queue(), set()
    queue = UploadQueue(
        1, lambda: 1, delays.put_nowait, lambda _: max_seconds, lambda name, _: name in receipts
    )

    async def get_refusal(site_name):
        with pytest.raises(ApiError) as refusal:
            await queue.admit_upload(site_name, may_defer=True)
        return int(
            refusal.value.detail.split()[0]
        ), SLOW_NODE_HEADER in refusal.value.response_headers

    max_seconds = 1.5
    refusals = [await get_refusal(name) for name in ("first", "moving", "returning")]
    assert refusals == [(0, False), (1, True), (1, True)]
    max_seconds = math.inf
    refusals = [await get_refusal(name) for name in ("last", "returning", "last")]
    assert refusals == [(1, False), (1, False), (2, False)]

    queue._count_uploads = lambda: 0
    for name in ("first", "returning", "last"):
        await queue.admit_upload(name, may_defer=True)
    async with asyncio.timeout(60):
        assert await delays.get() < await delays.get()
        receipts.add("moving")
        while queue._tickets:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("fit_nodes", "queued_seconds", "expected_seconds"),
    [
        ([0, 1, 2, 3], 5, 10),
        ([0, 1, 2, 3], 1, math.inf),
        ([1, 2], 0, -math.inf),
        ([0], 5, math.inf),
    ],
    ids=["fit", "early", "unfit", "alone"],
)
def test_wait_is_compared_with_the_median_of_the_fit_peers(
    fit_nodes, queued_seconds, expected_seconds
):
    statuses = [NodeStatus(0, True, True, 1, upload_queue_seconds=s) for s in (99, 0, 8, 50)]
    peers = SimpleNamespace(node_index=0, statuses=statuses, list_fit_nodes=lambda: fit_nodes)
    assert get_max_wait_seconds(peers, queued_seconds) == expected_seconds


@pytest.mark.parametrize(
    ("mebibytes", "is_resumable", "waiting_count", "saved_weight", "expected_count"),
    [
        (0.01, True, 6, 0, 6),
        (10, True, 6, 0, 60),
        (10, True, 6, 20, 40),
        (10, True, 6, 100, 6),
        (10, True, 0, 0, 0),
        (99, True, 6, 0, 96),
        (10, False, 6, 0, 6),
    ],
)
async def test_waiting_resumable_uploads_count_by_their_size(
    monkeypatch, mebibytes, is_resumable, waiting_count, saved_weight, expected_count
):
    class Writer:
        async def poll_sessions(self, *arguments):
            return UploadActivity(waiting_count)

    monkeypatch.setattr("petrel.server.upload.activity.MAX_ANSWER_SECONDS", 60)
    monkeypatch.setattr("petrel.server.upload.activity.PEAK_SECONDS", 3600)
    monkeypatch.setattr(gateway, "time", SimpleNamespace(monotonic=lambda: 0))
    node, writer = gateway.Gateway(*[None] * 8), Writer()
    body = BodyDescription("", int(mebibytes * 2**20), None, None, is_resumable)
    for name in "abcdefgh":
        node._attempts[name] = gateway.LocalAttempt(None, body, writer, None, name, -10)
    node._saved_weights.add_weight(saved_weight, 0)
    await node._activity.poll_writers([writer], [], 60)
    assert node.count_admitted_uploads() == expected_count


@pytest.mark.parametrize(("age_seconds", "expected_count"), [(10, 12 * 16), (60, 0)])
def test_late_worker_does_not_make_slow_senders_count_for_ever(
    monkeypatch, age_seconds, expected_count
):
    monkeypatch.setattr(gateway, "time", SimpleNamespace(monotonic=lambda: 0))
    node, body = gateway.Gateway(*[None] * 8), BodyDescription("", 17 * 2**20, None, None, True)
    for name in "abcdefghijkl":
        node._attempts[name] = gateway.LocalAttempt(None, body, None, None, name, -age_seconds)
    node._activity.peak_waiting_count.add_value(math.inf, 0)  # As after a late poll.
    assert node.count_admitted_uploads() == expected_count


def test_sdk_leaves_a_full_node_for_an_idle_one(tmp_path):
    (marker_path := tmp_path / "full").touch()
    cluster = LocalCluster(tmp_path / "cluster", 3, 300, 2)
    command = [sys.executable, "-c", NODE_THAT_IS_FULL_WHILE_A_FILE_EXISTS]
    process = subprocess.Popen([*command, cluster.get_node_directory(0), marker_path])
    try:
        cluster.start_node(1)
        cluster.start_node(2)
        [credentials] = cluster.add_sites(["queued"])
        credentials = replace(credentials, preferred_endpoint_index=0)
        with Client(credentials, state_directory=tmp_path) as client:
            assert client.upload_predictions(create_predictions((300, 2), 0)).round == 1
    finally:
        stop_node_processes([process])
        cluster.stop()


def test_sdk_sends_no_body_while_it_is_queued(tmp_path, monkeypatch):
    methods, open_response = [], Endpoint.open_response

    def record_request(endpoint, method, path, **options):
        if "/uploads" in path:
            methods.append(method)
        return open_response(endpoint, method, path, **options)

    (marker_path := tmp_path / "full").touch()
    cluster = LocalCluster(tmp_path / "cluster", 1, 300, 2)
    command = [sys.executable, "-c", NODE_THAT_IS_FULL_WHILE_A_FILE_EXISTS]
    process = subprocess.Popen([*command, cluster.get_node_directory(0), marker_path])
    try:
        [credentials] = cluster.add_sites(["queued"])
        monkeypatch.setattr(Endpoint, "open_response", record_request)
        with Client(credentials, state_directory=tmp_path) as client, ThreadPoolExecutor() as pool:
            upload = pool.submit(client.upload_predictions, create_predictions((300, 2), 0))
            wait_until(lambda: len(methods) >= 3)
            assert set(methods) == {"POST"}
            marker_path.unlink()
            assert upload.result().round == 1
    finally:
        stop_node_processes([process])
        cluster.stop()
