"""Counts the sites that discard their poll's patch, on three nodes with limited uplinks.

Run it as root. journal/teacher-distribution.md has the results.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

CHECKOUT = Path(__file__).parents[2]
sys.path.insert(0, str(CHECKOUT))

from tests.faults.deployment import run_petrel  # noqa: E402
from tests.faults.local_run import BASE_PORT, wait_for_nodes  # noqa: E402
from tests.faults.testbed import isolation, network  # noqa: E402
from tests.faults.testbed.commands import run_command  # noqa: E402
from tests.faults.testbed.node import Node, compile_clock_library  # noqa: E402

NODE_COUNT = 3


def start_nodes(directory: Path, options) -> None:
    isolation.mount_runtime_directory()
    network.create_network(NODE_COUNT)
    for index in range(NODE_COUNT):
        prefix = network.build_namespace_prefix(index)
        run_command("ip", "link", "set", f"veth{index}", "mtu", options.mtu)
        run_command(*prefix, "ip", "link", "set", "eth0", "mtu", options.mtu)
        limits = ["rate", f"{options.mbit}mbit", "burst", "256k", "latency", "3s"]
        run_command(*prefix, "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", *limits)
    hosts = ",".join(map(network.get_host, range(NODE_COUNT)))
    run_petrel(
        sys.executable,
        *("cluster", "init", directory, "--hosts", hosts, "--base-port", BASE_PORT),
        *("--images", 200_000, "--findings", 45),
        *("--set=round.period_seconds=0", "--set=round.window_seconds=3600"),
    )
    for path in directory.glob("node-*/node.toml"):
        path.write_text(f"core_count = {options.workers}\n{path.read_text()}")
    library_path = compile_clock_library()
    nodes = [
        Node(directory / f"node-{index}", directory / f"node-{index}.log", library_path)
        for index in range(NODE_COUNT)
    ]
    for node in nodes:
        node.start()
    wait_for_nodes(directory / "admin.toml", nodes)


def count_net_bytes() -> int:
    """Return the sites' received minus their sent bytes. Forwarded packets cancel out."""
    links = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "type", "veth"]))
    return sum(link["stats64"]["rx"]["bytes"] - link["stats64"]["tx"]["bytes"] for link in links)


def run_rounds(directory: Path, options) -> None:
    command = [sys.executable, CHECKOUT / "benchmarks/round.py", "remote", "--national", "--json"]
    command += ["--credentials", directory / "admin.toml", "--sites", options.sites]
    command += ["--rounds", options.rounds, "--busy-fraction=0", "--download=patch"]
    command += ["--close-by=command", "--pause-seconds=3", "--processes=3"]
    previous_byte_count = 0
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as benchmark:
        for record in map(json.loads, benchmark.stdout):
            if record["type"] != "round":
                continue
            byte_count = count_net_bytes()
            file_size = record["teacher_file_bytes"]
            received_bytes = byte_count - previous_byte_count + record["uploaded_bytes"]
            ratio = received_bytes / (options.sites * file_size)
            request_count = record["request_counts"].get("GET /v1/teachers/*/patch?base=*", 0)
            ended_at = record["closed_at"] + max(record["downloaded_ms"]) / 1000
            print(
                f"version {record['round']}: {file_size / 1e6:.2f} MB, {request_count} requests, "
                f"{ratio:.2f} times the bytes, {ended_at - record['published_at']:.2f} s, "
                f"retries {record['failure_counts']}",
                flush=True,
            )
            previous_byte_count = byte_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=120)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--workers", type=int, default=2, help="per node")
    parser.add_argument("--mbit", type=int, default=430, help="each node's uplink")
    parser.add_argument("--mtu", type=int, default=60_000, help="as in the national run's tunnel")
    options = parser.parse_args()
    if not isolation.is_isolated():
        command = isolation.build_isolated_command([sys.executable, *sys.argv])
        sys.exit(subprocess.run(command).returncode)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        start_nodes(Path(temporary_directory, "cluster"), options)
        run_rounds(Path(temporary_directory, "cluster"), options)


if __name__ == "__main__":
    main()
