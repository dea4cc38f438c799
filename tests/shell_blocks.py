"""Runs the `sh` blocks of a page under docs/."""

import os
import re
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

from petrel.simulation.local_cluster import reserve_ports

REPOSITORY = Path(__file__).parents[1]


def read_shell_blocks(page_name):
    page = (REPOSITORY / "docs" / page_name).read_text()
    return "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))


@contextmanager
def start_five_node_script(script, directory, **variables):
    """Yield bash running `script` on free ports, with its output in `directory`/output.txt."""
    base_port, reservation = reserve_ports(5)
    variables["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    with reservation, (directory / "output.txt").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-ec", script.replace("--nodes 5", f"--nodes 5 --base-port {base_port}")],
            cwd=directory,
            env=os.environ | variables,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            yield shell
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
