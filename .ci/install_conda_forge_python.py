"""Install conda-forge's newest Python into the directory that the argument names."""

import asyncio
import os
import sys
from pathlib import Path

import rattler


async def install_python(prefix: Path) -> None:
    packages = await rattler.solve(
        ["conda-forge"], ["python"], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(packages, prefix, show_progress=False)


asyncio.run(install_python(Path(sys.argv[1]).absolute()))
os._exit(0)  # A thread of rattler can abort the interpreter's finalization.
