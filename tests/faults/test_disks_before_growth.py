"""The original nodes return with disks from before `node add`, and recover among themselves."""

import asyncio
import json
import shutil
import subprocess
from contextlib import ExitStack, suppress

import msgspec
import pytest

from petrel import Client
from petrel.client.errors import HistoryForkError
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.protocol.credentials import read_credentials, write_credentials
from petrel.protocol.errors import PetrelError
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.history import Operation
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.node_changes import register_node, run_command, start_command, wait_until_complete
from tests.faults.testbed.network import drop_packets
from tests.faults.testbed.node import kill_nodes
from tests.metadata.member_cluster import delete_reference_files
from tests.shell_blocks import list_shell_blocks

pytestmark = pytest.mark.isolated


class ScenarioFinishedError(Exception):
    """Skips the final reads, which expect every version."""


def get_site_credentials(run):
    credentials = read_credentials(run.cluster_directory / "admin.toml")
    return msgspec.structs.replace(credentials, token=run.deployment.site_tokens["site-0"])


async def grow_cluster(run):
    """Add two nodes after copying f of the new count of disks. Any other original node is down."""
    original_nodes = list(run.nodes)
    run.recorder.endpoints_version = 0
    Workload(run.sender).start()
    await run.require_publication(1)
    for node in original_nodes[:2]:
        with node.pause():
            node.disk.save_backup()
    kill_nodes(original_nodes[2:])
    for node in [await register_node(run) for _ in range(2)]:
        node.start()

    async def get_problem():
        operation = await run.recorder.read_as_operator(0, "/v1/admin/nodes")
        report = json.loads(operation.response) if operation.is_successful else {}
        # A stopped original node holds back only the promise of a higher fault tolerance.
        expected_steps = ["4 of the required 5 have all."] if original_nodes[2:] else []
        steps = [step.rpartition(": ")[2] for step in report.get("pending_steps", [])]
        is_settled = report.get("fault_tolerance") == 1 and steps == expected_steps
        return None if is_settled else str(report)

    await wait_until_resolved(get_problem)
    await run.require_publication(run.progress.open_round + 1)
    return original_nodes, run.nodes[len(original_nodes) :]


async def start_branch(run, original_nodes, restart_count=1):
    """Return once the original nodes are ready with their old history, while the sites go on."""
    kill_nodes([node for node in original_nodes if node.is_running])
    for node in original_nodes[:2]:
        node.disk.restore_backup()
        delete_reference_files(
            run.cluster_directory / f"node-{node.index}", node.disk.data_directory
        )
    for index in range(restart_count):
        kill_nodes(original_nodes if index else [])
        for node in original_nodes:
            node.start()
        await wait_until_ready(run.sender, [node.index for node in original_nodes])


async def check_alert(run, branched_nodes):
    process = await start_command(run, "status")
    status = json.loads((await process.communicate())[0])
    assert process.returncode == bool(branched_nodes)
    assert not any(node["is_diverged"] for node in status["nodes"])
    alerting_nodes = [node["index"] for node in status["nodes"] if node["branch_directory"]]
    assert alerting_nodes == [node.index for node in branched_nodes]
    assert "mv " not in json.dumps(status["problems"])


def check_scenario(scenario, tmp_path, node_count):
    report = run_scenario(scenario, tmp_path, node_count)
    assert not report.violations, str(report)


@pytest.mark.parametrize("restart_count", [1, 3])
@pytest.mark.parametrize("silence", ["stopped", "partitioned"])
@pytest.mark.parametrize("node_count", [1, 3])
def test_current_history_wins_and_the_alert_lasts(tmp_path, node_count, silence, restart_count):
    """Of five nodes, three hold the branch, so the other two need one of their votes."""

    async def run_steps(run):
        original_nodes, new_nodes = await grow_cluster(run)
        with ExitStack() as stack:
            if silence == "stopped":
                kill_nodes(new_nodes)
                for node in new_nodes:
                    stack.callback(node.start)
            else:
                stack.enter_context(isolate_nodes(original_nodes, new_nodes))
            await start_branch(run, original_nodes, restart_count)
        await wait_until_rejoined(run, original_nodes)
        await run.require_publication(run.progress.open_round + 1)
        await wait_until_complete(run)

        kill_nodes(run.nodes)
        for node in run.nodes:
            node.start()
        await wait_until_ready(run.sender)
        await check_alert(run, original_nodes)
        metrics = await run.recorder.read_as_operator(new_nodes[0].index, "/metrics")
        assert 'petrel_node_diverged{node="0"} 1' in metrics.response
        for node in original_nodes:
            branches_path = node.disk.data_directory / "branches"
            assert list(branches_path.glob("*/etcd/member/snap/db"))
            shutil.rmtree(branches_path)
        await check_alert(run, [])

    check_scenario(run_steps, tmp_path, node_count)


async def wait_until_rejoined(run, nodes):
    async def get_problem():
        indices = [n.index for n in nodes if not (n.disk.data_directory / "branches").exists()]
        return f"nodes {indices} still have the branch" if indices else None

    await wait_until_resolved(get_problem)
    await wait_until_ready(run.sender)


