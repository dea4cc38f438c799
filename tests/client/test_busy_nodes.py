"""An upload stays at a node that is only busy, and leaves one that is lost."""

import socket
import threading
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.endpoint import Endpoint, create_tls_context
from petrel.client.uploads import chunk_sender
from petrel.client.uploads.body import BufferedBody
from petrel.client.uploads.chunk_sender import ChunkSender
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import UploadProgress

PROGRESS = UploadProgress("id", 0, 1)


@pytest.mark.parametrize(
    ("is_listening", "is_missing", "message"),
    [(True, False, None), (True, True, "cannot find"), (False, False, "accepts no connection")],
)
def test_late_probe_fails_only_for_a_lost_node(monkeypatch, is_listening, is_missing, message):
    """The node answers only after the third probe of the fallback, long after the timeout."""
    fallback, fallback_timeouts, may_answer = SimpleNamespace(url="b"), [], threading.Event()

    def fetch_progress(sender, endpoint, timeout_seconds):
        if endpoint is not fallback:
            assert may_answer.wait(timeout_seconds)
        elif is_missing:
            raise ProblemError(ErrorCode.UPLOAD_NOT_FOUND, "", 404, {})
        else:
            fallback_timeouts.append(timeout_seconds)
            if len(fallback_timeouts) == 3:
                may_answer.set()
        return PROGRESS

    monkeypatch.setattr(ChunkSender, "_fetch_progress", fetch_progress)
    monkeypatch.setattr(chunk_sender, "FALLBACK_PROBE_SECONDS", 0.01)
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        if is_listening:
            server.listen()
        url = f"https://127.0.0.1:{server.getsockname()[1]}"
        endpoint = Endpoint(url, "token", create_tls_context("", None))
        sender = ChunkSender(endpoint, [fallback], "/upload", None, range(1))
        if message is None:
            sender.check_progress(0.001)
            assert fallback_timeouts[:3] == [0.01, 0.02, 0.04]
        else:
            with pytest.raises(TransportError, match=message):
                sender.check_progress(0.001)
    may_answer.set()


def test_loss_of_the_gateway_is_found_behind_silent_fallbacks(monkeypatch):
    has_ended = threading.Event()

    def fetch_progress(sender, endpoint, timeout_seconds):
        if endpoint is live:
            raise ProblemError(ErrorCode.UPLOAD_NOT_FOUND, "", 404, {})
        send_silent_request(timeout_seconds)

    def send_silent_request(timeout_seconds):
        has_ended.wait(timeout_seconds)
        raise TransportError("timed out")

    gateway, *silent = (Mock(probe_readiness=send_silent_request) for _ in range(9))
    live = Mock(url="live")
    monkeypatch.setattr(ChunkSender, "_fetch_progress", fetch_progress)
    monkeypatch.setattr(chunk_sender, "FALLBACK_PROBE_SECONDS", 0.01)
    with pytest.raises(TransportError, match="live cannot find its upload"):
        ChunkSender(gateway, [*silent, live], "/upload", None, range(1)).check_progress(60)
    has_ended.set()


def test_no_probe_is_sent_while_bytes_flow_or_soon_after_a_busy_answer(monkeypatch):
    probe_times = []

    def fetch_progress(sender, endpoint, timeout_seconds):
        probe_times.append(now)
        return UploadProgress("id", 0, 1, is_busy=True)

    monkeypatch.setattr(ChunkSender, "_fetch_progress", fetch_progress)
    monkeypatch.setattr(chunk_sender, "time", SimpleNamespace(monotonic=lambda: now))
    body = BufferedBody(bytes(2**20))
    sender, now = ChunkSender(None, [], "/upload", body, range(body.size)), 0
    next(blocks := sender.iterate_blocks())
    for now in range(2, 26, 2):
        if now <= 10:
            next(blocks)
        sender.check_progress(60)
    assert probe_times == [12, 18, 24]
