"""The misbehaving clients of overload.py. Two processes load each node of its local cluster."""

import asyncio
import base64
import random
import resource
import secrets
import socket
import ssl
from collections import Counter
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from multiprocessing.connection import Connection

import uvloop

from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE
from petrel.provisioning.node_addresses import LOOPBACK_HOST

CHUNKED_CONNECTION_COUNT = 48
HEADER_CONNECTION_COUNT = 500
SILENT_TLS_CONNECTION_COUNT = 100
UNREAD_DOWNLOADS_PER_SITE = 16
RECONNECT_DELAY_SECONDS = 0.01
ONE_BYTE_CHUNKS = b"1\r\n\0\r\n" * 40_000
UNFINISHED_HEAD = b"GET /healthz HTTP/1.1\r\n" + b"".join(
    b"X-%d: %s\r\n" % (index, b"x" * 8000) for index in range(125)
)
NPY_HEADER = b"{'descr': (), 'fortran_order': False, 'shape': (1, 1)}".ljust(117) + b"\n"
INVALID_NPY_BODY = b"\x93NUMPY\1\0" + len(NPY_HEADER).to_bytes(2, "little") + NPY_HEADER
LABELS_PATH = "/v1/teachers/1/labels.npy"
WRONG_DIGEST = f"sha-256=:{base64.b64encode(bytes(32)).decode()}:"


@dataclass(frozen=True)
class TrafficPlan:
    port: int
    ca_certificate: str
    tokens: list[str]
    proxy_set_id: str
    round_number: int
    image_count: int
    finding_count: int
    idle_connection_count: int
    """If it is positive, the process holds that many idle sockets and does nothing else."""


