"""Measure the CPU time of an idle cluster on this machine, etcd included.

The sites are enrolled and a round is open. They send no request, or with --waiting they all wait
for the round's teacher.
"""

import json
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen

import click
import psutil

from petrel.protocol.credentials import write_credentials
from petrel.protocol.settings import Settings
from petrel.provisioning.proxy_sets import create_synthetic_proxy_set
from petrel.provisioning.tasks import add_task
from petrel.simulation.local_cluster import LocalCluster

SETTLING_SECONDS = 15
SITE_PROCESS_COUNT = 4
# It uses only the public SDK, so that any release can run it. The starts fill one poll's length.
WAITING_SITES_SCRIPT = """
import pathlib, sys, threading, time
from petrel import Client
for path in map(pathlib.Path, sys.argv[1:]):
    client = Client.from_credentials(path, state_directory=path.with_suffix(""))
    threading.Thread(target=client.wait_for_teacher, args=[1], daemon=True).start()
    time.sleep(20 / len(sys.argv))
print(flush=True)
sys.stdin.read()
"""
SECONDS_PER_HOUR = 3600


def sum_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(times.user + times.system for times in map(psutil.Process.cpu_times, processes))


def start_waiting_sites(paths: list[Path], python: str, cleanup: ExitStack) -> None:
    """Return once all sites wait. Their processes end with their standard input."""
    processes = [
        cleanup.enter_context(
            Popen(
                [python, "-c", WAITING_SITES_SCRIPT, *paths[index::SITE_PROCESS_COUNT]],
                stdin=PIPE,
                stdout=PIPE,
                stderr=DEVNULL,
            )
        )
        for index in range(SITE_PROCESS_COUNT)
    ]
    if not all(process.stdout and process.stdout.readline() for process in processes):
        raise click.ClickException(f"{python} cannot run the sites")


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=9, show_default=True)
@click.option("--sites", "site_count", default=600, show_default=True)
@click.option("--tasks", "task_count", default=1, show_default=True, help="All have every site.")
@click.option("--seconds", "duration_seconds", default=60.0, show_default=True)
@click.option("--python", default=sys.executable, help="The interpreter that runs the nodes.")
@click.option("--waiting", "is_waiting", is_flag=True, help="All sites wait for a teacher.")
@click.option("--site-python", default=sys.executable, help="The interpreter that runs the SDK.")
def main(
    node_count: int,
    site_count: int,
    task_count: int,
    duration_seconds: float,
    python: str,
    is_waiting: bool,
    site_python: str,
) -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), node_count, python=python) as cluster,
        ExitStack() as cleanup,
    ):
        names = [f"site-{index}" for index in range(site_count)]
        paths = [Path(directory, f"{name}.toml") for name in names]
        for path, credentials in zip(paths, cluster.add_sites(names), strict=True):
            write_credentials(path, credentials)
        for index in range(1, task_count):
            add_task(
                cluster.operator, f"task-{index}", create_synthetic_proxy_set(1000, 4), Settings()
            )
            with cluster.operator.connect_to_task(f"task-{index}") as operator:
                operator.enrol_existing_sites(names)
        if is_waiting:
            start_waiting_sites(paths, site_python, cleanup)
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
