"""The kernel's measurements of a TCP connection, on Linux."""

import math
import socket
import struct
import sys
from typing import NamedTuple

TCP_INFO = struct.Struct("=2xB49xII8xI48xQ20xI24xQ")
"""Of `struct tcp_info`: retransmits, last_data_recv, last_ack_recv, rtt, bytes_acked, min_rtt and
rwnd_limited."""


class TcpInfo(NamedTuple):
    retransmission_count: int = 0
    """Consecutive retransmission timeouts."""
    round_trip_seconds: float = 0
    """A moving average, to which a busy process at either end adds only a delayed ACK."""
    acknowledged_byte_count: int = 0
    data_age_seconds: float = math.inf
    """Since the last data arrived, which only a running process sends."""
    ack_age_seconds: float = math.inf
    """Since the last ACK arrived, which the kernel also sends for a paused process."""
    min_round_trip_seconds: float = 0
    receiver_limited_seconds: float = 0
    """The total time for which data has waited for the peer's receive window."""


def read_tcp_info(connection: socket.socket) -> TcpInfo:
    """Return the defaults on other systems. Raises OSError."""
    data = b""
    if sys.platform == "linux":
        data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    if not data:
        return TcpInfo()
    fields = TCP_INFO.unpack(data.ljust(TCP_INFO.size, b"\0"))
    timeout_count, data_ms, ack_ms, microseconds, byte_count, *durations = fields
    ages = data_ms / 1e3, ack_ms / 1e3
    min_seconds, limited_seconds = (each / 1e6 for each in durations)
    return TcpInfo(
        timeout_count, microseconds / 1e6, byte_count, *ages, min_seconds, limited_seconds
    )
