"""A site's link, emulated in its TLS sockets. Import this only after gevent has patched `ssl`."""

import math
import socket
import ssl
import time
from contextlib import suppress

MIN_SLEEP_SECONDS = 0.02
"""A link runs ahead or behind by at most this, which saves a timer for every TLS record."""
WINDOW_SECONDS = 0.2
"""The receive window holds this much of the link's traffic, so that a node sees a slow reader."""


class Link:
    """One direction of a site's link, which its connections share."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._free_at = 0.0

    def wait_for_transfer(self, byte_count: int) -> None:
        now = time.monotonic()
        start_time = max(self._free_at, now - MIN_SLEEP_SECONDS)
        self._free_at = start_time + byte_count / self._bytes_per_second
        if self._free_at - now > MIN_SLEEP_SECONDS:
            time.sleep(self._free_at - now)


def create_socket_class(bytes_per_second: float, round_trip_seconds: float) -> type[ssl.SSLSocket]:
    """Pace a site's sockets. The round trip delays handshakes and answers, but not TCP's window."""
    uplink, downlink = Link(bytes_per_second), Link(bytes_per_second)

    class PacedSocket(ssl.SSLSocket):
        is_awaiting_answer = False

        def do_handshake(self):
            if bytes_per_second < math.inf:
                window_bytes = int(bytes_per_second * WINDOW_SECONDS)
                self.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window_bytes)
            if round_trip_seconds:
                time.sleep(2 * round_trip_seconds)
            super().do_handshake()

        def sendall(self, data, flags=0):
            uplink.wait_for_transfer(len(data))
            super().sendall(data, flags)
            self.is_awaiting_answer = round_trip_seconds > 0

        def recv_into(self, buffer, nbytes=None, flags=0):
            byte_count = record_size = super().recv_into(buffer, nbytes, flags)
            # A call returns one record of 16 KiB, and each return passes through all of urllib3.
            limit = min(nbytes or len(buffer), bytes_per_second * WINDOW_SECONDS / 2)
            with suppress(ssl.SSLError):  # The next call waits, or raises the error.
                while record_size and byte_count < limit:
                    rest = memoryview(buffer)[byte_count:nbytes]
                    record_size = self._sslobj.read(len(rest), rest)
                    byte_count += record_size
            if self.is_awaiting_answer:
                self.is_awaiting_answer = False
                time.sleep(round_trip_seconds)
            downlink.wait_for_transfer(byte_count)
            return byte_count

    return PacedSocket
