"""The requests of one call while all 27 nodes refuse it. No test opens a connection."""

import itertools
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from petrel.client.errors import ProblemError, TeacherTimeoutError, TransportError
from petrel.client.network import outages, transport
from petrel.client.network.transport import Transport
from petrel.client.teachers import wait
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode

NODE_COUNT = 27
START_TIME = 1000
REFUSAL = ProblemError(ErrorCode.UNAVAILABLE, "no quorum", 503, {"Retry-After": "1"})


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=START_TIME)
    clock.monotonic = lambda: clock.now
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    for module in (transport, outages, wait):
        monkeypatch.setattr(module, "time", clock)
    return clock


def create_transport(retry_seconds):
    endpoints = [f"https://127.0.0.1:{7000 + index}" for index in range(NODE_COUNT)]
    credentials = Credentials(
        name="site", token="token", endpoints=endpoints, ca_certificate="", signing_public_keys=[]
    )
    return Transport(credentials, retry_seconds=retry_seconds)


def list_request_times(clock, outage_seconds, retry_seconds, error=REFUSAL):
    """Return the seconds from the call's start to each request."""
    sender, times, started_at = create_transport(retry_seconds), [], clock.now

    def send_request(endpoint):
        times.append(clock.now - started_at)
        if times[-1] < outage_seconds:
            raise error
        return True

    if outage_seconds <= retry_seconds:
        assert sender.call_with_retries(send_request)
    else:
        with pytest.raises(type(error)):
            sender.call_with_retries(send_request)
    return times


def test_long_outage_gets_few_requests_at_differing_times(clock):
    times, other_times = (list_request_times(clock, 60, 3600) for _ in range(2))
    assert len(times) <= 60
    assert max(later - earlier for earlier, later in itertools.pairwise(times)) <= 3
    assert times[:4] == [0] * 4 and times[-1] != other_times[-1]


def test_short_outage_is_extended_by_at_most_half(clock):
    assert list_request_times(clock, 2, 3600)[-1] <= 3


@pytest.mark.parametrize("retry_seconds", [0, 10])
def test_every_node_is_tried_by_the_end_of_the_retry_period(clock, retry_seconds):
    times = list_request_times(clock, 3600, retry_seconds)
    assert len(times) >= NODE_COUNT and times[-1] == pytest.approx(retry_seconds)


def test_stopped_nodes_are_skipped_without_a_pause(clock):
    times = list_request_times(clock, 1, 3600, TransportError("connection refused"))
    assert times[:NODE_COUNT] == [0] * NODE_COUNT


def test_wait_for_a_teacher_sends_few_polls(clock, monkeypatch):
    poll_times = []

    def refuse_poll(function):
        poll_times.append(clock.now - START_TIME)
        (poll := Future()).set_exception(REFUSAL)
        return poll

    monkeypatch.setattr(wait, "run_in_background", refuse_poll)
    with pytest.raises(TeacherTimeoutError):
        wait.ManifestWaiter(create_transport(0), 1, bool, bool, list).wait_for_manifest(70)
    assert 20 <= sum(seconds < 60 for seconds in poll_times) <= 60
