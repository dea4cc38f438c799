"""The decorator of the operator API's routes, and the authorization of its transactions."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypeVar

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Transaction
from petrel.metadata.authorization import authorize_writes
from petrel.protocol.cluster_key import PROOF_HEADER
from petrel.server.http.access import OBSERVERS, OPERATORS, Caller
from petrel.server.http.openapi import Parameter
from petrel.server.http.routes import Handler, route
from petrel.server.proxy_sets import ProxySets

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
    proxy_sets: ProxySets
    get_time: Callable[[], datetime]

    async def run_action(
        self,
        caller: Caller,
        decide: Callable[..., Result],
        *arguments: Any,
        key_reason: str | None = None,
    ) -> Result:
        """Run a transaction whose last parameters are the actor and the time, if authorized.

        With `key_reason`, it always needs the cluster key.
        """
        now = self.get_time()

        def decide_and_authorize(transaction: Transaction) -> Result:
            result = decide(transaction, *arguments, caller.name, now)
            findings = self.proxy_sets.list_findings_by_key()
            authorize_writes(transaction, caller.signed_challenge, findings, now, key_reason)
            return result

        return await self.store.run_transaction(decide_and_authorize)