class Traffic:
    """Each behaviour uses one connection, and starts again when the node closes it."""

    def __init__(self, plan: TrafficPlan) -> None:
        self.status_counts = Counter()
        self._plan = plan
        self._tls_context = ssl.create_default_context(cadata=plan.ca_certificate)
        self._upload_line = f"PUT /v1/rounds/{plan.round_number}/upload"
        flags = b"\1".ljust(plan.finding_count, b"\0")
        self._one_finding_body = CODES_MAGIC + flags + bytes(plan.image_count)
        noise = random.Random(0).randbytes(plan.image_count * plan.finding_count)
        self._noise_body = CODES_MAGIC + b"\1" * plan.finding_count + noise

    def list_behaviours(self):
        if self._plan.idle_connection_count:
            return [self.hold_idle_connection] * self._plan.idle_connection_count
        behaviours = [partial(self.send_one_byte_chunks, None)] * CHUNKED_CONNECTION_COUNT
        # A receipt ends a site's uploads, so each site has one of these.
        upload_behaviours = cycle(
            [
                self.send_wrong_digests,
                self.send_abstentions,
                self.send_wrong_digests,
                self.send_noise,
            ]
        )
        for token, upload_behaviour in zip(self._plan.tokens, upload_behaviours, strict=False):
            behaviours += [partial(self.request_unread_download, token)] * UNREAD_DOWNLOADS_PER_SITE
            behaviours += [
                partial(behaviour, token)
                for behaviour in (
                    upload_behaviour,
                    self.poll_receipt,
                    self.send_one_byte_chunks,
                    self.send_invalid_requests,
                    self.stall_upload,
                )
            ]
        behaviours += [self.expect_continue_with_unknown_token] * CHUNKED_CONNECTION_COUNT
        behaviours += [self.hold_silent_tls_connection] * SILENT_TLS_CONNECTION_COUNT
        return behaviours + [self.send_unfinished_head] * HEADER_CONNECTION_COUNT

    async def send_one_byte_chunks(self, token):
        headers = {**self._get_upload_headers(), "Transfer-Encoding": "chunked"}
        prefix = CODES_MAGIC + b"\1" * self._plan.finding_count
        async with self._connect() as (_, writer):
            writer.write(encode_head(self._upload_line, token, headers))
            writer.write(b"%x\r\n%s\r\n" % (len(prefix), prefix))
            while True:
                writer.write(ONE_BYTE_CHUNKS)
                await writer.drain()
                await asyncio.sleep(0)

    async def send_unfinished_head(self):
        async with self._connect() as (reader, writer):
            writer.write(UNFINISHED_HEAD)
            await reader.read()

    async def hold_idle_connection(self):
        loop = asyncio.get_running_loop()
        with socket.socket() as connection:
            connection.setblocking(False)
            await loop.sock_connect(connection, (LOOPBACK_HOST, self._plan.port))
            await loop.sock_recv(connection, 1)

    async def hold_silent_tls_connection(self):
        async with self._connect() as (reader, _):
            await reader.read()

    async def expect_continue_with_unknown_token(self):
        headers = {"Content-Length": len(self._noise_body), "Expect": "100-continue"}
        async with self._connect() as (reader, writer):
            writer.write(encode_head(self._upload_line, "unknown", headers))
            self.status_counts[f"expect {await read_status(reader)}"] += 1
            await reader.read()

    async def stall_upload(self, token):
        body = self._noise_body
        async with self._connect() as (reader, writer):
            writer.write(self._encode_upload(token, body)[: len(body) // 2])
            await reader.read()

    async def request_unread_download(self, token):
        async with self._connect() as (_, writer):
            writer.transport.set_read_buffer_limits(high=1)
            writer.transport.pause_reading()
            writer.write(encode_head(f"GET {LABELS_PATH}", token, {}) * 4)
            await asyncio.Future()

    async def send_wrong_digests(self, token):
        headers = {"Content-Digest": WRONG_DIGEST}
        await self._repeat_requests(
            upload=lambda: self._encode_upload(token, self._one_finding_body, headers)
        )

    async def send_abstentions(self, token):
        body = CODES_MAGIC + bytes(self._plan.finding_count)
        await self._repeat_requests(abstentions=lambda: self._encode_upload(token, body))

    async def send_noise(self, token):
        await self._repeat_requests(noise=lambda: self._encode_upload(token, self._noise_body))

    async def send_invalid_requests(self, token):
        npy_headers = {"Content-Type": "application/octet-stream"}
        await self._repeat_requests(
            npy=lambda: self._encode_upload(token, INVALID_NPY_BODY, npy_headers),
            head=lambda: encode_head(f"HEAD {LABELS_PATH}", token, {"Range": "bytes=0-9"}),
            range=lambda: encode_head(f"GET {LABELS_PATH}", token, {"Range": "bytes=-0"}),
        )

    async def poll_receipt(self, token):
        await self._repeat_requests(poll=lambda: encode_head("GET /v1/rounds/1/receipt", token, {}))

    async def _repeat_requests(self, **encoders):
        async with self._connect() as (reader, writer):
            for name, encode_request in cycle(encoders.items()):
                writer.write(request := encode_request())
                status = await read_status(reader, has_body=not request.startswith(b"HEAD"))
                self.status_counts[f"{name} {status}"] += 1

    def _encode_upload(self, token, body, headers=None):
        headers = {**self._get_upload_headers(), "Content-Length": len(body), **(headers or {})}
        return encode_head(self._upload_line, token, headers) + body

    def _get_upload_headers(self):
        return {
            "Idempotency-Key": secrets.token_hex(8),
            "Petrel-Proxy-Set": self._plan.proxy_set_id,
            "Content-Type": CODES_MEDIA_TYPE,
        }

    @asynccontextmanager
    async def _connect(self):
        reader, writer = await asyncio.open_connection(
            LOOPBACK_HOST, self._plan.port, ssl=self._tls_context
        )
        try:
            yield reader, writer
        finally:
            writer.transport.abort()


def encode_head(request_line, token, headers):
    if token is not None:
        headers = {"Authorization": f"Bearer {token}", **headers}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{request_line} HTTP/1.1\r\nHost: node\r\n{lines}\r\n".encode()


async def read_status(reader, has_body=True):
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    if has_body:
        await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
    return int(head.split()[1])


async def repeat_behaviour(behaviour):
    while True:
        with suppress(OSError, EOFError):
            await behaviour()
        await asyncio.sleep(RECONNECT_DELAY_SECONDS)


def send_traffic(plan: TrafficPlan, pipe: Connection) -> None:
    """Report the start on `pipe`, run until it is readable, and send the counts of responses."""

    async def run_behaviours():
        traffic, is_stopping = Traffic(plan), asyncio.Event()
        # uvloop would log each write to a connection that the node has reset.
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        asyncio.get_running_loop().add_reader(pipe.fileno(), is_stopping.set)
        tasks = [asyncio.create_task(repeat_behaviour(b)) for b in traffic.list_behaviours()]
        pipe.send(None)
        await is_stopping.wait()
        if failed := [task for task in tasks if task.done()]:
            failed[0].result()
        pipe.send(traffic.status_counts)

    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    uvloop.run(run_behaviours())
