"""The order of the endpoints by distance. tests/faults/test_regions.py has real delays."""

import math
import time
from types import SimpleNamespace

import pytest

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network import distances
from petrel.client.network.distances import Distances
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.uploads.body import BufferedBody
from petrel.client.uploads.transfer import UploadRecord, UploadTransfer
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.nodes import EndpointList

HOSTS = [f"127.0.0.{index + 1}" for index in range(9)]


@pytest.mark.parametrize(
    ("seconds", "home_seconds", "expected_ranks"),
    [
        ([0.001, 0.012, 0.07], 0.001, [0, 0, 1]),
        ([0.1, 0.135, 0.17], 0.1, [0, 0, 1]),
        ([None, 0.002, 0.07], 0.001, [2, 0, 1]),
        ([None, 0.04, 0.08], 0.001, [2, 0, 0]),
        ([None, 0.04, 0.08], None, [2, 0, 1]),
        ([None, None], None, [2, 2]),
    ],
)
def test_hosts_are_ranked_by_round_trip(seconds, home_seconds, expected_ranks):
    ranks = Distances(0, dict(zip(HOSTS, seconds, strict=False)), home_seconds).rank_hosts()
    assert list(ranks.values()) == expected_ranks


@pytest.fixture
def measured_hosts(monkeypatch):
    """The first three hosts are near. No test opens a connection."""
    hosts = []

    def measure_distances(endpoints, previous):
        hosts.extend(endpoint.host for endpoint in endpoints)
        seconds = {host: 0.001 if host in HOSTS[:3] else 0.07 for host in HOSTS}
        return Distances(distances.time.time(), seconds, 0.001)

    monkeypatch.setattr(distances, "measure_distances", measure_distances)
    return hosts


def create_transport(state_path, site_index=0):
    credentials = Credentials(
        name="site",
        token=f"token-{site_index}",
        endpoints=[f"https://{host}:7000" for host in HOSTS],
        ca_certificate="",
        signing_public_keys=[],
        preferred_endpoint_index=site_index,
    )
    return Transport(credentials, state=StateDirectory(state_path))


def test_sites_spread_over_the_nearest_nodes_and_share_one_measurement(tmp_path, measured_hosts):
    transports = [create_transport(tmp_path, index) for index in range(30)]
    hosts = [each.call_with_retries(lambda endpoint: endpoint.host) for each in transports]
    assert set(hosts) == set(HOSTS[:3])
    assert max(map(hosts.count, HOSTS)) <= 15
    assert sorted(measured_hosts) == HOSTS


def test_second_long_poll_goes_to_another_region(tmp_path, measured_hosts):
    (transport := create_transport(tmp_path)).prefer_nearest_endpoints()
    first = transport.endpoints[0]
    endpoints = [first, *transport.list_hedged_endpoints(first)]
    assert [endpoint.rank for endpoint in endpoints] == [0, 1, 1, 1, 1, 1, 1, 0, 0]


def test_second_long_poll_leaves_a_named_region_that_is_as_near_as_the_others(
    tmp_path, measured_hosts
):
    urls = [f"https://{host}:7000" for host in HOSTS]
    regions = {name: urls[index::3] for index, name in enumerate("abc")}
    for site_index in range(30):
        transport = create_transport(tmp_path, site_index)
        transport.endpoint_store.record_list(EndpointList("id", 9, urls, [], regions=regions))
        first = transport.endpoints[0]
        second = transport.list_hedged_endpoints(first)[0]
        assert urls.index(first.url) % 3 != urls.index(second.url) % 3


@pytest.mark.parametrize("status", [None, 503], ids=["silent", "not-ready"])
def test_call_waits_at_only_two_nodes_that_do_not_serve(
    tmp_path, measured_hosts, monkeypatch, status
):
    (transport := create_transport(tmp_path)).prefer_nearest_endpoints()
    transport.stall_seconds, ready, called = 0.01, transport.endpoints[-2:], []

    def send_request(endpoint, timeout_seconds):
        if endpoint not in ready:
            time.sleep(timeout_seconds)
            if status:
                raise ProblemError(ErrorCode.UNAVAILABLE, "no quorum", status, {})
            raise TransportError("timed out")

    def call_node(endpoint):
        called.append(endpoint)
        send_request(endpoint, transport.stall_seconds)

    monkeypatch.setattr(Endpoint, "probe_readiness", send_request, raising=False)
    transport.call_with_retries(call_node, retry_seconds=600)
    assert len(called) == 3


def test_site_leaves_a_region_after_two_refusals_and_returns_later(tmp_path, measured_hosts):
    transport, called_hosts = create_transport(tmp_path), []

    def call_node(endpoint):
        called_hosts.append(endpoint.host)
        if endpoint.host in HOSTS[:3]:
            raise ProblemError(ErrorCode.INTERNAL_ERROR, "no quorum", 503, {})

    transport.call_with_retries(call_node)
    transport.call_with_retries(call_node)
    assert [host in HOSTS[:3] for host in called_hosts] == [True, True, False, False]
    transport._failback_at = 0
    for endpoint in transport.endpoints:
        endpoint.retry_at = 0
    assert transport.call_with_retries(lambda endpoint: endpoint.host) == called_hosts[0]


def test_site_leaves_a_slow_node_for_a_near_one_and_returns_later(tmp_path, measured_hosts):
    transport = create_transport(tmp_path)

    def report_slowness(endpoint):
        endpoint.slow_until = math.inf
        return endpoint

    slow = transport.call_with_retries(report_slowness)
    substitute = transport.call_with_retries(lambda endpoint: endpoint)
    assert substitute is not slow and substitute.rank == 0
    transport._failback_at = 0
    assert transport.call_with_retries(lambda endpoint: endpoint) is substitute
    slow.slow_until = transport._failback_at = 0
    assert transport.call_with_retries(lambda endpoint: endpoint) is slow


def test_site_keeps_a_slow_node_if_the_other_near_ones_fail(tmp_path, measured_hosts):
    (transport := create_transport(tmp_path)).prefer_nearest_endpoints()
    slow, *failing = transport.endpoints[:3]
    slow.slow_until = math.inf
    for endpoint in failing:
        endpoint.failure_count = 1
    assert [transport.call_with_retries(lambda endpoint: endpoint) for _ in range(2)] == [slow] * 2


def test_upload_leaves_a_region_after_two_long_queues_and_then_returns(tmp_path, measured_hosts):
    transport, called_hosts = create_transport(tmp_path), []

    def send_once(endpoint, *arguments, **options):
        called_hosts.append(endpoint.host)
        if endpoint.host in HOSTS[:3]:
            endpoint.slow_until = math.inf
            raise ProblemError(ErrorCode.UPLOAD_QUEUED, "queued", 429, {})
        return SimpleNamespace(status=200, body=b"receipt")

    transport.send_once = send_once
    transfer = UploadTransfer(transport, BufferedBody(b""), UploadRecord("key", "set", ""), id, id)
    assert transfer.send_body(1) == b"receipt"
    assert [host in HOSTS[:3] for host in called_hosts] == [True, True, False]
    [unused_host] = set(HOSTS[:3]) - set(called_hosts)
    assert transport.call_with_retries(lambda endpoint: endpoint.host) == unused_host
