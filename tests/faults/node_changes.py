"""Adding and removing the nodes of a LocalRun with the operator's commands."""

import asyncio
import json
import os
import sys
import time
from subprocess import PIPE

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS, StallError, wait_until_resolved
from tests.faults.history import NodeChange
from tests.faults.local_run import LocalRun
from tests.faults.recorded_run import print_event
from tests.faults.testbed.network import add_host, get_host
from tests.faults.testbed.node import Node


async def start_command(run: LocalRun, *arguments):
    """The credentials file is never edited, so the command must follow the nodes by itself."""
    environment = {
        "PETREL_CREDENTIALS": str(run.cluster_directory / "admin.toml"),
        "PETREL_STATE_DIRECTORY": str(run.output_directory / "operator-state"),
    }
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "petrel", *map(str, arguments), "--json"),
        env=os.environ | environment,
        stdout=PIPE,
    )


async def run_command(run: LocalRun, *arguments):
    """Return the command's JSON document."""
    process = await start_command(run, *arguments)
    try:
        output, _ = await asyncio.wait_for(process.communicate(), PROGRESS_TIMEOUT_SECONDS)
    except TimeoutError:
        process.kill()
        raise StallError(f"timeout of the command {arguments}") from None
    assert process.returncode == 0, f"the command {arguments} failed"
    return json.loads(output)


def get_add_arguments(run: LocalRun):
    return "node", "add", run.cluster_directory, "--host", get_host(len(run.deployment.endpoints))


async def register_node(run: LocalRun) -> Node:
    """Return the next node, which does not run yet. Clients use it from now on."""
    index = len(run.deployment.endpoints)
    add_host(index)
    document = await run_command(run, *get_add_arguments(run))
    assert document["node_id"] == index
    node = run.create_node(index)
    run.deployment.endpoints.append(document["endpoint"])
    run.nodes.append(node)
    run.final_node_indices.append(index)
    run.history.append(NodeChange("node.add", index, time.monotonic()))
    print_event(f"node {index} is registered")
    return node


async def add_nodes(run: LocalRun, count: int = 1):
    """Start the new nodes together, and return once the change is complete."""
    for node in [await register_node(run) for _ in range(count)]:
        node.start()
    await wait_until_complete(run)


async def remove_node(run: LocalRun, node: Node):
    """Return once the node is removed. It is not stopped, and clients no longer choose it."""
    await run_command(run, "node", "remove", node.index)
    run.history.append(NodeChange("node.remove", node.index, time.monotonic()))
    print_event(f"node {node.index} is removed")
    run.deployment.removed_nodes.add(node.index)
    run.nodes.remove(node)
    run.final_node_indices.remove(node.index)


async def read_membership(run: LocalRun):
    """Return None if the chosen node does not answer."""
    operation = await run.recorder.read_as_operator(run.sender.choose_node(), "/v1/admin/nodes")
    return json.loads(operation.response) if operation.is_successful else None


async def wait_until_complete(run: LocalRun):
    """Return once `run.nodes` are ready, and the cluster promises to survive any minority."""

    async def get_problem():
        report = await read_membership(run)
        if report is None or report["pending_steps"]:
            return f"the change is incomplete: {report}"
        active_nodes = [node["node_id"] for node in report["nodes"] if node["state"] == "active"]
        assert active_nodes == [node.index for node in run.nodes]
        assert report["fault_tolerance"] == run.fault_tolerance
        return None

    await wait_until_resolved(get_problem)
    await wait_until_ready(run.sender)
    print_event(f"the nodes are {[node.index for node in run.nodes]}")


async def probe_removed_node(run: LocalRun, node: Node):
    """Wait until it says that it was removed. The checker examines every answer until then."""

    async def get_problem():
        await run.recorder.read_latest(run.sender.choose_site(), node.index)
        operation = await run.recorder.read_as_operator(node.index, "/readyz")
        return None if "was removed" in operation.response else str(operation)

    await wait_until_resolved(get_problem)