@pytest.mark.parametrize("node_count", [1, 3])
def test_copied_disks_start_no_branch(tmp_path, node_count):
    """The clients send no endpoints version, so only the nodes can prevent the branch."""

    async def run_steps(run):
        async def get_problem():
            operation = await run.recorder.read_as_operator(0, "/readyz")
            assert not operation.is_successful, "the earlier cluster serves"
            return None if "are copies" in operation.response else str(operation)

        original_nodes, new_nodes = await grow_cluster(run)
        run.recorder.endpoints_version = None
        with isolate_nodes(original_nodes, new_nodes):
            kill_nodes(original_nodes[:2])
            for node in original_nodes[:2]:
                node.disk.restore_backup()
            for node in original_nodes:
                node.start()
            await wait_until_resolved(get_problem)
            await asyncio.sleep(10)
            await wait_until_resolved(get_problem)
        await run.require_recovery()
        await check_alert(run, [])

    check_scenario(run_steps, tmp_path, node_count)


def test_branch_reaches_no_current_member_through_the_etcd_ports(tmp_path):
    """Only the port that would tell node 0 of the new nodes is cut."""

    async def run_steps(run):
        [old_node], new_nodes = await grow_cluster(run)
        links = [
            (source.index, target.index, range(port, port + 1))
            for node in new_nodes
            for source, target in ((old_node, node), (node, old_node))
            for port in [target.address.peer_port]
        ]
        with drop_packets(links):
            await start_branch(run, [old_node], 2)
            await run.require_publication(run.progress.open_round + 2)
            kill_nodes(new_nodes)
        for node in new_nodes:
            node.start()
        await wait_until_rejoined(run, [old_node])
        await run.require_publication(run.progress.open_round + 1)

    check_scenario(run_steps, tmp_path, 1)


def test_client_that_knows_the_new_nodes_gets_nothing_from_the_branch(tmp_path):
    async def run_steps(run):
        def read_latest_teacher():
            state = StateDirectory(tmp_path / "state")
            with Transport(get_site_credentials(run), retry_seconds=1, state=state) as transport:
                return json.loads(transport.send_request("GET", "/v1/teachers/latest").body)

        def read_with_curl():
            script = list_shell_blocks("http-api.md")[0] + 'api "$URL/v1/teachers/latest"'
            command = ["sh", "-eu", "-c", script]
            result = subprocess.run(command, cwd=tmp_path, capture_output=True, check=False)
            return json.loads(result.stdout)

        [old_node], new_nodes = await grow_cluster(run)
        write_credentials(tmp_path / "site.toml", get_site_credentials(run))
        version = (await asyncio.to_thread(read_latest_teacher))["version"]
        assert (await asyncio.to_thread(read_with_curl))["version"] >= version
        kill_nodes(new_nodes)
        await start_branch(run, [old_node])
        assert (await asyncio.to_thread(read_with_curl)).get("code") == "stale_node"
        for method, path in (("PUT", "/v1/rounds/2/upload"), ("GET", "/v1/teachers/1/codes")):
            operation = await run.recorder.send_request(
                Operation("other", "site-0", 0, method, path)
            )
            assert (operation.status, operation.error_code) == (503, "stale_node")
        with pytest.raises(PetrelError, match="stale_node"):
            await asyncio.to_thread(read_latest_teacher)
        # The SDK has presented the signed list, so a client without a version is refused too.
        (tmp_path / "endpoints-version").unlink()
        assert (await asyncio.to_thread(read_with_curl)).get("code") == "stale_node"
        for node in new_nodes:
            node.start()
        await wait_until_rejoined(run, [old_node])
        assert (await asyncio.to_thread(read_latest_teacher))["version"] >= version

    check_scenario(run_steps, tmp_path, 1)


def test_acknowledged_return_to_the_old_disk_serves_clients_that_knew_the_new_nodes(tmp_path):
    """The operator gives up the later rounds, so this checks the site, not the history."""

    async def run_steps(run):
        def read_endpoints_version():
            with Client(get_site_credentials(run), state_directory=tmp_path / "state") as client:
                client.transport.retry_seconds = 1
                client.get_current_round()
                with suppress(HistoryForkError):
                    client.get_latest_teacher()
                return client.transport.endpoint_store.version

        [old_node], new_nodes = await grow_cluster(run)
        await run.sender.cancel_tasks()
        assert await asyncio.to_thread(read_endpoints_version) == 3
        kill_nodes(new_nodes)
        await start_branch(run, [old_node])
        with pytest.raises(PetrelError, match="stale_node"):
            await asyncio.to_thread(read_endpoints_version)
        await run_command(run, "teacher", "acknowledge-fork", "--yes")
        assert await asyncio.to_thread(read_endpoints_version) > 3
        raise ScenarioFinishedError

    with pytest.raises(ScenarioFinishedError):
        run_scenario(run_steps, tmp_path, 1)
