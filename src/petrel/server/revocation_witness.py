"""The node directory's copy of the revoked tokens, which outlives a rollback of the data."""

from pathlib import Path

import structlog

from petrel.etcd.store import MetadataStore
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import records
from petrel.metadata.revoked_tokens import list_revoked_tokens, repeat_witnessed_revocations
from petrel.server.concurrency import run_on_disk, run_with_fsync

WITNESS_FILE = "revoked-token-hashes"

logger = structlog.get_logger()


async def store_revocations(node_path: Path, store: MetadataStore) -> None:
    """Keep those that a rollback has undone. The node directory may be read-only."""
    stored, snapshot = await run_on_disk(_read_digests, node_path), store.snapshot
    digests = {*list_revoked_tokens(snapshot), *(snapshot.get_all(records.TOKENS).keys() & stored)}
    if digests != stored:
        content = "\n".join(sorted(digests)).encode()
        try:
            await run_with_fsync(replace_private_file, node_path / WITNESS_FILE, content)
        except OSError as error:
            logger.warning("revoked tokens not stored", reason=str(error))


async def invalidate_revived_tokens(node_path: Path, store: MetadataStore) -> None:
    """It has an effect only during a fork. Raises ApiError."""
    digests = await run_on_disk(_read_digests, node_path)
    while await store.run_transaction(repeat_witnessed_revocations, digests):
        pass


def _read_digests(node_path: Path) -> set[str]:
    """A damaged line matches no token."""
    try:
        return set((node_path / WITNESS_FILE).read_text("latin-1").split())
    except OSError:
        return set()
