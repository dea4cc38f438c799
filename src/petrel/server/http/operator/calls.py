"""What an operator API handler receives, and how its arguments and description are derived."""

import inspect
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from petrel.etcd.transaction import Transaction
from petrel.metadata.authorization import authorize_writes
from petrel.protocol.cluster_key import PROOF_HEADER
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.http.openapi.document import Content, Operation, Parameter
from petrel.server.http.operator.publications import PublicationReader
from petrel.server.node_reports import NodeReporter
from petrel.server.services import Services

Result = TypeVar("Result")
Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Any]])

PROOF_PARAMETER = Parameter(
    PROOF_HEADER, "header", str, "The cluster key's signature of the request.", is_required=False
)


@dataclass(frozen=True)
class Call:
    """One request. `actor` names its token; `signed_challenge` is None without the cluster key."""

    context: Services
    node_reporter: NodeReporter
    publications: PublicationReader
    actor: str
    signed_challenge: str | None

    @property
    def findings(self) -> list[str]:
        return self.context.directory.config.proxy_set.findings

    async def run_action(self, decide: Callable[..., Result], *arguments: Any) -> Result:
        """Run a transaction whose last parameters are the actor and the time, if authorized."""
        now = self.context.schedule_monitor.get_time()

        def decide_and_authorize(transaction: Transaction) -> Result:
            result = decide(transaction, *arguments, self.actor, now)
            authorize_writes(transaction, self.signed_challenge, self.findings, now)
            return result

        return await self.context.store.run_transaction(decide_and_authorize)


class Route:
    """A handler's parameter is the JSON `body`, a path parameter, or else a query parameter."""

    def __init__(self, method: str, path: str, handler: Callable[..., Awaitable[Any]]) -> None:
        self.handler = handler
        signature = inspect.signature(handler)
        _, *parameters = signature.parameters.values()
        body = signature.parameters.get("body")
        self.operation = Operation(
            method,
            path,
            handler.__name__,
            "operator",
            handler.__doc__ or "",
            {200: Content("The result.", signature.return_annotation)},
            [
                Parameter(
                    parameter.name,
                    "path" if f"{{{parameter.name}}}" in path else "query",
                    parameter.annotation,
                    "",
                    is_required=parameter.default is parameter.empty,
                )
                for parameter in parameters
                if parameter is not body
            ]
            + ([PROOF_PARAMETER] if method == "POST" else []),
            Content("The request.", body.annotation) if body else None,
        )

    def parse_arguments(self, values: Mapping[str, str], body: bytes) -> dict[str, Any]:
        """Convert the path and query `values` and the body. Raises INVALID_REQUEST."""
        arguments = {}
        try:
            for parameter in self.operation.parameters:
                if parameter.location != "header" and (name := parameter.name) in values:
                    arguments[name] = msgspec.convert(values[name], parameter.type, strict=False)
            if self.operation.request:
                name = "body"
                arguments[name] = msgspec.json.decode(body, type=self.operation.request.type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise ApiError(ErrorCode.INVALID_REQUEST, f"invalid {name}: {error}") from error
        return arguments


ROUTES: list[Route] = []


def route(method: str, path: str) -> Callable[[Handler], Handler]:
    """Register a handler under /v1/admin/. Read-only tokens may call the GET routes."""

    def register_handler(handler: Handler) -> Handler:
        ROUTES.append(Route(method, f"/v1/admin/{path}", handler))
        return handler

    return register_handler
