"""A node's view of its peers: stalled connections, and the choice of the coordinator."""

import asyncio
import dataclasses

import pytest

from petrel.protocol.errors import (
    ApiError,
    ErrorCode,
    IncompatibleError,
    NotFoundError,
    StorageFullError,
    UnavailableError,
)
from petrel.provisioning.node_addresses import plan_addresses
from petrel.server.peer import methods, peers
from petrel.server.peer.methods import Empty, NodeStatus
from petrel.server.peer.peers import Peers
from petrel.simulation.local_cluster import reserve_ports
from tests.metadata.member_cluster import create_peer_certificates

TIMEOUT_SECONDS = 120
BULK_METHOD = methods.Method(99, Empty, Empty, 1, is_bulk=True)


@pytest.fixture
def certificates(tmp_path):
    return create_peer_certificates(tmp_path)


def create_status(node_index, **fields):
    healthy = {"is_operational": True, "reason": "", "usable_bytes": 1}
    return NodeStatus(node_index, **healthy | fields)


async def test_bulk_connection_that_stalls_alone_is_replaced(certificates, monkeypatch):
    short_probe = dataclasses.replace(methods.PROBE_BULK_CONNECTION, timeout_seconds=1)
    monkeypatch.setattr(peers, "PROBE_BULK_CONNECTION", short_probe)
    base_port, reservation = reserve_ports(2)
    addresses = plan_addresses(["localhost"] * 2, base_port)
    nodes = [Peers(index, addresses, certificates) for index in range(2)]
    for node in nodes:
        status = create_status(node.node_index)
        node.register_call(methods.GET_STATUS, lambda _, s=status: asyncio.sleep(0, s))
        node.register_call(BULK_METHOD, lambda _: asyncio.sleep(0, Empty()))

    async def wait_for_bulk_reply():
        while True:
            try:
                return await nodes[0].call(1, BULK_METHOD, Empty())
            except ApiError:
                await asyncio.sleep(0.05)

    with reservation:
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            tasks = [group.create_task(node.run("127.0.0.1")) for node in nodes]
            await wait_for_bulk_reply()
            stalled_connection = nodes[0]._connections[1, True]
            stalled_connection._transport.pause_reading()
            await wait_for_bulk_reply()
            assert not stalled_connection.is_open
            for task in tasks:
                task.cancel()


async def test_error_of_a_peer_keeps_its_type_code_and_detail(certificates):
    base_port, reservation = reserve_ports(2)
    addresses = plan_addresses(["localhost"] * 2, base_port)
    nodes = [Peers(index, addresses, certificates) for index in range(2)]
    method = methods.Method(98, int, Empty, TIMEOUT_SECONDS)
    cases = [
        (StorageFullError("full"), StorageFullError),
        (NotFoundError("deleted"), NotFoundError),
        (peers.PeerTimeoutError("a third node timed out"), UnavailableError),
        (ApiError(ErrorCode.ROUND_CLOSED, "closed"), ApiError),
    ]

    async def raise_error(case_index):
        raise cases[case_index][0]

    for node in nodes:
        status = create_status(node.node_index)
        node.register_call(methods.GET_STATUS, lambda _, s=status: asyncio.sleep(0, s))
        node.register_call(method, raise_error)
    with reservation:
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            tasks = [group.create_task(node.run("127.0.0.1")) for node in nodes]
            while 1 not in nodes[0].statuses:
                await asyncio.sleep(0.05)
            for case_index, (error, expected_type) in enumerate(cases):
                with pytest.raises(ApiError) as caught:
                    await nodes[0].call(1, method, case_index)
                assert caught.type is expected_type
                assert (caught.value.code, caught.value.detail) == (error.code, error.detail)
            with pytest.raises(IncompatibleError, match="node 1 has no peer method 99"):
                await nodes[0].call(1, BULK_METHOD, Empty())
            for task in tasks:
                task.cancel()


UNREADY, SLOW, FULL = {"reason": "fetching"}, {"has_slow_disk": True}, {"usable_bytes": 0}


@pytest.mark.parametrize(
    ("conditions", "expected_index"),
    [
        ([{}, {}, {}], 0),
        ([None, {"is_operational": False}, {}], 2),
        ([UNREADY, {}, {}], 1),
        ([SLOW, FULL, {}], 2),
        ([UNREADY, SLOW, FULL], 2),
        ([UNREADY, SLOW | FULL, None], 1),
        ([None, UNREADY, UNREADY], 1),
        ([None, None, {"is_operational": False}], None),
    ],
)
def test_coordinator_is_the_healthiest_node_with_the_lowest_index(
    certificates, conditions, expected_index
):
    view = Peers(2, plan_addresses(["localhost"] * 3, 7000), certificates)
    view.statuses = {
        index: create_status(index, **fields)
        for index, fields in enumerate(conditions)
        if fields is not None
    }
    assert view.get_coordinator() == expected_index
