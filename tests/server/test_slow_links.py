"""The rule by which a node finds its own link slow."""

from unittest.mock import Mock

import pytest

from petrel.rpc.methods import LinkQuality
from petrel.rpc.slow_links import LinkMeter, SlowLinkDetector
from petrel.server import slow_link
from tests.expected_failures import expect_failure

LOCAL, REGIONAL = LinkQuality(0.001), LinkQuality(0.07, 0.04)
DISTANT, CONGESTED, FLAPPING = LinkQuality(0.4), LinkQuality(0.2, 0.2), LinkQuality(0, 0, 3)


def list_states(detector, times, own, peers=(LOCAL,) * 4, bytes_per_second=0, is_connected=True):
    states = []
    for now in times:
        detector.update_state(own, bytes_per_second, peers, 3, is_connected, now)
        states.append(detector.is_slow)
    return states


def create_detector():
    list_states(detector := SlowLinkDetector(), [0], LOCAL)
    return detector


@pytest.mark.parametrize(
    ("own", "peers", "bytes_per_second", "is_slow"),
    [
        (DISTANT, [REGIONAL] * 4, 0, True),
        (CONGESTED, [LOCAL] * 3 + [CONGESTED], 1e5, True),
        (FLAPPING, [LOCAL] * 4, 1e8, True),
        (LinkQuality(0.2, 0.1, 2), [LOCAL] * 4, 0, False),
        (CONGESTED, [LOCAL] * 4, 1e7, False),
        (CONGESTED, [LinkQuality(0.1, 0.1)] * 4, 0, False),
        (DISTANT, [LOCAL] * 2 + [DISTANT] * 2, 0, False),
        (DISTANT, [LOCAL] * 2, 0, False),
        (FLAPPING, [FLAPPING] * 4, 0, False),
    ],
)
def test_link_is_slow_only_if_unloaded_and_far_worse_than_a_quorum(
    own, peers, bytes_per_second, is_slow
):
    states = list_states(create_detector(), range(1, 10), own, peers, bytes_per_second)
    assert any(states) == states[-1] == is_slow


def test_short_delays_are_ignored_and_each_relapse_doubles_the_hold_time():
    detector = create_detector()
    for start, hold_seconds in [(1, 20), (101, 40), (201, 80), (2001, 20)]:
        list_states(detector, [start - 1], LOCAL)
        assert list_states(detector, [start, start + 1], CONGESTED) == [False, True]
        assert sum(list_states(detector, range(start + 2, start + 99), LOCAL)) == hold_seconds


def test_slow_node_serves_once_the_others_need_it_but_not_while_it_reconnects():
    detector = create_detector()
    assert list_states(detector, [1, 2], DISTANT)[-1]
    assert all(list_states(detector, range(3, 10), DISTANT, [], is_connected=False))
    assert list_states(detector, range(10, 14), DISTANT, [LOCAL] * 2) == [True] * 3 + [False]


def test_meter_reports_the_nearest_quorum_and_counts_only_outages_by_packet_loss():
    meter, voters = LinkMeter(), range(5)
    for peer, seconds in [(1, 0.25), (1, 1), (2, 0.25), (2, 0.5), (3, 2), (3, 4), (9, 0)]:
        meter.record_round_trip(peer, seconds)
    assert meter.get_quality(voters, 3, 0) == LinkQuality(1, 0.75, 0)
    for now, has_lost_packets in enumerate([True, False, True]):
        for peer in range(1, 5):
            meter.record_round_trip(peer, 0)
        for peer in range(1, 5):
            meter.record_disconnection(peer, has_lost_packets, 2, now)
    assert [meter.get_quality(voters, 3, now).outage_count for now in (3, 21, 23)] == [2, 1, 0]


@pytest.mark.parametrize(("bytes_per_second", "is_slow"), [(10**8, False), (10**5, True)])
def test_stall_at_the_start_of_a_burst_does_not_make_a_loaded_link_slow(
    monkeypatch, bytes_per_second, is_slow
):
    clock, psutil = Mock(), Mock()
    monkeypatch.setattr(slow_link, "time", clock)
    monkeypatch.setattr(slow_link, "psutil", psutil)
    peers = Mock(quorum_size=3, statuses=dict.fromkeys(range(5)))
    monitor, states = slow_link.SlowLinkMonitor(peers), []
    peers.list_substitutes = lambda: [Mock(link=LOCAL)] * 4
    for now, link in [(0, LOCAL), (3, CONGESTED), (3.25, CONGESTED), (5, CONGESTED)]:
        clock.monotonic.return_value, peers.get_link_quality.return_value = now, link
        psutil.net_io_counters.return_value = Mock(bytes_sent=0, bytes_recv=now * bytes_per_second)
        monitor.update_state(has_caught_up=True)
        states.append(monitor.is_slow)
    assert states == [False, False, False, is_slow]
    assert peers.is_link_loaded != is_slow


@expect_failure("a link that carries 40 Mbit/s counts as delayed by its load")
def test_link_that_is_limited_to_50_mbit_per_second_is_slow():
    assert list_states(create_detector(), range(1, 60), CONGESTED, bytes_per_second=50e6 / 8)[-1]
