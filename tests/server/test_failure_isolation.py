"""A defect in one step, or one client's connections, must not stop the node's other work."""

import asyncio
import dataclasses
import socket
from contextlib import ExitStack, nullcontext
from unittest.mock import MagicMock, Mock

import pytest

from petrel.metadata import publication
from petrel.protocol.errors import UnavailableError
from petrel.rpc.client import PeerClient
from petrel.server import loops, methods, node
from petrel.server.coordinator import Coordinator
from petrel.server.listener import registry
from petrel.server.listener.acceptor import Acceptor
from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.listener.handshake_queue import HandshakeQueue


async def test_defect_in_an_own_handler_is_an_error_like_that_of_a_peer():
    async def raise_defect(request):
        raise KeyError("seeded defect")

    client = PeerClient(0, MagicMock())
    client.handlers.register_call(methods.HAS_KEY_GENERATION, raise_defect)

    with pytest.raises(UnavailableError):
        await client.call(0, methods.HAS_KEY_GENERATION, "")


async def test_defect_in_a_publication_is_an_error_that_its_loop_repeats(monkeypatch):
    monkeypatch.setattr(publication, "find_publishable_round", Mock())
    coordinator = MagicMock(**{"_publisher.publish_round.side_effect": OverflowError})

    with pytest.raises(UnavailableError):
        await Coordinator.publish_backlog(coordinator)


async def test_archival_is_repeated_after_a_defect(monkeypatch):
    errors = [asyncio.CancelledError(), OverflowError("seeded defect")]

    async def raise_error():
        raise errors.pop()

    monkeypatch.setattr(loops, "DEFECT_RETRY_DELAY_SECONDS", 0)
    monkeypatch.setattr(node, "create_endpoint_handlers", Mock())
    services = MagicMock(**{"coordinator.archive_finished_rounds": raise_error})
    [loop] = [loop for loop in node.list_steps(services) if loop.step is raise_error]
    loop = dataclasses.replace(loop, needs_cluster=False, idle_seconds=0, pause_seconds=0)
    store = Mock(subscribe=lambda *_: nullcontext())

    with pytest.raises(asyncio.CancelledError):
        await loops.run_loop(loop, store, store)


@pytest.mark.parametrize(
    ("flood_hosts", "site_count", "max_handshake_count"),
    [(["127.0.0.2"] * 100, 1, 4), ([f"127.0.0.{index}" for index in range(2, 102)], 20, 160)],
    ids=["one_host", "many_hosts"],
)
async def test_site_does_not_wait_for_the_whole_flood_of_another_host(
    flood_hosts, site_count, max_handshake_count
):
    """The flood of many hosts is renewed after the sites have connected."""
    hosts = [*flood_hosts, *["127.0.0.1"] * site_count]
    hosts += [host.replace(".0.0.", ".0.1.") for host in sorted(set(flood_hosts))]
    accepted_sockets, started_hosts = asyncio.Queue(), asyncio.Queue()

    def start_connection(accepted, queue_seconds):
        with accepted:
            started_hosts.put_nowait(accepted.getpeername()[0])

    queue = HandshakeQueue(Mock(bulk_count=0, connections=()), start_connection, Mock())
    with socket.create_server(("127.0.0.1", 0)) as listening_socket, ExitStack() as stack:
        acceptor = Acceptor(listening_socket, accepted_sockets.put_nowait, lambda: 0)
        tasks = [asyncio.create_task(acceptor.run())]
        for host in hosts:
            client = socket.create_connection(listening_socket.getsockname(), 10, (host, 0))
            stack.enter_context(client).sendall(b"\x16")
            while not (sockets := await accepted_sockets.get()):
                pass
            queue.add_sockets(sockets)
        tasks.append(asyncio.create_task(queue.run()))
        order = [await started_hosts.get() for _ in hosts]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    assert order[:max_handshake_count].count("127.0.0.1") == site_count


@pytest.mark.xfail(strict=True, reason="stalled handshakes delay those of other clients")
def test_stalled_anonymous_connections_do_not_delay_a_new_one(monkeypatch):
    monkeypatch.setattr(registry, "time", Mock(monotonic=lambda: 0))
    connections = registry.ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    for _ in range(registry.MIN_ANONYMOUS_LIMIT):
        connections.add_connection(Mock())

    assert connections.can_start_handshake()
