"""A peer connection's mutual TLS handshake, and the encryption of the frames that follow it.

Through TLS, the client sends one byte that names the connection's kind, and the server answers with
one fresh key per direction. Both sides then leave TLS, whose 16 KiB records would each cost several
calls and GIL releases, and encrypt whole frames with AES-GCM (journal/burst.md). Unlike a TLS
session, the two keys can move to another process.

Invariant: the client sends no frame until it has the keys, and the server none until it has a
request, so no read of the handshake can consume a frame.
"""

import asyncio
import itertools
import secrets
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from petrel.rpc import handshake
from petrel.rpc.methods import ConnectionKind

KEY_SIZE = 32
NONCE_SIZE = 12
TAG_SIZE = 16
KEY_RENEWAL_BYTES = 2**30
"""RFC 8446, section 5.5, allows one AES-GCM key about 2**38.5 bytes."""
HANDSHAKE_READ_BYTES = 2**14

Result = TypeVar("Result")


class RecordCipher:
    """One direction of one connection.

    The nonce counts the records, so a replayed, dropped or reordered one raises InvalidTag. Both
    ends count the same bytes, so they derive the next key at the same record, without a message.
    """

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._aead = AESGCM(key)
        self._key_usage_bytes = 0
        self._nonces = (index.to_bytes(NONCE_SIZE) for index in itertools.count())

    def encrypt_record(self, plaintext: bytes) -> memoryview:
        record = allocate_buffer(len(plaintext) + TAG_SIZE)
        self._aead.encrypt_into(next(self._nonces), plaintext, None, record)
        self._renew_key_if_due(len(record))
        return record

    def decrypt_record(self, record: memoryview) -> memoryview:
        plaintext = allocate_buffer(len(record) - TAG_SIZE)
        self._aead.decrypt_into(next(self._nonces), record, None, plaintext)
        self._renew_key_if_due(len(record))
        return plaintext

    def _renew_key_if_due(self, record_size: int) -> None:
        self._key_usage_bytes += record_size
        if self._key_usage_bytes >= KEY_RENEWAL_BYTES:
            self._key = HKDFExpand(SHA256(), KEY_SIZE, b"petrel peer key").derive(self._key)
            self._aead, self._key_usage_bytes = AESGCM(self._key), 0


@dataclass(frozen=True, repr=False)
class Channel:
    """The result of a handshake. Only one Connection may use the keys, or nonces would repeat."""

    kind: ConnectionKind
    sending_key: bytes
    receiving_key: bytes


class VersionMismatchError(ConnectionError):
    def __init__(self, protocol_version: int) -> None:
        super().__init__(
            f"the peer has protocol version {protocol_version}; expected "
            f"{handshake.PROTOCOL_VERSION}"
        )
        self.protocol_version = protocol_version


async def accept_channel(peer_socket: socket.socket, context: ssl.SSLContext) -> Channel:
    """`peer_socket` must be non-blocking. Raises OSError."""
    session = _TlsSession(peer_socket, context, None)
    await session.complete_handshake()
    kind = await session.run_operation(partial(session.tls.read, 1))
    if kind not in set(ConnectionKind):
        raise ConnectionError(f"the peer asked for the unknown connection kind {kind!r}")
    client_key, server_key = secrets.token_bytes(KEY_SIZE), secrets.token_bytes(KEY_SIZE)
    await session.run_operation(partial(session.tls.write, client_key + server_key))
    return Channel(ConnectionKind(kind), server_key, client_key)


async def open_channel(
    peer_socket: socket.socket, context: ssl.SSLContext, host: str, kind: ConnectionKind
) -> Channel:
    """`peer_socket` must be non-blocking. Raises OSError."""
    session = _TlsSession(peer_socket, context, host)
    await session.complete_handshake()
    await session.run_operation(partial(session.tls.write, kind.value))
    keys = await session.run_operation(partial(session.tls.read, 2 * KEY_SIZE))
    if len(keys) != 2 * KEY_SIZE:
        raise ConnectionError(f"{host} sent {len(keys)} bytes of keys; expected {2 * KEY_SIZE}")
    return Channel(kind, keys[:KEY_SIZE], keys[KEY_SIZE:])


def allocate_buffer(size: int) -> memoryview:
    """Unlike a bytearray, it is not zeroed."""
    return np.empty(size, np.uint8).data


class _TlsSession:
    """`server_host` is None on the server."""

    def __init__(
        self, peer_socket: socket.socket, context: ssl.SSLContext, server_host: str | None
    ) -> None:
        peer_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = peer_socket
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(
            self._incoming, self._outgoing, server_host is None, server_host
        )

    async def complete_handshake(self) -> None:
        await self.run_operation(self.tls.do_handshake)
        version = handshake.parse_protocol_name(self.tls.selected_alpn_protocol())
        if version != handshake.PROTOCOL_VERSION:
            raise VersionMismatchError(version)

    async def run_operation(self, operation: Callable[[], Result]) -> Result:
        loop = asyncio.get_running_loop()
        while True:
            try:
                with suppress(ssl.SSLWantReadError):
                    return operation()
            finally:  # The output after an error is its alert.
                await loop.sock_sendall(self._socket, self._outgoing.read())
            if not (data := await loop.sock_recv(self._socket, HANDSHAKE_READ_BYTES)):
                raise ConnectionResetError("the peer closed the connection in the handshake")
            self._incoming.write(data)
