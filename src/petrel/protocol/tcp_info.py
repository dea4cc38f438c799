"""The kernel's measurements of a TCP connection, on Linux."""

import socket
import struct
import sys
from typing import NamedTuple

TCP_INFO = struct.Struct("=2xB65xI")
"""`tcpi_retransmits` and `tcpi_rtt` of `struct tcp_info`."""


class TcpInfo(NamedTuple):
    retransmission_count: int = 0
    """Consecutive retransmission timeouts."""
    round_trip_seconds: float = 0
    """A moving average, to which a busy process at either end adds only a delayed ACK."""


def read_tcp_info(connection: socket.socket) -> TcpInfo:
    """Return zeros on other systems. Raises OSError."""
    data = b""
    if sys.platform == "linux":
        data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    retransmission_count, microseconds = TCP_INFO.unpack(data.ljust(TCP_INFO.size, b"\0"))
    return TcpInfo(retransmission_count, microseconds / 1e6)
