"""A socket's wait for its TLS handshake counts as a delay that the cluster caused."""

import asyncio
import socket
import time
from unittest.mock import AsyncMock, Mock

from petrel.server.listener.acceptor import Acceptor
from petrel.server.listener.handshake_queue import HandshakeQueue
from petrel.server.recent_maximum import RecentMaximum
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.reports import UNKNOWN_SECONDS
from petrel.server.upload.messages import UploadActivity


def test_maximum_forgets_old_values_but_not_the_smaller_ones_after_them():
    maximum = RecentMaximum(5)
    for now, value in [(100.0, 9), (100.5, 1), (104.0, 3)]:
        maximum.add_value(value, now)
    assert [maximum.get_value(now) for now in (105.5, 106.0, 110.0)] == [9, 3, 0]


async def test_waiting_socket_is_reported_before_it_has_a_session():
    monitor = ScheduleMonitor(Mock(), AsyncMock(return_value=UploadActivity()), lambda: True)
    registry = Mock(bulk_count=0, connections=())
    registry.has_handshake_time.return_value = False
    waits = asyncio.Queue()

    def start_connection(accepted, source_host, queue_seconds):
        accepted.close()
        waits.put_nowait(queue_seconds)

    queue = HandshakeQueue(registry, start_connection, monitor.record_queue_delay)
    with (
        socket.create_server(("127.0.0.1", 0)) as listening_socket,
        socket.create_connection(listening_socket.getsockname(), 10) as client,
    ):
        client.sendall(b"\x16")
        acceptor = Acceptor(listening_socket, queue.add_sockets, lambda: 0)
        tasks = [asyncio.create_task(loop) for loop in (acceptor.run(), queue.run())]
        async with asyncio.timeout(60):
            while (await monitor.create_report(None)).upload_delay_seconds < 0.1:
                await asyncio.sleep(0.01)
            registry.has_handshake_time.return_value = True
            assert await waits.get() >= 0.1
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def test_upload_that_is_queued_after_the_loss_of_a_node_has_an_unknown_delay():
    peers = Mock()
    monitor = ScheduleMonitor(peers, AsyncMock(return_value=UploadActivity()), lambda: False)
    delays = []
    for nodes in ([0, 1], [0, 1, 2], [0, 2]):
        peers.list_operational_nodes.return_value = nodes
        monitor._is_poll_due(time.monotonic())
        monitor.record_upload_delay(3)
        delays.append((await monitor.create_report(None)).upload_delay_seconds)
    assert delays == [3, 3, UNKNOWN_SECONDS]
