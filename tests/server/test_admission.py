"""The sharing rules of the public port, without a node."""

import asyncio
import random
import socket
import time
from collections import Counter
from dataclasses import dataclass
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from petrel.server.listener.acceptor import AcceptedSocket
from petrel.server.listener.connection import CONNECTION_SECONDS, PublicConnection
from petrel.server.listener.cpu_accounts import (
    ALLOWANCE_SECONDS,
    FREE_HANDSHAKE_COUNT,
    MIN_WAIT_SECONDS,
    QUANTUM_SECONDS,
    REQUEST_SECONDS,
    CpuScheduler,
)
from petrel.server.listener.handshake_queue import HandshakeQueue
from petrel.server.listener.pools import FairPool
from petrel.server.listener.registry import ANONYMOUS, ConnectionRegistry
from petrel.server.processes.channel import Descriptor


@dataclass(eq=False)
class Member:
    is_idle: bool


def test_pool_is_bounded_and_evicts_only_from_the_client_with_the_most():
    generator, pool, clients = random.Random(0), FairPool(2, 10), {}
    eviction_count = 0
    for _ in range(5000):
        member = Member(generator.random() < 0.3)
        if clients and generator.random() < 0.5:
            member = generator.choice(list(clients))
        if generator.random() < 0.3:
            pool.discard_member(member)
            clients.pop(member, None)
            continue
        clients[member] = f"client-{int(generator.expovariate(0.3))}"
        counts = Counter(clients.values())
        evicted = pool.add_member(clients[member], member)
        assert (evicted is not None) == (sum(max(0, n - 2) for n in counts.values()) > 10)
        if evicted is not None:
            client = clients.pop(evicted)
            assert counts[client] == max(counts.values()) > 2
            assert evicted.is_idle or not any(m.is_idle for m in clients if clients[m] == client)
            eviction_count += 1
        assert len(pool) == len(clients)
    assert eviction_count > 100


async def test_overdrawn_client_delays_another_by_turns_and_one_within_its_allowance_not_at_all():
    scheduler = CpuScheduler(lambda: False)
    heavy, light = scheduler.get_account("heavy"), scheduler.get_account("light")
    heavy.charge(1000)
    light.charge(60 * REQUEST_SECONDS)
    heavy_requests = [asyncio.create_task(heavy.acquire(REQUEST_SECONDS)) for _ in range(100)]
    await asyncio.sleep(0)
    for _ in range(50):
        assert list(scheduler.get_account("honest").acquire(REQUEST_SECONDS).__await__()) == []
    await light.acquire(REQUEST_SECONDS)
    assert not any(request.done() for request in heavy_requests)
    for request in heavy_requests:
        request.cancel()
    scheduler.set_round(2)
    assert not scheduler.get_account("heavy").has_deficit


async def test_small_deficit_is_replenished_before_any_turn_of_clients_with_large_ones():
    scheduler = CpuScheduler(lambda: False)
    accounts = [scheduler.get_account(f"heavy-{index}") for index in range(200)]
    for account in accounts:
        account.charge(ALLOWANCE_SECONDS + QUANTUM_SECONDS)
    heavy_requests = [asyncio.create_task(account.acquire(0)) for account in accounts]
    await asyncio.sleep(0)
    light = scheduler.get_account("light")
    light.charge(ALLOWANCE_SECONDS + QUANTUM_SECONDS / 1000)
    await light.acquire(0)
    assert sum(request.done() for request in heavy_requests) < len(accounts) / 2
    for request in heavy_requests:
        request.cancel()


@pytest.mark.parametrize(("is_busy", "total_fraction"), [(False, 0.1), (True, 0.01)])
async def test_overdrawn_clients_share_less_of_a_busy_event_loop(is_busy, total_fraction):
    scheduler = CpuScheduler(lambda: False)
    scheduler.loop_load = SimpleNamespace(is_busy=is_busy)
    waits = [scheduler.wait_for_replenishment(0) for _ in range(100)]
    *_, last_share_seconds = await asyncio.gather(*waits)
    assert last_share_seconds == pytest.approx(MIN_WAIT_SECONDS * total_fraction / 100)


def test_idle_event_loop_counts_as_busy_while_uploads_wait():
    assert [CpuScheduler(lambda v=v: v).loop_load.is_busy for v in (False, True)] == [False, True]


def test_handshakes_past_their_budget_wait_only_while_the_event_loop_is_busy():
    registry = ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    registry.handshake_time.charge(1000)
    for is_busy in (True, False):
        registry.scheduler.loop_load = SimpleNamespace(is_busy=is_busy)
        assert registry.has_handshake_time() != is_busy


@pytest.mark.parametrize(("site_count", "expected_limit"), [(100, 1024), (833, 1666)])
def test_every_site_may_have_two_handshakes_in_progress(site_count, expected_limit):
    registry = ConnectionRegistry(CpuScheduler(lambda: False), lambda: site_count)
    connections = [Mock(source_host="shared") for _ in range(expected_limit + 1)]
    for connection in connections[:-1]:
        registry.add_connection(connection)
    assert not any(connection.abort.called for connection in connections)
    registry.add_connection(connections[-1])
    assert [c for c in connections if c.abort.called] == connections[:1]


def test_token_releases_the_charges_of_a_bounded_number_of_handshakes(monkeypatch):
    monkeypatch.setattr("petrel.server.listener.connection.spawn_task", lambda call: call.close())
    monkeypatch.setattr("petrel.server.listener.token_bucket.time", Mock(monotonic=lambda: 0))
    registry = ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    initial_seconds = registry.handshake_time.get_level()
    for client in [ANONYMOUS, *["repeating"] * (FREE_HANDSHAKE_COUNT + 2), *map(str, range(2000))]:
        connection = PublicConnection(registry, Mock(), "host", 0, Mock(), Mock(), b"")
        connection.start_handshake()
        connection.assign_client(client)
    charged_seconds = initial_seconds - registry.handshake_time.get_level()
    assert charged_seconds == pytest.approx(3 * CONNECTION_SECONDS)


async def test_abandoned_socket_is_closed_although_no_other_follows_it():
    registry = ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    queue = HandshakeQueue(registry, Mock(), Mock())
    client, accepted = socket.socketpair()
    with client:
        client.setblocking(False)
        client.shutdown(socket.SHUT_WR)
        queue.add_sockets([AcceptedSocket(Descriptor(accepted.detach()), time.monotonic())])
        task = asyncio.create_task(queue.run())
        async with asyncio.timeout(10):
            assert await asyncio.get_running_loop().sock_recv(client, 1) == b""
        task.cancel()
        await asyncio.wait([task])
