"""TLS between a socket's transport and the HTTP parser, with no buffer of its own.

The event loop's TLS transport allocates 256 KiB for each connection, reads that much whatever its
protocol asks for, and keeps about 1 MiB after bulk data. Here the caller chooses each read's size,
and a connection that waits costs little more than its OpenSSL state.
"""

import asyncio
import ssl
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from petrel.rpc.reloading_context import ReloadingContext

TLS_RECORD_BYTES = 2**14
# A MemoryBIO keeps the largest size that it has ever had.
MAX_BIO_BYTES = 4 * TLS_RECORD_BYTES

Bytes = bytes | bytearray | memoryview


@dataclass(frozen=True)
class TlsIdentity:
    """The public port's certificate chain and key. An empty `group` permits every key exchange."""

    certificate_path: Path
    key_path: Path
    group: str

    def create_context(self) -> ReloadingContext:
        """Raises OSError for the files, and ValueError for the group."""
        return ReloadingContext(self._load_context, self.certificate_path, self.key_path)

    def _load_context(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        # The SDK resumes no session, and the tickets would lengthen every handshake.
        context.num_tickets = 0
        context.load_cert_chain(self.certificate_path, self.key_path, password="")
        if self.group:
            context.set_ecdh_curve(self.group)
        return context


class TlsOwner(Protocol):
    def set_parser_paused(self, is_paused: bool) -> None: ...

    def discard_input(self) -> None: ...


class TlsTransport(asyncio.Transport):
    """`owner` is the protocol of `socket_transport`, and passes its input to `decrypt_input`."""

    def __init__(
        self, socket_transport: asyncio.Transport, context: ssl.SSLContext, owner: TlsOwner
    ) -> None:
        super().__init__()
        self.owner = owner
        self._socket_transport = socket_transport
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._is_closing = False

    def decrypt_input(self, ciphertext: memoryview) -> bytes:
        """Continue the handshake, and return the content of the records that are now complete.

        Closes the socket after the client's close_notify or a violation of TLS.
        """
        records = []
        try:
            for part in _split_bytes(ciphertext):
                self._incoming.write(part)
                with suppress(ssl.SSLWantReadError):
                    while self._incoming.pending:
                        if not (record := self._tls.read(TLS_RECORD_BYTES)):
                            raise ssl.SSLZeroReturnError
                        records.append(record)
        except ssl.SSLError:
            self.close()
            self._socket_transport.close()
        if self._outgoing.pending and not self.is_closing():
            self._socket_transport.write(self._outgoing.read())
        return b"".join(records)

    def write(self, data: Bytes) -> None:
        if self.is_closing():
            return
        records = []
        for part in _split_bytes(memoryview(data).cast("B")):
            self._tls.write(part)
            records.append(self._outgoing.read())
        self._socket_transport.writelines(records)

    def writelines(self, list_of_data: Iterable[Bytes]) -> None:
        self.write(b"".join(list_of_data))

    def close(self) -> None:
        """End the output. The socket stays open, since a reset would destroy an unread response."""
        if self.is_closing():
            return
        self._is_closing = True
        with suppress(ssl.SSLError):
            self._tls.unwrap()
        self._socket_transport.write(self._outgoing.read())
        self._socket_transport.write_eof()
        self.owner.discard_input()

    def abort(self) -> None:
        self._socket_transport.abort()

    def is_closing(self) -> bool:
        return self._is_closing or self._socket_transport.is_closing()

    def pause_reading(self) -> None:
        self.owner.set_parser_paused(True)

    def resume_reading(self) -> None:
        self.owner.set_parser_paused(False)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "sslcontext":
            return self._tls.context
        return self._socket_transport.get_extra_info(name, default)


def _split_bytes(data: memoryview) -> Iterator[memoryview]:
    return (data[start : start + MAX_BIO_BYTES] for start in range(0, len(data), MAX_BIO_BYTES))
