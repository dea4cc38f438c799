"""Sending a teacher slice to every node, so that it crosses once to each other region.

Delivery affects progress, not safety: a node that lacks a slice reports it instead of digests.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from petrel.placement.membership import Membership
from petrel.protocol.errors import NotDurableError
from petrel.rpc.connection import Payload
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut, spawn_task
from petrel.server.methods.publishing import STORE_TEACHER_SLICE, SliceHeader

FORWARDING_TIMEOUT_SECONDS = 0.5
RELAY_TIMEOUT_SECONDS = 1.5
"""After it, the owner itself sends the slice to the nodes of the relay's region."""


def plan_routes(
    regions: Mapping[int, str], owner: int, slow_nodes: Collection[int], rotation: int
) -> dict[int, tuple[int, ...]]:
    """Return the nodes to which `owner` sends a slice, and those to which each forwards it.

    `regions` has every receiver and the owner. Consecutive values of `rotation` select different
    relays. A slow node, or one without a region, has no relay and is none.
    """
    routes: dict[int, tuple[int, ...]] = {}
    groups = defaultdict[str, list[int]](list)
    for node, region in sorted(regions.items()):
        if region in ("", regions[owner]) or node in slow_nodes:
            routes[node] = ()
        else:
            groups[region].append(node)
    for nodes in groups.values():
        relay = nodes.pop(rotation % len(nodes))
        routes[relay] = tuple(nodes)
    return routes


async def send_slice(
    peers: Peers, membership: Membership, header: SliceHeader, payload: Payload
) -> None:
    """Return once f + 1 nodes have the slice; the other sends continue. Raises NotDurableError."""
    nodes = {peers.node_index, *peers.list_operational_nodes()}
    # An owner's shards are `node_count` apart, and each of them gets another relay.
    rotation = sum(divmod(header.shard_index, membership.node_count))
    routes = plan_routes(
        peers.registry.node_list.get_regions(nodes),
        peers.node_index,
        set(filter(peers.is_suspended, nodes)),
        rotation,
    )
    calls = {
        node: _start_call(peers, node, replace(header, forwarding_targets=targets), payload)
        for node, targets in routes.items()
    }

    async def confirm_delivery(node: int, relay_call: asyncio.Task[list[int]]) -> list[int]:
        await asyncio.wait([relay_call], timeout=RELAY_TIMEOUT_SECONDS)
        if relay_call.done() and not relay_call.exception() and node in relay_call.result():
            return []
        return await peers.call(node, STORE_TEACHER_SLICE, header, payload)

    confirmations = {
        node: confirm_delivery(node, calls[relay]) for relay in routes for node in routes[relay]
    }
    sends = FanOut({**calls, **confirmations})
    if not await sends.wait_until(lambda: len(sends.results) >= membership.copy_count):
        raise NotDurableError(
            f"{len(sends.results)} nodes accepted shard {header.shard_index} of round "
            f"{header.key.round_number}; expected at least {membership.copy_count}",
        )


async def forward_slice(peers: Peers, header: SliceHeader, payload: Payload) -> list[int]:
    """Return the `forwarding_targets` that accept it within FORWARDING_TIMEOUT_SECONDS."""
    forwarded = replace(header, forwarding_targets=())
    sends = FanOut(
        {i: _start_call(peers, i, forwarded, payload) for i in header.forwarding_targets}
    )
    await sends.wait_for_all(FORWARDING_TIMEOUT_SECONDS)
    return list(sends.results)


def _start_call(
    peers: Peers, node: int, header: SliceHeader, payload: Payload
) -> asyncio.Task[list[int]]:
    return spawn_task(peers.call(node, STORE_TEACHER_SLICE, header, payload))
