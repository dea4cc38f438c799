"""Times one patch's download by many sites, on nodes whose uplinks are full.

Run it as root, with the Python of the checkout to measure. journal/download-scheduling.md has the
results. Packets pass a token bucket per node, and with `--real-links` another one per site. Both
are in routers, so that a node's kernel sees no local queue.
"""

import argparse
import fcntl
import json
import logging
import math
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from pathlib import Path

CHECKOUT = Path(sys.prefix).parent
sys.path[:0] = [str(CHECKOUT), str(CHECKOUT / "benchmarks")]

import numpy as np  # noqa: E402
import psutil  # noqa: E402

from petrel.client.operator import OperatorClient  # noqa: E402
from petrel.client.site import Client  # noqa: E402
from petrel.client.state import StateDirectory  # noqa: E402
from petrel.protocol.credentials import read_credentials  # noqa: E402
from petrel.simulation.enrolment import derive_site_credentials, enrol_sites  # noqa: E402
from tests.faults.deployment import run_petrel  # noqa: E402
from tests.faults.local_run import BASE_PORT, wait_for_nodes  # noqa: E402
from tests.faults.testbed import isolation, network  # noqa: E402
from tests.faults.testbed.commands import run_command  # noqa: E402
from tests.faults.testbed.node import Node, compile_clock_library  # noqa: E402

SITE_MBITS = [10] * 2 + [25] * 4 + [100] * 11 + [1000] * 3
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1001
UPLOADER_COUNT, FINDING_COUNT, PROCESS_COUNT = 4, 45, 2


