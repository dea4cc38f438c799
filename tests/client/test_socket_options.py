"""The options of the SDK's sockets."""

import socket
import sys

import pytest

from petrel.client.network.endpoint import SOCKET_OPTIONS


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enlarges the buffer")
def test_receive_buffer_grows_and_one_byte_still_ends_a_read():
    with socket.socket() as client:
        default_size = client.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        for option in SOCKET_OPTIONS:
            client.setsockopt(*option)
        assert client.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) > default_size
        assert client.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1
