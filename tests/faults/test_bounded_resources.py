"""Resources stay bounded over many rounds, and against one site that floods or stalls."""

import asyncio
import statistics
from contextlib import suppress

import pytest

from petrel.etcd.commit_queue import MAX_BATCH_SIZE
from petrel.etcd.conditions import REFUSAL_PREFIX
from petrel.metadata import records
from petrel.protocol.errors import ApiError
from tests.faults.clients import hostile_traffic
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, close_round, upload_from_sites

pytestmark = pytest.mark.isolated

ROUND_COUNT = 500
MAX_GROWTH = {
    "memory_bytes": 16 * 2**20,
    "file_descriptors": 40,
    "byte_worker_memory_bytes": 16 * 2**20,
    "compute_worker_memory_bytes": 16 * 2**20,
    "worker_file_descriptors": 40,
    "etcd_database_bytes": 4 * 2**20,
}
"""Between the means of rounds 101 to 300 and 301 to 500, on any node."""
MAX_KEY_COUNT = 97
"""Besides those of `list_variable_keys`."""
MAX_VALUE_BYTES = 2**18
"""Of all keys together. etcd's file also holds their history, which follows the round rate."""
MAX_ROUNDS_WITH_FRAGMENTS = 50


def measure_file_sizes(paths) -> int:
    size = 0
    for path in paths:
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def measure_resources(node) -> dict[str, int]:
    process = node.list_processes()[0]
    byte_workers, compute_workers = map(node.find_processes, ("petrel-bytes", "petrel-compute"))
    databases = [path for path in node.disk.list_files("etcd") if path.name == "db"]
    return {
        "memory_bytes": process.memory_info().rss,
        "file_descriptors": process.num_fds(),
        "byte_worker_memory_bytes": max(worker.memory_info().rss for worker in byte_workers),
        "compute_worker_memory_bytes": max(worker.memory_info().rss for worker in compute_workers),
        "worker_file_descriptors": sum(each.num_fds() for each in byte_workers + compute_workers),
        "fragment_bytes": measure_file_sizes(node.disk.list_files("fragments")),
        "etcd_database_bytes": measure_file_sizes(databases),
    }


def list_variable_keys(run, keys) -> set[str]:
    """Timing decides how many sites the open round has, and which batch indices were refused."""
    prefix = records.ROUNDS.prefix
    open_round = max(int(key.removeprefix(prefix)) for key in keys if key.startswith(prefix))
    upload_prefix = records.UPLOADS.select_round(open_round).prefix
    return {upload_prefix + name for name in run.deployment.site_names} | {
        f"{REFUSAL_PREFIX}{index}" for index in range(MAX_BATCH_SIZE)
    }


async def describe_leftovers(run) -> str | None:
    """Unlike the sizes under load, the state of an idle cluster does not depend on its speed."""
    for node in run.nodes:
        paths = node.disk.list_files("fragments")
        if paths := [path for path in paths if int(path.parent.name) <= ROUND_COUNT]:
            return f"fragments of finished rounds remain: {paths[:5]}"
    try:
        entries = await run.read_etcd_entries("/")
    except ApiError as error:
        return str(error)
    keys = sorted(entries.keys() - list_variable_keys(run, entries))
    size = sum(map(len, entries.values()))
    print(description := f"etcd has {len(keys)} of {len(entries)} keys that count, {size} bytes")
    is_bounded = len(keys) <= MAX_KEY_COUNT and size <= MAX_VALUE_BYTES
    return None if is_bounded else f"{description}: {keys}"


def test_resources_stay_flat_over_500_rounds(tmp_path):
    samples = []

    async def run_rounds(run):
        behaviours = [
            hostile_traffic.stall_upload,
            hostile_traffic.abandon_resumable_upload,
            hostile_traffic.request_without_reading,
        ]
        Workload(run.sender, behaviours, spread_seconds=0.02).start()
        for round_number in range(1, ROUND_COUNT + 1):
            await run.require_publication(round_number)
            samples.append([measure_resources(node) for node in run.nodes])
            for node in run.nodes:
                directories = {path.parent for path in node.disk.list_files("fragments")}
                assert len(directories) <= MAX_ROUNDS_WITH_FRAGMENTS
        await run.sender.cancel_tasks()
        await wait_until_resolved(lambda: describe_leftovers(run))

    report = run_scenario(run_rounds, tmp_path)
    assert not report.violations, str(report)
    excessive_growth = []
    for node_index, node_samples in enumerate(zip(*samples, strict=True)):
        for name in node_samples[0]:
            values = [sample[name] for sample in node_samples]
            means = [round(statistics.mean(values[i : i + 100])) for i in range(0, 500, 100)]
            print(f"node {node_index} {name}: means of 100 rounds {means}, maximum {max(values)}")
            growth = statistics.mean(values[300:]) - statistics.mean(values[100:300])
            if name in MAX_GROWTH and growth > MAX_GROWTH[name]:
                excessive_growth.append((node_index, name))
    assert not excessive_growth


def test_flooding_site_blocks_no_other_site(tmp_path):
    """One site stalls, abandons, repeats and never reads, without a pause, for five rounds."""
    hostile_site = "site-0"
    fragment_sizes = []

    async def flood(run, behaviour):
        while True:
            upload = run.sender.create_upload(hostile_site)
            await behaviour(run.sender, max(1, run.progress.open_round), upload)
            await asyncio.sleep(0.1)

    async def run_rounds(run):
        Workload(run.sender).start_readers()
        for behaviour in [
            *[hostile_traffic.stall_upload] * 4,
            *[hostile_traffic.abandon_resumable_upload] * 4,
            hostile_traffic.request_without_reading,
        ]:
            run.sender.start_task(flood(run, behaviour))
        for round_number in range(1, 6):
            for _ in range(20):
                await asyncio.sleep(0.2)
                fragment_sizes.extend(measure_resources(n)["fragment_bytes"] for n in run.nodes)
            if round_number > 3:
                run.sender.start_task(flood(run, hostile_traffic.send_different_bodies))
            await upload_from_sites(run, round_number, run.deployment.site_names[1:])
            await close_round(run, round_number)
            await run.require_publication(round_number)
        refusals = [
            operation
            for operation in run.history.get_operations("upload")
            if operation.error_code in ("rate_limited", "not_durable")
        ]
        assert {operation.site for operation in refusals} == {hostile_site}
        for node in run.nodes:
            assert "stored data lost" not in node.log_path.read_text()

    report = run_scenario(run_rounds, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
    print(f"maximum fragment_bytes={max(fragment_sizes)}")
    assert max(fragment_sizes) < 2**20
