"""Opening a TCP connection to a name of which some addresses may be silent."""

import ipaddress
import socket
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from functools import partial
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.exceptions import NewConnectionError
from urllib3.util.connection import allowed_gai_family, create_connection

from petrel.client.network.background import run_in_background

NEXT_ADDRESS_SECONDS = 0.25
"""The delay that RFC 8305 recommends between the attempts on two addresses."""
LOOKUP_TIMEOUT_SECONDS = 20.0
"""A resolver commonly asks its next name server only after 5 s."""


def connect_to_host(
    host: str, port: int, timeout_seconds: float, options: list[Any] | None = None
) -> socket.socket:
    """Return the first connection that any address accepts. Raises OSError or UnicodeError."""
    connect = partial(create_connection, timeout=timeout_seconds, socket_options=options)
    addresses = resolve_host(host, port)
    if len(addresses) == 1:
        return connect((addresses[0], port))
    return _race_attempts([partial(connect, (address, port)) for address in addresses])


def resolve_host(host: str, port: int) -> list[str]:
    """Return the addresses in order of preference. Raises OSError or UnicodeError."""
    with suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    look_up = partial(socket.getaddrinfo, host, port, allowed_gai_family(), socket.SOCK_STREAM)
    if not wait([lookup := run_in_background(look_up)], LOOKUP_TIMEOUT_SECONDS).done:
        raise TimeoutError(f"the name lookup of {host} timed out")
    return [str(address[0]) for *_, address in lookup.result()]


def _race_attempts(waiting: list[Callable[[], socket.socket]]) -> socket.socket:
    pending: set[Future[socket.socket]] = set()
    try:
        while True:
            if waiting:
                pending.add(run_in_background(waiting.pop(0)))
            timeout_seconds = NEXT_ADDRESS_SECONDS if waiting else None
            for attempt in wait(pending, timeout_seconds, FIRST_COMPLETED).done:
                pending.remove(attempt)
                if attempt.exception() is None or not (pending or waiting):
                    return attempt.result()
    finally:
        for attempt in pending:
            attempt.add_done_callback(_close_connection)


def _close_connection(attempt: Future[socket.socket]) -> None:
    if attempt.exception() is None:
        attempt.result().close()


class _HttpConnection(HTTPConnection):
    """urllib3 tries the addresses in turn, each for the timeout that also covers sending."""

    def _new_conn(self) -> socket.socket:
        timeout_seconds = urllib3.Timeout.resolve_default_timeout(self.timeout) or 0
        try:
            host = self._dns_host.strip("[]")
            return connect_to_host(host, self.port, timeout_seconds, self.socket_options)
        except (OSError, UnicodeError) as error:
            raise NewConnectionError(self, str(error)) from error


class _HttpsConnection(_HttpConnection, HTTPSConnection):
    pass


class _HttpPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _HttpConnection


class _HttpsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _HttpsConnection


POOL_CLASSES = {"http": _HttpPool, "https": _HttpsPool}
