"""What a sender that trickles, a reader that stops and a failing peer handler can cost."""

import io
import socket
import ssl
import time
import tracemalloc
from urllib.parse import urlsplit

import numpy as np
import urllib3

from petrel.placement.geometry import Geometry
from petrel.server.upload.body_reader import BodyReader
from petrel.simulation.local_cluster import LocalCluster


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
