"""The SHA-256 of every token that an operator's action has deleted."""

from collections.abc import Set

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata import records

REVOKED_TOKENS = Table("revoked-tokens", list[str])
"""One record for each transaction, by its first digest."""


def record_token_deletions(transaction: Transaction) -> None:
    writes = transaction.get_writes(records.TOKENS)
    if digests := [digest for digest, principal in writes.items() if principal is None]:
        earlier_digests = transaction.snapshot.get(REVOKED_TOKENS, digests[0]) or []
        transaction.put(REVOKED_TOKENS, digests[0], sorted({*earlier_digests, *digests}))


def list_revoked_tokens(snapshot: Snapshot) -> list[str]:
    return [digest for digests in snapshot.get_all(REVOKED_TOKENS).values() for digest in digests]


def repeat_token_deletions(changes: Transaction, digests: Set[str]) -> None:
    """Delete those of `digests` that were revoked after the backup on which `changes` is.

    One that the backup lists as both revoked and valid was issued again.
    """
    valid_digests = changes.snapshot.get_all(records.TOKENS).keys()
    for digest in (valid_digests & digests) - set(list_revoked_tokens(changes.snapshot)):
        changes.delete(records.TOKENS, digest)
