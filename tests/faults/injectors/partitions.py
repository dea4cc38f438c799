"""Faults of the network between nodes. Clients still reach every node."""

import itertools
from contextlib import ExitStack

from tests.faults.injectors.context import Injection
from tests.faults.testbed.network import drop_packets, drop_replies


def list_links(sources, destinations, get_ports=lambda node: None):
    return [
        (source.index, destination.index, get_ports(destination))
        for source, destination in itertools.product(sources, destinations)
    ]


def isolate_nodes(nodes, other_nodes):
    return drop_packets(list_links(nodes, other_nodes) + list_links(other_nodes, nodes))


async def partition_minority(injection: Injection):
    await injection.wait_for_phase()
    with isolate_nodes(injection.targets, injection.other_nodes):
        await injection.hold(requires_progress=True, is_isolated=True)


async def partition_one_way(injection: Injection):
    """Drop one direction: every packet, or only those of connections opened in that direction."""
    sides = injection.random.sample([injection.targets, injection.other_nodes], 2)
    get_ports = injection.random.choice(
        [
            lambda node: None,
            lambda node: range(node.address.peer_port, node.address.etcd_peer_port + 1),
        ]
    )
    await injection.wait_for_phase()
    with drop_packets(list_links(*sides, get_ports)):
        await injection.hold(requires_progress=False)


async def partition_random_links(injection: Injection):
    """Cut half of all links, for the data path, etcd or both; nodes disagree on who is alive."""
    links = []
    for source, destination in itertools.permutations(injection.run.nodes, 2):
        for port in (destination.address.peer_port, destination.address.etcd_peer_port):
            if injection.random.random() < 0.5:
                links.append((source.index, destination.index, range(port, port + 1)))
    injection.targets = injection.run.nodes
    await injection.wait_for_phase()
    with drop_packets(links):
        await injection.hold(requires_progress=False)


async def drop_etcd_replies(injection: Injection):
    """Let each node's requests reach its etcd member and commit, and drop the replies."""
    injection.targets = injection.run.nodes
    await injection.wait_for_phase()
    with ExitStack() as stack:
        for node in injection.targets:
            stack.enter_context(drop_replies(node.index, node.address.etcd_client_port))
        await injection.hold(requires_progress=False)
