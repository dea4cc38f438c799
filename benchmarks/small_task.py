"""Measure a small task's rounds on a cluster whose default task runs `round.py local OPTIONS`.

The small task has 20 sites and 10,000 images of 14 findings. Its wait is from its last receipt to
a verified teacher. Each of its rounds is grouped by what the default task did at that receipt.
"""

import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

import click
import numpy as np

from petrel import Client
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError
from petrel.protocol.settings import Settings, apply_new_values
from petrel.provisioning.proxy_sets import create_synthetic_proxy_set
from petrel.provisioning.tasks import add_task

TASK = "small"
SHAPE = (10_000, 14)
SITE_NAMES = [f"small-{index}" for index in range(20)]
SETTINGS = {
    "round.period_seconds": 0,
    "aggregation.min_contributors": 8,
    "aggregation.noise_sigma_logits": 1,
}
PAUSE_SECONDS = 0.5


def connect_to_cluster(directory: Path, generator: subprocess.Popen[bytes]) -> OperatorClient:
    while not (paths := list(directory.glob("*/cluster/node-0.log"))):
        if generator.poll() is not None:
            raise click.ClickException("round.py has started no cluster")
        time.sleep(0.1)
    return OperatorClient.from_credentials(paths[0].with_name("admin.toml"), retry_seconds=60)


def fetch_default_phase(operator: OperatorClient) -> str:
    default = operator.list_tasks()[0]
    if default.round - 1 > (default.latest_version or 0):
        return "publication"
    return "uploads" if default.upload_count else "idle"


def time_round(
    clients: list[Client], operator: OperatorClient, needs_load: bool
) -> tuple[str, float, float]:
    """Return the default task's phase, the last receipt's latency and the teacher's wait.

    With `needs_load`, the last upload waits until the default task is not idle.
    """
    generator, signal = np.random.default_rng(), np.random.default_rng(0).normal(-2, 2, SHAPE)
    for client in clients:
        predictions = 1 / (1 + np.exp(-signal - generator.normal(0, 0.7, SHAPE)))
        phase = fetch_default_phase(operator) if client is clients[-1] else ""
        while needs_load and phase == "idle":
            time.sleep(PAUSE_SECONDS)
            phase = fetch_default_phase(operator)
        started_at = time.monotonic()
        receipt = client.upload_predictions(predictions.astype(np.float32))
    saved_at = time.monotonic()
    clients[0].wait_for_teacher(receipt.round, 120)
    return phase, saved_at - started_at, time.monotonic() - saved_at


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
def main(options: tuple[str, ...]) -> None:
    samples = defaultdict[str, list[list[float]]](list)
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        command = [sys.executable, str(Path(__file__).with_name("round.py")), "local", *options]
        generator = cleanup.enter_context(subprocess.Popen([*command, f"--directory={directory}"]))
        operator = cleanup.enter_context(connect_to_cluster(directory, generator))
        settings = apply_new_values(Settings(), SETTINGS)
        add_task(operator, TASK, create_synthetic_proxy_set(*SHAPE), settings)
        with operator.connect_to_task(TASK) as task_operator:
            clients = [
                cleanup.enter_context(
                    Client(site, state_directory=directory / site.name, task=TASK, retry_seconds=5)
                )
                for site in task_operator.add_sites(SITE_NAMES)
            ]
        operator.transport.retry_seconds = 5
        time_round(clients, operator, False)  # A first release also scans for collusion.
        with suppress(PetrelError):  # The generator stops the cluster.
            while True:
                time.sleep(PAUSE_SECONDS)
                needs_load = len(samples["idle"]) > 2 * len(samples["uploads"]) + 1
                phase, *seconds = time_round(clients, operator, needs_load)
                samples[phase].append(seconds)
        if generator.wait(60):
            raise click.ClickException("round.py has failed")
    for phase, rows in filter(lambda item: item[1], samples.items()):
        receipts, waits = np.percentile(rows, [50, 100], axis=0).round(3).T.tolist()
        summary = {"receipt_median_max_seconds": receipts, "wait_median_max_seconds": waits}
        click.echo(json.dumps({"default_task": phase, "rounds": len(rows), **summary}))


if __name__ == "__main__":
    main()
