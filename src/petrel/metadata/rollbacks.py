"""The transaction that turns a recovery that may have lost commits into a fork."""

from datetime import datetime

from petrel.etcd.transaction import Table, Transaction
from petrel.metadata.forks import record_evidence
from petrel.protocol.admin_messages import Fork

LAST_ROLLBACK = Table("last-rollback", str)
"""The ID of the last recovery for which a fork was recorded."""


def record_rollback(transaction: Transaction, recovery_id: str, now: datetime) -> None:
    """Stop publication, once for each recovery. Every node commits this before it serves."""
    if transaction.get(LAST_ROLLBACK) != recovery_id:
        transaction.put(LAST_ROLLBACK, "", recovery_id)
        record_evidence(transaction, Fork(None, "an operator", now))
