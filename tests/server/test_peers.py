"""A node's view of its peers: failures, stalled connections, and the choice of the coordinator."""

import asyncio
import ctypes
import dataclasses
import socket
import struct
import time
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from petrel.protocol.errors import (
    ApiError,
    ErrorCode,
    IncompatibleError,
    NotFoundError,
    StorageFullError,
    UnavailableError,
)
from petrel.protocol.tcp_info import TcpInfo
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc import failure_detector
from petrel.rpc.acceptor import MAX_HANDSHAKE_COUNT
from petrel.rpc.client import CONNECT_TIMEOUT_SECONDS, PeerTimeoutError, call_once
from petrel.rpc.methods import (
    EXCHANGE_STATUS,
    PROBE_BULK_CONNECTION,
    ConnectionKind,
    Empty,
    Method,
    NodeStatus,
)
from petrel.rpc.peers import Peers
from petrel.simulation.local_cluster import reserve_ports
from tests.metadata.member_cluster import create_peer_certificates, create_registry

TIMEOUT_SECONDS = 120
BULK_METHOD = Method(99, Empty, Empty, 1, ConnectionKind.BULK)
SO_ATTACH_FILTER = 26


@pytest.fixture
def certificates(tmp_path):
    return create_peer_certificates(tmp_path)


def create_peers(node_index, addresses, certificates):
    registry = create_registry(addresses, certificates.key_path.parent / str(node_index))
    return Peers(node_index, registry, certificates)


def create_status(node_index, **fields):
    healthy = {"is_operational": True, "is_ready": True, "usable_bytes": 1}
    return NodeStatus(node_index, **healthy | fields)


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.02)


@asynccontextmanager
async def run_two_nodes(certificates, interval_seconds=0.2, statuses=None):
    """Yield the nodes once each reaches the other. A test may change `statuses`."""
    base_port, reservation = reserve_ports(2)
    addresses = plan_addresses(["localhost"] * 2, base_port)
    nodes = [create_peers(index, addresses, certificates) for index in range(2)]
    statuses = statuses or [create_status(index) for index in range(2)]
    with reservation:
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            runs = [
                node.run("127.0.0.1", lambda i=index: statuses[i], lambda: interval_seconds)
                for index, node in enumerate(nodes)
            ]
            tasks = list(map(group.create_task, runs))
            await wait_until(lambda: all(len(node.statuses) == 2 for node in nodes))
            yield nodes
            for task in tasks:
                task.cancel()


async def test_command_waits_longer_for_a_connection_than_a_peer(certificates):
    method = dataclasses.replace(PROBE_BULK_CONNECTION, timeout_seconds=TIMEOUT_SECONDS)
    async with run_two_nodes(certificates) as nodes:
        address = nodes[0].registry.node_list.addresses[0]
        asyncio.get_running_loop().call_soon(time.sleep, CONNECT_TIMEOUT_SECONDS + 0.1)
        assert await call_once(address, certificates, method, Empty()) == Empty()


async def test_connections_without_a_certificate_are_bounded_and_displace_no_peer(
    certificates, monkeypatch
):
    monkeypatch.setattr("petrel.rpc.acceptor.HANDSHAKE_TIMEOUT_SECONDS", 2 * TIMEOUT_SECONDS)
    async with run_two_nodes(certificates) as nodes:
        address, source = nodes[0].registry.node_list.addresses[0], ("127.0.0.2", 0)
        streams = [
            await asyncio.open_connection("127.0.0.1", address.peer_port, local_addr=source)
            for _ in range(3 * MAX_HANDSHAKE_COUNT)
        ]
        assert await call_once(address, certificates, PROBE_BULK_CONNECTION, Empty()) == Empty()
        await wait_until(
            lambda: sum(not reader.at_eof() for reader, _ in streams) <= MAX_HANDSHAKE_COUNT
        )
        for _, writer in streams:
            writer.close()


