"""The cluster directory's record of revoked and replaced tokens, which a recovery invalidates.

Each is an empty file named by the token's SHA-256, so concurrent commands need no lock.
"""

from collections.abc import Iterable
from pathlib import Path

from petrel.files.directories import create_directory, sync_directory

REVOKED_TOKENS_DIRECTORY = "revoked-tokens"


def record_revoked_tokens(cluster_path: Path, digests: Iterable[str]) -> None:
    """Raises OSError."""
    directory = cluster_path / REVOKED_TOKENS_DIRECTORY
    create_directory(directory)
    for digest in set(digests) - read_revoked_tokens(cluster_path):
        (directory / digest).touch()
    sync_directory(directory)


def read_revoked_tokens(cluster_path: Path) -> set[str]:
    """Raises OSError."""
    try:
        return {path.name for path in (cluster_path / REVOKED_TOKENS_DIRECTORY).iterdir()}
    except FileNotFoundError:
        return set()
