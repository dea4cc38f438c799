"""The transaction that replaces the signed index of the proxy images."""

from datetime import datetime

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.protocol.proxy_images import SignedIndex


def set_signed_index(
    transaction: Transaction, signed: SignedIndex, actor: str, now: datetime
) -> None:
    """Idempotent. The index is keyed by image ID, so it outlasts updates of the proxy set."""
    if transaction.get(records.PROXY_IMAGES) != signed:
        transaction.put(records.PROXY_IMAGES, "", signed)
        details = {"url": signed.url, "index_sha256": signed.index_sha256}
        record_action(transaction, now, actor, "proxy-set.set-images", **details)
