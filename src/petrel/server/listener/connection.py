"""One connection, between its socket and the HTTP parser.

Invariant: the parser gets one request head at a time, and a body only after `accept_body` or
`end_request`. So an unauthenticated or pipelined request costs a bounded amount of work.
"""

import asyncio
import math
import socket
import ssl
import time
from contextlib import suppress
from enum import Enum, auto
from typing import Any

from petrel.rpc.tasks import spawn_task
from petrel.server.listener.cpu_accounts import (
    ALLOWANCE_SECONDS,
    READ_SECONDS,
    SMALL_WRITE_SECONDS,
    CpuAccount,
)
from petrel.server.listener.registry import ANONYMOUS, ConnectionRegistry
from petrel.server.listener.tls import TLS_RECORD_BYTES, TlsTransport

MAX_HEAD_BYTES = 2**15
MAX_HEAD_READ_COUNT = 128
HEAD_TERMINATOR = b"\r\n\r\n"
FIRST_REQUEST_TIMEOUT_SECONDS = 30.0
KEEPALIVE_TIMEOUT_SECONDS = 75.0
# A client that sends its whole body before it reads would lose the response to an earlier reset.
LINGER_TIMEOUT_SECONDS = 10.0
# Creating and closing a transport, and its first request, cost about this much. The handshake is
# timed, because its cost depends on the key, OpenSSL and the group.
CONNECTION_SECONDS = 1e-3

BULK_READ_BYTES = 2**18
# For a head and whatever follows it, and for a chunked body until its chunks prove large.
SMALL_READ_BYTES = 2**12
CHUNKED_READ_BYTES = 2**16
# Reading small chunks from aiohttp's buffer takes about three times as long as parsing them.
CHUNK_COST_FACTOR = 4
BULK_WRITE_BYTES = 2**18
# Far above the cost of TLS and HTTP per byte, unless records, chunks or reads are tiny.
STORED_BYTE_CREDIT_SECONDS = 1e-8

# `get_buffer` and `buffer_updated` of one connection run back to back, so all share this buffer.
_read_buffer = memoryview(bytearray(BULK_READ_BYTES))


class State(Enum):
    HEAD = auto()
    """Reading a request head."""
    HOLD = auto()
    """Further input waits for `accept_body` or `end_request`."""
    BODY = auto()
    DISCARD = auto()
    """The last request is answered, and further input is not parsed."""


