"""Rows that nodes fetch when a node or a region leaves or returns, on nine real local nodes.

Usage, as root, from the checkout to measure: returning_nodes.py OUTPUT_DIRECTORY SCENARIO...
Every teacher is checked. Files force the verdict, and a backlog until the publication. Each fetched
row is delayed, so that a node gets ROWS_PER_SECOND as if its link were full.
"""

import json
import logging
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, nullcontext
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path.cwd()))

from tests.faults.regional_cluster import RegionalCluster
from tests.faults.testbed.isolation import build_isolated_command, is_isolated

SITE_COUNT, SHAPE, SLOW_NODE, ROWS_PER_SECOND = 40, (110_000, 20), 4, 20
EXCLUSION_SECONDS = 125
NODE_PATCH = f"""
import sys

if "node" in sys.orig_argv:
    import asyncio, json, time
    from pathlib import Path
    from petrel.server.fitness import FitnessMonitor
    from petrel.server.fragments.tiles import TileReader
    from petrel.server.node_load import NodeLoad
    from petrel.server.upload import holders

    directory, link_lock = Path(__file__).parent, asyncio.Lock()
    holders.MAX_SIZE_FACTOR = 1.25
    NodeLoad.has_upload_backlog = property(lambda _: (directory / "backlog").exists())
    FitnessMonitor.has_slow_cpu = property(
        lambda self: self._peers.node_index == {SLOW_NODE} and (directory / "verdict").exists()
    )

    async def fetch_slices(self, memory, slices, *args, original=TileReader._fetch_slices, **named):
        for key in slices.values():
            if key.slice_index < key.upload.layout.geometry.shard_count:
                async with link_lock:
                    await asyncio.sleep(1 / {ROWS_PER_SECOND})
                with (directory / "rows.jsonl").open("a") as file:
                    print([time.time(), self.node_index, key.upload.name.round_number], file=file)
        await original(self, memory, slices, *args, **named)

    TileReader._fetch_slices = fetch_slices
"""


class Experiment:
    def __init__(self, directory):
        self.directory = directory
        (directory / "sitecustomize.py").write_text(NODE_PATCH)
        (directory / "rows.jsonl").touch()
        os.environ["PYTHONPATH"] = f"{directory}:{os.environ.get('PYTHONPATH', '')}"
        self.cluster = RegionalCluster(directory, "aaabbbccc", SITE_COUNT, SHAPE)
        self.region = self.cluster.list_nodes("a")

    @contextmanager
    def create_flag(self, name):
        (self.directory / name).touch()
        yield
        (self.directory / name).unlink()

    def find_publication_time(self):
        lines = (line for node in self.cluster.nodes for line in node.log_path.open())
        events = (json.loads(line) for line in lines if '"teacher published"' in line)
        return max(datetime.fromisoformat(event["timestamp"]).timestamp() for event in events)

    def measure_round(self, name, **options):
        cluster, receipt_times = self.cluster, []
        self.receipt_times = receipt_times

        def record_receipt(upload_predictions):
            def call(*arguments, **named):
                receipt = upload_predictions(*arguments, **named)
                receipt_times.append(time.time())
                return receipt

            return call

        for client in cluster.clients:
            client.upload_predictions = record_receipt(client.upload_predictions)
        with self.create_flag("backlog"):
            result = cluster.run_round(10, **options)
        rows = map(json.loads, (self.directory / "rows.jsonl").read_text().splitlines())
        rows = [(at, node) for at, node, number in rows if number == cluster.round_number]
        closed_at = max(receipt_times)
        published_at = self.find_publication_time()
        late_counts = Counter(node for at, node in rows if closed_at < at < published_at)
        print(
            f"{name}: slowest receipt {max(result.receipt_seconds):.1f} s, teacher wait "
            f"{min(result.teacher_seconds):.1f} to {max(result.teacher_seconds):.1f} s, rows "
            f"fetched {sum(at <= closed_at for at, _ in rows)} before the close and "
            f"{late_counts.total()} until the publication: {dict(sorted(late_counts.items()))}",
            flush=True,
        )
        cluster.create_clients()

    def measure_return(self, name, stack, receipt_count, fault_at_close=None):
        """Leave `stack` after `receipt_count` receipts. Later sites wait until all nodes serve."""
        has_returned, slots = threading.Event(), threading.Semaphore(receipt_count)

        def delay_upload(upload_predictions):
            def call(*arguments, **named):
                if not slots.acquire(blocking=False):
                    has_returned.wait()
                return upload_predictions(*arguments, **named)

            return call

        @contextmanager
        def end_fault():
            stack.close()
            self.cluster.wait_for_nodes()
            time.sleep(1)
            has_returned.set()
            while fault_at_close and len(self.receipt_times) < SITE_COUNT:
                time.sleep(0.01)
            with fault_at_close or nullcontext():
                yield

        for client in self.cluster.clients:
            client.upload_predictions = delay_upload(client.upload_predictions)
        self.measure_round(name, fault=end_fault(), receipt_count=receipt_count)

    def run_scenario(self, name):
        cluster, stack = self.cluster, ExitStack()
        kind, _, percent = name.partition(":")
        count = SITE_COUNT * int(percent or 100) // 100
        if kind == "verdict-ends":
            stack.enter_context(self.create_flag("verdict"))
            time.sleep(4)
            self.measure_return(name, stack, count)
        elif kind == "region-returns":
            stack.enter_context(cluster.power_off_nodes(self.region))
            self.measure_round("without a region")
            self.measure_return(name, stack, count)
        elif kind == "excluded-region-returns":
            with cluster.power_off_nodes(self.region):
                time.sleep(EXCLUSION_SECONDS)
                self.measure_round("without an excluded region")
            self.measure_round(name)
        elif kind == "other-region-killed":
            stack.enter_context(cluster.power_off_nodes(self.region))
            self.measure_return(
                name, stack, count, cluster.power_off_nodes(cluster.list_nodes("b"))
            )
        elif kind in ("region-killed", "region-partitioned"):
            inject = cluster.power_off_nodes if kind == "region-killed" else cluster.partition_nodes
            self.measure_round(name, fault=inject(self.region), receipt_count=count)
        else:
            self.measure_round(name)
        cluster.wait_for_nodes()
        time.sleep(5)


if __name__ == "__main__":
    if not is_isolated():
        sys.exit(subprocess.run(build_isolated_command([sys.executable, *sys.argv])).returncode)
    logging.disable(logging.WARNING)
    Path(sys.argv[1]).mkdir()
    experiment = Experiment(Path(sys.argv[1]))
    with experiment.cluster.delay_regions(70):
        for scenario in ["first", *sys.argv[2:]]:
            experiment.run_scenario(scenario)
