"""No path, header or body costs the node more than its sender is charged, or gets status 500."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.admin.small_network import SITE_INDICES, start_small_network
from tests.server.api_routes import list_routes, prepare_request
from tests.server.raw_http import RawConnection

ANONYMOUS = {"Authorization": None}
COMMON_HEADER_GROUPS = [
    ["Content-Type", "If-None-Match", "If-Range", "User-Agent", "Cookie", "Expect"],
    ["Petrel-Endpoints-Version"],
    ["Petrel-Request-Id", "Petrel-Action-Count"],
    ["Authorization"],
]
HEADER_VALUES = ["a/b;" + "(" * 508, '"",' * 170, "bytes=" + "9" * 505 + "-", "é" * 256, '"' * 4000]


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


@pytest.mark.parametrize("parameters", ['"' * 500, '"' * 8000, "(" * 500, "(" * 2000], ids=range(4))
def test_malformed_content_type_is_cheap(network, parameters):
    headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": network.operator.get_proxy_set().id}
    cpu_seconds, statuses = get_node_cpu_seconds(network), set()

    for index in range(5):  # aiohttp caches the result for each value.
        headers["Content-Type"] = f"a/x{index};{parameters}"
        statuses.add(send_request(network.credentials[-1], "PUT /v1/rounds/1/upload", headers)[0])

    assert statuses <= {400, 410}
    assert get_node_cpu_seconds(network) - cpu_seconds < 1


@pytest.mark.parametrize("path", ["/v1/endpoints/seen", "/v1/teachers/seen"])
def test_sender_of_large_json_bodies_waits_for_their_cost(network, path):
    """Past its allowance, a client gets a tenth of a core, and 256 KiB cost up to 0.05 s."""
    body, started_at = b"[" + b'"",' * (2**18 // 3 - 1) + b"0]", time.monotonic()

    for _ in range(5):
        assert send_request(network.credentials[1], f"POST {path}", body=body)[0] == 400

    assert time.monotonic() - started_at > 2
    assert send_request(network.credentials[1], f"POST {path}", body=body + b" " * 9)[0] == 413


def test_extreme_values_get_client_errors(network):
    operator, site = network.operator, network.credentials[-1]
    header = b"{'descr':'<f4','fortran_order':False,'shape':(0x%s,2)}\n" % (b"f" * 3900)
    array = b"\x93NUMPY\x01\x00" + len(header).to_bytes(2, "little") + header
    upload_headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": operator.get_proxy_set().id}
    upload_line = f"PUT /v1/rounds/{operator.get_current_round().round}/upload"
    statuses = [send_request(site, upload_line, upload_headers, array)[0]]
    for year in ("2020", "0001"):
        body = json.dumps({"created_at": f"{year}-01-01T00:00:00Z"}).encode()
        statuses.append(
            send_request(operator.credentials, "POST /v1/backup/completion", {}, body)[0]
        )
    file_line = f"GET /v1/backup/files/codes-{'9' * 5000}-{'a' * 64}"
    statuses.append(send_request(operator.credentials, file_line)[0])

    assert statuses == [422, 200, 400, 400]


def list_extreme_requests(route, values, headers):
    """Return the target, headers and body of the longest accepted and of malformed requests."""
    path = route.format_path(values)
    requests = [(path + suffix, headers, b"") for suffix in ("/" * 8000, "?" + "%ff" * 341)]
    for name in route.list_parameters("path"):
        length = 256 - len(route.format_path(values | {name: ""}))
        for text in ("9" * length, "9" * 15, "%ff%00%2f" * (length // 9), "9" * 5000):
            requests.append((route.format_path(values | {name: text}), headers, b""))
    for name in route.list_parameters("query"):
        for text in ("9" * (1023 - len(name)), "9" * 15, "nan", "%ff%00", "-1"):
            requests.append((f"{path}?{name}={text}", headers, b""))
    groups = [[name] for name in route.list_parameters("header")] + COMMON_HEADER_GROUPS
    for names, text in itertools.product(groups, HEADER_VALUES):
        requests.append((path, headers | dict.fromkeys(names, text), b""))
    if route.has_body:
        size = 2**18 if route.tag == "site" else 2**20
        bodies = [b"\xff\x00\n", b'{"values":' * 2000, b'{"a":1e999,"b":"\\ud800"}', b" " * size]
        requests += [(path, headers, body) for body in bodies]
    return requests


@pytest.mark.slow
@pytest.mark.parametrize("parity", [0, 1])
def test_every_route_survives_extreme_requests_while_honest_uploads_finish(network, parity):
    """On a busy machine, one test of all routes would approach its timeout."""
    operator, site = network.operator, network.credentials[-1]

    def list_failures(route):
        credentials = operator.credentials if route.tag == "operator" else site
        values, headers, _ = prepare_request(operator, credentials, route)
        if route.tag == "operator":
            values["round"] = 1  # It is published, so no request closes or abandons it.
        failures, requests = [], list_extreme_requests(route, values, headers)
        while requests:
            with RawConnection(credentials) as connection:
                response_headers = {}
                while requests and response_headers.get("Connection") != "close":
                    target, headers, body = requests.pop()
                    line, cpu_seconds = f"{route.method} {target}", get_node_cpu_seconds(network)
                    status, response_headers, _ = connection.send_request(line, headers, body)
                    if status >= 500 or get_node_cpu_seconds(network) - cpu_seconds > 1:
                        failures.append((status, line[:80], str(headers)[:200], body[:30]))
        return failures

    routes, failures, uploads = list_routes(site), [], []
    with ThreadPoolExecutor(1) as pool:
        for index in SITE_INDICES:
            uploads.append(pool.submit(network.upload_round, [index]))
            for route in routes[parity::2][index :: len(SITE_INDICES)]:
                failures += list_failures(route)

    assert len(routes) > 70 and failures == []
    [round_number] = {upload.result()[0].round for upload in uploads}
    assert network.close_round(round_number)
    assert "Traceback" not in network.cluster.get_log_path(0).read_text()
