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
COMMAND_PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}"


def list_shell_blocks(page_name):
    """Return the blocks of `PAGE.md`, or of `PAGE.md#Heading` for one top-level section."""
    file_name, _, heading = page_name.partition("#")
    page = (REPOSITORY / "docs" / file_name).read_text()
    if heading:
        page = page.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", page, re.DOTALL)


def read_shell_blocks(page_name):
    return "".join(list_shell_blocks(page_name))


@contextmanager
def start_five_node_script(script, directory, **variables):
    """Yield bash running `script` on free ports, with its output in `directory`/output.txt."""
    base_port, reservation = reserve_ports(5)
    variables["PATH"] = COMMAND_PATH
    with reservation, (directory / "output.txt").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-ec", re.sub(r"--nodes \d", rf"\g<0> --base-port {base_port}", script)],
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


def run_shell_block(page_name, block_index, directory, **variables):
    """Run one block of a runbook in `directory`, whose `cluster` it names; return the output."""
    block = list_shell_blocks(page_name)[block_index]
    variables |= {"PATH": COMMAND_PATH, "PETREL_CREDENTIALS": "cluster/admin.toml"}
    result = subprocess.run(
        ["bash", "-ec", block],
        cwd=directory,
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=400,
    )
    assert result.returncode == 0, result.stdout
    return result.stdout
