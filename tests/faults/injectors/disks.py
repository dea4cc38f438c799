"""Faults of disks. Each ends once the lost copies are repaired, so losses never exceed f."""

import hashlib
import json
import os
from collections import Counter
from contextlib import ExitStack, asynccontextmanager, suppress

from petrel.metadata.records import HISTORY_FILES
from petrel.protocol.errors import ApiError
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.injectors.context import Injection
from tests.faults.injectors.processes import restart_nodes
from tests.faults.local_run import LocalRun
from tests.faults.testbed.disk import Disk
from tests.faults.testbed.node import Node, kill_nodes


def count_blob_copies(run: LocalRun) -> tuple[Counter, list]:
    """Return the number of intact copies by file name, and the paths of corrupt copies."""
    intact_counts, corrupt_paths = Counter(), []
    for node in run.nodes:
        for path in node.disk.list_files("blobs"):
            with suppress(FileNotFoundError):
                if path.name.endswith(hashlib.sha256(path.read_bytes()).hexdigest()):
                    intact_counts[path.name] += 1
                else:
                    corrupt_paths.append(path)
    return intact_counts, corrupt_paths


async def omit_unrecorded_history_files(run: LocalRun, names: list[str]) -> list[str]:
    """Omit the history files that etcd does not refer to. If etcd does not answer, omit none."""
    try:
        values = await run.read_etcd_values(HISTORY_FILES.prefix)
    except ApiError:
        return names
    digests = tuple(json.loads(value)["sha256"] for value in values)
    return [name for name in names if not name.startswith("history-") or name.endswith(digests)]


@asynccontextmanager
async def require_repair(run: LocalRun):
    """Afterwards, no repair is pending, and each blob that was durable is durable or deleted.

    A history file without a record is exempt: nothing reads it, and it stays until an archival.
    """
    durable_names = [
        n for n, count in count_blob_copies(run)[0].items() if count > run.fault_tolerance
    ]
    yield

    async def get_problem():
        intact_counts, corrupt_paths = count_blob_copies(run)
        names = [n for n in durable_names if 0 < intact_counts[n] <= run.fault_tolerance]
        names = names and await omit_unrecorded_history_files(run, names)
        if names or corrupt_paths:
            return f"blobs with too few copies: {names[:5]}; corrupt: {corrupt_paths[:5]}"
        status = await run.recorder.read_as_operator(0, "/v1/admin/status")
        if not status.is_successful:
            return f"there is no status: {status}"
        counts = [node["pending_repair_count"] for node in json.loads(status.response)["nodes"]]
        return None if set(counts) == {0} else f"pending_repair_count is {counts}"

    await wait_until_ready(run.sender)
    await wait_until_resolved(get_problem)


async def cut_minority_power(injection: Injection):
    await injection.wait_for_phase()
    await restart_nodes(injection, Disk.drop_unsynced_writes)


async def cut_cluster_power(injection: Injection):
    injection.targets = injection.run.nodes
    await cut_minority_power(injection)


async def erase_disks(injection: Injection):
    async with require_repair(injection.run):
        await injection.wait_for_phase()
        await restart_nodes(injection, Disk.erase)


async def restore_old_disks(injection: Injection):
    for node in injection.targets:
        with node.pause():
            node.disk.save_backup()
    await injection.run.require_publication(injection.run.progress.open_round)
    async with require_repair(injection.run):
        await injection.wait_for_phase()
        await restart_nodes(injection, Disk.restore_backup)


async def _degrade_disks(injection: Injection, degrade_disk):
    await injection.wait_for_phase()
    with ExitStack() as stack:
        for node in injection.targets:
            stack.enter_context(degrade_disk(node))
        await injection.hold(requires_progress=True)
    for node in injection.targets:
        await _restart_node_if_it_exits(injection.run, node)


async def _restart_node_if_it_exits(run: LocalRun, node: Node):
    """A disk error may end a node, also just after the fault; a service manager restarts it."""

    async def get_problem():
        operation = await run.recorder.read_as_operator(node.index, "/readyz")
        is_decided = operation.is_successful or not node.is_running
        return None if is_decided else f"node {node.index} is not ready: {operation}"

    await wait_until_resolved(get_problem)
    if not node.is_running:
        node.start()


async def fill_disks(injection: Injection):
    await _degrade_disks(injection, lambda node: node.disk.allocate_free_space())


async def delay_syncs(injection: Injection):
    delay_milliseconds = injection.random.choice([200, 800, 3000])
    await _degrade_disks(
        injection, lambda node: node.tamper_with_syncs(f"delay_enter={delay_milliseconds}ms")
    )


async def fail_syncs(injection: Injection):
    await _degrade_disks(injection, lambda node: node.tamper_with_syncs("error=EIO"))


def flip_file_bits(path, random):
    """Flip one bit in every 2 KiB of the written part, which excludes preallocated space."""
    with path.open("r+b") as file:
        size = len(file.read().rstrip(b"\0"))
        for offset in random.sample(range(size), -(-size // 2048)):
            value = os.pread(file.fileno(), 1, offset)[0] ^ 1 << random.randrange(8)
            os.pwrite(file.fileno(), bytes([value]), offset)


def truncate_file(path, random):
    size = len(path.read_bytes().rstrip(b"\0"))
    os.truncate(path, random.choice([0, random.randint(0, size)]))


async def _corrupt_data_files(injection: Injection, corrupt_file):
    """Corrupt the fragments and blobs of running nodes, which learn of it only by reading."""
    run = injection.run
    async with require_repair(run):
        await injection.wait_for_phase()
        for node in injection.targets:
            with node.pause(includes_etcd=False):
                for path in node.disk.list_files("fragments") + node.disk.list_files("blobs"):
                    with suppress(FileNotFoundError):
                        corrupt_file(path, injection.random)
        await injection.hold(requires_progress=True)
        # The scrubber's period is far longer than a run, but it also runs at every start.
        kill_nodes(injection.targets)
        for node in injection.targets:
            node.start()


async def flip_data_bits(injection: Injection):
    await _corrupt_data_files(injection, flip_file_bits)


async def truncate_data_files(injection: Injection):
    await _corrupt_data_files(injection, truncate_file)


async def corrupt_etcd_files(injection: Injection):
    """Flip bits in, or truncate, the log, the database or all files of stopped etcd members."""

    def corrupt_disk(disk: Disk):
        corrupt_file = injection.random.choice([flip_file_bits, truncate_file])
        pattern = injection.random.choice(["*.wal", "db", "*"])
        paths = [path for path in disk.list_files("etcd") if path.match(pattern)]
        assert paths, f"no file of etcd matches {pattern}"
        print(f"{corrupt_file.__name__} {pattern} in {disk.data_directory}")
        for path in paths:
            corrupt_file(path, injection.random)

    await injection.wait_for_phase()
    await restart_nodes(injection, corrupt_disk)
