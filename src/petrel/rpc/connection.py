"""Multiplexed request and reply frames on one channel.

A frame is two encrypted records: FRAME_HEADER, and then a MessagePack message with a binary
payload. docs/architecture.md explains why this is not HTTP.
"""

import asyncio
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import cast

import msgspec
from cryptography.exceptions import InvalidTag

from petrel.protocol.errors import ApiError, ErrorRecord, UnavailableError
from petrel.protocol.tcp_info import TcpInfo, read_tcp_info
from petrel.rpc.channel import TAG_SIZE, Channel, RecordCipher, allocate_buffer
from petrel.rpc.tasks import spawn_task

FRAME_HEADER = struct.Struct("<BQII")
"""Frame type, request ID, message size, payload size. Types above ERROR are method IDs."""
REPLY = 0
ERROR = 1
UNEXPECTED_ERROR = msgspec.msgpack.encode(
    ErrorRecord.from_error(UnavailableError("a peer failed unexpectedly; see its log"))
)
KEEPALIVE_IDLE_SECONDS = 30
KEEPALIVE_INTERVAL_SECONDS = 2
NO_LINGER = struct.pack("ii", 1, 0)

Payload = Sequence[bytes | memoryview]
Dispatcher = Callable[[int, memoryview, memoryview], Awaitable[tuple[bytes, Payload]]]


class Connection(asyncio.BufferedProtocol):
    """Senders bound the bytes that they have in flight; the connection itself does not."""

    def __init__(self, channel: Channel, dispatch: Dispatcher) -> None:
        self.received_at = 0.0
        self.request_count = 0
        self.sent_byte_count = 0
        """On the side that sends requests, `acknowledged_byte_count` converges to it."""
        self.report_loss: Callable[[], None] = lambda: None
        self._sending_cipher = RecordCipher(channel.sending_key)
        self._receiving_cipher = RecordCipher(channel.receiving_key)
        self._dispatch = dispatch
        self._peer_address: tuple[str, int] | None = None
        self._transport: asyncio.Transport | None = None
        self._replies: dict[int, asyncio.Future[tuple[memoryview, memoryview]]] = {}
        self._has_ack_timeout = False
        self._header: tuple[int, int, int, int] | None = None
        self._buffer = self._header_buffer = allocate_buffer(FRAME_HEADER.size + TAG_SIZE)
        self._received_size = 0

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    @property
    def has_pending_requests(self) -> bool:
        return bool(self._replies)

    def read_tcp_info(self) -> TcpInfo:
        if self._transport is None or self._transport.is_closing():
            return TcpInfo()
        return read_tcp_info(self._transport.get_extra_info("socket"))

    def set_ack_timeout(self, timeout_seconds: float) -> None:
        """Have the kernel close the connection if the peer's acknowledges nothing for that long.

        While a request awaits its reply, keep-alive probes supply segments to acknowledge.
        """
        self._has_ack_timeout = True
        self._set_tcp_option(socket.TCP_USER_TIMEOUT, round(timeout_seconds * 1000))
        self._set_tcp_option(socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)

    def _set_tcp_option(self, option: int, value: int) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, option, value)

    async def send_request(
        self, method_id: int, message: bytes, payload: Payload
    ) -> tuple[memoryview, memoryview]:
        """Return the reply's message and payload; raise the peer's ApiError or UnavailableError."""
        if self._transport is None:
            raise UnavailableError(f"peer {self._peer_address} is disconnected")
        request_id = self.request_count = self.request_count + 1
        if self._has_ack_timeout and not self._replies:
            self._set_tcp_option(socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS)
        reply = self._replies[request_id] = asyncio.Future()
        try:
            self._send_frame(method_id, request_id, message, payload)
            return await reply
        finally:
            del self._replies[request_id]
            if self._has_ack_timeout and not self._replies:
                self._set_tcp_option(socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)

    def close(self) -> None:
        """Reset the connection, so that both kernels discard what they have yet to send."""
        if self._transport is not None:
            with suppress(OSError):
                peer_socket = self._transport.get_extra_info("socket")
                peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, NO_LINGER)
            self._transport.abort()
        self.connection_lost(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._peer_address = transport.get_extra_info("peername")
        self._transport = cast(asyncio.Transport, transport)
        self.sent_byte_count = self.read_tcp_info().acknowledged_byte_count  # The handshake.
        # The accepting side sends no requests, so only keep-alive reveals a vanished peer.
        peer_socket = transport.get_extra_info("socket")
        peer_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self.report_loss()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(UnavailableError(f"peer {self._peer_address} is disconnected"))

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._received_size :]

    def buffer_updated(self, nbytes: int) -> None:
        self.received_at = time.monotonic()
        self._received_size += nbytes
        if self._received_size < len(self._buffer):
            return
        self._received_size = 0
        try:
            record = self._receiving_cipher.decrypt_record(self._buffer)
        except InvalidTag:
            self.close()
            return
        if self._header is None:
            self._header = FRAME_HEADER.unpack(record)
            self._buffer = allocate_buffer(self._header[2] + self._header[3] + TAG_SIZE)
            return
        frame_type, request_id, message_size, _ = self._header
        message, payload = record[:message_size], record[message_size:]
        self._header, self._buffer = None, self._header_buffer
        if frame_type > ERROR and self.is_open:
            spawn_task(self._answer_request(frame_type, request_id, message, payload))
        elif (reply := self._replies.get(request_id)) and not reply.done():
            if frame_type == REPLY:
                reply.set_result((message, payload))
            else:
                record = msgspec.msgpack.decode(message, type=ErrorRecord)
                reply.set_exception(record.create_error())

    async def _answer_request(
        self, method_id: int, request_id: int, message: memoryview, payload: memoryview
    ) -> None:
        # Any other error still gets a reply, or the caller would wait for its whole timeout.
        frame_type = ERROR
        reply: tuple[bytes, Payload] = UNEXPECTED_ERROR, ()
        try:
            reply = await self._dispatch(method_id, message, payload)
            frame_type = REPLY
        except ApiError as error:
            reply = msgspec.msgpack.encode(ErrorRecord.from_error(error)), ()
        finally:
            self._send_frame(frame_type, request_id, *reply)

    def _send_frame(
        self, frame_type: int, request_id: int, message: bytes, payload: Payload
    ) -> None:
        if self._transport is not None and not self._transport.is_closing():
            body = b"".join([message, *payload])
            header = FRAME_HEADER.pack(
                frame_type, request_id, len(message), len(body) - len(message)
            )
            encrypt_record = self._sending_cipher.encrypt_record
            self._transport.writelines([encrypt_record(header), encrypt_record(body)])
            self.sent_byte_count += len(header) + len(body) + 2 * TAG_SIZE


async def start_connection(
    peer_socket: socket.socket, channel: Channel, dispatch: Dispatcher
) -> Connection:
    """Take over a socket whose handshake has resulted in `channel`. Raises OSError."""
    _, connection = await asyncio.get_running_loop().create_connection(
        lambda: Connection(channel, dispatch), sock=peer_socket
    )
    return connection
