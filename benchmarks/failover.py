"""Measure how long a round takes to close and publish when a machine is destroyed at its close.

The machine is the coordinator and the etcd leader, and its packets vanish without a reset. The
proxy set is small, so the figure is that of detection and election. It needs the fault suite's
prerequisites, and checks the run with its checker: python -m benchmarks.failover
"""

import asyncio
import json
import ssl
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import click

from petrel.etcd.errors import EtcdError
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.messages import RemoteMember
from petrel.rpc.client import call_once
from petrel.rpc.methods import Method
from petrel.rpc.node_list import NodeRegistry
from petrel.server.config import NodeDirectory
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import LocalRun, run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, upload_from_sites
from tests.faults.testbed.isolation import build_isolated_command, is_isolated
from tests.faults.testbed.node import kill_nodes

SETTLING_SECONDS = 3


async def move_leadership(directory: NodeDirectory, node_index: int) -> None:
    registry = NodeRegistry(directory.config.first_node_list, directory.path / "nodes.json")
    context = directory.peer_certificates.create_context(ssl.Purpose.SERVER_AUTH)

    async def call_peer(index: int, method: Method[Any, Any], request: Any) -> Any:
        address = registry.node_list.addresses[index]
        return await call_once(address, directory.peer_certificates, method, request)

    for index in registry.node_list.voters:
        admin = EtcdAdmin(registry, index, context, RemoteMember(call_peer, index))
        with suppress(EtcdError):  # Only the leader accepts.
            await admin.transfer_leadership(node_index)
        await admin.peer_port.close()


async def close_and_wait(run: LocalRun, round_number: int) -> None:
    while not (await run.recorder.close_round(1, round_number)).is_successful:
        await asyncio.sleep(0.05)
    site = run.deployment.site_names[0]
    while True:
        await run.recorder.read_latest(site, 1, round_number - 1)
        if (await run.recorder.read_manifest(site, 1, round_number)).is_successful:
            return


async def destroy_coordinator(round_count: int, wait_seconds: list[float], run: LocalRun) -> None:
    lost_node, *other_nodes = run.nodes
    directory = NodeDirectory(run.output_directory / "cluster" / "node-0")
    for round_number in range(1, round_count + 1):
        await upload_from_sites(run, round_number, run.deployment.site_names[1:])
        await move_leadership(directory, lost_node.index)
        await asyncio.sleep(SETTLING_SECONDS + run.random.random())
        with isolate_nodes([lost_node], other_nodes):
            started_at = time.monotonic()
            await close_and_wait(run, round_number)
            wait_seconds.append(round(time.monotonic() - started_at, 2))
            kill_nodes([lost_node])
        lost_node.start()
        await wait_until_ready(run.sender)


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=5, show_default=True)
@click.option("--rounds", "round_count", default=5, show_default=True)
def main(node_count: int, round_count: int) -> None:
    if not is_isolated():
        command = [sys.executable, "-m", "benchmarks.failover", *sys.argv[1:]]
        sys.exit(subprocess.run(build_isolated_command(command)).returncode)
    wait_seconds: list[float] = []
    with tempfile.TemporaryDirectory() as directory:
        scenario = partial(destroy_coordinator, round_count, wait_seconds)
        report = run_scenario(scenario, Path(directory), node_count, MANUAL_ROUND_SETTINGS)
    click.echo(json.dumps({"close_and_publish_seconds": wait_seconds}))
    sys.exit(bool(report.violations))


if __name__ == "__main__":
    main()
