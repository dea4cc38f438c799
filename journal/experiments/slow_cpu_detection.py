"""Time the verdict on an idle node that loses two thirds of its core, and its effect on the roles.

Run it as root, with the cgroup version 1 CPU controller, under `taskset` with three or more cores.
journal/slow-cpus.md has the results.
"""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

from load_suite.machines import limit_cpu
from round import PinnedCluster

CORES = sorted(os.sched_getaffinity(0))[:3]
TIMEOUT_SECONDS = 30


@contextmanager
def set_quota(cluster):
    group = Path(f"/sys/fs/cgroup/cpu/slow-cpu-{os.getpid()}")
    group.mkdir()
    node = psutil.Process(cluster.get_process_id(0))
    try:
        (group / "cpu.cfs_quota_us").write_text("33000")
        for process in [node, *node.children(recursive=True)]:
            (group / "cgroup.procs").write_text(str(process.pid))
        yield
    finally:
        for process_id in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(process_id)
        group.rmdir()


@contextmanager
def run_competitors(cores):
    with ExitStack() as cleanup:
        for core in 2 * cores:
            command = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
        yield


def time_verdict(create_fault):
    with tempfile.TemporaryDirectory() as path:
        cluster = PinnedCluster(Path(path, "cluster"))
        cluster.cores = tuple(CORES)
        with cluster:
            time.sleep(5)
            with create_fault(cluster):
                started_at = time.monotonic()
                while (seconds := time.monotonic() - started_at) < TIMEOUT_SECONDS:
                    if any('"slow cpu"' in cluster.get_log_path(i).read_text() for i in range(3)):
                        problems = cluster.operator.get_status().problems
                        return f"{seconds:.1f} s, {[problem.details[0] for problem in problems]}"
                    time.sleep(0.1)
    return "no verdict"


if __name__ == "__main__":
    faults = {
        "quota": set_quota,
        "real-time process": lambda _: limit_cpu(CORES[:1], 1 / 3),
        "two ordinary processes": lambda _: run_competitors(CORES[:1]),
        "the same on every node": lambda _: run_competitors(CORES),
    }
    for name, create_fault in faults.items():
        print(f"{name}: {time_verdict(create_fault)}", flush=True)
