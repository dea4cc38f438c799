"""The record of operator actions and publications."""

from datetime import datetime
from typing import Any

from petrel.etcd.transaction import Transaction
from petrel.metadata.records import AUDIT_LOG, AuditRecord


def record_action(
    transaction: Transaction, now: datetime, actor: str, action: str, **details: Any
) -> None:
    """Add one audit record to the transaction that performs the action."""
    name = f"{transaction.snapshot.revision:020d}"
    transaction.require_unchanged(
        AUDIT_LOG, name
    )  # Two transactions on one snapshot must conflict.
    transaction.put(AUDIT_LOG, name, AuditRecord(now, actor, action, details))
