"""Equal shares of a saturated link for concurrent downloads.

TCP lets a fast reader keep megabytes in the link's queue. That lengthens every round trip, causes
losses, and leaves the slow readers, which end last, less than their own links carry. So each
download may have only QUEUED_BYTES in flight beyond what its path holds. Equal parts of the queue
give equal rates. No download waits for another, and one whose path has no queue has no limit.
"""

import socket
import time
from contextlib import suppress

from petrel.protocol.tcp_info import TcpInfo, read_tcp_info

QUEUED_BYTES = 2**17
"""Two segments of the largest size. A single one would wait for a delayed ACK."""
PATH_BYTES_FACTOR = 1.25
"""The kernel refills a send buffer only once a third of it is free."""
QUEUE_FACTOR = 1.25
MEASUREMENT_ERROR_SECONDS = 0.001
"""A path has no queue if its round trip, plus this, is under QUEUE_FACTOR times the shortest."""
MAX_BUFFER_BYTES = 2 * 212_992
"""What the common `net.core.wmem_max` permits. Only the kernel's own tuning goes beyond it."""
SO_BUF_LOCK = 72
"""The number in <asm-generic/socket.h>, since Linux 5.14."""


class SendWindow:
    """Limits a connection's unacknowledged bytes through the size of its send buffer.

    The socket may be closed at any time.
    """

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._info = TcpInfo()
        self._previous_sample: tuple[float, int] | None = None
        """The time and the acknowledged bytes of the last update, while there is a limit."""

    def count_acknowledged_bytes(self) -> int:
        with suppress(OSError):
            self._info = read_tcp_info(self._connection)
        return self._info.acknowledged_byte_count

    def get_receiver_limited_seconds(self) -> float:
        """Return the total as of the last `count_acknowledged_bytes`."""
        return self._info.receiver_limited_seconds

    def update_limit(self) -> None:
        """A kernel that cannot remove the limit again gets none."""
        size = QUEUED_BYTES + round(PATH_BYTES_FACTOR * self._measure_path_bytes())
        max_seconds = QUEUE_FACTOR * self._info.min_round_trip_seconds - MEASUREMENT_ERROR_SECONDS
        has_queue = not 0 < self._info.round_trip_seconds < max_seconds
        with suppress(OSError):
            self._connection.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, 0)
            if has_queue and size <= MAX_BUFFER_BYTES:
                # The kernel doubles the value.
                self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size // 2)

    def remove_limit(self) -> None:
        if self._previous_sample is not None:
            self._previous_sample = None
            with suppress(OSError):
                self._connection.setsockopt(socket.SOL_SOCKET, SO_BUF_LOCK, 0)

    def _measure_path_bytes(self) -> float:
        """Return the rate since the previous call, times the round trip without queues."""
        now, byte_count = time.monotonic(), self.count_acknowledged_bytes()
        previous_time, previous_count = self._previous_sample or (now, byte_count)
        self._previous_sample = now, byte_count
        round_trip_count = (now - previous_time) / max(self._info.min_round_trip_seconds, 1e-6)
        return (byte_count - previous_count) / max(1, round_trip_count)
