"""What misbehaving clients can cost a node, and that an honest site is still served."""

import itertools
import resource
import signal
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from threading import Event

import psutil
import pytest

from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE
from petrel.provisioning.node_processes import stop_node_processes
from petrel.server.listener.registry import AUTHENTICATION_GRACE_SECONDS
from petrel.simulation.local_cluster import LocalCluster
from tests.server.byte_workers import list_byte_workers, set_core_count
from tests.server.raw_http import RawConnection, format_digest

IMAGE_COUNT, FINDING_COUNT = 500_000, 20
SITE_NUMBERS = itertools.count()
PUT = "PUT /v1/rounds/1/upload"
ONE_FINDING_BODY = CODES_MAGIC + b"\1".ljust(FINDING_COUNT, b"\0") + bytes(IMAGE_COUNT)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The idle site keeps round 1 open."""
    path, settings = tmp_path_factory.mktemp("port") / "cluster", {"round.window_seconds": 3600}
    cluster = LocalCluster(path, 1, IMAGE_COUNT, FINDING_COUNT, settings)
    set_core_count(cluster, 2)
    with cluster:
        cluster.add_sites(["idle"])
        yield cluster


@pytest.fixture
def node(cluster):
    return psutil.Process(cluster.get_process_id(0))


def add_sites(cluster, count):
    return cluster.add_sites([f"site-{next(SITE_NUMBERS)}" for _ in range(count)])


def get_upload_headers(cluster):
    proxy_set = {"Petrel-Proxy-Set": cluster.operator.get_proxy_set().id}
    return {"Idempotency-Key": "key", "Content-Type": CODES_MEDIA_TYPE, **proxy_set}


def upload_body(cluster, site, headers=None):
    with RawConnection(site) as connection:
        headers = {**get_upload_headers(cluster), **(headers or {})}
        return connection.send_request(PUT, headers, ONE_FINDING_BODY)[0]


def test_chunks_without_a_token_are_not_parsed(cluster):
    headers = {"Authorization": None, "Content-Length": None, "Transfer-Encoding": "chunked"}
    body = b"1\r\n\0\r\n" * 1000 + b"a chunk size that a parser would refuse\r\n"
    with RawConnection(cluster.admin_credentials) as connection:
        status, response_headers, _ = connection.send_request(PUT, headers, body)
    assert (status, response_headers["Connection"]) == (401, "close")


def test_upload_in_one_byte_chunks_is_saved(cluster):
    [site] = add_sites(cluster, 1)
    headers = {"Content-Length": None, "Transfer-Encoding": "chunked"}
    parts = [bytes([byte]) for byte in ONE_FINDING_BODY[:50_000]] + [ONE_FINDING_BODY[50_000:], b""]
    body = b"".join(b"%x\r\n%s\r\n" % (len(part), part) for part in parts)
    headers |= {**get_upload_headers(cluster), "Content-Digest": format_digest(ONE_FINDING_BODY)}
    with RawConnection(site) as connection:
        assert connection.send_request(PUT, headers, body)[0] == 201


def test_unfinished_head_is_refused_at_its_limit(cluster):
    with RawConnection(cluster.admin_credentials) as connection:
        connection.socket.settimeout(20)
        headers = {f"X-{index}": "x" * 8000 for index in range(3)}
        assert connection.send_request("GET /healthz", headers)[0] == 200
        headers = {f"X-{index}": "x" * 8000 for index in range(5)}
        connection.socket.sendall(connection.encode_request("GET /healthz", headers)[:-2])
        status, _, problem = connection.read_response()
    assert (status, problem["code"]) == (400, "invalid_request")
    assert "32768 bytes" in problem["detail"]


def test_one_header_may_fill_the_head(cluster):
    with RawConnection(cluster.admin_credentials) as connection:
        assert connection.send_request("GET /v1/admin/settings", {"Cookie": "x" * 32_000})[0] == 200


def test_key_exchange_is_limited_to_the_configured_group(cluster):
    address = cluster.addresses[0]

    def complete_handshake(group):
        context = ssl.create_default_context(cadata=cluster.admin_credentials.ca_certificate)
        context.set_ecdh_curve(group)
        with socket.create_connection((address.host, address.public_port), 60) as connection:
            context.wrap_socket(connection, server_hostname=address.host).close()

    complete_handshake("prime256v1")
    for expensive_group in ("secp384r1", "secp521r1"):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            complete_handshake(expensive_group)


def test_anonymous_requests_past_their_allowance_are_answered_and_must_reconnect(cluster):
    anonymous = {"Authorization": None}
    with RawConnection(cluster.admin_credentials) as connection:
        for _ in range(1000):
            status, headers, _ = connection.send_request("GET /healthz", anonymous)
            if status != 200 or headers["Connection"] == "close":
                break
    assert (status, headers["Connection"]) == (200, "close")
    with RawConnection(cluster.admin_credentials) as connection:
        assert connection.send_request("GET /readyz", anonymous)[0] == 200
    assert upload_body(cluster, *add_sites(cluster, 1)) == 201


def test_unread_downloads_hold_bounded_memory(cluster, node):
    sites = add_sites(cluster, 30)
    processes = [node, *list_byte_workers(cluster, 0)]
    initial_bytes = sum(process.memory_info().rss for process in processes)
    with ExitStack() as stack:
        for site in sites * 16:
            connection = stack.enter_context(RawConnection(site))
            connection.socket.sendall(connection.encode_request("GET /v1/proxy-set/image-ids"))
            assert connection.read_response(has_body=False)[0] == 200
        assert upload_body(cluster, *add_sites(cluster, 1)) == 201
        assert sum(process.memory_info().rss for process in processes) - initial_bytes < 300 * 2**20


def test_polling_sites_are_refused_while_another_site_uploads(cluster):
    honest_site, *polling_sites = add_sites(cluster, 41)
    is_refused, is_finished = Event(), Event()

    def poll_receipt(site):
        with RawConnection(site) as connection:
            while not is_finished.is_set():
                status, _, problem = connection.send_request("GET /v1/rounds/1/receipt")
                if status == 429 and "limits." not in problem["detail"]:
                    is_refused.set()

    with ThreadPoolExecutor(len(polling_sites)) as executor:
        polls = executor.map(poll_receipt, polling_sites)
        try:
            assert is_refused.wait(30)
            assert upload_body(cluster, honest_site) == 201
            with RawConnection(honest_site) as connection:
                assert connection.send_request("GET /v1/rounds/1/receipt")[0] == 200
        finally:
            is_finished.set()
        list(polls)


def test_repeated_wrong_digests_are_refused_but_first_attempts_are_not(cluster):
    repeating_site, honest_site = add_sites(cluster, 2)
    headers = {"Content-Digest": format_digest(b"")}
    statuses = (upload_body(cluster, repeating_site, headers) for _ in range(30))
    assert next((status for status in statuses if status != 400), None) == 429
    assert [upload_body(cluster, honest_site) for _ in range(3)] == [201, 200, 200]
    while (status := upload_body(cluster, repeating_site)) == 429:
        time.sleep(0.2)
    assert status == 201


def test_idle_connections_leave_descriptors_for_files_and_sites(cluster, node):
    [site] = add_sites(cluster, 1)
    initial_limits = node.rlimit(resource.RLIMIT_NOFILE)
    address = (cluster.addresses[0].host, cluster.addresses[0].public_port)
    with ExitStack() as stack:
        node.rlimit(resource.RLIMIT_NOFILE, (256, initial_limits[1]))
        stack.callback(node.rlimit, resource.RLIMIT_NOFILE, initial_limits)
        connections = [stack.enter_context(socket.create_connection(address)) for _ in range(400)]
        assert upload_body(cluster, site) == 201
        assert node.num_fds() < 200
        assert connections[0].recv(1) == b""
    assert "stored data lost" not in cluster.get_log_path(0).read_text()


def test_silent_tls_connections_leave_a_worker_descriptors_for_files_and_sites(cluster):
    [site], workers = add_sites(cluster, 1), list_byte_workers(cluster, 0)
    address = (cluster.addresses[0].host, cluster.addresses[0].public_port)
    with ExitStack() as stack:
        for worker in workers:
            initial_limits = worker.rlimit(resource.RLIMIT_NOFILE)
            worker.rlimit(resource.RLIMIT_NOFILE, (512, initial_limits[1]))
            stack.callback(worker.rlimit, resource.RLIMIT_NOFILE, initial_limits)
        for _ in range(900):
            stack.enter_context(socket.create_connection(address)).sendall(b"\x16")
        time.sleep(AUTHENTICATION_GRACE_SECONDS + 1)
        assert upload_body(cluster, site) == 201
        assert all(worker.num_fds() < 320 for worker in workers)
    assert list_byte_workers(cluster, 0) == workers


def test_sighup_is_logged_and_stops_the_node_cleanly(tmp_path):
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        with LocalCluster(tmp_path, 1) as cluster:
            psutil.Process(cluster.get_process_id(0)).send_signal(signal.SIGHUP)
            while cluster.is_running(0):
                time.sleep(0.05)
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    assert '"signal": "SIGHUP"' in cluster.get_log_path(0).read_text()


NODE_WITH_DEFECT_AND_SHORT_TIMEOUTS = """
import socket, sys
from pathlib import Path
vars(socket).pop("TCP_NOTSENT_LOWAT", None)  # The constant is absent on conda-forge's Python.
from petrel.server.node import process
from petrel.server.listener import acceptor, connection
from petrel.server.http import access, probes, routes

