"""Finding the etcd executable, and installing it when there is none."""

import asyncio
import shutil
import subprocess
import sys
from pathlib import Path

import platformdirs
import structlog

from petrel.etcd import versions as etcd_versions
from petrel.etcd.supervisor.etcd_process import get_platform_environment
from petrel.files.locks import lock_file
from petrel.protocol.errors import PetrelError

CONDA_ETCD_VERSION = "3.4.16"
VERSION_TIMEOUT_SECONDS = 60

logger = structlog.get_logger()


class EtcdBinaryError(PetrelError):
    """There is no etcd executable of an accepted release, and none can be installed."""


def find_etcd_binary(configured_binary: str | None) -> Path:
    """Return the configured etcd, else the one on PATH, else conda-forge's in the user cache.

    Blocks during the installation. Any number of processes may call it at once.
    """
    if path := shutil.which(configured_binary or "etcd"):
        version = _read_version(path)
        if etcd_versions.is_in_ranges(version, etcd_versions.ACCEPTED_RANGES):
            return Path(path)
        problem = (
            f"{path} is etcd {etcd_versions.format_version(version)}; expected "
            f"{etcd_versions.format_accepted_ranges()}"
        )
        if configured_binary:
            raise EtcdBinaryError(
                f"{problem}. Set etcd_binary in node.toml to such a release. Without that "
                f"setting, the node installs {CONDA_ETCD_VERSION}"
            )
        logger.warning("etcd on path ignored", reason=problem)
    elif configured_binary:
        raise EtcdBinaryError(f"etcd_binary {configured_binary!r} is not an executable file")
    cache_directory = platformdirs.user_cache_path("petrel", ensure_exists=True)
    prefix = cache_directory / f"etcd-{CONDA_ETCD_VERSION}"
    with lock_file(cache_directory / "etcd.lock"):
        if not (prefix / "bin" / "etcd").exists():
            _install_atomically(prefix)
    return prefix / "bin" / "etcd"


def _read_version(path: str) -> etcd_versions.Version:
    try:
        output = subprocess.check_output(
            [path, "--version"],
            text=True,
            errors="replace",
            env=get_platform_environment(),
            timeout=VERSION_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.SubprocessError) as error:
        raise EtcdBinaryError(f"cannot get the version of {path}: {error}") from error
    first_line = output.partition("\n")[0]
    if (version := etcd_versions.parse_version(first_line)) is None:
        raise EtcdBinaryError(f"{path} --version prints {first_line!r}; expected a version number")
    return version


def _install_atomically(prefix: Path) -> None:
    logger.info("installing etcd", version=CONDA_ETCD_VERSION, prefix=str(prefix))
    staging_prefix = prefix.with_name(f"{prefix.name}.partial")
    for directory in (staging_prefix, prefix):
        shutil.rmtree(directory, ignore_errors=True)
    # A child process keeps the solver's memory and threads out of the long-lived node.
    # It skips interpreter finalization, during which a thread of rattler can abort the process.
    script = f"import os, sys, {__name__} as module; module.install_etcd(sys.argv[1]); os._exit(0)"
    result = subprocess.run(
        [sys.executable, "-c", script, staging_prefix], capture_output=True, text=True
    )
    if not (staging_prefix / "bin" / "etcd").exists() or result.returncode != 0:
        raise EtcdBinaryError(
            "no accepted etcd is on PATH, and the installation from conda-forge ended with status "
            f"{result.returncode}. Install etcd {etcd_versions.format_accepted_ranges()}, "
            "or set etcd_binary in node.toml. "
            f"Cause: {result.stderr.strip()[-400:]}"
        )
    staging_prefix.rename(prefix)


def install_etcd(prefix: str) -> None:
    """Install conda-forge's etcd into `prefix`."""
    import rattler

    async def solve_and_install() -> None:
        records = await rattler.solve(
            ["conda-forge"],
            [f"etcd=={CONDA_ETCD_VERSION}"],
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, target_prefix=prefix, show_progress=False)

    asyncio.run(solve_and_install())
