"""The SHA-256 of the tokens that operators' actions have deleted."""

from collections.abc import Set
from datetime import datetime

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.records import RECENT_REVOKED_TOKENS, REVOKED_TOKENS
from petrel.protocol.errors import ConflictError

MAX_RECENT_TOKEN_COUNT = 200
MAX_DELETION_COUNT = 50
MAX_ADOPTION_COUNT = 1000


def record_token_deletions(transaction: Transaction, needs_key: bool) -> None:
    writes = transaction.get_writes(records.TOKENS)
    if not (digests := [digest for digest, principal in writes.items() if principal is None]):
        return
    if needs_key:
        earlier_digests = transaction.snapshot.get(REVOKED_TOKENS, digests[0]) or []
        transaction.put(REVOKED_TOKENS, digests[0], sorted({*earlier_digests, *digests}))
    else:
        digests = [*(transaction.get(RECENT_REVOKED_TOKENS) or []), *digests]
        transaction.put(RECENT_REVOKED_TOKENS, "", digests[-MAX_RECENT_TOKEN_COUNT:])


def list_revoked_tokens(snapshot: Snapshot) -> list[str]:
    batches = [*snapshot.get_all(REVOKED_TOKENS).values(), snapshot.get(RECENT_REVOKED_TOKENS)]
    return [digest for digests in batches for digest in digests or []]


def repeat_token_deletions(changes: Transaction, digests: Set[str]) -> None:
    """Delete those of `digests` that are valid in the backup or copy on which `changes` is."""
    for digest in changes.snapshot.get_all(records.TOKENS).keys() & digests:
        changes.delete(records.TOKENS, digest)


def repeat_revocations(
    transaction: Transaction, digests: Set[str], caller_sha256: str, actor: str, now: datetime
) -> None:
    """Delete the tokens that a rollback has revived. Idempotent. Raises CONFLICT."""
    repeat_token_deletions(transaction, digests)
    deleted_digests = transaction.get_writes(records.TOKENS)
    if caller_sha256 in deleted_digests:
        raise ConflictError(
            f"the lost history revoked the token of {actor!r}; use another operator's token, or "
            "run `petrel operator recover --keep-other-tokens`"
        )
    if deleted_digests:
        tokens = transaction.snapshot.get_all(records.TOKENS)
        names = sorted(tokens[digest].name for digest in deleted_digests)
        record_action(transaction, now, actor, "fork.revoke-tokens", names=names)


def adopt_revoked_tokens(transaction: Transaction, digests: Set[str]) -> bool:
    """List one batch of those `digests` that this history never had. Return whether there was any.

    A later restore of another backup may have them as valid tokens.
    """
    snapshot = transaction.snapshot
    known = {*list_revoked_tokens(snapshot), *snapshot.get_all(records.TOKENS)}
    if batch := sorted(digests - known)[:MAX_ADOPTION_COUNT]:
        earlier_digests = transaction.get(REVOKED_TOKENS, batch[0]) or []
        transaction.put(REVOKED_TOKENS, batch[0], sorted({*earlier_digests, *batch}))
    return bool(batch)


def delete_revived_tokens(transaction: Transaction, digests: Set[str], now: datetime) -> bool:
    """Delete one batch of the valid tokens among `digests`. Return whether there was any."""
    revived = sorted(transaction.snapshot.get_all(records.TOKENS).keys() & digests)
    if not revived:
        return False
    batch = set(revived[:MAX_DELETION_COUNT])
    for digest in batch:
        transaction.require_unchanged(records.TOKENS, digest)
    repeat_revocations(transaction, batch, "", "coordinator", now)
    record_token_deletions(transaction, needs_key=True)
    return True
