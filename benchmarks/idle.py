"""Measure the CPU time of an idle cluster on this machine, etcd included.

The sites are enrolled and a round is open, but no site sends a request.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil

from petrel.simulation.local_cluster import LocalCluster

SETTLING_SECONDS = 5
SECONDS_PER_HOUR = 3600


def sum_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(times.user + times.system for times in map(psutil.Process.cpu_times, processes))


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=9, show_default=True)
@click.option("--sites", "site_count", default=600, show_default=True)
@click.option("--seconds", "duration_seconds", default=60.0, show_default=True)
@click.option("--python", default=sys.executable, help="The interpreter that runs the nodes.")
def main(node_count: int, site_count: int, duration_seconds: float, python: str) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), node_count, python=python) as cluster,
    ):
        cluster.add_sites([f"site-{index}" for index in range(site_count)])
        time.sleep(SETTLING_SECONDS)
        nodes = [psutil.Process(cluster.get_process_id(index)) for index in range(node_count)]
        groups = {"nodes": list(nodes), "etcd": []}
        for child in (child for node in nodes for child in node.children(recursive=True)):
            groups["nodes" if child.name().startswith("petrel-") else "etcd"].append(child)
        initial_seconds = {name: sum_cpu_seconds(group) for name, group in groups.items()}
        started_at = time.monotonic()
        time.sleep(duration_seconds)
        hours = (time.monotonic() - started_at) / SECONDS_PER_HOUR
        rates = {
            name: round((sum_cpu_seconds(group) - initial_seconds[name]) / hours)
            for name, group in groups.items()
        }
    click.echo(json.dumps({"core_seconds_per_hour": sum(rates.values()), **rates}))


if __name__ == "__main__":
    main()
