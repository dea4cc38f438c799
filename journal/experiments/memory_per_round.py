"""Publish small rounds on one node, and print its memory and the lines whose allocations grow.

    python -m journal.experiments.memory_per_round DIRECTORY ROUND_COUNT FIRST_TRACED_ROUND

journal/bugs/memory-grows-with-archive.md has the results.
"""

import os
import sys
from pathlib import Path

import psutil

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, create_predictions, wait_until
from tests.admin.operator_support import upload_predictions as upload

SHAPE, SITE_COUNT, REPORT_INTERVAL = (100, 1), 3, 128
TRACER = """
import gc, pathlib, sys, threading, time, tracemalloc
def report_allocations(path):
    while True:
        time.sleep(0.2)
        if path.exists():
            tracemalloc.start()
            gc.collect()
            statistics = tracemalloc.take_snapshot().statistics("lineno")
            with path.with_name("allocations.txt").open("a") as file:
                total = sum(entry.size for entry in statistics)
                overhead = tracemalloc.get_tracemalloc_memory()
                print(f"round {path.read_text()}: {total} bytes, tracer {overhead}", file=file)
                print(*statistics[:14], sep="\\n", file=file)
            del statistics
            path.unlink()
if "node" in sys.orig_argv:
    path = pathlib.Path(__file__).with_name("request")
    threading.Thread(target=report_allocations, args=[path], daemon=True).start()
"""


def main():
    directory, (round_count, first_traced_round) = Path(sys.argv[1]), map(int, sys.argv[2:])
    (directory / "sitecustomize.py").write_text(TRACER)
    os.environ["PYTHONPATH"] = str(directory)
    settings = SMALL_NETWORK_SETTINGS | {"round.min_uploads": SITE_COUNT}
    with LocalCluster(directory / "cluster", 1, *SHAPE, settings) as cluster:
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        node, sizes = psutil.Process(cluster.get_process_id(0)), []
        for number in range(1, round_count + 1):
            for index, site in enumerate(sites):
                upload(site, create_predictions(SHAPE, index))
            wait_until(lambda number=number: cluster.operator.get_round(number).closed_at)
            sizes.append(node.memory_info().rss)
            if number % REPORT_INTERVAL == 0:
                print(f"round {number}: least RSS {min(sizes) / 2**20:.1f} MiB", flush=True)
                sizes.clear()
                if number >= first_traced_round:
                    (directory / "request").write_text(str(number))
                    wait_until(lambda: not (directory / "request").exists())


if __name__ == "__main__":
    main()
