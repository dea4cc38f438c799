"""A node's disk: ext4 on a loop device, with its own page cache and its own capacity."""

import errno
import fcntl
import os
import shutil
import struct
import time
from contextlib import contextmanager
from pathlib import Path

from tests.faults.testbed.commands import run_command
from tests.faults.testbed.orphans import EXIT_TIMEOUT_SECONDS, wait_until_orphans_exit

DISK_SIZE_BYTES = 2**32
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7


class Disk:
    """The methods that replace content require that the node has exited, and await its children."""

    def __init__(self, mount_point: Path):
        self._mount_point = mount_point
        self._image_path = mount_point.with_suffix(".img")
        self._backup_directory = mount_point.with_suffix(".backup")
        self.data_directory = mount_point / "data"
        mount_point.mkdir()
        self._format()

    def _format(self):
        with self._image_path.open("xb") as image:
            image.truncate(DISK_SIZE_BYTES)
        options = "lazy_itable_init=1,lazy_journal_init=1"
        run_command("mkfs.ext4", "-q", "-m", "0", "-E", options, self._image_path)
        self._mount()

    def _mount(self):
        # Without these options ext4 writes some unsynced data early, which hides a missing fsync.
        options = "loop,noinit_itable,noauto_da_alloc,commit=600"
        run_command("mount", "-o", options, self._image_path, self._mount_point)

    def _unmount(self):
        """Return once the kernel has closed the file system and detached its loop device.

        A mapped file can stay open after its process was reaped. The kernel keeps the address
        space while it resizes the futex table for new threads, as in etcd's first 0.1 s.
        """
        wait_until_orphans_exit()
        device = self._mount_point.stat().st_dev
        sequence_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq")
        sequence_number = sequence_path.read_text()
        run_command("umount", "--lazy", self._mount_point)
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        while sequence_path.read_text() == sequence_number:
            assert time.monotonic() < deadline, f"a file of {self._mount_point} is still in use"
            time.sleep(0.002)

    def drop_unsynced_writes(self):
        """Recover the file system as after a power cut."""
        wait_until_orphans_exit()  # EIO would end an etcd member that has outlived its node.
        self.stop_file_system()
        self.mount_again()

    def stop_file_system(self):
        """Flush neither data nor journal. Processes may have the disk open, and then get EIO."""
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_DEVICE_MAJOR or not self._mount_point.is_mount():
                raise RuntimeError(f"{self._mount_point} is not the mount point of a loop device")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def mount_again(self):
        self._unmount()
        self._mount()

    def erase(self):
        self._unmount()
        self._image_path.unlink()
        self._format()

    def save_backup(self):
        """Copy the data directory, like a snapshot; its writers must be stopped or paused."""
        wait_until_orphans_exit()
        if self._backup_directory.exists():
            shutil.rmtree(self._backup_directory)
        _copy_directory(self.data_directory, self._backup_directory)

    def restore_backup(self):
        self.erase()
        _copy_directory(self._backup_directory, self.data_directory)
        run_command("sync", "--file-system", self.data_directory)

    @contextmanager
    def allocate_free_space(self):
        """Allocate every free block, so that writes fail with ENOSPC."""
        path = self._mount_point / "filler"
        with path.open("wb") as file:
            offset, size = 0, DISK_SIZE_BYTES
            while size >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), offset, size)
                    offset += size
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2
        try:
            yield
        finally:
            path.unlink()

    def list_files(self, relative_path: str = "") -> list[Path]:
        """Return the files that exist now; a running node may delete any of them."""
        return sorted(
            Path(directory, name)
            for directory, _, names in os.walk(self.data_directory / relative_path)
            for name in names
        )


def _copy_directory(source: Path, destination: Path):
    run_command("cp", "--archive", "--sparse=always", source, destination)
