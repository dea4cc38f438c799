"""Conditional writes whose outcome every mirror can check.

Each etcd member evaluates a transaction's conditions on its own database, which has no checksums.
After a bit flip in a record's revision, one member would skip a write that the others apply, or
apply one that they refuse. So a request also stores its conditions, and which of them failed. It
then has the same revision on every member, and a mirror repeats the evaluation from memory.
"""

from base64 import b64encode
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import msgspec

from petrel.etcd.checksums import append_checksum
from petrel.etcd.client import EtcdCaller, KeyChange, encode_key, encode_prefix
from petrel.etcd.errors import EtcdError
from petrel.etcd.transaction import ROOT_PREFIX, Snapshot, Transaction

CONDITIONS_KEY = "/last-request/conditions"
REFUSAL_PREFIX = "/last-request/refused-"


class StoredConditions(msgspec.Struct, array_like=True, gc=False):
    key_conditions: dict[str, int]
    prefix_conditions: dict[str, int]
    transaction_id: int


_conditions_decoder = msgspec.json.Decoder(list[StoredConditions])


class MisjudgedRevisionError(EtcdError):
    def __init__(self, revision: int) -> None:
        super().__init__(f"the member misjudged the conditions of revision {revision}")
        self.revision = revision


class Outcome(NamedTuple):
    """What the member that was asked did with one transaction."""

    is_committed: bool
    revision: int


async def send_transactions(
    client: EtcdCaller, transactions: Sequence[Transaction]
) -> list[Outcome]:
    """Send one request. All conditions are evaluated before any write. Raises EtcdError."""
    conditions = msgspec.json.encode(
        [StoredConditions(t.key_conditions, t.prefix_conditions, t.id) for t in transactions]
    )
    operations = [_build_put(CONDITIONS_KEY, append_checksum(CONDITIONS_KEY, conditions))]
    operations += [{"request_txn": _build_transaction(t, i)} for i, t in enumerate(transactions)]
    response = await client.call("kv/txn", {"success": operations})
    revision = int(response["header"]["revision"])
    return [
        Outcome(bool(entry["response_txn"].get("succeeded")), revision)
        for entry in response["responses"][1:]
    ]


def verify_outcomes(
    snapshot: Snapshot, changes: Iterable[KeyChange]
) -> list[tuple[StoredConditions, bool]]:
    """Return each transaction of `changes`, and whether it committed.

    Raises MisjudgedRevisionError for the first outcome that contradicts the revisions before it.
    """
    outcomes = []
    later_revisions: dict[str, int] = {}
    for revision, group in groupby(changes, _get_revision):
        values = {change.key: change.value for change in group}
        first_key, first_value = next(iter(values.items()))
        if first_key == CONDITIONS_KEY and first_value is not None:
            for index, conditions in enumerate(_conditions_decoder.decode(first_value)):
                is_refused = f"{REFUSAL_PREFIX}{index}" in values
                if is_refused == _evaluate_conditions(snapshot, later_revisions, conditions):
                    raise MisjudgedRevisionError(revision)
                outcomes.append((conditions, not is_refused))
        elif any(key.startswith(ROOT_PREFIX) for key in values):
            # The revision of an event is damaged, which separates it from its request.
            raise MisjudgedRevisionError(revision)
        later_revisions |= {key: 0 if value is None else revision for key, value in values.items()}
    return outcomes


def _get_revision(change: KeyChange) -> int:
    return change.revision


def _evaluate_conditions(
    snapshot: Snapshot, later_revisions: Mapping[str, int], conditions: StoredConditions
) -> bool:
    """`later_revisions` overrides those of `snapshot`, with 0 for a deleted key."""

    def get_revision(key: str) -> int:
        return later_revisions[key] if key in later_revisions else snapshot.get_key_revision(key)

    if any(get_revision(key) != revision for key, revision in conditions.key_conditions.items()):
        return False
    return all(
        get_revision(key) <= revision
        for prefix, revision in conditions.prefix_conditions.items()
        for key in (*snapshot.list_keys(prefix, revision), *later_revisions)
        if key.startswith(prefix)
    )


def _build_transaction(transaction: Transaction, index: int) -> dict[str, Any]:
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
        else _build_put(key, value)
        for key, value in transaction.writes.items()
    ]
    refusal = _build_put(f"{REFUSAL_PREFIX}{index}", b"")
    return {"compare": comparisons, "success": operations, "failure": [refusal]}


def _build_put(key: str, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": encode_key(key), "value": b64encode(value).decode()}}
