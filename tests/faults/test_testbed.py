"""Each injection mechanism has its stated effect; otherwise the fault tests would prove nothing."""

import errno
import os
import select
import struct
import subprocess
import sys
import time

import pytest

from tests.faults.testbed import network, orphans
from tests.faults.testbed.disk import Disk
from tests.faults.testbed.isolation import RUNTIME_DIRECTORY, mount_runtime_directory
from tests.faults.testbed.node import compile_clock_library
from tests.faults.testbed.sync_delays import delay_syncs
from tests.faults.testbed.tracer import tamper_with_syncs

pytestmark = pytest.mark.isolated

DATAGRAM_SCRIPT = """
import socket, sys
endpoint = socket.socket(type=socket.SOCK_DGRAM)
endpoint.bind(("", 9000))
print("ready", flush=True)
for line in sys.stdin:
    command, *arguments = line.split()
    if command == "send":
        endpoint.sendto(arguments[1].encode(), (arguments[0], 9000))
    print(endpoint.recv(100).decode() if command == "receive" else "sent", flush=True)
"""
SYNC_SCRIPT = """
import os, sys, tempfile
file = tempfile.TemporaryFile()
for _ in sys.stdin:
    try:
        os.fdatasync(file.fileno())
        print("synced", flush=True)
    except OSError as error:
        print(error.errno, flush=True)
"""
FILTER_SCRIPT = """
import subprocess, sys
from tests.faults.testbed.sync_delays import install_sync_filter
install_sync_filter()
for line in sys.stdin:
    print(subprocess.run(line.split()).returncode, flush=True)
"""
SPAWN_SCRIPT = """
import subprocess, threading
def spawn_children():
    while True:
        subprocess.run(["true"])
threading.Thread(target=spawn_children, daemon=True).start()
"""
ORPHAN_SCRIPT = """
import os, sys, time
file = open(sys.stdin.readline().strip(), "wb")
if os.fork() == 0:
    sys.stdin.readline()
    time.sleep(0.5)
"""
MAPPING_SCRIPT = """
import mmap, os, sys, threading, time
with open(sys.stdin.readline().strip(), "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
for _ in range(5):
    threading.Thread(target=time.sleep, args=[60]).start()
os._exit(0)
"""


