"""A peer that acknowledges fragments is congested, not lost. A paused one is still found."""

import asyncio
import math
import socket
from contextlib import nullcontext
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.protocol.tcp_info import TcpInfo, read_tcp_info
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc import failure_detector, peers
from petrel.rpc.client import PeerTimeoutError
from petrel.rpc.failure_detector import FailureDetector, SilentPeerError
from petrel.server.byte_workers import pool
from petrel.server.processes.channel import WorkerLostError
from tests.metadata.member_cluster import create_peer_certificates
from tests.server.test_peers import create_peers, create_status

TIMEOUT_SECONDS = 120


def create_detector(call_peer, control_info, ack_age_seconds, data_age_seconds=math.inf):
    async def has_fragment_connection(node_index, condition):
        return condition(
            TcpInfo(data_age_seconds=data_age_seconds, ack_age_seconds=ack_age_seconds)
        )

    control = Mock(sent_byte_count=100, received_at=-math.inf, read_tcp_info=lambda: control_info)
    bulk = Mock(received_at=-math.inf)
    return FailureDetector(Mock(call=call_peer), 1, has_fragment_connection, control, bulk), control


@pytest.mark.parametrize(("ack_age_seconds", "is_lost"), [(0.1, False), (0.6, True)])
async def test_retransmissions_count_only_without_a_recent_ack(ack_age_seconds, is_lost):
    detector, control = create_detector(None, TcpInfo(retransmission_count=2), ack_age_seconds)
    await detector._check_machine(lambda: -math.inf)
    assert detector.has_lost_packets == control.close.called == is_lost


@pytest.mark.parametrize(
    ("byte_count", "ack_age_seconds", "max_congestion_seconds", "is_failed"),
    [
        pytest.param(100, 0.1, math.inf, False, id="congested"),
        pytest.param(150, 0.1, math.inf, True, id="paused"),
        pytest.param(100, 1.5, math.inf, True, id="partitioned"),
        pytest.param(100, 0.1, -1, True, id="only-control-stalled"),
    ],
)
async def test_status_timeout_is_ignored_only_for_a_congested_link(
    monkeypatch, byte_count, ack_age_seconds, max_congestion_seconds, is_failed
):
    monkeypatch.setattr(failure_detector, "MAX_CONGESTION_SECONDS", max_congestion_seconds)
    call_peer = AsyncMock(side_effect=[PeerTimeoutError("late"), "status"])
    control_info = TcpInfo(acknowledged_byte_count=byte_count)
    detector, _ = create_detector(call_peer, control_info, ack_age_seconds)
    exchange = detector.exchange_status(None, lambda: -math.inf)
    if is_failed:
        with pytest.raises(SilentPeerError):
            await exchange
    else:
        assert await exchange == "status"


@pytest.mark.parametrize(
    ("data_age_seconds", "max_lateness_seconds", "is_failed"),
    [
        pytest.param(0.1, math.inf, False, id="late"),
        pytest.param(2, math.inf, True, id="paused"),
        pytest.param(0.1, -1, True, id="hung"),
    ],
)
async def test_late_main_process_is_awaited_while_its_workers_reply(
    monkeypatch, data_age_seconds, max_lateness_seconds, is_failed
):
    monkeypatch.setattr(failure_detector, "MAX_LATENESS_SECONDS", max_lateness_seconds)
    call_peer = AsyncMock(side_effect=[PeerTimeoutError("late"), "status"])
    control_info = TcpInfo(acknowledged_byte_count=150)
    detector, _ = create_detector(call_peer, control_info, 0.1, data_age_seconds)
    with pytest.raises(SilentPeerError) if is_failed else nullcontext():
        assert await detector.exchange_status(None, lambda: -math.inf) == "status"


async def test_retransmissions_do_not_count_while_the_own_link_is_loaded():
    detector, control = create_detector(None, TcpInfo(retransmission_count=2), math.inf)
    closed_states = []

    def is_link_loaded():
        closed_states.append(control.close.called)
        return len(closed_states) <= 2

    detector._is_link_loaded = is_link_loaded
    await detector._check_machine(lambda: -math.inf)
    assert len(closed_states) > 2 and not any(closed_states) and control.close.called


@pytest.mark.parametrize(
    ("is_link_loaded", "contact_time", "max_congestion_seconds", "is_failed"),
    [
        pytest.param(True, math.inf, math.inf, False, id="own-link-congested"),
        pytest.param(True, -math.inf, math.inf, True, id="dead"),
        pytest.param(True, math.inf, -1, True, id="partial-partition-under-load"),
        pytest.param(False, math.inf, math.inf, True, id="partial-partition"),
    ],
)
async def test_loaded_node_awaits_a_peer_that_other_nodes_hear(
    monkeypatch, is_link_loaded, contact_time, max_congestion_seconds, is_failed
):
    monkeypatch.setattr(failure_detector, "MAX_CONGESTION_SECONDS", max_congestion_seconds)
    call_peer = AsyncMock(side_effect=[PeerTimeoutError("late"), "status"])
    detector, _ = create_detector(call_peer, TcpInfo(), math.inf)
    detector._is_link_loaded = lambda: is_link_loaded
    detector._get_relayed_contact_time = lambda _: contact_time
    with pytest.raises(SilentPeerError) if is_failed else nullcontext():
        assert await detector.exchange_status(None, lambda: -math.inf) == "status"


