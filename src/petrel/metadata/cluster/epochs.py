"""Storage epochs, which tie an acknowledgement to the data that a node still has.

Invariant: a node increments its epoch before it scans for repairs. A commit that counts the node
therefore either fails, or precedes the scan, which then finds the committed data.
"""

from collections.abc import Mapping

from petrel.etcd.transaction import Transaction
from petrel.metadata.records import EPOCHS

Acknowledgements = Mapping[int, int]
"""Node index -> the storage epoch in which that node synced the data."""
LAST_INCREMENT = "last-increment"
"""The record of EPOCHS that every increment writes, so that one condition covers all nodes."""


def increment_epoch(transaction: Transaction, node_index: int) -> int:
    """Not idempotent; a second increment only invalidates more acknowledgements."""
    epoch = (transaction.get(EPOCHS, node_index) or 0) + 1
    transaction.put(EPOCHS, node_index, epoch)
    transaction.put(EPOCHS, LAST_INCREMENT, epoch)
    return epoch


def select_current_nodes(transaction: Transaction, acknowledgements: Acknowledgements) -> set[int]:
    transaction.require_unchanged(EPOCHS, LAST_INCREMENT)
    return {
        node_index
        for node_index, epoch in acknowledgements.items()
        if transaction.snapshot.get(EPOCHS, node_index) == epoch
    }
