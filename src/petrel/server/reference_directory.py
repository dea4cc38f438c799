"""Selecting the *reference directory*, whose files outlive a rollback of the data directory."""

import hashlib
import os
from pathlib import Path

import platformdirs

from petrel.files.directories import create_directory
from petrel.server.config import CONFIG_FILE, ConfigError, NodeDirectory


def create_reference_directory(directory: NodeDirectory, data_path: Path) -> Path:
    """Return the configured one, or else the node directory or the user's state directory.

    A snapshot includes a whole file system, so one that is not that of `data_path` takes priority.
    Raises ConfigError or OSError.
    """
    config, node_path, data_path = directory.config, directory.path.resolve(), data_path.resolve()
    # Copies of a node directory can run on one machine, as in the rehearsal of a restore.
    name = f"{config.cluster_id}-{config.node_index}"
    path_digest = hashlib.sha256(bytes(node_path)).hexdigest()[:16]
    candidates = [node_path, platformdirs.user_state_path("petrel") / f"{name}-{path_digest}"]
    if config.reference_directory is not None:
        candidates = [node_path / config.reference_directory / name]
    usable = [
        path
        for path in candidates
        if path.is_absolute()  # A user without a home directory gets a relative state directory.
        and os.access(_find_existing_ancestor(path), os.W_OK)
        and not path.resolve().is_relative_to(data_path)
    ]
    if not usable:
        raise ConfigError(
            "the node needs a writable directory outside its data directory to recognize a "
            f"restored snapshot, and cannot use {' or '.join(map(str, candidates))}. Set "
            f"reference_directory in {node_path / CONFIG_FILE} to one on another persistent volume"
        )
    data_device = _find_existing_ancestor(data_path).stat().st_dev
    selected = min(usable, key=lambda p: _find_existing_ancestor(p).stat().st_dev == data_device)
    create_directory(selected)
    return selected


def _find_existing_ancestor(path: Path) -> Path:
    return next(each for each in [path, *path.parents] if os.access(each, os.F_OK))
