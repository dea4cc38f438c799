"""A defect in one step, or one client's connections, must not stop the node's other work."""

import asyncio
import dataclasses
import math
import socket
from contextlib import ExitStack, nullcontext
from functools import partial
from unittest.mock import MagicMock, Mock

import pytest

from petrel.metadata.teachers import publication
from petrel.protocol.errors import UnavailableError
from petrel.rpc.client import PeerClient
from petrel.server import loops
from petrel.server.coordinator import Coordinator
from petrel.server.listener import registry
from petrel.server.listener.acceptor import AcceptedSocket, Acceptor
from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.listener.handshake_queue import HandshakeQueue
from petrel.server.methods.nodes import HAS_KEY_GENERATION
from petrel.server.node import background_loops
from petrel.server.processes.channel import Descriptor
from tests.expected_failures import expect_failure


async def test_defect_in_an_own_handler_is_an_error_like_that_of_a_peer():
    async def raise_defect(request):
        raise KeyError("seeded defect")

    client = PeerClient(0, MagicMock())
    client.handlers.register_call(HAS_KEY_GENERATION, raise_defect)

    with pytest.raises(UnavailableError):
        await client.call(0, HAS_KEY_GENERATION, "")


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
    monkeypatch.setattr(background_loops, "create_endpoint_handlers", Mock())
    services = MagicMock(**{"coordinator.archive_finished_rounds": raise_error})
    [loop] = [
        loop for loop in background_loops.list_steps(services, services) if loop.step is raise_error
    ]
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

    def start_connection(accepted, source_host, queue_seconds):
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


@pytest.fixture
def flooded_registry(monkeypatch):
    """Its clock stands still, so no connection becomes stale."""
    monkeypatch.setattr(registry, "time", Mock(monotonic=lambda: 0))
    connections = registry.ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    assert add_stalled_connections(connections, "flood") == registry.MIN_ANONYMOUS_LIMIT
    return connections


def add_stalled_connections(connections, host):
    """Return how many the registry has admitted."""
    connection_count = 0
    while connections.free_anonymous_slot(host):
        connection_count += 1
        connection = Mock(source_host=host, expires_at=math.inf)
        connection.abort = partial(connections.remove_connection, connection)
        connections.add_connection(connection)
    return connection_count


async def test_stalled_handshakes_do_not_delay_that_of_another_host(flooded_registry):
    started_hosts, stalled_connections = asyncio.Queue(), set(flooded_registry.connections)

    def start_connection(accepted, source_host, queue_seconds):
        accepted.close()
        started_hosts.put_nowait(source_host)

    queue = HandshakeQueue(flooded_registry, start_connection, Mock())
    with ExitStack() as stack:
        for host in [*["flood"] * 100, "site"]:
            client, accepted = socket.socketpair()
            stack.enter_context(client)
            queue.add_sockets([AcceptedSocket(Descriptor(accepted.detach()), 0, host)])
        stack.callback(asyncio.create_task(queue.run()).cancel)
        assert await asyncio.wait_for(started_hosts.get(), 60) == "site"
    assert started_hosts.empty() and flooded_registry.connections == stalled_connections


def test_reserve_is_bounded_and_a_flood_does_not_inherit_its_stale_slots(flooded_registry):
    counts = [add_stalled_connections(flooded_registry, f"host-{index}") for index in range(100)]
    assert sum(counts) == registry.ANONYMOUS_RESERVE_COUNT
    registry.time.monotonic = lambda: 2 * registry.AUTHENTICATION_GRACE_SECONDS
    assert add_stalled_connections(flooded_registry, "flood") == registry.MIN_ANONYMOUS_LIMIT
    assert flooded_registry.free_anonymous_slot("site")


@expect_failure("before a handshake, nothing distinguishes the clients of one address")
def test_stalled_handshakes_do_not_delay_that_of_the_same_host(flooded_registry):
    assert flooded_registry.free_anonymous_slot("flood")


@expect_failure("enough addresses fill the reserve too")
def test_stalled_handshakes_of_many_hosts_do_not_delay_that_of_another(flooded_registry):
    for index in range(100):
        add_stalled_connections(flooded_registry, f"host-{index}")
    assert flooded_registry.free_anonymous_slot("site")
