"""The decorator of the operator API's routes, and the authorization of its transactions."""

import secrets
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from copy import copy
from datetime import datetime
from typing import Any, TypeVar

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction, get_table_path
from petrel.metadata import records
from petrel.metadata.access import operator_requests
from petrel.metadata.access.authorization import (
    authorize_read,
    authorize_writes,
    invalidate_challenge,
    invalidate_earlier_proofs,
    is_current_challenge,
    refuse_probe,
)
from petrel.metadata.access.revoked_tokens import record_token_deletions
from petrel.protocol.errors import ApiError, ErrorCode, NotFoundError
from petrel.protocol.operator.cluster_key import PROOF_HEADER
from petrel.protocol.operator.request_ids import ACTION_COUNT_HEADER
from petrel.server.http.access import OBSERVERS, OPERATORS, Caller
from petrel.server.http.openapi import Parameter
from petrel.server.http.operator.action_counts import ActionCountHistory
from petrel.server.http.operator.action_pacing import ActionPacer
from petrel.server.http.routes import Handler, route

Result = TypeVar("Result")

REPEATABLE_CODES = (ErrorCode.STALE_CHALLENGE, ErrorCode.STALE_REQUEST)
PROOF_PARAMETER = Parameter(
    PROOF_HEADER, "header", str, "The cluster key's signature of the request.", is_required=False
)


def operator_route(method: str, path: str) -> Callable[[Handler], Handler]:
    """Define a route under /v1/admin/. Read-only tokens may call the GET routes."""
    roles, headers = (OBSERVERS, []) if method == "GET" else (OPERATORS, [PROOF_PARAMETER])
    return route(method, f"/v1/admin/{path}", roles, raw_headers=headers, checks_proof=True)


class OperatorActions:
    def __init__(self, store: MetadataStore, get_time: Callable[[], datetime]) -> None:
        self.store = store
        self.get_time = get_time
        self.count_history = ActionCountHistory(store)
        self._pacer = ActionPacer()

    def select_task(self, store: MetadataStore) -> "OperatorActions":
        """Return the actions on the task of `store`. All tasks share one order and one pace."""
        actions = copy(self)
        actions.store = store
        return actions

    async def run_request(
        self, caller: Caller | None, handle_request: Callable[[], Awaitable[Result]]
    ) -> Result:
        """Invalidate the request's proof before a final answer, also if nothing has changed."""
        try:
            result = await self._run_and_record_refusal(caller, handle_request)
        except ApiError as error:
            if _is_final_refusal(error):
                await self._invalidate_proof(caller)
            raise
        await self._invalidate_proof(caller)
        return result

    async def _invalidate_proof(self, caller: Caller | None) -> None:
        challenge = caller.signed_challenge if caller else None
        if challenge is None or not is_current_challenge(self.store.snapshot, challenge):
            return
        try:
            await self.store.run_transaction(invalidate_challenge, challenge, self.get_time())
        except ApiError as error:
            if error.code is not ErrorCode.INVALID_TOKEN:  # A token may revoke itself.
                raise

    async def _run_and_record_refusal(
        self, caller: Caller | None, handle_request: Callable[[], Awaitable[Result]]
    ) -> Result:
        """Record a refusal before it is sent, so that no delayed copy of the request commits."""
        try:
            return await handle_request()
        except ApiError as error:
            is_final = _is_final_refusal(error)
            # A copy without an action count cannot commit.
            if not (
                is_final and caller and caller.request_id and caller.seen_action_count is not None
            ):
                raise
            async with self._pacer.admit_action(caller):
                is_refused = await self.store.run_transaction(
                    operator_requests.record_refusal, caller.request_id
                )
            if is_refused:
                raise
        # A copy has committed, perhaps after the handler's read.
        return await handle_request()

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
                challenge = caller.signed_challenge
                try:
                    result = decide(transaction, *arguments, caller.name, now)
                except NotFoundError:
                    # The refusal of a current proof keeps a delayed enrolment from committing.
                    read_paths = map(get_table_path, transaction.key_conditions)
                    if records.SITES.get_path(snapshot.task) in read_paths:
                        refuse_probe(snapshot, challenge)
                    raise
                # Copies of an expired proof that change nothing must postpone no other request.
                has_proof = challenge is not None and (
                    transaction.has_writes or is_current_challenge(snapshot, challenge)
                )
                action = operator_requests.describe_action(
                    transaction, request_id, decide.__name__, has_proof
                )
                if operator_requests.has_committed(snapshot, action):
                    transaction.discard_writes()
                    return result
                if not transaction.has_writes:
                    # An earlier request must not undo what this confirms.
                    if caller.request_id or caller.sent_after is not None:
                        operator_requests.record_commit(transaction, action)
                    if challenge is not None:
                        invalidate_earlier_proofs(transaction, challenge, action.table_paths, now)
                    return result
                needs_key = authorize_writes(transaction, caller.signed_challenge, now, key_reason)
                if caller.request_id:
                    operator_requests.check_action_count(
                        snapshot, action, caller.seen_action_count, is_revocation, needs_key
                    )
                elif caller.sent_after is not None and not (is_revocation or needs_key):
                    sent_count = self.count_history.get_count(caller.sent_after)
                    operator_requests.check_late_arrival(snapshot, action, sent_count)
            record_token_deletions(transaction, needs_key)
            operator_requests.record_commit(transaction, action)
            return result

        async with self._pacer.admit_action(caller):
            return await self.store.run_transaction(decide_and_authorize)


def require_cluster_key(caller: Caller, snapshot: Snapshot, reason: str) -> None:
    """Call it before work whose result or error would reveal a secret. Raises ApiError."""
    with _announce_action_count(snapshot):
        authorize_read(snapshot, caller.signed_challenge, reason)


def _is_final_refusal(error: ApiError) -> bool:
    return error.code.status < 500 and error.code not in REPEATABLE_CODES


@contextmanager
def _announce_action_count(snapshot: Snapshot) -> Iterator[None]:
    """Tell a client that must repeat its request which count to send."""
    try:
        yield
    except ApiError as error:
        if error.code in REPEATABLE_CODES:
            count = operator_requests.get_action_count(snapshot)
            error.response_headers[ACTION_COUNT_HEADER] = str(count)
        raise
