"""No path, header or body costs the node more than its sender is charged, or gets status 500."""

import psutil
import pytest

from tests.admin.small_network import start_small_network
from tests.server.raw_http import RawConnection

ANONYMOUS = {"Authorization": None}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"limits.requests_per_second": 100_000, "limits.attempts_per_minute": 100_000}
    with start_small_network(tmp_path_factory.mktemp("limits"), 1, settings) as network:
        network.publish_round()
        yield network


def send_request(credentials, request_line, headers=None, body=b""):
    with RawConnection(credentials) as connection:
        return connection.send_request(request_line, headers, body)


def get_node_cpu_seconds(network):
    times = psutil.Process(network.cluster.get_process_id(0)).cpu_times()
    return times.user + times.system


@pytest.mark.parametrize(
    ("accepted_target", "status", "suffix"),
    [
        ("/" + "a" * 255, 404, "a"),
        ("/%F0%9F%98%80" + "/" * 15, 404, "/"),
        ("/%F0%9F%98%80", 404, "/" * 8000),
        ("/healthz?" + "a" * 1024, 200, "a"),
        ("/healthz?a" + "&a" * 15, 200, "&a"),
    ],
    ids=["path", "segments", "quadratic_path", "query", "parameters"],
)
def test_target_above_a_limit_is_refused(network, accepted_target, status, suffix):
    site = network.credentials[0]
    assert send_request(site, f"GET {accepted_target}", ANONYMOUS)[0] == status

    status, headers, problem = send_request(site, f"GET {accepted_target}{suffix}", ANONYMOUS)

    assert status == 400 and "expected at most" in problem["detail"]
    assert headers["Connection"] == "close"


@pytest.mark.parametrize("name", ["Content-Type", "If-None-Match", "Range", "Repr-Digest"])
def test_parsed_header_above_its_limit_is_refused(network, name):
    site, line = network.credentials[0], "GET /v1/teachers/1/codes"
    assert send_request(site, line, {name: "a" * 512, "Cookie": "a" * 8000})[0] == 200

    status, _, problem = send_request(site, line, {name: "a" * 513})

    assert status == 400 and name in problem["detail"]


@pytest.mark.parametrize("parameters", ['"' * 500, '"' * 8000, "(" * 500, "(" * 2000], ids=len)
def test_malformed_content_type_is_cheap(network, parameters):
    headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": network.operator.get_proxy_set().id}
    cpu_seconds, statuses = get_node_cpu_seconds(network), set()

    for index in range(5):  # aiohttp caches the result for each value.
        headers["Content-Type"] = f"a/x{index};{parameters}"
        statuses.add(send_request(network.credentials[-1], "PUT /v1/rounds/1/upload", headers)[0])

    assert statuses <= {400, 410}
    assert get_node_cpu_seconds(network) - cpu_seconds < 1
