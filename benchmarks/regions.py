"""Receipts, teacher waits and traffic across regions: healthy, with a lost region or a slow node.

Run it as root. It uses the fault suite's testbed, SDK sites, and checks every teacher.
"""

import argparse
import logging
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[1]))

from tests.faults.regional_cluster import RegionalCluster
from tests.faults.testbed.delays import delay_packets, limit_uplink, list_host_pairs
from tests.faults.testbed.isolation import build_isolated_command, is_isolated

FINDING_COUNT = 20
DETECTION_SECONDS = 15
GROUPS = ["healthy", "lost-region", "slow-node"]


class Benchmark:
    def __init__(self, cluster: RegionalCluster, count_bytes, spread_seconds: float):
        self.cluster = cluster
        self._count_bytes = count_bytes
        self._spread_seconds = spread_seconds

    def measure_round(self, name: str, **options):
        cluster, node_count = self.cluster, len(self.cluster.nodes)
        previous, previous_site_bytes = Counter(self._count_bytes()), self._count_site_bytes()
        result = cluster.run_round(self._spread_seconds, **options)
        crossed = Counter(self._count_bytes()) - previous
        remote_bytes = sum(size for (source, _), size in crossed.items() if source >= node_count)
        nearest_share = 1 - remote_bytes / (self._count_site_bytes() - previous_site_bytes)
        vote_bytes = len(cluster.clients) * cluster.shape[0] * cluster.shape[1] / 2
        print(
            f"| {name} | {statistics.median(result.receipt_seconds):.1f} "
            f"| {max(result.receipt_seconds):.1f} | {max(result.teacher_seconds):.1f} "
            f"| {nearest_share:.0%} | {crossed.total() / vote_bytes:.2f} "
            f"| {max(Counter(result.gateways).values())} |",
            flush=True,
        )

    def _count_site_bytes(self) -> int:
        counters = psutil.net_io_counters(pernic=True)
        return sum(counters[f"veth{host}"].bytes_recv for host in set(self.cluster.site_hosts))

    def measure_lost_region(self):
        cluster, site_count = self.cluster, len(self.cluster.clients)
        nodes = cluster.list_nodes(cluster.regions[0])
        faults = {"killed": cluster.power_off_nodes, "partitioned": cluster.partition_nodes}
        for name, create_fault in faults.items():
            for phase, count in {"peak": site_count // 2, "close": site_count}.items():
                options = {"fault": create_fault(nodes), "receipt_count": count}
                self.measure_round(f"Region {name} at the {phase}", **options)
                self.measure_round("It returns")
                self.restore_sites()

    def measure_slow_node(self):
        cluster = self.cluster
        pairs = list_host_pairs([0], range(len(cluster.host_regions)))
        self.measure_round("Node 0 has 1 Mbit/s", fault=limit_uplink(0, 1))
        faults = {
            "is 400 ms away": delay_packets(dict.fromkeys(pairs, 400)),
            "flaps every 3 s": self.flap_link(),
        }
        for name, fault in faults.items():
            self.restore_sites()
            with fault:
                time.sleep(DETECTION_SECONDS)
                self.measure_round(f"Node 0 {name}, after {DETECTION_SECONDS} s")

    def restore_sites(self):
        """Return every site to its own node, as if its `FAILBACK_SECONDS` had passed."""
        self.cluster.wait_for_nodes()
        self.cluster.create_clients()

    @contextmanager
    def flap_link(self):
        is_stopped = threading.Event()

        def interrupt_link():
            while not is_stopped.wait(1.5):
                with self.cluster.partition_nodes(self.cluster.nodes[:1], includes_sites=True):
                    time.sleep(1.5)

        (thread := threading.Thread(target=interrupt_link)).start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regions", default="aabbcc", help="one letter per node")
    parser.add_argument("--sites", type=int, default=30)
    parser.add_argument("--images", type=int, default=100_000)
    parser.add_argument("--round-trip-ms", type=float, default=70)
    parser.add_argument("--spread-seconds", type=float, default=10, help="of the uploads' starts")
    parser.add_argument("--cache-mib", type=int, default=256, help="0 disables the standbys")
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=GROUPS)
    parser.add_argument("--output-directory", type=Path, help="keeps the nodes' logs")
    options = parser.parse_args()
    if not is_isolated():
        sys.exit(subprocess.run(build_isolated_command([sys.executable, *sys.argv])).returncode)
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        directory = options.output_directory or Path(temporary_directory)
        shape = options.images, FINDING_COUNT
        cluster = RegionalCluster(
            directory, options.regions, options.sites, shape, 120, options.cache_mib
        )
        with cluster.delay_regions(options.round_trip_ms) as count_bytes:
            benchmark = Benchmark(cluster, count_bytes, options.spread_seconds)
            print(
                "| Round | Median receipt, s | Slowest receipt, s | Slowest teacher wait, s "
                "| Sites' bytes in their region | Bytes across regions per uploaded byte "
                "| Most sites on a node |\n" + "|---" * 7 + "|"
            )
            benchmark.measure_round("First")
            for _ in range(3 if "healthy" in options.groups else 0):
                benchmark.measure_round("Healthy")
            if "lost-region" in options.groups:
                benchmark.measure_lost_region()
            if "slow-node" in options.groups:
                benchmark.measure_slow_node()


if __name__ == "__main__":
    main()
