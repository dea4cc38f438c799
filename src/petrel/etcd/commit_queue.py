"""Group commit: concurrent transactions of one node share one etcd request and one log entry."""

from base64 import b64encode
from collections.abc import Iterable
from typing import Any

from petrel.etcd.client import EtcdClient, encode_key, encode_prefix
from petrel.etcd.transaction import Transaction
from petrel.rpc.batch_queue import BatchQueue

# Each request in flight needs its own TLS connection, which costs etcd a handshake and memory.
CONCURRENT_REQUEST_COUNT = 2
# etcd allows 128 operations, less the batch size in a nested transaction, and 1.5 MiB per request.
MAX_BATCH_SIZE = 64
MAX_BATCHED_KEY_COUNT = 64
MAX_BATCHED_VALUE_BYTES = 8192


class CommitQueue:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._queue = BatchQueue[Transaction, bool](
            self._commit_batch, get_batch_size, CONCURRENT_REQUEST_COUNT
        )

    async def commit_transaction(self, transaction: Transaction) -> bool:
        """Return whether the conditions held. After an EtcdError, it may still commit."""
        return await self._queue.submit_item(transaction)

    async def _commit_batch(self, transactions: list[Transaction]) -> list[bool]:
        results = await self._send_batch(list(map(_build_request, transactions)))
        return [bool(result.get("succeeded")) for result in results]

    async def _send_batch(self, requests: list[dict[str, Any]]) -> list[dict[str, Any]]:
        if len(requests) == 1:
            return [await self._client.call("kv/txn", requests[0])]
        operations = [{"request_txn": request} for request in requests]
        response = await self._client.call("kv/txn", {"success": operations})
        return [entry["response_txn"] for entry in response["responses"]]


def get_batch_size(transactions: Iterable[Transaction]) -> int:
    """Return how many leading transactions may share a request; at least one.

    etcd evaluates the conditions of all nested transactions before it applies any write. That
    equals their serial execution only if none reads or writes a key that an earlier one writes.
    """
    count = 0
    written_keys: set[str] = set()
    for transaction in transactions:
        keys = transaction.key_conditions.keys() | transaction.writes.keys()
        value_size = sum(len(value) for value in transaction.writes.values() if value)
        if (
            count == MAX_BATCH_SIZE
            or transaction.prefix_conditions
            or transaction.deleted_prefixes
            or len(keys) > MAX_BATCHED_KEY_COUNT
            or value_size > MAX_BATCHED_VALUE_BYTES
            or keys & written_keys
        ):
            break
        count += 1
        written_keys |= transaction.writes.keys()
    return max(1, count)


def _build_request(transaction: Transaction) -> dict[str, Any]:
    comparisons: list[dict[str, Any]] = [
        {"key": encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
        for key, revision in transaction.key_conditions.items()
    ]
    comparisons += [
        {**encode_prefix(prefix), "target": "MOD", "result": "LESS", "mod_revision": revision + 1}
        for prefix, revision in transaction.prefix_conditions.items()
    ]
    operations = [
        {"request_delete_range": encode_prefix(prefix)} for prefix in transaction.deleted_prefixes
    ]
    operations += [
        {"request_delete_range": {"key": encode_key(key)}}
        if value is None
        else {"request_put": {"key": encode_key(key), "value": b64encode(value).decode()}}
        for key, value in transaction.writes.items()
    ]
    return {"compare": comparisons, "success": operations}
