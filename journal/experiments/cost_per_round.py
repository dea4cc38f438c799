"""Run `benchmarks/round.py`, and print each kind of process's CPU time and memory for each round.

    PYTHONPATH=benchmarks python journal/experiments/cost_per_round.py local --sites 40 \
        --images 10000 --body votes --download patch --distilling --rounds 600 --processes 1

journal/cost-per-round.md has the results. The load generator does the same work in every round,
so its CPU time shows the changes of the machine's speed.
"""

import json
import sys
import time
from collections import Counter

import psutil
import round as round_benchmark
from load_suite import worker
from load_suite.resources import ProcessMonitor, list_node_processes


class ProcessKindMonitor(ProcessMonitor):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.previous_cpu_seconds, self.previous_time = Counter(), time.monotonic()

    def finish_measurement(self):
        usage = super().finish_measurement()
        cpu_seconds, memory_mib, descriptors = Counter(), Counter(), Counter()
        kinds = dict.fromkeys(psutil.Process().children(), "load")
        for node_index in range(self._cluster.node_count):
            node, *children = list_node_processes(self._cluster.get_process_id(node_index))
            kinds |= {node: "node"} | {child: child.name() for child in children}
        for process, kind in kinds.items():
            cpu_seconds[kind] += sum(process.cpu_times()[:2])
            memory_mib[kind] += process.memory_full_info().pss // 2**20
            descriptors[kind] += process.num_fds()
        increases = cpu_seconds - self.previous_cpu_seconds
        record = {
            "seconds": round(time.monotonic() - self.previous_time, 1),
            "cpu_seconds": {kind: round(seconds, 2) for kind, seconds in increases.items()},
            "memory_mib": memory_mib,
            "descriptors": descriptors,
            "disk_written_mib": usage.disk_written_bytes // 2**20,
        }
        print(json.dumps(record), file=sys.stderr, flush=True)
        self.previous_cpu_seconds, self.previous_time = cpu_seconds, time.monotonic()
        return usage


if __name__ == "__main__":
    worker.PREPARATION_SECONDS = 0.2
    round_benchmark.ProcessMonitor = ProcessKindMonitor
    round_benchmark.main()
