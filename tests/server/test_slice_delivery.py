"""A slice reaches every node, and crosses once to each other region."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import NotDurableError, UnavailableError
from petrel.server.methods.publishing import BuildKey, SliceHeader
from petrel.server.publishing import slice_delivery
from petrel.server.publishing.slice_delivery import forward_slice, plan_routes, send_slice

REGIONS = dict(enumerate("abc" * 3))


class Network:
    """Nodes that all count each other as operational. `transfers` has the accepted calls."""

    def __init__(self, dead_nodes=(), paused_nodes=(), cut_links=()):
        self.transfers = []
        self._dead_nodes, self._paused_nodes, self._cut_links = dead_nodes, paused_nodes, cut_links
        self._has_transfer = asyncio.Event()

    def create_peers(self, node_index):
        async def call(target, method, header, payload):
            if target in self._dead_nodes or (node_index, target) in self._cut_links:
                raise UnavailableError(f"node {target} is unreachable")
            if target in self._paused_nodes:
                await asyncio.Future()
            self.transfers.append((node_index, target))
            self._has_transfer.set()
            return await forward_slice(self.create_peers(target), header, payload)

        node_list = SimpleNamespace(get_regions=lambda nodes: {i: REGIONS[i] for i in nodes})
        return SimpleNamespace(
            node_index=node_index,
            call=call,
            list_operational_nodes=lambda: list(REGIONS),
            is_suspended=lambda _: False,
            registry=SimpleNamespace(node_list=node_list),
        )

    async def deliver_slice(self, shard_index, expected_nodes):
        header = SliceHeader(BuildKey(1, 0, "", 1), shard_index, {}, [], [])
        await send_slice(self.create_peers(0), create_first_membership(9), header, [])
        async with asyncio.timeout(60):
            while {target for _, target in self.transfers} != expected_nodes:
                self._has_transfer.clear()
                await self._has_transfer.wait()


async def test_slice_crosses_once_to_each_region_and_the_relays_rotate(monkeypatch):
    monkeypatch.setattr(slice_delivery, "FORWARDING_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(slice_delivery, "RELAY_TIMEOUT_SECONDS", 60)
    relay_counts = Counter()
    for shard_index in (0, 9, 18):
        network = Network()
        await network.deliver_slice(shard_index, set(REGIONS))
        assert len(network.transfers) == len(REGIONS)
        relays = [to for source, to in network.transfers if REGIONS[source] != REGIONS[to]]
        assert sorted(REGIONS[relay] for relay in relays) == ["b", "c"]
        relay_counts.update(relays)
    assert list(relay_counts.values()) == [1] * 6


@pytest.mark.parametrize(
    ("faults", "absent_nodes"),
    [
        ({"dead_nodes": [1, 2]}, {1, 2}),
        ({"paused_nodes": [1, 2]}, {1, 2}),
        ({"paused_nodes": [4, 5]}, {4, 5}),
        ({"cut_links": [(1, 4), (0, 2)]}, {2}),
    ],
)
async def test_owner_replaces_a_relay_that_fails(monkeypatch, faults, absent_nodes):
    monkeypatch.setattr(slice_delivery, "FORWARDING_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(slice_delivery, "RELAY_TIMEOUT_SECONDS", 0.05)
    await Network(**faults).deliver_slice(0, set(REGIONS) - absent_nodes)


async def test_delivery_to_a_minority_fails():
    with pytest.raises(NotDurableError, match="4 nodes accepted shard 0"):
        await Network(dead_nodes=[1, 2, 3, 4, 5]).deliver_slice(0, set())


def test_slow_and_unlabelled_nodes_get_the_slice_from_its_owner():
    regions = dict(enumerate(["a", "b", "b", "b", "", ""]))
    assert plan_routes(regions, 0, {1}, 0) == {0: (), 1: (), 2: (3,), 4: (), 5: ()}