@pytest.mark.parametrize(
    ("lag_seconds", "max_congestion_seconds", "is_failed"),
    [
        pytest.param(TIMEOUT_SECONDS, math.inf, False, id="starved"),
        pytest.param(0, math.inf, True, id="paused"),
        pytest.param(TIMEOUT_SECONDS, -1, True, id="starved-and-hung"),
    ],
)
async def test_timeout_grows_with_the_lag_of_an_event_loop(
    monkeypatch, lag_seconds, max_congestion_seconds, is_failed
):
    monkeypatch.setattr(failure_detector, "MAX_CONGESTION_SECONDS", max_congestion_seconds)
    call_peer = AsyncMock(side_effect=[PeerTimeoutError("late"), "status"])
    detector, _ = create_detector(call_peer, TcpInfo(acknowledged_byte_count=150), math.inf)
    detector._get_loop_lag_seconds = lambda _: lag_seconds
    with pytest.raises(SilentPeerError) if is_failed else nullcontext():
        assert await detector.exchange_status(None, lambda: -math.inf) == "status"


@pytest.mark.parametrize("is_heard_during_query", [False, True])
@pytest.mark.parametrize(("byte_count", "is_failed"), [(150, False), (100, True)])
async def test_peer_that_sends_statuses_is_awaited_unless_the_link_drops_the_request(
    monkeypatch, byte_count, is_failed, is_heard_during_query
):
    monkeypatch.setattr(failure_detector, "MAX_LATENESS_SECONDS", math.inf)
    call_peer = AsyncMock(side_effect=[PeerTimeoutError("late"), "status"])
    detector, _ = create_detector(call_peer, TcpInfo(acknowledged_byte_count=byte_count), math.inf)
    detector._has_fragment_connection = query = AsyncMock(return_value=False)

    def get_contact_time():
        return math.inf if query.called or not is_heard_during_query else -math.inf

    with pytest.raises(SilentPeerError) if is_failed else nullcontext():
        assert await detector.exchange_status(None, get_contact_time) == "status"


async def test_reply_after_its_timeout_restarts_the_silence(monkeypatch):
    monkeypatch.setattr(failure_detector, "time", clock := Mock())
    clock.monotonic.return_value = 0

    async def call_peer(*_):
        """Each reply takes 4 s, so every second request ends without any byte."""
        clock.monotonic.return_value = now = clock.monotonic() + 2
        control.received_at = now - now % 4 - 0.5
        if now < 30:
            raise PeerTimeoutError("late")
        return "status"

    detector, control = create_detector(call_peer, TcpInfo(acknowledged_byte_count=150), math.inf)
    detector._get_loop_lag_seconds = lambda _: 2
    assert await detector.exchange_status(None, lambda: -math.inf) == "status"


def test_peers_learn_of_a_repeated_lag_but_not_of_one_pause(tmp_path):
    addresses = plan_addresses(["localhost"] * 3, 7000)
    certificates = create_peer_certificates(tmp_path)
    observer, starved = (create_peers(index, addresses, certificates) for index in range(2))
    starved._record_status(create_status(1))

    def report_lag(due_at, now):
        starved._loop_lag.record_timer(due_at, now)
        observer._record_status(starved._create_own_status())
        return observer.get_loop_lag_seconds(1)

    assert [report_lag(100, 100), report_lag(101, 105), report_lag(106, 108)] == [0, 0, 2]
    assert (observer.get_loop_lag_seconds(2), starved.get_loop_lag_seconds(2)) == (0, 2)
    assert report_lag(130, 130) == 0


def test_relayed_contact_is_dated_by_its_sender_however_late_it_arrives(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "time", clock := Mock())
    addresses = plan_addresses(["localhost"] * 3, 7000)
    certificates = create_peer_certificates(tmp_path)
    observer, witness = (create_peers(index, addresses, certificates) for index in range(2))

    def deliver_status(receiver, status, now):
        clock.monotonic.return_value = now
        receiver._record_status(status)

    # The clock of node 2 is 5,000 s ahead. Its second status to the observer takes 3 s.
    deliver_status(observer, create_status(2, sent_at=5090), 90)
    deliver_status(observer, create_status(2, sent_at=5091), 94)
    assert observer.get_relayed_contact_time(2) == -math.inf
    deliver_status(witness, create_status(1), 94)
    deliver_status(witness, create_status(2, sent_at=5095), 98)
    deliver_status(observer, witness._create_own_status(), 101)
    assert observer.get_relayed_contact_time(2) == pytest.approx(95, abs=0.02)


async def test_hung_or_lost_worker_neither_hides_progress_nor_blocks_the_answer(monkeypatch):
    calls = [
        lambda *_: asyncio.Event().wait(),
        AsyncMock(side_effect=WorkerLostError("ended")),
        AsyncMock(return_value=TcpInfo(ack_age_seconds=1)),
    ]
    workers = Mock(_channels=[Mock(call=call) for call in calls])
    query = partial(pool.ByteWorkerPool.has_fragment_connection, workers, 1)
    assert not await query(lambda info: info.ack_age_seconds < 1)
    monkeypatch.setattr(pool, "TCP_INFO_TIMEOUT_SECONDS", 2 * TIMEOUT_SECONDS)
    assert await asyncio.wait_for(query(lambda info: info.ack_age_seconds < 2), TIMEOUT_SECONDS)


async def test_kernel_of_a_peer_that_does_not_read_sends_acks_but_no_data():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as connection,
    ):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            info = read_tcp_info(connection)
            while not info.ack_age_seconds + 0.1 < info.data_age_seconds:
                connection.send(b"x")
                await asyncio.sleep(0.02)
                info = read_tcp_info(connection)
