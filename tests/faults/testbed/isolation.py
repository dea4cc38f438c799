"""Private network, mount and process namespaces for one run.

The kernel removes every process, mount, loop device and link of a run when its first process
exits, however it exits. The network has no route to the host.
"""

import os
import shutil
from pathlib import Path

from tests.faults.testbed.commands import run_command

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
ISOLATION_VARIABLE = "PETREL_FAULTS_ISOLATED"
REQUIRED_PROGRAMS = ["cc", "ip", "mkfs.ext4", "nsenter", "strace", "unshare"]
RUNTIME_DIRECTORY = Path("/run")


def get_missing_requirements() -> list[str]:
    missing = [program for program in REQUIRED_PROGRAMS if shutil.which(program) is None]
    return missing if os.geteuid() == 0 else [*missing, "root privileges"]


def is_isolated() -> bool:
    return ISOLATION_VARIABLE in os.environ


def build_isolated_command(command: list) -> list[str]:
    """Wrap `command`. The shell is process 1, so it reaps the etcd members of killed nodes."""
    return [
        *("unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"),
        *("env", f"{ISOLATION_VARIABLE}=1", "OPENBLAS_NUM_THREADS=1"),
        *("sh", "-c", '"$@"; exit $?', "sh", *map(str, command)),
    ]


def mount_runtime_directory():
    """Give the run a private tmpfs for its disk images and namespace handles."""
    if not is_isolated():
        raise RuntimeError("the testbed must run under build_isolated_command")
    run_command("mount", "-t", "tmpfs", "tmpfs", RUNTIME_DIRECTORY)
