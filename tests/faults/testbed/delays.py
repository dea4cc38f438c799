"""Delays between hosts. The router passes their packets through a process, which needs no netem."""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import select
import socket
import struct
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.faults.testbed.commands import run_command
from tests.faults.testbed.network import apply_rules, build_namespace_prefix, get_host

DEVICE_PREFIX = "delay"
FIRST_ROUTING_TABLE = 50
TUNSETIFF, IFF_TUN, IFF_NO_PI, CLONE_NEWNET = 0x400454CA, 0x1, 0x1000, 0x40000000
ADDRESSES = slice(12, 20)
"""The source and the destination in an IPv4 header."""


@contextmanager
def delay_packets(round_trip_ms: dict[tuple[int, int], float]):
    """Delay each (source host, destination host) by half of its value.

    Yields a function that returns the bytes that each pair has carried. A nested call takes
    precedence, for its own pairs.
    """
    pairs, context = list(round_trip_ms), multiprocessing.get_context("fork")
    byte_counts = context.RawArray("q", len(pairs))
    depth = sum(name.startswith(DEVICE_PREFIX) for _, name in socket.if_nameindex())
    name, table = f"{DEVICE_PREFIX}{depth}", FIRST_ROUTING_TABLE - depth
    with Path("/dev/net/tun").open("r+b", buffering=0) as device:
        request = struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI)
        fcntl.ioctl(device, TUNSETIFF, request)
        run_command("ip", "link", "set", name, "txqueuelen", 5000, "up")
        run_command("ip", "route", "add", "default", "dev", name, "table", table)
        arguments = (device.fileno(), round_trip_ms, byte_counts)
        process = context.Process(target=_return_packets, args=arguments)
        process.start()
        selectors = [f"iif veth{source} to {get_host(target)}" for source, target in pairs]
        try:
            with apply_rules(selectors, action=f"priority {table} table {table}"):
                yield lambda: dict(zip(pairs, byte_counts, strict=True))
        finally:
            process.kill()
            process.join()


def _return_packets(descriptor, round_trip_ms, byte_counts):
    links = {
        b"".join(socket.inet_aton(get_host(host)) for host in pair): (index, milliseconds / 2000)
        for index, (pair, milliseconds) in enumerate(round_trip_ms.items())
    }
    os.set_blocking(descriptor, False)
    queue = []
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        select.select([descriptor], [], [], timeout)
        with suppress(BlockingIOError):
            for _ in range(64):
                packet = os.read(descriptor, 2048)
                if link := links.get(packet[ADDRESSES]):
                    byte_counts[link[0]] += len(packet)
                    heapq.heappush(queue, (time.monotonic() + link[1], packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[1])


def list_host_pairs(hosts, all_hosts):
    """Return both directions between `hosts` and the rest of `all_hosts`."""
    others = set(all_hosts) - set(hosts)
    return [pair for a in hosts for b in others for pair in [(a, b), (b, a)]]


@contextmanager
def limit_uplink(node_index: int, mbit_per_second: float):
    command = [*build_namespace_prefix(node_index), "tc", "qdisc"]
    limits = ["rate", f"{mbit_per_second}mbit", "burst", "32k", "latency", "100ms"]
    run_command(*command, "add", "dev", "eth0", "root", "tbf", *limits)
    try:
        yield
    finally:
        run_command(*command, "delete", "dev", "eth0", "root")


def enter_host(host_index: int):
    """Move the calling thread, and the threads that it then starts, to the host's namespace."""
    with Path(f"/run/netns/node-{host_index}").open() as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
