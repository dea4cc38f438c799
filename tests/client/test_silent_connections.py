"""Open connections go silent while new ones work, as after a VPN reconnect or a NAT flush."""

import socket
import socketserver
import threading
import time
from contextlib import suppress
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from petrel import Client
from petrel.client.network import transport
from petrel.client.network.endpoint import Endpoint
from petrel.client.uploads import transfer as upload_transfer
from petrel.protocol.upload_body import SALT_SIZE, build_votes_body
from tests.client.network import create_predictions

PREDICTIONS = create_predictions(2000)
MAX_RECOVERY_SECONDS = 25
BODY_SIZE = len(build_votes_body(PREDICTIONS.astype(np.float16).T, salt=bytes(SALT_SIZE)))


class RelayedConnection(socketserver.BaseRequestHandler):
    def handle(self):
        self.generation = self.server.generation
        with socket.create_connection(self.server.target) as node:
            threading.Thread(target=self.copy_bytes, args=(node, self.request), daemon=True).start()
            self.copy_bytes(self.request, node)

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            while data := source.recv(500):
                if self.generation == self.server.generation:
                    destination.sendall(data)
                    if source is self.request:
                        self.server.on_client_bytes(len(data))


class Relay(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), RelayedConnection)
        self.target = target
        self.generation = 0
        self.on_client_bytes = lambda byte_count: None

    def silence_connections(self, after_byte_count=0):
        def count_bytes(byte_count):
            nonlocal after_byte_count
            after_byte_count -= byte_count
            if after_byte_count <= 0:
                self.generation += 1
                self.on_client_bytes = lambda byte_count: None

        self.on_client_bytes = count_bytes
        count_bytes(0)


@pytest.fixture
def relay(network):
    with Relay(("127.0.0.1", network.cluster.addresses[0].public_port)) as relay:
        threading.Thread(target=relay.serve_forever, args=(0.02,), daemon=True).start()
        yield relay
        relay.shutdown()


@pytest.fixture
def client(credentials, relay, monkeypatch):
    """A read that waits for its timeout then exhausts the retries, and fails the test."""
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", 0.5)
    # Probes are frequent, but a busy node has 10 s to answer one.
    monkeypatch.setattr(upload_transfer, "UPLOAD_PROBE_FACTOR", 20)
    endpoints = [f"https://127.0.0.1:{relay.server_address[1]}"]
    with Client(
        msgspec.structs.replace(credentials, endpoints=endpoints),
        retry_seconds=0.8 * transport.RESPONSE_TIMEOUT_SECONDS,
    ) as client:
        yield client


def record_chunk_offsets(monkeypatch, on_request=lambda request: None):
    """Return the list that gets the offset of every PATCH."""
    offsets, fetch_response = [], Endpoint.fetch_response

    def record_request(endpoint, method, path, **options):
        if method == "PATCH":
            offsets.append(int(options["headers"]["Upload-Offset"]))
        on_request(f"{method} {path}")
        return fetch_response(endpoint, method, path, **options)

    monkeypatch.setattr(Endpoint, "fetch_response", record_request)
    return offsets


def record_creations(monkeypatch):
    """Return the list that gets the time of each POST that creates an upload.

    It omits a duplicate of a POST that has been unanswered for MIN_STALL_SECONDS.
    """
    times, fetch_response = [], Endpoint.fetch_response
    create_upload, state = upload_transfer.UploadTransfer._create_upload, SimpleNamespace()

    def start_creation(transfer, endpoint):
        state.stalled_at, state.is_sent = time.monotonic() + transport.MIN_STALL_SECONDS, False
        return create_upload(transfer, endpoint)

    def record_request(endpoint, method, path, **options):
        if method == "POST" and path.endswith("/uploads"):
            if not state.is_sent or time.monotonic() < state.stalled_at:
                times.append(time.monotonic())
            state.is_sent = True
        return fetch_response(endpoint, method, path, **options)

    monkeypatch.setattr(upload_transfer.UploadTransfer, "_create_upload", start_creation)
    monkeypatch.setattr(Endpoint, "fetch_response", record_request)
    return times


def test_upload_resumes_from_its_offset(client, relay, monkeypatch):
    monkeypatch.setattr(upload_transfer, "INITIAL_CHUNK_BYTES", 2000)

    def silence_second_chunk(request):
        if request.startswith("PATCH") and offsets == [0, 2000]:
            relay.silence_connections(after_byte_count=500)

    offsets = record_chunk_offsets(monkeypatch, silence_second_chunk)
    creations = record_creations(monkeypatch)
    started_at = time.monotonic()
    client.upload_predictions(PREDICTIONS)
    assert time.monotonic() - started_at < MAX_RECOVERY_SECONDS
    assert offsets == [0, 2000, 2000] and len(creations) == 1


@pytest.mark.parametrize(
    ("silenced_request", "byte_count"),
    [
        ("GET", 0),
        ("POST /v1/teachers/seen", 0),
        ("POST /v1/rounds", 0),
        ("PATCH", 0),
        ("PATCH", BODY_SIZE + 200),
    ],
    ids=["lookup", "seen version", "creation", "body", "receipt"],
)
def test_upload_is_saved_whichever_request_goes_silent(
    network, client, relay, monkeypatch, silenced_request, byte_count
):
    def silence_once(request):
        if request.startswith(silenced_request) and not silenced_requests:
            silenced_requests.append(request)
            relay.silence_connections(byte_count)

    network.publish_round()
    client.get_latest_teacher()
    network.publish_round()  # A site presents its version only if that is not the latest.
    silenced_requests = []
    record_chunk_offsets(monkeypatch, silence_once)
    started_at = time.monotonic()
    assert client.upload_predictions(PREDICTIONS).round == network.get_round_number()
    assert time.monotonic() - started_at < MAX_RECOVERY_SECONDS
    assert relay.generation == 1


def test_chunk_on_a_slow_link_is_sent_once(client, relay, monkeypatch):
    """The chunk takes longer than a silent one is given, in TLS records that the node can read."""
    monkeypatch.setattr("petrel.client.uploads.chunk_sender.BLOCK_BYTES", 400)
    relay.on_client_bytes = lambda byte_count: time.sleep(byte_count / 2000)
    offsets, creations = record_chunk_offsets(monkeypatch), record_creations(monkeypatch)
    client.upload_predictions(PREDICTIONS)
    assert offsets == [0] and len(creations) == 1
