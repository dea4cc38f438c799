"""Bytes and seconds from a region's loss until the sites have the teacher, on nine local nodes.

Usage, as root: lost_region.py DIRECTORY SCENARIO. `journal/lost-region-at-close.md` has the
results. A file forces the upload backlog, because a local burst is shorter than a scan.
"""

import logging
import os
import statistics
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.faults.regional_cluster import RegionalCluster
from tests.faults.testbed.isolation import build_isolated_command, is_isolated

SITE_COUNT, SHAPE = 45, (400_000, 20)
VOTE_BYTES = SITE_COUNT * SHAPE[0] * SHAPE[1] // 2
CACHE_MIB = 3 * VOTE_BYTES // 9 // 2**20
"""Three times a node's own shards, as in the national round."""
SCENARIOS = ["dense", "close", "peak"]
BACKLOG_PATCH = """
import sys
from pathlib import Path

if "node" in sys.orig_argv:
    from petrel.server.node_load import NodeLoad

    NodeLoad.has_upload_backlog = property(lambda _: Path(__file__).with_name("backlog").exists())
"""


def count_received_bytes():
    counters = psutil.net_io_counters(pernic=True)
    return sum(counters[f"veth{index}"].bytes_sent for index in range(3, 9))


def main():
    directory, scenario = Path(sys.argv[1]), SCENARIOS[SCENARIOS.index(sys.argv[2])]
    if not is_isolated():
        sys.exit(subprocess.run(build_isolated_command([sys.executable, *sys.argv])).returncode)
    logging.disable(logging.WARNING)
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(BACKLOG_PATCH)
    os.environ["PYTHONPATH"] = f"{directory}:{os.environ.get('PYTHONPATH', '')}"
    cluster = RegionalCluster(directory, "aaabbbccc", SITE_COUNT, SHAPE, 3600, CACHE_MIB)
    cluster.run_round()
    if scenario == "dense":
        time.sleep(5)
        (directory / "backlog").touch()
        cluster.run_round()
    time.sleep(15)
    received_bytes = []

    @contextmanager
    def lose_region():
        with cluster.power_off_nodes(cluster.list_nodes("a")):
            previous = count_received_bytes()
            yield
            received_bytes.append(count_received_bytes() - previous)

    receipt_count = SITE_COUNT // 2 if scenario == "peak" else SITE_COUNT
    result = cluster.run_round(20 * (scenario == "close"), lose_region(), receipt_count)
    seconds, ratio = statistics.median(result.teacher_seconds), received_bytes[0] / VOTE_BYTES
    print(f"{scenario}: median wait {seconds:.1f} s, {ratio:.2f} bytes received per byte of votes")


if __name__ == "__main__":
    main()
