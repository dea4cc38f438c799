"""Rounds of benchmarks/round.py, while node 0 keeps losing processes for lack of memory.

Usage: memory_kills.py MODE local [OPTIONS]. journal/memory-kills.md has the modes and the results.
"""

import json
import resource
import sys
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

import round as benchmark

HEADROOM_BYTES = {"petrel-compute": 8 * 2**20, "petrel-bytes": 8 * 2**20, "main": 8 * 2**20}
POLL_SECONDS = 0.02
RESTART_DELAY_SECONDS = 1


def list_processes(cluster) -> list[tuple[str, psutil.Process]]:
    main = psutil.Process(cluster.get_process_id(0))
    workers = [(each.name(), each) for each in main.children(recursive=True)]
    return [("main", main), *(item for item in workers if item[0] in HEADROOM_BYTES)]


class StarvedCluster(benchmark.PinnedCluster):
    mode = ""

    def limit_memory(self, is_finished: threading.Event, counts: Counter) -> None:
        """Kill a process that has grown by its headroom, or make its allocations fail there."""
        action, _, selected_name = self.mode.partition(":")
        limits, processes = {}, []
        while not is_finished.wait(POLL_SECONDS):
            with suppress(psutil.Error):
                if counts["polls"] % 10 == 0:
                    processes = list_processes(self)
                counts["polls"] += 1
                for name, process in (each for each in processes if selected_name in each[0]):
                    memory = process.memory_info()
                    size = memory.rss if action == "kill" else memory.data
                    limit = limits.setdefault(name, size + HEADROOM_BYTES[name])
                    if action == "rlimit":
                        process.rlimit(resource.RLIMIT_DATA, (limit, limit))
                    elif size > limit:
                        process.kill()
                        counts[name] += 1
            with suppress(psutil.Error):
                if psutil.Process(self.get_process_id(0)).status() != psutil.STATUS_ZOMBIE:
                    continue
            self.kill_node(0)
            is_finished.wait(RESTART_DELAY_SECONDS)
            self.start_node(0)
            counts["restarts"] += 1

    @contextmanager
    def record_activity(self, lines):
        is_finished, counts = threading.Event(), Counter()
        (thread := threading.Thread(target=self.limit_memory, args=(is_finished, counts))).start()
        try:
            with super().record_activity(lines):
                yield
        finally:
            is_finished.set()
            thread.join()
            print(dict(counts))
            for index in range(self.node_count):
                log_lines = self.get_log_path(index).read_text().splitlines()
                records = [json.loads(line) for line in log_lines if line.startswith("{")]
                events = (
                    (r["event"], str(r.get("reason") or r.get("exception", ""))[-90:])
                    for r in records
                    if r["level"] != "info"
                )
                print(index, Counter(events).most_common(8))


if __name__ == "__main__":
    StarvedCluster.mode = sys.argv.pop(1)
    benchmark.PinnedCluster = StarvedCluster
    benchmark.main()
