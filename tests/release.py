"""An earlier release, exported from the repository's history, to run beside the current code."""

import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path

RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4 = "039d992", "2249c7a", "900b096", "5471d7c"
RELEASE_0_5 = "9c76ab69"
REPOSITORY_DIRECTORY = Path(__file__).parents[1]


def build_publication_stall(round_number: int) -> str:
    """Return startup code with which the release records a round's statistics, and stops there."""
    return f"""
import asyncio, sys
if "node" in sys.orig_argv:
    from petrel.server.publishing.publisher import Publisher
    build_teacher = Publisher._build_teacher
    async def build_teacher_or_stall(publisher, work, *arguments):
        closed_round = getattr(work, "closed", work)  # Release 0.2.0 passes a workspace.
        if closed_round.round.number == {round_number}:
            await asyncio.Future()
        return await build_teacher(publisher, work, *arguments)
    Publisher._build_teacher = build_teacher_or_stall
"""


def install_release(directory: Path, startup_code: str = "", commit: str = RELEASE_0_1) -> Path:
    """Return a Python executable that imports the release, and runs `startup_code` first."""
    command = ["git", "-C", REPOSITORY_DIRECTORY, "archive", commit, "src"]
    archive = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    subprocess.run(["tar", "--extract", "--directory", directory], input=archive, check=True)
    source_directory = directory / "src"
    for path in source_directory.glob("petrel/*/*.c"):
        options = [
            "-O2",
            "-shared",
            "-fPIC",
            "-DPY_SSIZE_T_CLEAN",
            "-I",
            sysconfig.get_path("include"),
        ]
        subprocess.run(["cc", *options, "-o", path.with_suffix(".so"), path], check=True)
    (source_directory / "sitecustomize.py").write_text(startup_code)
    executable = directory / "python"
    executable.write_text(
        f"#!/bin/sh\nPYTHONPATH={shlex.quote(str(source_directory))} "
        f'exec {shlex.quote(sys.executable)} "$@"\n'
    )
    executable.chmod(0o755)
    return executable
