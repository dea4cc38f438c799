"""DNS lookups of peers, of which none can delay another host's or the process's exit.

A lookup cannot be cancelled, and libuv runs only two at a time, for every connection of the event
loop. So each host has at most one pending lookup, in a thread of its own.
"""

import asyncio
import socket
from concurrent.futures import Future
from functools import partial

from aiohappyeyeballs import AddrInfoType

from petrel.rpc.tasks import spawn_thread

_lookups: dict[tuple[str, int], Future[list[AddrInfoType]]] = {}
_known_addresses: dict[tuple[str, int], list[AddrInfoType]] = {}


async def resolve_host(host: str, port: int) -> list[AddrInfoType]:
    """Start a lookup, and wait for it only if none has succeeded yet. Raises OSError.

    A changed address therefore applies from the second attempt on. TLS authenticates the peer, so
    an outdated one only fails the first.
    """
    lookup = _lookups.get((host, port))
    if lookup is None or lookup.done():
        lookup = _lookups[host, port] = spawn_thread(partial(_run_lookup, host, port))
    return _known_addresses.get((host, port)) or await asyncio.wrap_future(lookup)


def _run_lookup(host: str, port: int) -> list[AddrInfoType]:
    try:
        _known_addresses[host, port] = list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    except UnicodeError as error:
        raise OSError(f"host {host!r} is not a valid DNS name") from error
    return _known_addresses[host, port]
