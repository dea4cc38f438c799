"""Group commit: concurrent transactions of one node share one etcd request and one log entry."""

import asyncio
from base64 import b64encode
from collections.abc import Iterable
from typing import Any

from petrel.etcd.client import EtcdClient, EtcdError, encode_key, encode_prefix
from petrel.etcd.transaction import Transaction

# Each request in flight needs its own TLS connection, which costs etcd a handshake and memory.
CONCURRENT_REQUEST_COUNT = 2
# etcd allows 128 operations, less the batch size in a nested transaction, and 1.5 MiB per request.
MAX_BATCH_SIZE = 64
MAX_BATCHED_KEY_COUNT = 64
MAX_BATCHED_VALUE_BYTES = 8192


class CommitQueue:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._pending: dict[asyncio.Future[bool], Transaction] = {}
        self._has_pending = asyncio.Event()

    async def run(self) -> None:
        await asyncio.gather(*(self._send_batches() for _ in range(CONCURRENT_REQUEST_COUNT)))

    async def commit_transaction(self, transaction: Transaction) -> bool:
        """Return whether the conditions held. After an EtcdError, it may still commit."""
        outcome = asyncio.Future[bool]()
        self._pending[outcome] = transaction
        self._has_pending.set()
        try:
            return await outcome
        finally:
            self._pending.pop(outcome, None)

    async def _send_batches(self) -> None:
        while True:
            while not self._pending:
                self._has_pending.clear()
                await self._has_pending.wait()
            outcomes = list(self._pending)[: get_batch_size(self._pending.values())]
            requests = [_build_request(self._pending.pop(outcome)) for outcome in outcomes]
            try:
                for outcome, result in zip(outcomes, await self._send_batch(requests), strict=True):
                    if not outcome.done():
                        outcome.set_result(bool(result.get("succeeded")))
            except EtcdError as error:
                for outcome in outcomes:
                    if not outcome.done():
                        outcome.set_exception(EtcdError(error.detail))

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
