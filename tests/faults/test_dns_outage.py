"""Name lookups that get no answer from a DNS server in the namespace of the test."""

import asyncio
import socket
import ssl
import struct
import subprocess
import threading
from contextlib import asynccontextmanager, suppress

import pytest
import uvloop

from petrel.rpc.addresses import resolve_bind_host
from petrel.rpc.client import open_connection
from petrel.rpc.methods import ConnectionKind

LIVE_NAME, LOST_NAME, TYPE_A = "live.petrel.test", "lost.petrel.test", 1
TIMEOUT_SECONDS = 25
"""Below the 30 s after which the resolver gives up a lookup."""


def start_dns_server(directory):
    """Return the addresses by name, which the test may change. Other names get no answer."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    configuration = directory / "resolv.conf"
    configuration.write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:1\n")
    subprocess.run(["mount", "--bind", configuration, "/etc/resolv.conf"], check=True)
    addresses = {LIVE_NAME: "127.0.0.1"}
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))

    def answer_queries():
        while True:
            query, client = server.recvfrom(512)
            labels, offset = [], 12
            while length := query[offset]:
                labels.append(query[offset + 1 : offset + 1 + length].decode())
                offset += 1 + length
            if address := addresses.get(".".join(labels)):
                is_ipv4 = struct.unpack_from("!H", query, offset + 1) == (TYPE_A,)
                header = query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0)
                record = struct.pack("!HHHIH", 0xC00C, TYPE_A, 1, 60, 4) + socket.inet_aton(address)
                server.sendto(header + query[12 : offset + 5] + record * is_ipv4, client)

    threading.Thread(target=answer_queries, daemon=True).start()
    return addresses


@asynccontextmanager
async def listen_on_loopback():
    """Yield the port, and the local address of each accepted connection, which is then closed."""
    addresses = []

    def accept_connection(reader, writer):
        addresses.append(writer.get_extra_info("sockname")[0])
        writer.close()

    async with await asyncio.start_server(accept_connection, "0.0.0.0", 0) as server:
        yield server.sockets[0].getsockname()[1], addresses


async def try_connection(host, port, timeout_seconds=TIMEOUT_SECONDS):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(OSError):
        await open_connection(host, port, context, ConnectionKind.CONTROL, timeout_seconds)


@pytest.mark.isolated
def test_abandoned_lookups_of_a_lost_node_delay_no_other_connection(tmp_path):
    async def connect_during_outage():
        async with listen_on_loopback() as (port, accepted_addresses):
            thread_count = threading.active_count()
            for _ in range(20):
                await try_connection(LOST_NAME, port, timeout_seconds=0.05)
            assert threading.active_count() <= thread_count + 1
            for host in (LIVE_NAME, "127.0.0.2"):
                await try_connection(host, port)
            assert accepted_addresses == ["127.0.0.1", "127.0.0.2"]

    start_dns_server(tmp_path)
    uvloop.run(connect_during_outage())


@pytest.mark.isolated
def test_node_follows_a_changed_address_and_keeps_it_during_an_outage(tmp_path):
    async def connect_during_outage():
        async with listen_on_loopback() as (port, accepted_addresses):
            await try_connection(LIVE_NAME, port)
            addresses[LIVE_NAME] = "127.0.0.2"
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while "127.0.0.2" not in accepted_addresses:
                    await try_connection(LIVE_NAME, port)
            assert resolve_bind_host(LIVE_NAME) == "127.0.0.2"
            addresses.clear()
            accepted_addresses.clear()
            for _ in range(2):
                await try_connection(LIVE_NAME, port)
            assert accepted_addresses == ["127.0.0.2"] * 2
            assert resolve_bind_host(LIVE_NAME) == "127.0.0.2"

    addresses = start_dns_server(tmp_path)
    uvloop.run(connect_during_outage())
