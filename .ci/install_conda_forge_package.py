"""Install a package of conda-forge. The arguments are its specification and a directory."""

import asyncio
import os
import sys
from pathlib import Path

import rattler


async def install_package(specification: str, prefix: Path) -> None:
    packages = await rattler.solve(
        ["conda-forge"], [specification], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(packages, prefix, show_progress=False)


asyncio.run(install_package(sys.argv[1], Path(sys.argv[2]).absolute()))
os._exit(0)  # A thread of rattler can abort the interpreter's finalization.
