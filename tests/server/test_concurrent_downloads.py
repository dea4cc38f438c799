"""Concurrent downloads get equal send windows, and those of a node that is behind move."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import urllib3

from petrel.protocol.messages import MOVABLE_HEADER
from petrel.protocol.tcp_info import TcpInfo, read_tcp_info
from petrel.server.download_balancer import compute_move_fraction
from petrel.server.http.frontend import downloads, send_window
from petrel.server.http.frontend.downloads import MIN_DOWNLOAD_COUNT, MIN_SIZE, Downloads
from petrel.server.http.frontend.send_window import QUEUED_BYTES, SO_BUF_LOCK, SendWindow
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    wait_until,
)
from tests.faults.patched_cluster import patch_nodes
from tests.server.byte_workers import set_core_count

SIZE = 8 * 2**20


@pytest.fixture
def connection():
    server = socket.create_server(("127.0.0.1", 0))
    with server, socket.create_connection(server.getsockname()) as client:
        yield client


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(downloads, "time", clock)
    monkeypatch.setattr(send_window, "time", clock)
    return clock


def create_window(clock, rate):
    return Mock(
        count_acknowledged_bytes=lambda: round(rate * clock.now),
        get_receiver_limited_seconds=lambda: 0,
    )


def read_limit(connection):
    """Return None if the kernel tunes the send buffer."""
    is_locked = connection.getsockopt(socket.SOL_SOCKET, SO_BUF_LOCK)
    return connection.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) if is_locked else None


def test_minimum_round_trip_is_read(connection):
    info = read_tcp_info(connection)
    assert 0 < info.min_round_trip_seconds <= info.round_trip_seconds


@pytest.mark.parametrize(
    ("round_trip_seconds", "rate", "expected_limit"),
    [(0, 10**6, QUEUED_BYTES), (0.08, 10**6, QUEUED_BYTES + 100_000), (0.08, 10**7, None)],
)
def test_window_covers_the_path_of_a_distant_client(
    connection, clock, monkeypatch, round_trip_seconds, rate, expected_limit
):
    infos = [
        TcpInfo(acknowledged_byte_count=count, min_round_trip_seconds=round_trip_seconds)
        for count in (5000, 5000 + rate)
    ]
    monkeypatch.setattr(send_window, "read_tcp_info", Mock(side_effect=infos))
    window = SendWindow(connection)
    window.update_limit()
    clock.now += 1
    window.update_limit()
    assert read_limit(connection) == pytest.approx(expected_limit, abs=2)


async def test_download_without_a_queue_has_no_limit(connection, monkeypatch):
    info = TcpInfo(round_trip_seconds=0.08, min_round_trip_seconds=0.08)
    monkeypatch.setattr(send_window, "read_tcp_info", lambda _: info)
    registry, stalled_window = Downloads(AsyncMock()), Mock(count_acknowledged_bytes=lambda: 0)
    with ExitStack() as others:
        for _ in range(MIN_DOWNLOAD_COUNT):
            others.enter_context(registry.register_download(stalled_window, SIZE, None))
        with registry.register_download(SendWindow(connection), SIZE, None) as set_window:
            set_window()
            assert read_limit(connection) is None


def test_kernel_that_cannot_remove_a_limit_gets_none(connection, monkeypatch):
    monkeypatch.setattr(send_window, "SO_BUF_LOCK", 9999)
    SendWindow(connection).update_limit()
    assert read_limit(connection) is None


async def test_limit_lasts_only_while_many_large_downloads_run(connection):
    registry = Downloads(AsyncMock())
    with ExitStack() as others:
        for size in [MIN_SIZE - 1] * 20 + [SIZE] * (MIN_DOWNLOAD_COUNT - 2):
            others.enter_context(registry.register_download(Mock(), size, None))
        with registry.register_download(SendWindow(connection), SIZE, None) as set_window:
            set_window()
            assert read_limit(connection) is None
            others.enter_context(registry.register_download(Mock(), SIZE, None))
            set_window()
            assert read_limit(connection) == QUEUED_BYTES
        assert read_limit(connection) is None
        with registry.register_download(SendWindow(connection), SIZE, None) as set_window:
            connection.close()
            set_window()


async def test_movable_downloads_that_are_ahead_move_once_their_rate_is_known(clock):
    balancer = Mock(report_backlog=AsyncMock(side_effect=lambda _, can_move: 0.3 * can_move))
    registry, moved_indices = Downloads(balancer), []
    # The first has stalled, the second has almost ended, and the third is not movable.
    rates = [0, SIZE - 1000, 2**21, *(2**20 + 1000 * index for index in range(7))]
    with ExitStack() as stack:
        for index, rate in enumerate(rates):
            window = create_window(clock, rate)
            move = None if index == 2 else lambda index=index: moved_indices.append(index)
            stack.enter_context(registry.register_download(window, SIZE, move))
        for expected_indices in ([], [9, 8, 7], [9, 8, 7]):
            clock.now += 0.5
            await registry._balance_downloads()
            assert moved_indices == expected_indices
    assert balancer.report_backlog.call_args_list[1].args[0] == pytest.approx(7, abs=0.1)


@pytest.mark.parametrize("cause", ["stalled-readers", "link-of-one-client"])
async def test_downloads_that_do_not_wait_for_the_node_move_no_other(clock, cause):
    balancer = Mock(report_backlog=AsyncMock(side_effect=lambda _, can_move: float(can_move)))
    registry, move = Downloads(balancer), Mock()
    with ExitStack() as stack:
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        for _ in range(10):
            window, client = create_window(clock, 1000), "slow"
            if cause == "stalled-readers":
                sender = stack.enter_context(socket.create_connection(server.getsockname()))
                sender.setblocking(False)
                window, client = SendWindow(sender), None
                sender.send(bytes(SIZE))
            stack.enter_context(registry.register_download(window, SIZE, None, client))
        for client in "ab":
            window = create_window(clock, 2**21)
            stack.enter_context(registry.register_download(window, SIZE, move, client))
        registry._monitor.cancel()
        for _ in range(2):
            await asyncio.sleep(1)
            clock.now += 0.5
            await registry._balance_downloads()
    assert balancer.report_backlog.call_args.args == (pytest.approx(3), False)
    move.assert_not_called()


@pytest.mark.parametrize(
    ("own_seconds", "peer_seconds", "expected_fraction"),
    [
        (5, [4, 5, 6], 0),
        (5.5, [4, 4, 4], 0),
        (13, [4, 4, 60, 4], 8 / 14),
        (13, [4, 4, None, None], 8 / 14),
        (13, [0, None, None], 0),
        (13, [], 0),
        (0.9, [0, 0], 0),
    ],
)
def test_only_a_node_far_behind_most_peers_moves_downloads(
    own_seconds, peer_seconds, expected_fraction
):
    assert compute_move_fraction(own_seconds, peer_seconds) == pytest.approx(expected_fraction)


def test_node_behind_its_peers_ends_only_movable_downloads(tmp_path, monkeypatch):
    shape = 2**17, 16
    settings = SMALL_NETWORK_SETTINGS | {"limits.idle_timeout_seconds": 3600}
    cluster = LocalCluster(tmp_path / "cluster", 3, *shape, settings)
    set_core_count(cluster, 1)
    patch_nodes(monkeypatch, cluster, "limit_download_rate", [0])
    with cluster, ThreadPoolExecutor(MIN_DOWNLOAD_COUNT + 1) as executor:
        sites = cluster.add_sites([f"site-{index}" for index in range(MIN_DOWNLOAD_COUNT + 1)])
        uploads = [(site, create_predictions(shape, i)) for i, site in enumerate(sites[1:])]
        path = f"/v1/teachers/{publish_round(cluster.operator, uploads)}/labels.npy"
        pool = urllib3.PoolManager(ca_cert_data=sites[0].ca_certificate, retries=False)

        def start_download(site, node_index, headers):
            headers = {"Authorization": f"Bearer {site.token}", **headers}
            url = site.endpoints[node_index] + path
            return pool.request(
                "GET", url, headers=headers, preload_content=False, enforce_content_length=False
            )

        def read_from_slow_node(site):
            headers = {} if site is sites[0] else {MOVABLE_HEADER: "1"}
            with start_download(site, 0, headers) as response:
                return response.read(2 * SIZE)

        def has_moved_downloads():
            """The peers report a backlog of 0 for a while after their own downloads end."""
            for node_index in (1, 2):
                for response in [start_download(site, node_index, {}) for site in sites]:
                    response.close()
            fixed, *parts = executor.map(read_from_slow_node, sites)
            assert fixed == content
            assert all(map(content.startswith, parts))
            return any(len(part) < len(content) for part in parts)

        content = start_download(sites[0], 1, {}).read()
        wait_until(has_moved_downloads)
    assert "downloads behind other nodes" in cluster.get_log_path(0).read_text()
