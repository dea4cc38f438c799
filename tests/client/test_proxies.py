"""Rounds through a real nginx and a real forward proxy (tinyproxy)."""

import os
import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import msgspec
import numpy as np
import pytest

from petrel import Client, NotSavedError
from petrel.client.errors import TransportError
from petrel.provisioning.certificates import Authority
from petrel.simulation.local_cluster import LocalCluster, reserve_ports
from tests.admin.operator_support import wait_until
from tests.client.network import FINDING_COUNT, SETTINGS, Network, create_predictions

IMAGE_COUNT = 400_000
"""The body then exceeds nginx's default limit of 1 MiB."""

NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log access.log;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server {{
        listen 127.0.0.1:{port} ssl;
        ssl_certificate nginx.crt;
        ssl_certificate_key nginx.key;
        location / {{ proxy_pass {upstream}; {directives} }}
    }}
}}
"""
TINYPROXY_CONFIG = """
Port {port}
Listen 127.0.0.1
Timeout 1
BasicAuth engineer secret
LogLevel Connect
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    with LocalCluster(directory / "cluster", 1, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        yield Network(cluster, directory)


@pytest.fixture
def port():
    base_port, reservation = reserve_ports(1)
    with reservation:
        yield base_port


@contextmanager
def run_server(program, arguments, port, log_path):
    binary = shutil.which(program, path=f"{os.environ['PATH']}:/usr/sbin")
    if binary is None:
        pytest.skip(f"{program} is not installed")
    with log_path.open("wb") as log:
        process = subprocess.Popen([binary, *arguments], stdout=log, stderr=log)
    try:
        while True:
            assert process.poll() is None, log_path.read_text()
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    break
            time.sleep(0.02)
        yield
    finally:
        process.kill()
        process.wait()


@contextmanager
def run_nginx(directory, port, upstream, directives=""):
    """Terminate TLS with a certificate of the hospital's own CA, written to `ca.pem`."""
    authority = Authority.create("hospital")
    certified_key = authority.issue_certificate("nginx", ["127.0.0.1"], 1, is_client=False)
    (directory / "ca.pem").write_bytes(authority.certified_key.certificate)
    (directory / "nginx.crt").write_bytes(certified_key.certificate)
    (directory / "nginx.key").write_bytes(certified_key.private_key)
    config = NGINX_CONFIG.format(port=port, upstream=upstream, directives=directives)
    (directory / "nginx.conf").write_text(config)
    arguments = ["-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    with run_server("nginx", arguments, port, directory / "nginx.log"):
        yield f"https://127.0.0.1:{port}"


def run_round(network, client, is_ready_to_close):
    receipt = client.upload_predictions(create_predictions(1000, IMAGE_COUNT))
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(client.wait_for_teacher, receipt.round, 120)
        while not waiting.done() and not is_ready_to_close():
            time.sleep(0.05)
        expected = network.publish_round()
        assert np.array_equal(waiting.result().codes, expected.codes)


def test_round_through_nginx_with_default_limits_and_an_extra_ca(
    network, credentials, tmp_path, port
):
    with run_nginx(tmp_path, port, credentials.endpoints[0]) as url:
        credentials = msgspec.structs.replace(credentials, endpoints=[url])
        with pytest.raises(TransportError, match=r"not trusted.*--ca-file"):
            Client(credentials).get_site()
        run_round(network, Client(credentials, ca_file=tmp_path / "ca.pem"), lambda: True)
    assert " 413 " not in (tmp_path / "access.log").read_text()


def test_round_through_nginx_that_refuses_large_bodies_and_idle_requests(
    network, credentials, tmp_path, port
):
    directives = "client_max_body_size 300k; proxy_read_timeout 2s; keepalive_timeout 1ms;"
    access_log = tmp_path / "access.log"
    with run_nginx(tmp_path, port, credentials.endpoints[0], directives) as url:
        credentials = msgspec.structs.replace(credentials, endpoints=[url])
        client = Client(credentials, ca_file=tmp_path / "ca.pem")
        run_round(network, client, lambda: " 504 " in access_log.read_text())
    assert " 413 " in access_log.read_text()


def test_chunks_shrink_without_a_retry_period(credentials, tmp_path, port):
    with run_nginx(tmp_path, port, credentials.endpoints[0], "client_max_body_size 100k;") as url:
        credentials = msgspec.structs.replace(credentials, endpoints=[url])
        client = Client(credentials, ca_file=tmp_path / "ca.pem", retry_seconds=0)
        receipt = client.upload_predictions(create_predictions(1000, IMAGE_COUNT))
    assert receipt.site == credentials.name and " 413 " in (tmp_path / "access.log").read_text()


def test_size_limit_below_the_smallest_chunk_is_named(credentials, tmp_path, port):
    with run_nginx(tmp_path, port, credentials.endpoints[0], "client_max_body_size 10k;") as url:
        credentials = msgspec.structs.replace(credentials, endpoints=[url])
        client = Client(credentials, ca_file=tmp_path / "ca.pem")
        with pytest.raises(NotSavedError, match=r"413.*at least 64 KiB"):
            client.upload_predictions(create_predictions(1000, IMAGE_COUNT))


def test_endpoint_that_answers_502_is_skipped(credentials, tmp_path, port):
    with run_nginx(tmp_path, port, f"https://127.0.0.1:{port + 1}") as url:
        endpoints = [url, *credentials.endpoints]
        routed = msgspec.structs.replace(
            credentials, endpoints=endpoints, preferred_endpoint_index=0
        )
        assert Client(routed, ca_file=tmp_path / "ca.pem").get_site().site == credentials.name
        # nginx logs a request after its response.
        wait_until(lambda: " 502 " in (tmp_path / "access.log").read_text())


def test_round_through_a_forward_proxy_that_drops_idle_tunnels(
    network, credentials, tmp_path, port, monkeypatch
):
    (tmp_path / "proxy.conf").write_text(TINYPROXY_CONFIG.format(port=port))
    log_path = tmp_path / "proxy.log"

    def count_tunnels():
        return log_path.read_text().count("CONNECT 127.0.0.1")

    with run_server("tinyproxy", ["-d", "-c", tmp_path / "proxy.conf"], port, log_path):
        monkeypatch.setenv("HTTPS_PROXY", f"http://engineer:wrong-password@127.0.0.1:{port}")
        with pytest.raises(TransportError, match=f"via proxy 127.0.0.1:{port}.*40") as refusal:
            Client(credentials).get_site()
        assert "wrong-password" not in str(refusal.value)
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        assert Client(credentials).get_site().site == credentials.name
        assert count_tunnels() == 1

        monkeypatch.delenv("NO_PROXY")
        monkeypatch.setenv("HTTPS_PROXY", f"http://engineer:secret@127.0.0.1:{port}")
        run_round(network, Client(credentials), lambda: count_tunnels() >= 4)
        assert count_tunnels() >= 4
