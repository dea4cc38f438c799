"""A defect in one step, or one client's connections, must not stop the node's other work."""

import asyncio
import dataclasses
from contextlib import nullcontext
from unittest.mock import MagicMock, Mock

import pytest

from petrel.metadata import publication
from petrel.protocol.errors import UnavailableError
from petrel.rpc.client import PeerClient
from petrel.server import loops, methods, node
from petrel.server.coordinator import Coordinator
from petrel.server.listener import registry
from petrel.server.listener.cpu_accounts import CpuScheduler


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


@pytest.mark.xfail(strict=True, reason="stalled handshakes delay those of other clients")
def test_stalled_anonymous_connections_do_not_delay_a_new_one(monkeypatch):
    monkeypatch.setattr(registry, "time", Mock(monotonic=lambda: 0))
    connections = registry.ConnectionRegistry(CpuScheduler(lambda: False), lambda: 0)
    for _ in range(registry.MIN_ANONYMOUS_LIMIT):
        connections.add_connection(Mock())

    assert connections.can_start_handshake()