class PublicConnection(asyncio.BufferedProtocol):
    """`oversized_head_response` is written as it is for a head above MAX_HEAD_BYTES."""

    def __init__(
        self,
        registry: ConnectionRegistry,
        accepted: socket.socket,
        source_host: str,
        queue_seconds: float,
        tls_context: ssl.SSLContext,
        http_protocol: asyncio.Protocol,
        oversized_head_response: bytes,
    ) -> None:
        self.expires_at = time.monotonic() + FIRST_REQUEST_TIMEOUT_SECONDS
        self.source_host = source_host
        self.request_count = 0
        self.answered_at = time.monotonic()
        """Precedes the handshake or the last response, which a client awaits before it sends."""
        self.queue_seconds = queue_seconds
        """For how long the socket waited for its handshake."""
        self._registry = registry
        self._socket = accepted
        self._tls_context = tls_context
        self._http_protocol = http_protocol
        self._oversized_head_response = oversized_head_response
        self.client = ANONYMOUS
        """That of the latest request that the node has identified."""
        self._state = State.HEAD
        self._head = b""
        self._head_read_count = 0
        self._held_input = b""
        self._remaining_body_bytes: float = 0
        """Infinite for a chunked body, whose end only the parser knows."""
        self._byte_credit_seconds = 0.0
        self._handshake_seconds = 0.0
        self._chunked_read_size = SMALL_READ_BYTES
        self._replenishment: asyncio.Task[None] | None = None
        self._is_parser_paused = False
        self._transport: asyncio.Transport | None = None
        self._tls: TlsTransport | None = None

    @property
    def is_idle(self) -> bool:
        return self.expires_at != math.inf

    def get_socket(self) -> socket.socket:
        """Return it for its options. The transport closes it."""
        return self._socket

    def get_account(self) -> CpuAccount:
        return self._registry.scheduler.get_account(self.client)

    def start_handshake(self) -> None:
        self._registry.add_connection(self)
        self._charge_handshake(CONNECTION_SECONDS)
        spawn_task(self._create_transport())

    def abort(self) -> None:
        self._unregister()
        if self._transport is not None:
            self._transport.abort()
        else:
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def begin_request(self, body_length: int | None) -> None:
        """`body_length` is None for a chunked body."""
        self.request_count += 1
        self.expires_at = math.inf
        self._remaining_body_bytes = math.inf if body_length is None else body_length
        self._registry.assign_client(self, self.client)

    def assign_client(self, client: str) -> None:
        self.client = client
        self._registry.assign_client(self, client)
        # Thousands of honest sites would otherwise exhaust the budget, and delay each other.
        is_charged = client != ANONYMOUS and self._handshake_seconds > 0
        if is_charged and self.get_account().consume_free_handshake():
            self._charge_handshake(-self._handshake_seconds)

    def accept_body(self, is_stored: bool) -> None:
        """The bytes of a body that `is_stored` are bounded by the attempt budget, not as CPU."""
        self._byte_credit_seconds = STORED_BYTE_CREDIT_SECONDS if is_stored else 0
        if self._state is State.HOLD and self._remaining_body_bytes:
            self._resume_input(State.BODY)

    def end_request(self, is_last: bool) -> None:
        """`is_last` must hold after a chunked body. Otherwise aiohttp skips an unread body."""
        self._byte_credit_seconds, self.answered_at = 0, time.monotonic()
        is_lingering = is_last and self._remaining_body_bytes
        timeout_seconds = LINGER_TIMEOUT_SECONDS if is_lingering else KEEPALIVE_TIMEOUT_SECONDS
        self.expires_at = time.monotonic() + timeout_seconds
        if is_last:
            self._resume_input(State.DISCARD)
        elif self._state is State.HOLD:
            self._resume_input(State.BODY if self._remaining_body_bytes else State.HEAD)

    def get_write_size(self) -> int:
        """Return how many bytes of a file to write at once. A stalled reader holds about 3 times
        as many."""
        if self._registry.request_bulk_slot(self, self.client):
            return BULK_WRITE_BYTES
        self.get_account().charge(SMALL_WRITE_SECONDS)
        return TLS_RECORD_BYTES

    def set_parser_paused(self, is_paused: bool) -> None:
        self._is_parser_paused = is_paused
        self._update_reading()

    def discard_input(self) -> None:
        self.expires_at = min(self.expires_at, time.monotonic() + LINGER_TIMEOUT_SECONDS)
        self._head = b""
        self._resume_input(State.DISCARD)

    def connection_made(self, transport: Any) -> None:
        transport.set_write_buffer_limits(high=2 * TLS_RECORD_BYTES)
        self._transport, self._tls = transport, TlsTransport(transport, self._tls_context, self)
        self._http_protocol.connection_made(self._tls)

    def connection_lost(self, error: Exception | None) -> None:
        self._unregister()
        self._http_protocol.connection_lost(error)
        # The reference cycle would keep the TLS state until the next full collection.
        self._transport, self._tls, self._held_input = None, None, b""

    def pause_writing(self) -> None:
        self._http_protocol.pause_writing()

    def resume_writing(self) -> None:
        self._http_protocol.resume_writing()

    def get_buffer(self, size_hint: int) -> memoryview:
        if self._state in (State.HEAD, State.HOLD):
            return _read_buffer[:SMALL_READ_BYTES]
        return _read_buffer[: self._chunked_read_size] if self._is_reading_chunks else _read_buffer

    def buffer_updated(self, byte_count: int) -> None:
        started_at, state = time.thread_time(), self._state
        if self._tls is not None and state is not State.DISCARD:
            self._process_input(self._tls.decrypt_input(_read_buffer[:byte_count]))
        if self.request_count == 0 and state is not State.DISCARD:
            self._charge_handshake(time.thread_time() - started_at)
        elif self._state is not State.HOLD or state is State.BODY:
            # Otherwise the client may not be known yet. `_resume_input` charges the held bytes.
            is_head = state is State.HEAD
            account = self._charge_read(byte_count, started_at, 0 if is_head else READ_SECONDS)
            if not is_head and account.has_deficit and self._replenishment is None:
                self._replenishment = spawn_task(self._replenish_account(account))
            if state is State.BODY and byte_count > MAX_HEAD_BYTES:
                self._registry.require_bulk_slot(self, self.client)
        self._update_reading()

    @property
    def _is_reading_chunks(self) -> bool:
        return self._state is State.BODY and self._remaining_body_bytes == math.inf

    def _charge_handshake(self, cpu_seconds: float) -> None:
        self._registry.handshake_time.charge(cpu_seconds)
        self._handshake_seconds += cpu_seconds

    def _charge_read(self, byte_count: int, started_at: float, fixed_seconds: float) -> CpuAccount:
        # The cap keeps a garbage collection during this read from overdrawing the account.
        cpu_seconds = min(time.thread_time() - started_at, ALLOWANCE_SECONDS / 2)
        credit_seconds = byte_count * self._byte_credit_seconds
        if self._is_reading_chunks:
            has_large_chunks = cpu_seconds < credit_seconds + READ_SECONDS
            self._chunked_read_size = CHUNKED_READ_BYTES if has_large_chunks else SMALL_READ_BYTES
            cpu_seconds *= 1 if has_large_chunks else CHUNK_COST_FACTOR
        account = self.get_account()
        account.charge(cpu_seconds + fixed_seconds - credit_seconds)
        return account

    async def _create_transport(self) -> None:
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: self, self._socket)
        except OSError:
            self._unregister()

    def _unregister(self) -> None:
        self._registry.remove_connection(self)
        if self._replenishment is not None:
            self._replenishment.cancel()

    async def _replenish_account(self, account: CpuAccount) -> None:
        await account.acquire(READ_SECONDS)
        self._replenishment = None
        self._update_reading()

    def _update_reading(self) -> None:
        if self._transport is None or self._transport.is_closing():
            return
        is_parser_paused = self._is_parser_paused and self._state is not State.DISCARD
        if is_parser_paused or self._held_input or self._replenishment is not None:
            self._transport.pause_reading()
        else:
            self._transport.resume_reading()

    def _resume_input(self, state: State) -> None:
        if self._state is not State.DISCARD:
            self._state = state
        data, self._held_input = self._held_input, b""
        if data and self._transport is not None and not self._transport.is_closing():
            started_at = time.thread_time()
            self._process_input(data)
            self._charge_read(len(data), started_at, 0)
        self._update_reading()

    def _process_input(self, data: bytes) -> None:
        while data and self._state is not State.DISCARD:
            if self._state is State.HEAD:
                data = self._process_head(data)
            elif self._state is State.BODY:
                data = self._process_body(data)
            else:
                self._held_input += data
                return

    def _process_head(self, data: bytes) -> bytes:
        """Return the bytes after the head."""
        start, self._head = len(self._head), self._head + data
        self._head_read_count += 1
        head, terminator, remainder = self._head.partition(HEAD_TERMINATOR)
        if len(head) > MAX_HEAD_BYTES or self._head_read_count > MAX_HEAD_READ_COUNT:
            assert self._tls is not None
            self._tls.write(self._oversized_head_response)
            self.discard_input()
            return b""
        if terminator:
            self._head, self._head_read_count, self._state = b"", 0, State.HOLD
        self._http_protocol.data_received((head + terminator)[start:])
        return remainder

    def _process_body(self, data: bytes) -> bytes:
        """Return the bytes after the body."""
        byte_count = int(min(len(data), self._remaining_body_bytes))
        self._remaining_body_bytes -= byte_count
        if not self._remaining_body_bytes:
            self._state = State.HEAD if self.is_idle else State.HOLD
        self._http_protocol.data_received(data[:byte_count])
        return data[byte_count:]
