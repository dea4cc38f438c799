"""The lock that makes the commands which change a cluster directory exclude each other."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from petrel.files.locks import lock_file
from petrel.provisioning.cluster_directory import list_node_paths
from petrel.server.config import ConfigError

LOCK_FILE = ".petrel-lock"


@contextmanager
def lock_cluster_directory(cluster_path: Path) -> Iterator[None]:
    """Wait for the lock. Take it before reading what will be changed; it is not reentrant.

    Raises ConfigError.
    """

    def report_contention() -> None:
        print(f"Waiting for another command that is changing {cluster_path}.", file=sys.stderr)

    list_node_paths(cluster_path)
    with ExitStack() as cleanup:
        try:
            cleanup.enter_context(lock_file(cluster_path / LOCK_FILE, report_contention))
        except OSError as error:
            raise ConfigError(f"cannot lock {cluster_path}: {error}") from error
        yield
