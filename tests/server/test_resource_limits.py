"""What a sender that trickles, a reader that stops and a failing peer handler can cost."""

import asyncio
import io
import socket
import ssl
import time
import tracemalloc
from urllib.parse import urlsplit

import numpy as np
import pytest
import urllib3

from petrel.placement.geometry import Geometry
from petrel.protocol.errors import ApiError
from petrel.rpc.connection import Connection
from petrel.rpc.handshake import create_client_context, create_server_context
from petrel.server.upload.body_reader import BodyReader
from petrel.simulation.local_cluster import LocalCluster
from tests.metadata.member_cluster import create_peer_certificates


def test_body_in_single_bytes_needs_no_more_memory_than_its_size():
    buffer = io.BytesIO()
    np.save(buffer, np.random.default_rng(0).random((10_000, 5)).astype(np.float16))
    body = buffer.getvalue()
    geometry = Geometry(10_000, 5, 10_000, 1)
    whole, trickled = (BodyReader(geometry, "application/octet-stream", None) for _ in range(2))
    whole.add_chunk(body)
    tracemalloc.start()
    for offset in range(len(body)):
        trickled.add_chunk(body[offset : offset + 1])
    size, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert size < 2 * len(body)
    assert np.array_equal(trickled.read_shard(), whole.read_shard())


async def test_unexpected_error_in_a_peer_handler_is_answered(tmp_path):
    async def dispatch(*arguments):
        raise KeyError("unknown method")

    loop = asyncio.get_running_loop()
    certificates = create_peer_certificates(tmp_path)
    server = await loop.create_server(
        lambda: Connection(dispatch), "127.0.0.1", 0, ssl=create_server_context(certificates)
    )
    _, connection = await loop.create_connection(
        lambda: Connection(dispatch),
        *server.sockets[0].getsockname(),
        ssl=create_client_context(certificates),
        server_hostname="localhost",
    )
    with pytest.raises(ApiError, match="failed unexpectedly"):
        await connection.send_request(99, b"request", ())
    connection.close()
    server.close()


def test_reader_that_stops_loses_its_request_slot(tmp_path):
    settings = {"limits.idle_timeout_seconds": 1, "limits.concurrent_requests": 1}
    with LocalCluster(
        tmp_path, 1, image_count=1_500_000, finding_count=1, settings=settings
    ) as cluster:
        [credentials] = cluster.add_sites(["reader"])
        url = urlsplit(credentials.endpoints[0])
        context = ssl.create_default_context(cadata=credentials.ca_certificate)
        authorization = f"Bearer {credentials.token}"
        connection = socket.create_connection((url.hostname, url.port))
        with context.wrap_socket(connection, server_hostname=url.hostname) as reader:
            reader.sendall(
                b"GET /v1/proxy-set/image-ids HTTP/1.1\r\nHost: node\r\n"
                + f"Authorization: {authorization}\r\n\r\n".encode()
            )
            assert reader.recv(12) == b"HTTP/1.1 200"
            pool = urllib3.PoolManager(ssl_context=context, retries=False)
            deadline = time.monotonic() + 120
            headers = {"Authorization": authorization}
            while pool.request("GET", f"{url.geturl()}/v1/site", headers=headers).status != 200:
                assert time.monotonic() < deadline
                time.sleep(0.1)
