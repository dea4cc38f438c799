"""The decorator of the operator API's routes, and the authorization of its transactions."""

import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypeVar

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import operator_requests
from petrel.metadata.authorization import authorize_read, authorize_writes
from petrel.protocol.cluster_key import PROOF_HEADER
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.request_ids import ACTION_COUNT_HEADER
from petrel.server.http.access import OBSERVERS, OPERATORS, Caller
from petrel.server.http.openapi import Parameter
from petrel.server.http.routes import Handler, route

Result = TypeVar("Result")

PROOF_PARAMETER = Parameter(
    PROOF_HEADER, "header", str, "The cluster key's signature of the request.", is_required=False
)


def operator_route(method: str, path: str) -> Callable[[Handler], Handler]:
    """Define a route under /v1/admin/. Read-only tokens may call the GET routes."""
    roles, headers = (OBSERVERS, []) if method == "GET" else (OPERATORS, [PROOF_PARAMETER])
    return route(method, f"/v1/admin/{path}", roles, raw_headers=headers, checks_proof=True)


@dataclass(frozen=True)
class OperatorActions:
    store: MetadataStore
    get_time: Callable[[], datetime]

    async def run_action(
        self,
        caller: Caller,
        decide: Callable[..., Result],
        *arguments: Any,
        key_reason: str | None = None,
        is_revocation: bool = False,
    ) -> Result:
        """Run a transaction whose last parameters are the actor and the time, if authorized.

        Each `decide` commits at most once per request. With `key_reason`, it always needs the
        cluster key. An action that `is_revocation` is never refused for following other actions,
        or a stolen token could postpone it for ever by sending them.
        """
        now, request_id = self.get_time(), caller.request_id or secrets.token_hex(16)

        def decide_and_authorize(transaction: Transaction) -> Result:
            with _announce_action_count(snapshot := transaction.snapshot):
                result = decide(transaction, *arguments, caller.name, now)
                action = operator_requests.describe_action(transaction, request_id, decide.__name__)
                if operator_requests.has_committed(snapshot, action):
                    transaction.discard_writes()
                    return result
                if not transaction.has_writes:
                    if caller.request_id:  # An earlier request must not undo what this confirms.
                        operator_requests.record_commit(transaction, action)
                    return result
                authorize_writes(transaction, caller.signed_challenge, now, key_reason)
                if caller.request_id:
                    operator_requests.check_action_count(
                        snapshot, action, caller.seen_action_count, is_revocation
                    )
            operator_requests.record_commit(transaction, action)
            return result

        return await self.store.run_transaction(decide_and_authorize)


def require_cluster_key(caller: Caller, snapshot: Snapshot, reason: str) -> None:
    """Call it before work whose result or error would reveal a secret. Raises ApiError."""
    with _announce_action_count(snapshot):
        authorize_read(snapshot, caller.signed_challenge, reason)


@contextmanager
def _announce_action_count(snapshot: Snapshot) -> Iterator[None]:
    """Tell a client that must repeat its request which count to send."""
    try:
        yield
    except ApiError as error:
        if error.code in (ErrorCode.STALE_CHALLENGE, ErrorCode.STALE_REQUEST):
            count = operator_requests.get_action_count(snapshot)
            error.response_headers[ACTION_COUNT_HEADER] = str(count)
        raise
