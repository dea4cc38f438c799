"""Delayed syncs through a seccomp filter, for tests that need answers from the affected node.

strace stops a process at every system call, so on a loaded machine it also delays the event loop by
seconds. The filter passes only fsync and fdatasync to another process, also those of etcd.
"""

import ctypes
import fcntl
import os
import select
import signal
import struct
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.faults.testbed.isolation import RUNTIME_DIRECTORY

SYSCALL_NUMBERS = {"x86_64": (317, 74, 75), "aarch64": (277, 82, 83)}
"""Those of seccomp, fsync and fdatasync."""
BPF_LOAD_WORD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
SECCOMP_SET_MODE_FILTER, SECCOMP_USER_NOTIF_FLAG_CONTINUE = 1, 1
SECCOMP_FILTER_FLAG_NEW_LISTENER, SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV = 8, 32
SECCOMP_RET_ALLOW, SECCOMP_RET_USER_NOTIF = 0x7FFF0000, 0x7FC00000
SECCOMP_IOCTL_NOTIF_RECV, SECCOMP_IOCTL_NOTIF_SEND = 0xC0502100, 0xC0182101
NOTIFICATION_SIZE = 80
PR_SET_PDEATHSIG = 1
POLL_SECONDS = 0.01


@contextmanager
def delay_syncs(process_id: int, delay_seconds: float):
    """`process_id` must have called `install_sync_filter`. The exit releases the pending syncs."""
    assert _get_delay_path(process_id).exists(), f"process {process_id} has no sync filter"
    _write_delay(process_id, delay_seconds)
    try:
        yield
    finally:
        _write_delay(process_id, 0)


def install_sync_filter():
    """Apply to this process and its later descendants. Call it before any thread has started."""
    seccomp_number, fsync_number, fdatasync_number = SYSCALL_NUMBERS[os.uname().machine]
    instructions = [
        (BPF_LOAD_WORD, 0, 0, 0),
        (BPF_JUMP_IF_EQUAL, 2, 0, fsync_number),
        (BPF_JUMP_IF_EQUAL, 1, 0, fdatasync_number),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ALLOW),
        (BPF_RETURN, 0, 0, SECCOMP_RET_USER_NOTIF),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
    libc, process_id = ctypes.CDLL(None, use_errno=True), os.getpid()
    if (listener := libc.syscall(seccomp_number, SECCOMP_SET_MODE_FILTER, flags, program)) < 0:
        raise OSError(ctypes.get_errno(), "cannot install the seccomp filter")
    _write_delay(process_id, 0)
    if os.fork() == 0:
        try:
            libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() == process_id:
                _release_syncs(listener, _get_delay_path(process_id))
        finally:
            os._exit(1)
    os.close(listener)


def _release_syncs(listener: int, delay_path: Path):
    arrival_times = {}
    while True:
        # Both requests fail with ENOENT if the thread that syncs was interrupted or killed.
        if select.select([listener], [], [], POLL_SECONDS if arrival_times else None)[0]:
            with suppress(FileNotFoundError):
                reply = fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, bytes(NOTIFICATION_SIZE))
                arrival_times[struct.unpack_from("Q", reply)[0]] = time.monotonic()
        due_time = time.monotonic() - float(delay_path.read_text())
        for request_id in [key for key, value in arrival_times.items() if value <= due_time]:
            del arrival_times[request_id]
            response = struct.pack("QqiI", request_id, 0, 0, SECCOMP_USER_NOTIF_FLAG_CONTINUE)
            with suppress(FileNotFoundError):
                fcntl.ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, response)


def _get_delay_path(process_id: int) -> Path:
    return RUNTIME_DIRECTORY / f"sync-delay-{process_id}"


def _write_delay(process_id: int, delay_seconds: float):
    path = _get_delay_path(process_id)
    path.with_suffix(".new").write_text(str(delay_seconds))
    path.with_suffix(".new").replace(path)
