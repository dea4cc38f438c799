"""A disk hangs only if it completes nothing while the disks of a quorum do."""

import asyncio
import errno
import math
import os
import threading
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.rpc.methods import Empty, Method
from petrel.server import hung_disk
from petrel.server.hung_disk import SUSPICION_INTERVAL_COUNT, HungDiskMonitor
from petrel.server.methods.storage import READ_FRAGMENTS
from petrel.server.processes.supervisor import WorkerHealth
from petrel.server.services.core import CoreServices
from petrel.storage.fragment_store import AttemptKey, Extent, FragmentStore
from tests.expected_failures import expect_failure
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import (
    TIMEOUT_SECONDS,
    create_status,
    run_two_nodes,
    wait_until,
)
from tests.storage.fragments import write_fragments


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


@expect_failure("a verdict needs a quorum of other disks, which one node cannot be")
async def test_hung_disk_is_detected_on_two_nodes(tmp_path, may_sync):
    monitor = create_monitor(tmp_path, 1, lambda: -math.inf, Counter())
    monitor._peers.quorum_size, monitor._peers.registry.node_list.voters = 2, frozenset({0, 1})
    async with asyncio.timeout(TIMEOUT_SECONDS):
        check = asyncio.create_task(monitor.check_disk())
        await wait_until(lambda: monitor.is_hung or check.done())
        may_sync.set()
        await check
    assert monitor.is_hung


@expect_failure("the probe reads only its own block")
async def test_disk_that_hangs_on_the_blocks_of_a_fragment_is_detected(tmp_path, monkeypatch):
    store, has_hung, may_read = FragmentStore(tmp_path), threading.Event(), threading.Event()
    write_fragments(store, [(AttemptKey(1, "a" * 32), 0, bytes(48))])
    monitor = create_monitor(tmp_path, 4, lambda: -math.inf, Counter())

    def read_block(descriptor, *_):
        """The probe's file has no name, and its reads end at once."""
        if os.fstat(descriptor).st_nlink:
            has_hung.set()
            may_read.wait()
        raise OSError(errno.EIO, "Input/output error")

    for name in ("pread", "preadv"):
        monkeypatch.setattr(os, name, read_block)
    for name in ("pwrite", "fdatasync"):
        monkeypatch.setattr(os, name, lambda *_: None)
    monitor._sync_probe_file()  # It creates the file, so no later probe waits for the real disk.
    arguments = store.read_fragment, AttemptKey(1, "a" * 32), Extent(0, 48)
    read = asyncio.create_task(asyncio.to_thread(*arguments))
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            await wait_until(has_hung.is_set)
            for _ in range(SUSPICION_INTERVAL_COUNT + 2):
                await asyncio.sleep(hung_disk.INTERVAL_SECONDS)
                await monitor.check_disk()
        assert monitor.is_hung
    finally:
        may_read.set()
        await read


@expect_failure("the report for a close starts no probe")
async def test_close_knows_of_a_hang_that_began_after_the_last_probe(tmp_path, may_sync):
    monitor = create_monitor(tmp_path, 4, lambda: -math.inf, Counter())
    byte_workers = AsyncMock(**{"ping_workers.return_value": WorkerHealth()})
    core = SimpleNamespace(hung_disk=monitor, byte_workers=byte_workers)
    assert (await CoreServices.check_workers(core)).silent_since < math.inf


@expect_failure("a full disk answers the probe, so it counts toward the quorum")
async def test_slow_disk_returns_if_too_many_other_disks_are_full(tmp_path, may_sync):
    monitor = create_monitor(tmp_path, 4, lambda: -math.inf, Counter())
    async with asyncio.timeout(TIMEOUT_SECONDS):
        check = asyncio.create_task(monitor.check_disk())
        await wait_until(lambda: monitor.is_hung)
        monitor._peers.statuses |= {index: create_status(index, usable_bytes=0) for index in (1, 2)}
        may_sync.set()
        await check
    assert not monitor.is_hung
