"""The files that a node must write in a recovery, on a disk without free space."""

import contextlib
import os
import subprocess
from itertools import product

import pytest

from petrel.etcd.supervisor.absence_rules import Admission
from petrel.etcd.supervisor.member_directory import MemberDirectory
from petrel.etcd.supervisor.messages import (
    CONFIRM_RECOVERY,
    JOIN_RECOVERY,
    ConfirmRecovery,
    JoinRecovery,
)
from petrel.etcd.supervisor.timelines import Timeline
from petrel.files.reserved_writes import RESERVED_BYTES, replace_reserved_file, reserve_space
from petrel.protocol.errors import UnavailableError
from tests.expected_failures import expect_failure, require_setup
from tests.metadata.member_cluster import MemberCluster


@contextlib.contextmanager
def mount_volume(path, size="1m"):
    path.mkdir(exist_ok=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_volume(path):
    with contextlib.suppress(OSError), (path / "filler").open("ab", 0) as file:
        while True:
            file.write(bytes(4096))


async def test_node_with_a_full_disk_stores_node_lists_and_confirms_admissions(tmp_path):
    cluster = MemberCluster(tmp_path, 3)
    etcd_path = cluster.get_etcd_path(0)
    directory = MemberDirectory(etcd_path, cluster.get_token_path(0))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_exit(cluster)
        stack.enter_context(mount_volume(etcd_path.parent))
        cluster.start(0)
        stack.push_async_callback(cluster.kill, 0)
        await cluster.wait_for_status(0, "first start")
        for number in range(1, 6):
            fill_volume(etcd_path.parent)
            await cluster.kill(0)
            cluster.start(0)
            await cluster.wait_for_status(0, "first start")
            registry, handlers = cluster.registries[0], cluster.supervisors[0].handlers
            await registry.adopt_list(registry.node_list.set_region([0], f"region-{number}"))
            assert cluster.create_registry(0).node_list.version == number + 1

            fill_volume(etcd_path.parent)
            admission = Admission(2, number)
            await handlers[JOIN_RECOVERY](JoinRecovery("recovery", None))
            request = ConfirmRecovery("recovery", {}, 0, number + 1, [admission])
            assert await handlers[CONFIRM_RECOVERY](request)
            assert admission in directory.read_absences().admissions

            fill_volume(etcd_path.parent)
            directory.write_history(history := {number: Timeline("recovery", 1, 1, ())})
            assert directory.read_history() == history


def test_write_after_a_crash_does_not_overwrite_the_current_file(tmp_path):
    path = tmp_path / "file.json"
    reserve_space(path)
    replace_reserved_file(path, b"1")
    (tmp_path / "file.json.spare-0").hardlink_to(path)
    with path.open("rb") as previous_file:
        replace_reserved_file(path, b"2")
        assert (previous_file.read().rstrip(), path.read_bytes().rstrip()) == (b"1", b"2")


def test_content_may_exceed_the_reserved_size(tmp_path):
    path = tmp_path / "file.json"
    for content in (b"1" * 2 * RESERVED_BYTES, b"2", b"3", b"4"):
        replace_reserved_file(path, content)
        assert path.read_bytes().rstrip() == content


@expect_failure("overwriting a spare file needs a free block there")
async def test_node_with_a_full_copy_on_write_disk_confirms_a_recovery(tmp_path):
    """Sparse spare files emulate that file system: each write to them allocates a block."""
    cluster = MemberCluster(tmp_path, 3)
    volume_path = cluster.get_etcd_path(0).parent
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_exit(cluster)
        stack.enter_context(mount_volume(volume_path))
        with require_setup():
            cluster.start(0)
            stack.push_async_callback(cluster.kill, 0)
            await cluster.wait_for_status(0, "first start")
            for path, size in product(volume_path.rglob("*.spare-*"), (0, RESERVED_BYTES)):
                os.truncate(path, size)
            fill_volume(volume_path)
            handlers = cluster.supervisors[0].handlers
            await handlers[JOIN_RECOVERY](JoinRecovery("recovery", None))
        request = ConfirmRecovery("recovery", {}, 0, 1, [Admission(2, 1)])
        try:
            response = await handlers[CONFIRM_RECOVERY](request)
        except UnavailableError as error:
            response = error
        assert "No space left" not in str(response)