def drop_incoming_packets(connection):
    """Attach the one-instruction socket filter `return 0`, so that nothing is acknowledged."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(instruction))
    peer_socket = connection._transport.get_extra_info("socket")
    peer_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


@pytest.fixture
def without_status_timeout(monkeypatch):
    method = dataclasses.replace(EXCHANGE_STATUS, timeout_seconds=2 * TIMEOUT_SECONDS)
    monkeypatch.setattr(failure_detector, "EXCHANGE_STATUS", method)


@pytest.mark.usefixtures("without_status_timeout")
async def test_silent_machine_is_found_by_its_retransmissions(certificates):
    async with run_two_nodes(certificates) as nodes:
        method = Method(98, Empty, Empty, 2 * TIMEOUT_SECONDS)
        nodes[1].register_call(method, lambda _: asyncio.Event().wait())
        for node in nodes:
            for connection in node._connections.values():
                drop_incoming_packets(connection)
        with pytest.raises(UnavailableError, match="is disconnected"):
            await nodes[0].call(1, method, Empty())


@pytest.mark.usefixtures("without_status_timeout")
async def test_peer_whose_kernel_acknowledges_is_not_suspected_before_the_timeout(certificates):
    async with run_two_nodes(certificates) as nodes:
        connections = [connection for node in nodes for connection in node._connections.values()]
        for connection in connections:
            connection._transport.pause_reading()
        await asyncio.sleep(2)
        assert nodes[0]._connections[1, ConnectionKind.CONTROL].has_pending_requests
        assert all(connection.is_open for connection in connections)


async def test_holder_with_a_late_status_is_retained_until_its_workers_are_silent(certificates):
    tcp_info, queries = TcpInfo(data_age_seconds=0, ack_age_seconds=0), []

    async def has_fragment_connection(node_index, condition):
        queries.append(node_index)
        return condition(tcp_info)

    async def wait_indefinitely(*_):
        await asyncio.Event().wait()

    async with run_two_nodes(certificates) as nodes:
        nodes[0].has_fragment_connection = has_fragment_connection
        for node in nodes:
            node.handlers._handlers[EXCHANGE_STATUS.id] = EXCHANGE_STATUS, wait_indefinitely
        await wait_until(lambda: len(queries) >= 2 and 1 not in nodes[0].statuses)
        assert nodes[0].list_writable_nodes() == [0]
        assert nodes[0].get_reachable_addresses().keys() == {0, 1}

        tcp_info = TcpInfo(ack_age_seconds=0)
        with nodes[0].subscribe(has_changed := asyncio.Event()):
            await wait_until(lambda: nodes[0].get_reachable_addresses().keys() == {0})
        assert has_changed.is_set()


async def test_sent_bytes_are_counted_as_the_kernel_counts_acknowledged_ones(certificates):
    async with run_two_nodes(certificates) as nodes:

        def has_equal_counts():
            connection = nodes[0]._connections[1, ConnectionKind.CONTROL]
            counts = connection.sent_byte_count, connection.read_tcp_info().acknowledged_byte_count
            return connection.request_count > 1 and counts[0] == counts[1]

        await wait_until(has_equal_counts)


@pytest.mark.parametrize("changed_index", [0, 1])
async def test_changed_status_is_sent_without_waiting_for_the_interval(certificates, changed_index):
    statuses = [create_status(index) for index in range(2)]
    async with run_two_nodes(certificates, 2 * TIMEOUT_SECONDS, statuses) as nodes:
        observer, has_changed = nodes[1 - changed_index], asyncio.Event()
        with observer.subscribe(has_changed):
            statuses[changed_index] = replace(statuses[changed_index], is_operational=False)
            await has_changed.wait()
        assert observer.list_operational_nodes() == [1 - changed_index]


async def test_bulk_connection_that_stalls_alone_is_replaced(certificates, monkeypatch):
    short_probe = dataclasses.replace(PROBE_BULK_CONNECTION, timeout_seconds=1)
    monkeypatch.setattr(failure_detector, "PROBE_BULK_CONNECTION", short_probe)

    async def wait_for_bulk_reply():
        while True:
            try:
                return await nodes[0].call(1, BULK_METHOD, Empty())
            except ApiError:
                await asyncio.sleep(0.05)

    async with run_two_nodes(certificates) as nodes:
        nodes[1].register_call(BULK_METHOD, lambda _: asyncio.sleep(0, Empty()))
        await wait_for_bulk_reply()
        stalled_connection = nodes[0]._connections[1, ConnectionKind.BULK]
        stalled_connection._transport.pause_reading()
        await wait_for_bulk_reply()
        assert not stalled_connection.is_open


async def test_error_of_a_peer_keeps_its_type_code_and_detail(certificates):
    method = Method(98, int, Empty, TIMEOUT_SECONDS)
    cases = [
        (StorageFullError("full"), StorageFullError),
        (NotFoundError("deleted"), NotFoundError),
        (PeerTimeoutError("a third node timed out"), UnavailableError),
        (ApiError(ErrorCode.ROUND_CLOSED, "closed"), ApiError),
    ]

    async def raise_error(case_index):
        raise cases[case_index][0]

    async with run_two_nodes(certificates) as nodes:
        nodes[1].register_call(method, raise_error)
        for case_index, (error, expected_type) in enumerate(cases):
            with pytest.raises(ApiError) as caught:
                await nodes[0].call(1, method, case_index)
            assert caught.type is expected_type
            assert (caught.value.code, caught.value.detail) == (error.code, error.detail)
        with pytest.raises(IncompatibleError, match="the peer has no method 99"):
            await nodes[0].call(1, BULK_METHOD, Empty())
        with pytest.raises(IncompatibleError, match="Expected `int`, got `str`"):
            await nodes[0].call(1, method, "text")


UNREADY, SLOW, FULL = {"is_ready": False}, {"has_slow_disk": True}, {"usable_bytes": 0}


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
    view = create_peers(2, plan_addresses(["localhost"] * 3, 7000), certificates)
    view.statuses = {
        index: create_status(index, **fields)
        for index, fields in enumerate(conditions)
        if fields is not None
    }
    assert view.get_coordinator() == expected_index
