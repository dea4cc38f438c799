"""The nodes that one wait polls. While both are in a lost region, the teacher is late."""

import math
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from petrel.client.errors import TransportError
from petrel.client.network import distances, transport
from petrel.client.network.distances import Distances
from petrel.client.teachers import wait
from tests.client.test_distances import HOSTS, create_transport
from tests.expected_failures import expect_failure

URLS = [f"https://{host}:7000" for host in HOSTS]
REGIONS = {name: URLS[index::3] for index, name in enumerate("abc")}
SITE_COUNT = 9


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=1000.0)
    for module in (distances, transport, wait):
        fake_time = SimpleNamespace(monotonic=lambda: clock.seconds, time=lambda: clock.seconds)
        monkeypatch.setattr(module, "time", fake_time)
    return clock


@pytest.fixture(autouse=True)
def round_trip_seconds(monkeypatch):
    """By host. No test opens a connection, and a poll ends only when its test ends it."""
    seconds = dict.fromkeys(HOSTS, 0.001)
    monkeypatch.setattr(
        distances, "measure_distances", lambda *_: Distances(distances.time.time(), seconds, 0.001)
    )
    monkeypatch.setattr(wait, "run_in_background", lambda _: Future())
    return seconds


class PollingSite:
    def __init__(self, state_path, site_index, regions):
        self.transport = create_transport(state_path, site_index)
        self.transport.endpoint_store.regions = regions
        self.transport.prefer_nearest_endpoints()
        self._waiter = wait.ManifestWaiter(self.transport, 1, bool, bool, list)
        self._waiter._start_polls(math.inf)
        self.end_poll(self.transport.endpoints[0])

    def list_polled_endpoints(self):
        return list(self._waiter._polls)

    def count_polled_regions(self):
        return len({URLS.index(each.url) % 3 for each in self._waiter._polls})

    def end_poll(self, endpoint, error=None):
        poll = self._waiter._polls[endpoint]
        poll.set_exception(error) if error else poll.set_result(None)
        self._waiter._collect_polls()
        self._waiter._start_polls(math.inf)


@pytest.mark.parametrize("poll_indices", [(0, 0), (0, 1), (1, 0), (1, 1)], ids=str)
def test_replacement_of_a_failed_poll_avoids_the_other_polls_region(tmp_path, clock, poll_indices):
    """Each failure starts a measurement, which restores the site's order of the endpoints."""
    for site_index in range(SITE_COUNT):
        site = PollingSite(tmp_path, site_index, REGIONS)
        for index in poll_indices:
            clock.seconds += distances.FAILURE_INTERVAL_SECONDS + 1
            site.end_poll(site.list_polled_endpoints()[index], TransportError("reset"))
            assert site.count_polled_regions() == 2


def test_polls_use_two_near_regions_while_the_distant_one_refuses(tmp_path, round_trip_seconds):
    round_trip_seconds |= dict.fromkeys(HOSTS[2::3], 0.07)
    for site_index in range(SITE_COUNT):
        site = PollingSite(tmp_path, site_index, REGIONS)
        for _ in REGIONS["c"]:
            [distant] = [each for each in site.list_polled_endpoints() if each.rank == 1]
            site.end_poll(distant, TransportError("refused"))
        assert site.count_polled_regions() == 2


@pytest.mark.parametrize("regions", [None, REGIONS], ids=["unnamed", "named"])
@pytest.mark.parametrize("distant_seconds", [0.001, 0.07])
def test_polls_return_to_the_preferred_node_after_a_failure(
    tmp_path, round_trip_seconds, regions, distant_seconds
):
    round_trip_seconds |= dict.fromkeys(set(HOSTS) - set(HOSTS[::3]), distant_seconds)
    for site_index in range(SITE_COUNT):
        site = PollingSite(tmp_path, site_index, regions)
        site.end_poll(site.transport.endpoints[0], TransportError("reset"))
        for endpoint in site.list_polled_endpoints():
            site.end_poll(endpoint)
        for _ in range(4):
            assert site.transport.endpoints[0] in site.list_polled_endpoints()
            site.end_poll(site.list_polled_endpoints()[0])


@expect_failure("neither the round trips nor the endpoint list tell the site's URLs apart")
@pytest.mark.parametrize(
    "regions",
    [None, {name: [f"https://{name}.invalid:7000"] for name in REGIONS}],
    ids=["unnamed", "relays"],
)
def test_polls_are_in_two_regions_that_are_under_15_ms_apart(tmp_path, round_trip_seconds, regions):
    round_trip_seconds |= dict.fromkeys(set(HOSTS) - set(HOSTS[::3]), 0.01)
    for site_index in range(SITE_COUNT):
        assert PollingSite(tmp_path, site_index, regions).count_polled_regions() == 2
