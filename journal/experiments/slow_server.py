"""The shards' tail on nine local nodes, each under a CPU quota as if it had its own machine.

Usage, as root, in a network namespace: slow_server.py SCENARIO[:DESIGN] [benchmark options].
`journal/shard-tail.md` has the results. Files force the verdict, and a backlog until the close.
"""

import json
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

import round as benchmark

NODE_CORE_COUNT, SLOW_NODE, PERIOD_MICROSECONDS = 0.55, 4, 20_000
# The slow node's CPU fraction, and the seconds from the burst's start to its verdict.
SCENARIOS = {
    "healthy": (1, None),
    "no-verdict": (0.5, None),
    "late-verdict": (1 / 3, 3),
    "early-verdict": (1 / 3, -2),
    "region-at-peak": (1, None),
    "region-at-close": (1, None),
}
OPTIONS = (
    "local --sdk --nodes 9 --sites 300 --images 368640 --findings 20 --rounds 2 --processes 2 "
    "--pause-seconds 4 --close-by command --set aggregation.enable_audit=false --json"
)
VERDICT_PATCH = f"""
import sys
from pathlib import Path

if "node" in sys.orig_argv:
    from msgspec.structs import replace
    from petrel.rpc.peers import Peers
    from petrel.server.node_load import NodeLoad

    def record_status(peers, status, record_original=Peers._record_status):
        is_slow = status.node_index == {SLOW_NODE} and Path(__file__).with_name("verdict").exists()
        if hasattr(status, "has_slow_cpu"):
            status = replace(status, has_slow_cpu=is_slow)
        return record_original(peers, status)

    Peers._record_status = record_status
    NodeLoad.has_upload_backlog = property(lambda _: Path(__file__).with_name("backlog").exists())
"""
DROP_PATCH = """
    from petrel.server.upload import holders

    holders.MAX_SIZE_FACTOR = 1.2  # Nine nodes then omit a slow holder, as 27 do.
"""
PAUSE_PATCH = """
    from petrel.server.fragments.preparer import SlicePreparer

    def get_conditions(preparer, get_original=SlicePreparer._get_conditions):
        conditions = get_original(preparer)
        return conditions if conditions and conditions.is_closed else None

    SlicePreparer._get_conditions = get_conditions
"""
DESIGNS = {
    "": "",
    "drop": DROP_PATCH,
    "drop-and-decode": DROP_PATCH
    + """
    from petrel.storage.layout import Layout

    Layout.locate_standby_copy = lambda *_: None
""",
    "all-standbys": """
    NodeLoad.has_upload_backlog = False
""",
    "after-close": PAUSE_PATCH,
    "copy-after-close": PAUSE_PATCH
    + """
    from petrel.server.fragments.reader import FragmentRead
    from petrel.server.publishing import dispatch

    FragmentRead.preferred_nodes = property(lambda _: range(9), lambda *_: None)
    dispatch._estimate_decoding_seconds = lambda workspace: 0
""",
}
scenario, _, design = sys.argv[1].partition(":")
cpu_fraction, verdict_seconds = SCENARIOS[scenario]
directory = Path(tempfile.mkdtemp())
groups = [Path(f"/sys/fs/cgroup/cpu/petrel-{os.getpid()}-{index}") for index in range(9)]
samples, events, clusters = [], [], []


def set_quota(node_index, core_count):
    quota = int(core_count * PERIOD_MICROSECONDS) if core_count else -1
    (groups[node_index] / "cpu.cfs_period_us").write_text(str(PERIOD_MICROSECONDS))
    (groups[node_index] / "cpu.cfs_quota_us").write_text(str(quota))


class QuotaCluster(benchmark.PinnedCluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options, regions=list("aaabbbccc"))
        clusters.append(self)

    def start_node(self, node_index):
        super().start_node(node_index)
        groups[node_index].mkdir(exist_ok=True)
        (groups[node_index] / "cgroup.procs").write_text(str(self.get_process_id(node_index)))

    def stop(self):
        for index in range(9):
            lines = self.get_log_path(index).read_text().splitlines()
            events.extend({**json.loads(line), "node": index} for line in lines if line[0] == "{")
        super().stop()


class FaultWorker(benchmark.Worker):
    def _control_round(self, plan, times, hooks, processes):
        """Only the second round has the quotas and the fault."""

        def kill_region():
            for index in (3, 4, 5):
                clusters[0].kill_node(index)

        if plan.round_number == 2:
            (directory / "backlog").touch()
            for index in range(9):
                set_quota(index, NODE_CORE_COUNT * (cpu_fraction if index == SLOW_NODE else 1))
            if verdict_seconds is not None:
                delay_seconds = times.start_time + verdict_seconds - time.time()
                threading.Timer(delay_seconds, (directory / "verdict").touch).start()
            hook = {"region-at-peak": "on_half_uploaded", "region-at-close": "on_closed"}
            hooks = benchmark.RoundHooks(
                **{hook[scenario]: kill_region} if scenario in hook else {}
            )
        return super()._control_round(plan, times, hooks, processes)


def record_samples():
    while not time.sleep(0.05):
        samples.append((time.time(), psutil.net_io_counters(pernic=True)["lo"].bytes_sent))


def print_result(lines):
    report = next(r for r in map(json.loads, reversed(lines)) if "published_at" in r)

    def count_bytes(start, stop):
        first, last = (next(size for at, size in samples if at >= report[n]) for n in (start, stop))
        return (last - first) / report["uploaded_bytes"]

    def list_events(name):
        return [each for each in events if each["event"] == name and each.get("round") == 2]

    published = list_events("teacher published")[0]
    own = {each["node"]: each for each in list_events("own shards combined")}
    rows = {name: count for name, count in own.get(SLOW_NODE, {}).items() if "rows" in name}
    uncached_count = sum(e.get("disk_rows", 0) + e.get("taken_over_rows", 0) for e in own.values())
    print(
        f"{sys.argv[1]}: burst {report['last_receipt_at'] - report['started_at']:.1f} s, "
        f"to the close {report['closed_at'] - report['last_receipt_at']:.1f} s, "
        f"statistics {published['statistics_seconds']:.1f} s, "
        f"shards {published['shards_seconds']:.1f} s, "
        f"publication {report['published_at'] - report['closed_at']:.1f} s; "
        f"bytes per byte {count_bytes('started_at', 'closed_at'):.2f} before the close and "
        f"{count_bytes('closed_at', 'published_at'):.2f} after; "
        f"rows not cached {uncached_count}; node {SLOW_NODE}: {rows}; "
        f"failures {report['failure_counts']}",
        file=sys.stderr,
    )


def main():
    (directory / "sitecustomize.py").write_text(VERDICT_PATCH + DESIGNS[design])
    os.environ["PYTHONPATH"] = f"{directory}:{os.environ.get('PYTHONPATH', '')}"
    print_results, lines = benchmark.print_results, []
    benchmark.PinnedCluster, benchmark.Worker = QuotaCluster, FaultWorker
    benchmark.print_results = lambda *arguments: lines.extend(print_results(*arguments)) or lines
    threading.Thread(target=record_samples, daemon=True).start()
    try:
        benchmark.main([*OPTIONS.split(), *sys.argv[2:]], standalone_mode=False)
    finally:
        time.sleep(1)
        for group in filter(Path.exists, groups):
            group.rmdir()
    (directory / "events.json").write_text(json.dumps(events))
    print_result(lines)


if __name__ == "__main__":
    main()
