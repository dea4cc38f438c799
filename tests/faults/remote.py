"""Record and check the workload against a cluster on other machines.

It uses only the HTTPS API. Whoever runs it injects the faults, and heals them before the end.
The checker also tests isolated nodes and counts rounds under a fault if it gets a fault log.
"""

import asyncio
import sys
import time
from pathlib import Path

import click
import msgspec

from tests.faults.clients.workload import Workload
from tests.faults.deployment import enrol_sites, initialize_cluster
from tests.faults.history import Fault
from tests.faults.recorded_run import RecordedRun, print_event

EXISTING_PATH = click.Path(exists=True, path_type=Path)
STATUS_INTERVAL_SECONDS = 10


@click.group()
def main():
    """Check a cluster on separate machines."""


@main.command("init")
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--hosts", metavar="H1,H2,...", required=True)
@click.option("--base-port", type=int, default=7000, show_default=True)
@click.option("--redundancy", type=click.Choice(["replicated", "coded"]), default="coded")
def initialize_remote_cluster(directory, hosts, base_port, redundancy):
    """Run `petrel cluster init` with the settings that the workload needs."""
    initialize_cluster(directory, hosts.split(","), base_port, {"storage.redundancy": redundancy})


@main.command("run")
@click.option("--credentials", "admin_path", type=EXISTING_PATH, required=True)
@click.option("--node-directory", "node_path", type=EXISTING_PATH, required=True)
@click.option("--output-directory", type=click.Path(path_type=Path), required=True)
@click.option("--duration-seconds", type=click.FloatRange(0), required=True)
@click.option(
    "--recovery-timeout-seconds", type=click.FloatRange(1), default=300, show_default=True
)
@click.option("--seed", type=int, default=1, show_default=True)
@click.option(
    "--fault-log",
    "fault_log_path",
    type=EXISTING_PATH,
    help="One history.Fault per line, as JSON, timed by this machine's monotonic clock. "
    "It is read at the end of the duration.",
)
def run_remote_workload(
    admin_path,
    node_path,
    output_directory,
    duration_seconds,
    recovery_timeout_seconds,
    seed,
    fault_log_path,
):
    """Run the workload on a ready cluster without sites; exit with 1 on a violation."""
    output_directory.mkdir(parents=True)
    deployment = enrol_sites(admin_path, node_path, output_directory)

    async def run_workload(run: RecordedRun):
        Workload(run.sender).start()
        deadline = time.monotonic() + duration_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_seconds, STATUS_INTERVAL_SECONDS))
            progress = run.progress
            print_event(f"open_round={progress.open_round} published={progress.published_round}")
        if fault_log_path:
            for fault in msgspec.json.Decoder(Fault).decode_lines(fault_log_path.read_bytes()):
                run.history.append(fault)
        await run.require_recovery(recovery_timeout_seconds)

    async def execute():
        return await RecordedRun(deployment, output_directory, seed).execute(run_workload)

    report = asyncio.run(execute())
    print(report)
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    main()
