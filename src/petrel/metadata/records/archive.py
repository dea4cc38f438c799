"""The archive's pages, and the records in etcd that point to them."""

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.metadata.records.access import (
    AuditRecord,
)
from petrel.metadata.records.rounds import (
    Round,
)
from petrel.metadata.records.versions import Version


class ArchivePointer(Struct, frozen=True):
    """The blob of one ArchivePage, which ends with `last_round` and `last_version`."""

    last_round: int
    last_version: int
    sha256: str


class ArchivedRound(Struct, frozen=True):
    round: Round
    receipt_count: int
    receipts_sha256: str


class ArchivePage(Struct, frozen=True):
    format_version: int
    rounds: list[ArchivedRound]
    audit_records: list[AuditRecord]
    versions: list[Version] = []


class ReceiptArchive(Struct, frozen=True):
    format_version: int
    encrypted_receipts: dict[str, bytes]
    sealed_details: bytes | None = None


class KeyRun(Struct, frozen=True):
    """The blob of one partition of a sorted run of key digests, which ends with `last_round`."""

    last_round: int
    entry_count: int
    sha256: str
    partition_index: int = 0
    partition_count: int = 1


ARCHIVE = Table("archive", ArchivePointer, "task")
"""By page index."""
KEY_INDEX = Table("key-index", list[KeyRun], "task")
"""The runs that together hold the key digest of every archived upload, oldest first."""
