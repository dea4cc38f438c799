"""A disk hangs only if it completes nothing while the disks of a quorum do."""

import asyncio
import math
import os
import threading
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import Empty, Method
from petrel.server import hung_disk
from petrel.server.hung_disk import HungDiskMonitor
from petrel.server.methods.storage import READ_FRAGMENTS
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import (
    TIMEOUT_SECONDS,
    create_status,
    run_two_nodes,
    wait_until,
)


@pytest.fixture
def may_sync(monkeypatch):
    may_sync = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda _: may_sync.wait())
    monkeypatch.setattr(hung_disk, "INTERVAL_SECONDS", 0.01)
    yield may_sync
    may_sync.set()


def create_monitor(directory, responsive_count, get_commit_time, call_counts):
    """The monitor is on node 0 of five."""

    async def call_node(node_index, method, request):
        call_counts[node_index] += 1
        if node_index > responsive_count:
            raise UnavailableError("no sync has ended")
        return Empty()

    peers = SimpleNamespace(
        node_index=0,
        quorum_size=3,
        statuses={index: create_status(index) for index in range(5)},
        registry=SimpleNamespace(node_list=SimpleNamespace(voters=frozenset(range(5)))),
        call=call_node,
    )
    return HungDiskMonitor(peers, directory, lambda: asyncio.sleep(0, get_commit_time()))


@pytest.mark.parametrize(
    ("responsive_count", "get_commit_time", "is_hung"),
    [(3, lambda: -math.inf, True), (2, lambda: -math.inf, False), (4, time.monotonic, False)],
    ids=["hung", "stalled-majority", "busy"],
)
async def test_pending_probe(tmp_path, may_sync, responsive_count, get_commit_time, is_hung):
    call_counts = Counter()
    monitor = create_monitor(tmp_path, responsive_count, get_commit_time, call_counts)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        check = asyncio.create_task(monitor.check_disk())
        await wait_until(lambda: monitor.is_hung or call_counts[1] > 10)
        may_sync.set()
        await check
        assert monitor.is_hung == is_hung, "a slow probe must not reset the verdict"
        while monitor.is_hung:
            await monitor.check_disk()


@pytest.mark.parametrize(("responsive_count", "is_silent"), [(3, True), (2, False)])
async def test_close_knows_of_a_probe_that_a_quorum_has_overtaken(
    tmp_path, may_sync, monkeypatch, responsive_count, is_silent
):
    monkeypatch.setattr(hung_disk, "MAX_SILENCE_SECONDS", TIMEOUT_SECONDS)
    monitor = create_monitor(tmp_path, responsive_count, time.monotonic, Counter())
    probe = monitor._start_probe()
    await monitor._check_early(probe, time.monotonic())
    assert (monitor.get_silence_start() < math.inf) == is_silent
    may_sync.set()
    await probe
    assert monitor.get_silence_start() == math.inf


@pytest.mark.parametrize("fault", ["dead", "withdrawn"])
async def test_slow_disk_returns_if_the_other_disks_are_no_quorum(tmp_path, may_sync, fault):
    monitor = create_monitor(tmp_path, 3, lambda: -math.inf, Counter())
    async with asyncio.timeout(TIMEOUT_SECONDS):
        check = asyncio.create_task(monitor.check_disk())
        await wait_until(lambda: monitor.is_hung)
        del monitor._peers.statuses[1]
        if fault == "withdrawn":
            monitor._peers.statuses[1] = create_status(1, has_hung_disk=True)
        may_sync.set()
        await check
    assert not monitor.is_hung


async def test_probe_that_ends_with_those_of_the_quorum_is_no_hang(tmp_path, may_sync, monkeypatch):
    monitor = create_monitor(tmp_path, 4, lambda: -math.inf, Counter())

    async def end_common_stall():
        monkeypatch.setattr(hung_disk, "INTERVAL_SECONDS", TIMEOUT_SECONDS)
        may_sync.set()
        return True

    monkeypatch.setattr(hung_disk, "EARLY_CHECK_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(monitor, "_probe_other_disks", end_common_stall)
    await monitor.check_disk()
    assert not monitor.is_hung


async def test_calls_that_need_a_hung_disk_fail(tmp_path):
    statuses = [create_status(0), create_status(1)]
    method = Method(99, Empty, Empty, 2 * TIMEOUT_SECONDS)

    async def hang_disk(request):
        statuses[1] = create_status(1, is_operational=False, has_hung_disk=True)
        await asyncio.Event().wait()

    async with run_two_nodes(create_peer_certificates(tmp_path), statuses=statuses) as nodes:
        nodes[1].register_call(method, hang_disk)
        with pytest.raises(UnavailableError, match="is disconnected"):
            await nodes[0].call(1, method, Empty())
        await wait_until(lambda: 1 in nodes[0].statuses and nodes[0].statuses[1].has_hung_disk)
        assert 1 not in nodes[0].get_reachable_addresses()
        with pytest.raises(UnavailableError, match="node 1 is unreachable"):
            await nodes[0].call(1, READ_FRAGMENTS, [])
