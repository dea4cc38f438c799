"""Group commit: concurrent transactions of one node share one etcd request and one log entry."""

from collections.abc import Iterable
from functools import partial

from petrel.etcd.client import EtcdClient
from petrel.etcd.conditions import Outcome, send_transactions
from petrel.etcd.transaction import Transaction
from petrel.rpc.batch_queue import BatchQueue

# Each request in flight needs its own TLS connection, which costs etcd a handshake and memory.
CONCURRENT_REQUEST_COUNT = 2
MAX_BATCH_SIZE = 256
MAX_BATCH_BYTES = 2**20
MAX_BATCHED_KEY_COUNT = 32
MAX_BATCHED_VALUE_BYTES = 8192


def create_commit_queue(client: EtcdClient) -> BatchQueue[Transaction, Outcome]:
    """After an EtcdError, a submitted transaction may still commit."""
    return BatchQueue(partial(send_transactions, client), get_batch_size, CONCURRENT_REQUEST_COUNT)


def is_batchable(transaction: Transaction) -> bool:
    """Whether `transaction` is small, and names each of its keys."""
    return (
        not (transaction.prefix_conditions or transaction.deleted_prefixes)
        and max(len(transaction.key_conditions), len(transaction.writes)) <= MAX_BATCHED_KEY_COUNT
        and _count_value_bytes(transaction) <= MAX_BATCHED_VALUE_BYTES
    )


def get_batch_size(transactions: Iterable[Transaction]) -> int:
    """Return how many leading transactions may share a request; at least one.

    etcd evaluates the conditions of all nested transactions before it applies any write. That
    equals their serial execution only if none reads or writes a key that an earlier one writes.
    """
    count = byte_count = 0
    written_keys: set[str] = set()
    for transaction in transactions:
        keys = transaction.key_conditions.keys() | transaction.writes.keys()
        # A key is in a comparison, in the stored conditions and in a write.
        byte_count += 3 * len("".join(keys).encode()) + _count_value_bytes(transaction)
        if (
            count == MAX_BATCH_SIZE
            or byte_count > MAX_BATCH_BYTES
            or not is_batchable(transaction)
            or keys & written_keys
        ):
            break
        count += 1
        written_keys |= transaction.writes.keys()
    return max(1, count)


def _count_value_bytes(transaction: Transaction) -> int:
    return sum(len(value) for value in transaction.writes.values() if value)