def start_script(script, prefix=()):
    command = [*prefix, sys.executable, "-c", script]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def send_command(process, command):
    print(command, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def create_disk():
    mount_runtime_directory()
    disk = Disk(RUNTIME_DIRECTORY / "disk")
    disk.data_directory.mkdir()
    return disk


def test_one_way_partition_drops_one_direction(tmp_path):
    mount_runtime_directory()
    network.create_network(2)
    first, second = (
        start_script(DATAGRAM_SCRIPT, network.build_namespace_prefix(i)) for i in (0, 1)
    )
    assert first.stdout.readline() == second.stdout.readline() == "ready\n"
    send_command(first, f"send {network.get_host(1)} before")
    assert send_command(second, "receive") == "before"
    with network.drop_packets([(0, 1, None)]):
        send_command(first, f"send {network.get_host(1)} dropped")
        send_command(second, f"send {network.get_host(0)} reverse")
        assert send_command(first, "receive") == "reverse"
    send_command(first, f"send {network.get_host(1)} after")
    assert send_command(second, "receive") == "after"


def test_power_cut_keeps_only_synced_data(tmp_path):
    disk = create_disk()
    (disk.data_directory / "unsynced").write_bytes(b"unsynced")
    with (disk.data_directory / "synced").open("wb", buffering=0) as file:
        file.write(b"synced")
        os.fsync(file.fileno())
    disk.drop_unsynced_writes()
    contents = {path.read_bytes() for path in disk.list_files()}
    assert contents - {b""} == {b"synced"}


@pytest.mark.parametrize("operation", [Disk.drop_unsynced_writes, Disk.mount_again, Disk.erase])
def test_disk_awaits_the_children_of_an_exited_process(tmp_path, monkeypatch, operation):
    disk = create_disk()
    parent = start_script(ORPHAN_SCRIPT)
    print(disk.data_directory / "file", file=parent.stdin, flush=True)
    parent.wait()
    with monkeypatch.context() as patch, pytest.raises(AssertionError, match="did not exit"):
        patch.setattr(orphans, "EXIT_TIMEOUT_SECONDS", 0.1)
        operation(disk)
    parent.stdin.close()
    operation(disk)


def test_power_cut_awaits_a_mapping_that_outlives_its_process(tmp_path):
    """The sixth thread makes recent kernels resize the futex table, as at a start of etcd."""
    disk = create_disk()
    for _ in range(5):
        (path := disk.data_directory / "file").write_bytes(b"unsynced")
        start_script(MAPPING_SCRIPT).communicate(f"{path}\n")
        disk.drop_unsynced_writes()
        assert not disk.data_directory.exists()
        disk.data_directory.mkdir()


def test_disk_with_an_open_file_is_not_mounted_again(tmp_path, monkeypatch):
    disk = create_disk()
    monkeypatch.setattr("tests.faults.testbed.disk.EXIT_TIMEOUT_SECONDS", 0.1)
    with (disk.data_directory / "file").open("wb"), pytest.raises(AssertionError, match="in use"):
        disk.mount_again()


def test_backup_restores_old_content(tmp_path):
    disk = create_disk()
    (disk.data_directory / "old").touch()
    disk.save_backup()
    (disk.data_directory / "new").touch()
    disk.restore_backup()
    assert [path.name for path in disk.list_files()] == ["old"]
    disk.erase()
    assert disk.list_files() == []


def test_full_disk_refuses_writes(tmp_path):
    disk = create_disk()
    with disk.allocate_free_space(), pytest.raises(OSError, match="No space left"):
        (disk.data_directory / "file").write_bytes(bytes(8192))
    assert (disk.data_directory / "file").write_bytes(bytes(8192)) == 8192


@pytest.mark.parametrize("command", ["sync /run", "sync --data /run"])
def test_filter_delays_only_syncs_and_releases_them(tmp_path, command):
    mount_runtime_directory()
    process = start_script(FILTER_SCRIPT)
    assert send_command(process, command) == "0"
    with delay_syncs(process.pid, 0.5):
        started_at = time.monotonic()
        assert send_command(process, command) == "0"
        assert time.monotonic() - started_at >= 0.5
    with delay_syncs(process.pid, 900):
        assert send_command(process, "true") == "0"
        print(command, file=process.stdin, flush=True)
        assert not select.select([process.stdout], [], [], 1)[0]
    assert process.stdout.readline() == "0\n"


def test_syncs_are_delayed_or_fail(tmp_path):
    process = start_script(SYNC_SCRIPT)
    with tamper_with_syncs([process.pid], "error=EIO"):
        assert send_command(process, "") == str(errno.EIO)
    with tamper_with_syncs([process.pid], "delay_enter=500ms"):
        started_at = time.monotonic()
        assert send_command(process, "") == "synced"
        assert time.monotonic() - started_at >= 0.5
    assert send_command(process, "") == "synced"


def test_injection_ends_while_the_process_starts_children(tmp_path):
    """A node restarts its etcd member after each failed sync, so strace may detach during vfork."""
    process = start_script(SPAWN_SCRIPT + SYNC_SCRIPT)
    assert send_command(process, "") == "synced"
    for _ in range(30):
        with tamper_with_syncs([process.pid], "error=EIO"):
            assert send_command(process, "") == str(errno.EIO)
        assert send_command(process, "") == "synced"


def test_clock_offset_moves_only_the_wall_clock(tmp_path):
    mount_runtime_directory()
    offset_seconds = 10**6
    (tmp_path / "offset").write_bytes(struct.pack("q", offset_seconds))
    output = subprocess.check_output(
        [sys.executable, "-c", "import time; print(time.time(), time.monotonic())"],
        env={"LD_PRELOAD": compile_clock_library(), "CLOCK_OFFSET_PATH": tmp_path / "offset"},
    )
    expected_times = [time.time() + offset_seconds, time.monotonic()]
    assert list(map(float, output.split())) == pytest.approx(expected_times, abs=1000)
