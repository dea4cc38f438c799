"""An attempt that the cluster failed counts against no limit of its site, at any node."""

import asyncio
import itertools
import time
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from petrel.metadata import records
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE
from petrel.server.upload import attempt_budget
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.simulation.local_cluster import LocalCluster
from tests.server.raw_http import RawConnection, format_digest
from tests.stored_files import replace_directory_with_file

# One attempt costs more than the shared budget gains in ten seconds.
IMAGE_COUNT, FINDING_COUNT = 1_200_000, 20
BODY = CODES_MAGIC + b"\1".ljust(FINDING_COUNT, b"\0") + bytes(IMAGE_COUNT)
SETTINGS = {"round.window_seconds": 3600, "limits.attempts_per_minute": 3}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    path = tmp_path_factory.mktemp("budget") / "cluster"
    with LocalCluster(path, 3, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        cluster.add_sites(["idle"])
        yield cluster


def get_headers(cluster):
    proxy_set = {"Petrel-Proxy-Set": cluster.operator.get_proxy_set().id}
    return {"Idempotency-Key": "key", "Content-Type": CODES_MEDIA_TYPE, **proxy_set}


def upload_body(cluster, site, node_index, headers=None):
    with RawConnection(site, node_index) as connection:
        headers = get_headers(cluster) | (headers or {})
        return connection.send_request("PUT /v1/rounds/1/upload", headers, BODY)[0]


def exhaust_shared_budget(cluster, name_prefix, node_index):
    headers = {"Content-Digest": format_digest(b"")}
    sites = cluster.add_sites([f"{name_prefix}-{index}" for index in range(5)])
    assert 429 in (upload_body(cluster, site, node_index, headers) for site in sites * 3)


@contextmanager
def fail_fragment_writes(cluster):
    paths = [cluster.get_data_directory(index) / "fragments" for index in range(3)]
    for path in paths:
        replace_directory_with_file(path)
    yield
    for path in paths:
        path.unlink()


def test_site_is_not_limited_after_the_holders_failed_its_attempts(cluster):
    [site] = cluster.add_sites(["refused"])
    with fail_fragment_writes(cluster):
        statuses = [upload_body(cluster, site, index) for index in [0] * 6 + [1] * 3]
    assert statuses == [503] * 9
    exhaust_shared_budget(cluster, "repeating-0", 0)
    assert upload_body(cluster, site, 0) == 201


def test_site_is_not_limited_after_its_gateway_stopped(cluster):
    [site] = cluster.add_sites(["interrupted"])
    with RawConnection(site, 2) as connection:
        headers = get_headers(cluster) | {"Upload-Length": len(BODY)}
        assert connection.send_request("POST /v1/rounds/1/uploads", headers)[0] == 201
    cluster.kill_node(2)
    for poll_index in itertools.count():
        if '"peer unreachable"' in cluster.get_log_path(1).read_text():
            break
        assert poll_index < 600
        time.sleep(0.1)
    exhaust_shared_budget(cluster, "repeating-1", 1)
    assert upload_body(cluster, site, 1) == 201


@pytest.mark.parametrize(
    ("roster", "sent_finding_count", "expected_count"),
    [(None, 45, 3), ([0, 1], 2, 3), (None, 2, 1), (list(range(14)), 2, 1), ([], 0, 1)],
)
def test_free_attempts_depend_on_the_share_of_the_roster_that_a_body_has(
    monkeypatch, roster, sent_finding_count, expected_count
):
    monkeypatch.setattr(attempt_budget, "FREE_ATTEMPT_INTERVAL_SECONDS", 10**9)
    monkeypatch.setattr(attempt_budget, "get_newest_round", lambda _: Mock(number=1))
    site, store = records.Site(0, "token", roster, 1), Mock()
    store.snapshot.get = lambda table, _: site if table is records.SITES else None
    budget = AttemptBudget(
        store, Mock(), Mock(get_current_set=lambda: Mock(shape=(IMAGE_COUNT, 45)))
    )
    budget._shared_cells = Mock(get_level=lambda: -1)
    body_length = sent_finding_count * IMAGE_COUNT // 2

    for attempt_index in range(expected_count):
        budget.check_attempt("site", body_length, None)
        budget._histories["site"].attempt_ids.add(str(attempt_index))
    with pytest.raises(ApiError, match=f"started {expected_count} uploads"):
        budget.check_attempt("site", body_length, None)


async def test_lost_exemption_is_sent_again():
    errors, has_arrived = [UnavailableError("unreachable")], asyncio.Event()

    async def call_node(*_):
        if errors:
            raise errors.pop()
        has_arrived.set()

    peers = Mock(call=call_node, statuses={1: None})
    peers.registry.node_list.present_nodes = {1}
    budget = AttemptBudget(Mock(), peers, Mock())
    budget._start_limiter = Mock()
    budget.record_failure(Mock(), "attempt", ErrorCode.NOT_DURABLE)
    await asyncio.wait_for(has_arrived.wait(), 20)
