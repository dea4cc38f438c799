"""The index of a backup, as the cluster serves it and the backup directory stores it."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

FILE_NAME_PATTERN = r"^[a-z-]+-[0-9]{1,18}-[0-9a-f]{64}$"
FileName = Annotated[str, Meta(pattern=FILE_NAME_PATTERN)]
"""A blob's kind, round and SHA-256."""


class BackupIndex(Struct, frozen=True):
    """One linearizable view of a cluster. `sealed_metadata` is encrypted under its secret.

    `lost_files` were missing or damaged in the backup from which the cluster was restored.
    """

    format_version: Literal[1]
    cluster_id: str
    created_at: datetime
    latest_version: int | None
    latest_signature: str | None
    files: list[FileName]
    sealed_metadata: bytes
    lost_files: list[FileName] = []


class BackupCompletion(Struct, frozen=True):
    """`created_at` is that of the index whose files are all stored."""

    created_at: Annotated[datetime, Meta(tz=True)]


def get_file_sha256(name: str) -> str:
    return name.rpartition("-")[2]
