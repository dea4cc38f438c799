"""Measure a server machine's network and disk, and print the limits that they put on a round.

Run the same command on every server machine, with no node running. Each machine sends to all
others and receives from all others at once, then writes and syncs a file.
"""

import json
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from petrel.placement.membership import get_fault_tolerance

CHUNK = os.urandom(4 * 2**20)
CONNECT_TIMEOUT_SECONDS = 60
PATCH_BITS_PER_CELL = 1.2


def connect_with_retries(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, port), CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def send_until(connection: socket.socket, deadline: float) -> None:
    with connection:
        while time.monotonic() < deadline:
            connection.sendall(CHUNK)


def count_received_bytes(connection: socket.socket) -> int:
    buffer = bytearray(2**20)
    with connection:
        return sum(iter(lambda: connection.recv_into(buffer), 0))


def measure_network(bind_host: str, peers: list[str], port: int, seconds: float) -> float:
    """Return the bytes per second received while sending to every peer.

    Waiting for every peer's connection synchronises the start.
    """
    with socket.create_server((bind_host, port)) as listener:
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        outgoing = [connect_with_retries(peer, port) for peer in peers]
        incoming = [listener.accept()[0] for _ in peers]
    started_at = time.monotonic()
    with ThreadPoolExecutor(2 * len(peers)) as executor:
        sends = executor.map(send_until, outgoing, [started_at + seconds] * len(peers))
        byte_count = sum(executor.map(count_received_bytes, incoming))
        list(sends)
    return byte_count / (time.monotonic() - started_at)


def measure_disk(directory: Path, seconds: float, max_bytes: int = 2 * 10**9) -> float:
    """Return the bytes per second of 4 MiB appends, each followed by fdatasync."""
    started_at = time.monotonic()
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        while time.monotonic() < started_at + seconds and file.tell() < max_bytes:
            file.write(CHUNK)
            os.fdatasync(file.fileno())
        return file.tell() / (time.monotonic() - started_at)


def compute_limits(
    network_rate: float, disk_rate: float, node_count: int, site_count: int, cell_count: int
) -> dict[str, float]:
    """Return lower bounds in seconds, if every node had these rates in bytes per second."""
    vote_bytes = site_count * cell_count / node_count
    limits = {
        "plain_download": 2 * vote_bytes / network_rate,
        "patch_download": PATCH_BITS_PER_CELL / 8 * vote_bytes / network_rate,
    }
    fault_tolerance = get_fault_tolerance(node_count)
    data_fragment_counts = {"replicated": 1, "coded": max(1, node_count - fault_tolerance - 1)}
    for redundancy, data_fragment_count in data_fragment_counts.items():
        fragment_count = min(node_count, data_fragment_count + fault_tolerance + 1)
        stored_bytes = vote_bytes / 2 * fragment_count / data_fragment_count
        peer_bytes = stored_bytes * (node_count - 1) / node_count
        for body_format, cell_size in (("float16", 2), ("codes", 1), ("votes", 0.5)):
            network_seconds = (cell_size * vote_bytes + peer_bytes) / network_rate
            limits[f"burst_{redundancy}_{body_format}"] = max(
                network_seconds, stored_bytes / disk_rate
            )
    return limits


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--hosts", required=True, help="All server machines, separated by commas.")
@click.option("--host-index", type=click.IntRange(0), required=True, help="This machine.")
@click.option("--bind-host", help="The address to listen on.  [default: this machine's host]")
@click.option("--port", default=7000)
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    required=True,
    help="A directory on the data disk.",
)
@click.option("--seconds", default=8.0, help="The duration of each measurement.")
@click.option("--sites", default=600)
@click.option("--images", default=1_000_000)
@click.option("--findings", default=20)
def main(hosts, host_index, bind_host, port, directory, seconds, sites, images, findings):
    peers = hosts.split(",")
    if not 1 < len(peers) > host_index:
        raise click.UsageError(f"--hosts needs at least {max(2, host_index + 1)} entries")
    own_host = peers.pop(host_index)
    network_rate = measure_network(bind_host or own_host, peers, port, seconds)
    disk_rate = measure_disk(directory, seconds)
    limits = compute_limits(network_rate, disk_rate, len(peers) + 1, sites, images * findings)
    result = {
        "network_mb_per_second": round(network_rate / 1e6),
        "disk_mb_per_second": round(disk_rate / 1e6),
        "limit_seconds": {name: round(value, 1) for name, value in limits.items()},
    }
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
