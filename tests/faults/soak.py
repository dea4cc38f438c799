"""Run random faults under load on a local cluster: `python -m tests.faults.soak --help`."""

import itertools
import os
import sys
from pathlib import Path

import click

from petrel.etcd.supervisor.etcd_binary import find_etcd_binary
from tests.faults.injectors import INJECTORS, inject_faults
from tests.faults.injectors.context import PHASES
from tests.faults.local_run import LocalRun, run_scenario
from tests.faults.testbed.isolation import (
    build_isolated_command,
    get_missing_requirements,
    is_isolated,
)


def generate_schedule(run: LocalRun, fault_names, round_count: int):
    """Yield shuffled passes over every (fault, phase) until `round_count` rounds are published."""
    pairs = list(itertools.product(fault_names, PHASES))
    while True:
        for pair in run.random.sample(pairs, len(pairs)):
            if run.progress.published_round >= round_count:
                return
            yield pair


@click.command()
@click.option("--output-directory", type=click.Path(path_type=Path), required=True)
@click.option("--nodes", "node_count", type=click.IntRange(3, 27), default=3, show_default=True)
@click.option("--redundancy", type=click.Choice(["replicated", "coded"]), default="coded")
@click.option("--rounds", "round_count", type=click.IntRange(1), default=300, show_default=True)
@click.option("--seed", type=int, default=1, show_default=True)
@click.option("--fault", "fault_names", type=click.Choice(INJECTORS), multiple=True)
def run_soak(output_directory, node_count, redundancy, round_count, seed, fault_names):
    """Inject random faults, by default of every kind, and exit with 1 on a violation."""
    if missing := get_missing_requirements():
        raise click.ClickException(f"the fault suite requires {', '.join(missing)}")
    if not is_isolated():
        find_etcd_binary(None)
        command = build_isolated_command([sys.executable, "-m", __spec__.name, *sys.argv[1:]])
        os.execvp(command[0], command)
    output_directory.mkdir(parents=True)
    report = run_scenario(
        lambda run: inject_faults(
            run, generate_schedule(run, fault_names or INJECTORS, round_count)
        ),
        output_directory.resolve(),
        node_count,
        {"storage.redundancy": redundancy},
        seed,
    )
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    run_soak()
