"""The index of a backup, as the cluster serves it and the backup directory stores it."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from petrel.protocol.tasks import DEFAULT_TASK

FILE_NAME_PATTERN = r"^([a-z][a-z0-9-]*\.)?[a-z-]+-[0-9]{1,18}-[0-9a-f]{64}$"
FileName = Annotated[str, Meta(pattern=FILE_NAME_PATTERN)]
"""A blob's kind, round and SHA-256, after its task and a dot unless that is the default one."""


class SignedVersion(Struct, frozen=True):
    version: int
    signature: str


class BackupIndex(Struct, frozen=True):
    """One linearizable view of a cluster. `sealed_metadata` is encrypted under its secret.

    `lost_files` were missing or damaged in the backup from which the cluster was restored.
    `task_versions` has the latest version of each task other than the default one.
    `release` is that of the node which created the index; empty up to release 0.5.0.
    """

    format_version: Literal[1]
    cluster_id: str
    created_at: datetime
    latest_version: int | None
    latest_signature: str | None
    files: list[FileName]
    sealed_metadata: bytes
    lost_files: list[FileName] = []
    task_versions: dict[str, SignedVersion] = {}
    release: str = ""


class BackupCompletion(Struct, frozen=True):
    """`created_at` is that of the index whose files are all stored."""

    created_at: Annotated[datetime, Meta(tz=True)]


def get_file_sha256(name: str) -> str:
    return name.rpartition("-")[2]


def join_file_name(task: str, blob_name: str) -> str:
    return blob_name if task == DEFAULT_TASK else f"{task}.{blob_name}"


def split_file_name(name: str) -> tuple[str, str]:
    """Return the task, and the name of the blob."""
    task, _, blob_name = name.rpartition(".")
    return task or DEFAULT_TASK, blob_name