@routes.route("GET", "/healthz", access.PUBLIC)
async def raise_error(self) -> None:
    raise KeyError("seeded defect")

probes.ProbeHandlers.get_liveness = raise_error
acceptor.SILENCE_TIMEOUT_SECONDS = connection.FIRST_REQUEST_TIMEOUT_SECONDS = 3
connection.KEEPALIVE_TIMEOUT_SECONDS = 3
process.run_node(Path(sys.argv[1]), Path(sys.argv[1], "data"))
"""


@pytest.fixture(scope="module")
def patched_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("patched") / "cluster", 1)
    command = [sys.executable, "-c", NODE_WITH_DEFECT_AND_SHORT_TIMEOUTS]
    process = subprocess.Popen([*command, cluster.get_node_directory(0)])
    try:
        cluster.operator.get_proxy_set()
        yield cluster
    finally:
        stop_node_processes([process])
        cluster.stop()


def test_unexpected_exception_is_a_problem_document_without_its_message(patched_cluster):
    with RawConnection(patched_cluster.admin_credentials) as connection:
        status, headers, problem = connection.send_request("GET /healthz")
    assert (status, headers.get_content_type()) == (500, "application/problem+json")
    assert problem["code"] == "internal_error"
    assert "seeded" not in problem["detail"]


def test_connection_that_falls_silent_at_any_stage_is_closed(patched_cluster):
    address = patched_cluster.addresses[0]
    with ExitStack() as stack:
        before_handshake, during_handshake = (
            stack.enter_context(socket.create_connection((address.host, address.public_port), 30))
            for _ in range(2)
        )
        during_handshake.sendall(b"\x16\x03\x01")
        before_request, during_head, after_response = (
            stack.enter_context(RawConnection(patched_cluster.admin_credentials)) for _ in range(3)
        )
        during_head.socket.sendall(b"GET /v1/proxy-set HTTP/1.1\r\n")
        assert after_response.send_request("GET /v1/proxy-set")[0] == 200
        tls_sockets = [c.socket for c in (before_request, during_head, after_response)]
        for connection in [before_handshake, during_handshake, *tls_sockets]:
            with suppress(ConnectionResetError):
                assert connection.recv(1) == b""