def get_site_mbit(index: int, node_count: int) -> int:
    """Site `index` prefers node `index % node_count`, so every node gets each kind of link."""
    return SITE_MBITS[(index // node_count * 7 + index % node_count * 3) % len(SITE_MBITS)]


def run_batch(program: str, namespace: str | None, commands: list[str]) -> None:
    prefix = ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []
    run_command(*prefix, program, "-batch", "-", input_text="\n".join(commands) + "\n")


def create_links(options) -> None:
    """The path is node, router, edge, sites."""
    mtu, node_count = options.mtu, len(options.node_mbits)
    network.create_network(node_count)
    run_batch("ip", None, ["netns add edge", "netns add sites"])
    for namespace in ("edge", "sites"):
        settings = ["ip_forward=1", "conf.all.rp_filter=0", "conf.default.rp_filter=0"]
        prefix = ["nsenter", f"--net=/run/netns/{namespace}"]
        run_command(*prefix, "sysctl", "-q", *(f"net.ipv4.{each}" for each in settings))
    for i, mbit in enumerate(options.node_mbits):
        run_batch("ip", f"node-{i}", [f"link set eth0 mtu {mtu}"])
        run_command(
            *network.build_namespace_prefix(i),
            *("ip", "route", "replace", "default", "via", f"10.200.{i}.1"),
            *("congctl", options.algorithm),
        )
        router_commands = [
            f"link set veth{i} mtu {mtu}",
            f"link add up{i} mtu {mtu} type veth peer name up{i} mtu {mtu} netns edge",
            f"address add 10.202.{i}.1/24 dev up{i}",
            f"link set up{i} up",
            f"route add 10.201.0.0/16 via 10.202.{i}.2 table {i + 10}",
            f"rule add from {network.get_host(i)} table {i + 10}",
        ]
        run_batch("ip", None, router_commands)
        edge_commands = [f"address add 10.202.{i}.2/24 dev up{i}", f"link set up{i} up"]
        run_batch("ip", "edge", [*edge_commands, f"route add 10.200.{i}.0/24 via 10.202.{i}.1"])
        limits = f"rate {mbit}mbit burst 256k latency {options.queue_ms}ms"
        run_batch("tc", None, [f"qdisc add dev up{i} root tbf {limits}"])
    edge_commands, site_commands, queues = [], [], []
    for i in range(options.sites):
        edge_commands += [
            f"link add site{i} mtu {mtu} type veth peer name site{i} mtu {mtu} netns sites",
            f"address add 10.201.{i}.1/24 dev site{i}",
            f"link set site{i} up",
        ]
        site_commands += [
            f"address add 10.201.{i}.2/24 dev site{i}",
            f"link set site{i} up",
            f"route add default via 10.201.{i}.1 metric {i}",
        ]
        limits = f"rate {get_site_mbit(i, node_count)}mbit burst 128k latency 200ms"
        queues.append(f"qdisc add dev site{i} root tbf {limits}")
    run_batch("ip", "edge", edge_commands)
    run_batch("ip", "sites", site_commands)
    if options.real_links:
        run_batch("tc", "edge", queues)
    if options.delay_ms:
        delay_sites(range(0, options.sites, 2), options.delay_ms / 1000)


def delay_sites(site_indices: range, delay_seconds: float) -> None:
    """Delay what the sites send, in a child process between two TUN devices."""
    source, destination = (os.open("/dev/net/tun", os.O_RDWR) for _ in range(2))
    for descriptor, name in ((source, b"source"), (destination, b"destination")):
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name, TUN_FLAGS))
    run_batch("ip", None, ["link set source netns edge", "link set destination up"])
    commands = ["link set source up txqueuelen 10000", "route add default dev source table 5"]
    commands += [f"rule add from 10.201.{i}.2 to 10.200.0.0/16 table 5" for i in site_indices]
    run_batch("ip", "edge", commands)
    if os.fork():
        return
    packets = deque()
    while True:
        timeout = max(0.001, packets[0][0] - time.monotonic()) if packets else None
        if select.select([source], [], [], timeout)[0]:
            packet = os.read(source, 2**16)
            packets.append((time.monotonic() + delay_seconds, packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(destination, packets.popleft()[1])


def start_nodes(directory: Path, options) -> list[Node]:
    indices = range(len(options.node_mbits))
    run_petrel(
        sys.executable,
        *("cluster", "init", directory, "--hosts", ",".join(map(network.get_host, indices))),
        *("--base-port", BASE_PORT, "--images", options.images, "--findings", FINDING_COUNT),
        *("--set=round.period_seconds=0", "--set=round.window_seconds=3600"),
        *(f"--set=round.min_uploads={UPLOADER_COUNT}", "--sites", UPLOADER_COUNT),
        *("--set=aggregation.max_faulty_fraction=0", "--set=aggregation.enable_audit=false"),
        *(
            "--set=aggregation.enable_screening=false",
            "--set=aggregation.enable_collusion_filter=false",
        ),
    )
    for path in directory.glob("node-*/node.toml"):
        path.write_text(f"core_count = {options.workers}\n{path.read_text()}")
    library_path = compile_clock_library()
    nodes = [Node(directory / f"node-{i}", directory / f"{i}.log", library_path) for i in indices]
    for node in nodes:
        node.start()
    wait_for_nodes(directory / "admin.toml", nodes)
    return nodes


def run_sites(directory: Path, process_index: int, round_number: int, options) -> None:
    """Runs under gevent, and prints one JSON document."""

    import gevent
    from load_suite.links import create_socket_class
    from load_suite.load_site import CountingTransport

    from petrel.client.network import distances
    from petrel.client.network.download import stream_file
    from petrel.client.network.endpoint import SOCKET_OPTIONS, Endpoint
    from petrel.client.teachers.wait import ManifestWaiter

    admin, counts, results = read_credentials(directory / "admin.toml"), Counter(), []
    state, open_response = StateDirectory(directory / "state"), Endpoint.open_response

    def open_counted_response(endpoint, method, path, **arguments):
        if "/patch" in path:
            counts["range" if "Range" in arguments["headers"] else "request"] += 1
        return open_response(endpoint, method, path, **arguments)

    def run_site(index: int) -> None:
        mbit = get_site_mbit(index, len(options.node_mbits))
        transport = CountingTransport(derive_site_credentials(admin, "site", index), state, counts)
        rate = math.inf if options.real_links else mbit * 125_000
        transport.tls_context.sslsocket_class = create_socket_class(rate, 0)
        for endpoint in transport.endpoints:
            device = socket.SOL_SOCKET, socket.SO_BINDTODEVICE, f"site{index}".encode()
            endpoint._pool.connection_pool_kw["socket_options"] = [*SOCKET_OPTIONS, device]
        waiter = ManifestWaiter(transport, round_number, bool, bool, lambda: None)
        served = waiter.wait_for_manifest(120)
        manifest, manifest_at = served.manifest, time.time()
        path = f"/v1/teachers/{manifest.version}/patch?base={manifest.version - 1}"
        size = stream_file(transport, path, lambda *_: None, served.patch)
        published_at = manifest.published_at.timestamp()
        results.append([mbit, size, manifest_at - published_at, time.time() - published_at])

    Endpoint.open_response = open_counted_response
    # All nodes are near, but a busy machine's handshakes would rank some as distant.
    distances.measure_round_trip = lambda _: 0.001
    sites = [gevent.spawn(run_site, i) for i in range(process_index, options.sites, PROCESS_COUNT)]
    time.sleep(2)
    print(flush=True)
    cpu_seconds = time.process_time()
    gevent.joinall(sites, raise_error=True)
    print(json.dumps([counts, results, time.process_time() - cpu_seconds]))


def count_sent_bytes() -> int:
    links = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show"]))
    return sum(link["stats64"]["tx"]["bytes"] for link in links if link["ifname"].startswith("up"))


def measure_worker_cpu(nodes: list[Node]) -> float:
    workers: list[psutil.Process] = [p for n in nodes for p in n.find_processes("petrel-bytes")]
    return sum(sum(worker.cpu_times()[:2]) for worker in workers)


def run_rounds(directory: Path, nodes: list[Node], options) -> None:
    operator = OperatorClient.from_credentials(directory / "admin.toml")
    sites = enrol_sites(operator, "site", [None] * options.sites)[:UPLOADER_COUNT]
    generator = np.random.default_rng(0)
    command = ["nsenter", "--net=/run/netns/sites", sys.executable, "-m", "gevent.monkey"]
    for number in range(1, options.rounds + 1):
        groups = [
            subprocess.Popen(
                [*command, *sys.argv, "--group", str(directory), str(index), str(number)],
                stdout=subprocess.PIPE,
            )
            for index in range(PROCESS_COUNT)
        ]
        logits = generator.normal(0, 2.5, (options.images, FINDING_COUNT)).astype(np.float32)
        for site in sites:
            noisy_logits = logits + generator.standard_normal(logits.shape, np.float32)
            with Client(site, state_directory=directory / site.name) as client:
                client.upload_predictions(1 / (1 + np.exp(-noisy_logits)), wait_seconds=60)
        for group in groups:
            group.stdout.readline()
        byte_count, cpu_seconds = count_sent_bytes(), measure_worker_cpu(nodes)
        operator.close_round(number)
        psutil.cpu_times_percent(percpu=True)
        outputs = [json.loads(group.communicate()[0]) for group in groups]
        cores = np.array(psutil.cpu_times_percent(percpu=True))[psutil.Process().cpu_affinity()]
        counts = sum((Counter(output[0]) for output in outputs), Counter())
        mbits, sizes, manifest_seconds, seconds = np.vstack([output[1] for output in outputs]).T
        limit_seconds = max(sizes[0] / 1.25e6, sizes.sum() / sum(options.node_mbits) / 125_000)
        print(
            f"v{number} {sizes[0] / 1e6:.1f} MB, limit {limit_seconds:.1f} s: "
            f"p50 {np.median(seconds):.1f}, p99 {np.quantile(seconds, 0.99):.1f}, "
            f"slow p50 {np.median(seconds[mbits == 10]):.1f}, "
            f"manifest max {manifest_seconds.max():.2f}, "
            f"bytes {(count_sent_bytes() - byte_count) / sizes.sum():.3f}, "
            f"CPU {measure_worker_cpu(nodes) - cpu_seconds:.1f} + "
            f"{sum(output[2] for output in outputs):.1f}, idle {cores[:, 3].mean():.0f}%, "
            f"{dict(counts)}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-mbits", type=int, nargs="+", default=[320] * 5)
    parser.add_argument("--sites", type=int, default=150)
    parser.add_argument("--images", type=int, default=240_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=1, help="per node")
    parser.add_argument("--mtu", type=int, default=60_000, help="as in the national run's tunnel")
    parser.add_argument("--queue-ms", type=int, default=500, help="of each node's uplink")
    parser.add_argument("--delay-ms", type=int, default=0, help="for every second site")
    parser.add_argument("--algorithm", default="bbr")
    parser.add_argument("--real-links", action="store_true")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--group", nargs=3, help=argparse.SUPPRESS)
    options = parser.parse_args()
    logging.disable()
    if options.group:
        run_sites(Path(options.group[0]), *map(int, options.group[1:]), options)
        return
    if not isolation.is_isolated():
        command = isolation.build_isolated_command([sys.executable, *sys.argv])
        sys.exit(subprocess.run(command).returncode)
    isolation.mount_runtime_directory()
    create_links(options)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        directory = Path(temporary_directory, "cluster")
        run_rounds(directory, start_nodes(directory, options), options)
        if options.log_directory:
            for path in directory.glob("*.log"):
                shutil.copy(path, options.log_directory)


if __name__ == "__main__":
    main()
