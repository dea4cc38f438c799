"""Three tasks under faults. Each has its own clients and history, which the checker tests alone.

The tasks use equal round numbers, site names, idempotency keys and bodies. Data of another task
therefore causes a wrong receipt, or a teacher that differs from the recomputed one.
"""

import asyncio
import hmac
import json
import shutil
from dataclasses import replace

import pytest

from petrel.client.operator import OperatorClient
from petrel.protocol.settings import apply_new_values
from petrel.server.config import read_secrets
from tests.faults.checker.oracle import combine_round, create_aggregator
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.deployment import SETTINGS, SITE_NAMES
from tests.faults.history import Fault
from tests.faults.injectors import INJECTORS
from tests.faults.injectors.context import Injection
from tests.faults.local_run import LocalRun, run_scenario
from tests.faults.node_changes import add_nodes, remove_node, run_command
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated

TASKS = {
    "chest": (SITE_NAMES[2:], {"round.window_seconds": 3, "storage.redundancy": "replicated"}),
    "skin": (SITE_NAMES[:7], {"round.period_seconds": 4}),
}
"""The shared sites of each, and its settings. Each also has two sites of its own."""


async def add_task(run: LocalRun, task: str) -> LocalRun:
    shared_names, overrides = TASKS[task]
    image_count, finding_count = run.deployment.shape
    options = [f"--set={name}={value}" for name, value in (SETTINGS | overrides).items()]
    options += ["--images", image_count, "--findings", finding_count]
    await run_command(run, "task", "add", task, *options)
    await run_command(run, "task", "enrol", task, *shared_names)
    tokens = {name: run.deployment.site_tokens[name] for name in shared_names}
    with connect_to_task(run, task) as operator:
        tokens |= {site.name: site.token for site in operator.add_sites([f"{task}-0", f"{task}-1"])}
    settings = apply_new_values(run.deployment.settings, overrides)
    secret = derive_task_secret(run.deployment.cluster_secret, task)
    deployment = replace(
        run.deployment, task=task, site_tokens=tokens, settings=settings, cluster_secret=secret
    )
    (directory := run.output_directory / task).mkdir()
    task_run = LocalRun(deployment, directory, 0, run.nodes, run.create_node)
    task_run.cluster_directory = run.cluster_directory
    task_run.final_node_indices = run.final_node_indices
    return task_run


def derive_task_secret(secret: bytes, task: str) -> bytes:
    label = f"petrel-v1/task/{task}".encode()
    return secret if task == "default" else hmac.digest(secret, label, "sha256")


def connect_to_task(run: LocalRun, task: str):
    path = run.cluster_directory / "admin.toml"
    return OperatorClient.from_credentials(path, retry_seconds=120, task=task)


async def rotate_keys(runs: dict[str, LocalRun]):
    """The oracles then use the new secret from each task's own first round."""
    default = runs["default"]
    await run_command(default, "cluster", "rotate-keys", default.cluster_directory)
    pairs = read_secrets(default.cluster_directory / "node-0").pairs
    default.deployment.signing_public_keys.append(pairs[1].public_key)
    for details in await run_command(default, "task", "list"):
        task, [key] = details["name"], details["successor_keys"]
        secrets = [derive_task_secret(bytes.fromhex(pair.cluster_secret), task) for pair in pairs]
        runs[task].oracle = create_oracle(secrets, key["first_round"])
        await runs[task].require_publication(key["first_round"])


def create_oracle(secrets, first_round):
    def recompute_teachers(deployment, teachers):
        aggregator = create_aggregator(deployment)
        for teacher in teachers:
            aggregator.secret = secrets[teacher.manifest.round >= first_round]
            yield combine_round(aggregator, teacher)

    return recompute_teachers


async def publish_last_uploads(run: LocalRun):
    """Return once every receipt has a version, since a backup has no uploads."""
    await run.sender.cancel_tasks()

    async def get_problem():
        read = await run.recorder.read_as_operator(run.sender.choose_node(), "/v1/admin/status")
        if not read.is_successful:
            return str(read)
        status = json.loads(read.response)
        number = status["round"]["round"]
        if status["round"]["upload_count"]:
            sender, sites = run.sender, run.deployment.site_names
            await asyncio.gather(
                *(sender.send_upload(number, sender.create_upload(s)) for s in sites)
            )
        if status["round"]["upload_count"] or status["unpublished_rounds"]:
            return f"round {number} or an earlier one has unpublished uploads"
        await run.recorder.read_latest(run.sender.choose_site(), read.node_index)
        return None

    await wait_until_resolved(get_problem)
    await run.require_publication(run.progress.published_round)


async def restore_cluster(run: LocalRun):
    backup_path = run.output_directory / "backup"
    await run_command(run, "backup", "create", backup_path)
    kill_nodes(run.nodes)
    await run_command(run, "backup", "restore", backup_path, run.cluster_directory)
    for node in run.nodes:
        node.disk.erase()
        restored_path = run.cluster_directory / f"node-{node.index}" / "data"
        shutil.copytree(restored_path, node.disk.data_directory, dirs_exist_ok=True)
        node.start()
    await wait_until_ready(run.sender)


async def require_recovery(runs: dict[str, LocalRun]):
    await asyncio.gather(*(run.require_recovery() for run in runs.values()))


def check_tasks(tmp_path, faults, change_cluster=None):
    """Inject each (task whose round is hit, fault name, phase), then await `change_cluster`."""

    async def drive_cluster(runs: dict[str, LocalRun]):
        for run in runs.values():
            Workload(run.sender).start()
        await require_recovery(runs)
        for task, name, phase in faults:
            await INJECTORS[name](Injection(runs[task], name, phase))
            for other_task in runs.keys() - {task}:
                runs[other_task].history.append(runs[task].history.get_events(Fault)[-1])
            await require_recovery(runs)
        if change_cluster:
            await change_cluster(runs)

    async def scenario(default: LocalRun):
        runs = {"default": default} | {task: await add_task(default, task) for task in TASKS}
        driver = asyncio.create_task(drive_cluster(runs))
        # Each run then reads all its receipts and versions.
        reports = await asyncio.gather(*(runs[task].execute(lambda _: driver) for task in TASKS))
        for task, report in zip(TASKS, reports, strict=True):
            print(task, report)
            assert not report.violations, f"{task}: {report}"
            assert report.counts["faults"] == len(faults)

    report = run_scenario(scenario, tmp_path)
    assert not report.violations, str(report)


def test_promises_hold_in_each_task_through_a_partition_and_a_power_cut(tmp_path):
    faults = [("skin", "partition_minority", "upload"), ("default", "cut_cluster_power", "close")]
    check_tasks(tmp_path, faults)


def test_promises_hold_in_each_task_through_a_rotation_a_node_change_and_a_restore(tmp_path):
    async def change_cluster(runs: dict[str, LocalRun]):
        await rotate_keys(runs)
        await add_nodes(default := runs["default"])
        await remove_node(default, removed_node := default.nodes[0])
        kill_nodes([removed_node])
        await require_recovery(runs)
        await asyncio.gather(*map(publish_last_uploads, runs.values()))
        await restore_cluster(default)
        for run in runs.values():
            for node in default.nodes:
                read = await run.recorder.read_latest(run.sender.choose_site(), node.index)
                assert read.status == 503, str(read)
            # The final reads then get the restored latest version, and the checker tests it.
            run.recorder.default_headers["User-Agent"] = "petrel"

    faults = [("chest", "erase_disks", "upload"), ("skin", "cut_cluster_power", "close")]
    check_tasks(tmp_path, faults, change_cluster)
