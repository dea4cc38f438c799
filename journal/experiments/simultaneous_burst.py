"""A burst on nine nodes, of which two have congested links or a stalling main process.

Run it as root. journal/simultaneous-burst.md has the results.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from petrel.client.operator import OperatorClient
from petrel.protocol.upload_body import CODES_MAGIC, CODES_MEDIA_TYPE
from tests.faults.deployment import run_petrel
from tests.faults.local_run import BASE_PORT, wait_for_nodes
from tests.faults.testbed.commands import run_command
from tests.faults.testbed.delays import list_host_pairs
from tests.faults.testbed.isolation import (
    build_isolated_command,
    is_isolated,
    mount_runtime_directory,
)
from tests.faults.testbed.network import (
    build_namespace_prefix,
    create_network,
    drop_packets,
    get_host,
)
from tests.faults.testbed.node import Node, compile_clock_library
from tests.server.raw_http import RawConnection

NODE_COUNT, SLOW_NODE_COUNT, WORKER_COUNT, FINDING_COUNT = 9, 2, 3, 10
MTU = 60_000
"""That of the national run's tunnel. Each connection's initial window is ten such packets."""


def start_nodes(directory: Path, image_count: int) -> list[Node]:
    mount_runtime_directory()
    create_network(NODE_COUNT)
    for index in range(NODE_COUNT):
        run_command("ip", "link", "set", f"veth{index}", "mtu", MTU)
        run_command(*build_namespace_prefix(index), "ip", "link", "set", "eth0", "mtu", MTU)
    path = directory / "cluster"
    run_petrel(
        sys.executable,
        *("cluster", "init", path, "--hosts", ",".join(map(get_host, range(NODE_COUNT)))),
        *("--base-port", BASE_PORT, "--images", image_count, "--findings", FINDING_COUNT),
        *("--set=round.period_seconds=0", "--set=round.window_seconds=3600"),
    )
    for config_path in path.glob("node-*/node.toml"):
        options = f"core_count = {WORKER_COUNT}\ncache_mib = 0\n"
        config_path.write_text(options + config_path.read_text())
    library_path = compile_clock_library()
    nodes = [
        Node(path / f"node-{index}", directory / f"node-{index}.log", library_path)
        for index in range(NODE_COUNT)
    ]
    for node in nodes:
        node.start()
    wait_for_nodes(path / "admin.toml", nodes)
    return nodes


def stall_main_process(node: Node):
    time.sleep(2)
    with node.pause(includes_etcd=False):
        time.sleep(4)


def time_detection(nodes: list[Node], fault_name: str):
    """Fail the last node, and print when each gateway has dropped it."""
    pairs = list_host_pairs([NODE_COUNT - 1], range(NODE_COUNT))
    partition = drop_packets([(*pair, None) for pair in pairs])
    time.sleep(3)
    with nodes[-1].pause() if fault_name == "pause" else partition:
        failed_at = time.time()  # On a busy machine, the injection takes seconds.
        time.sleep(12)
    delays = [
        round(datetime.fromisoformat(record["timestamp"]).timestamp() - failed_at, 1)
        for record in list_verdicts(nodes[:-SLOW_NODE_COUNT])
        if record["peer"] == NODE_COUNT - 1
    ]
    print(f"dropped after: {sorted(delays)} s")


def list_verdicts(nodes: list[Node]) -> list[dict]:
    lines = [line for node in nodes for line in node.log_path.read_text().splitlines()]
    return [json.loads(line) for line in lines if '"peer unreachable"' in line]


def count_verdicts(nodes: list[Node]) -> Counter:
    return Counter(record["reason"] for record in list_verdicts(nodes))


def run_burst(directory: Path, options):
    nodes = start_nodes(directory, options.images)
    operator = OperatorClient.from_credentials(directory / "cluster/admin.toml", retry_seconds=60)
    sites = operator.add_sites([f"site-{index}" for index in range(options.sites + 1)])
    headers = {
        "Idempotency-Key": "key",
        "Content-Type": CODES_MEDIA_TYPE,
        "Petrel-Proxy-Set": operator.get_proxy_set().id,
    }
    body = CODES_MAGIC + b"\1" * FINDING_COUNT + bytes(options.images * FINDING_COUNT)
    barrier, errors = threading.Barrier(options.sites + 1), []

    def upload_body(site_index: int):
        barrier.wait()
        while True:
            try:
                with RawConnection(sites[site_index], site_index % options.gateways) as connection:
                    status, _, reply = connection.send_request(
                        "PUT /v1/rounds/1/upload", headers, body
                    )
                if status < 300:
                    return
                errors.append(reply["code"])
            except (OSError, IndexError) as error:
                errors.append(type(error).__name__)
            time.sleep(1)

    earlier_verdicts = count_verdicts(nodes)
    with ThreadPoolExecutor(options.sites + SLOW_NODE_COUNT) as pool:
        results = pool.map(upload_body, range(options.sites))
        for node in nodes[-SLOW_NODE_COUNT:]:
            limits = ["rate", f"{options.mbit}mbit", "burst", "128k", "latency", options.queue]
            run_command("tc", "qdisc", "add", "dev", f"veth{node.index}", "root", "tbf", *limits)
            if options.stall:
                pool.submit(stall_main_process, node)
        barrier.wait()
        started_at = time.monotonic()
        if options.fault:
            time_detection(nodes, options.fault)
        list(results)
        print(f"burst: {time.monotonic() - started_at:.1f} s, retries: {dict(Counter(errors))}")
    print(f"verdicts: {dict(count_verdicts(nodes) - earlier_verdicts)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=105)
    parser.add_argument("--gateways", type=int, default=7, help="9 includes the slow nodes")
    parser.add_argument("--images", type=int, default=800_000)
    parser.add_argument("--mbit", type=int, default=56, help="the slow nodes' downlink")
    parser.add_argument("--queue", default="3s", help="the longest delay before a packet drop")
    parser.add_argument("--stall", action="store_true", help="stop their main processes for 4 s")
    parser.add_argument("--fault", choices=["pause", "partition"], help="time its detection")
    parser.add_argument("--output-directory", type=Path, help="keeps the nodes' logs")
    options = parser.parse_args()
    if not is_isolated():
        sys.exit(subprocess.run(build_isolated_command([sys.executable, *sys.argv])).returncode)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        run_burst(options.output_directory or Path(temporary_directory), options)


if __name__ == "__main__":
    main()
