"""Serving routes: authorization, parsing, the cluster key's proof, and errors as HTTP responses."""

import re
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509

from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError, UnavailableError
from petrel.protocol.operator.cluster_key import PROOF_HEADER, verify_proof
from petrel.protocol.operator.request_ids import ACTION_COUNT_HEADER, REQUEST_ID_HEADER
from petrel.server.http.access import Authorizer, Caller
from petrel.server.http.admission import (
    MAX_OPERATOR_BODY_BYTES,
    MAX_SITE_BODY_BYTES,
    read_json_body,
)
from petrel.server.http.exchange import EXCHANGE
from petrel.server.http.operator.actions import OperatorActions
from petrel.server.http.responses import create_json_response, create_problem_response
from petrel.server.http.routes import Route, get_routes
from petrel.server.start_nonce import StartNonce

HTTP_ERROR_CODES = {
    404: ErrorCode.NOT_FOUND,
    405: ErrorCode.METHOD_NOT_ALLOWED,
    413: ErrorCode.BODY_TOO_LARGE,
}
UNKNOWN_ROUTE_DETAIL = "no route has this path. Upgrade the Petrel SDK if it is older than the node"
KEY_HOLDER = Caller("cluster key", "")
"""The caller of a route that takes a proof and no token."""


class Router:
    def __init__(
        self,
        authorizer: Authorizer,
        authority: x509.Certificate,
        actions: OperatorActions,
        start_nonce: StartNonce,
    ) -> None:
        self._start_nonce = start_nonce
        self._actions = actions
        self._authorizer = authorizer
        self._authority = authority

    def define_routes(self, handlers: object, needs_enrolment: bool = True) -> list[web.RouteDef]:
        """Bind each route of a handler class to the instance `handlers`. GET implies HEAD."""
        definitions = []
        for name, route in get_routes(type(handlers)).items():
            call_handler = partial(self._call_handler, route, getattr(handlers, name))
            handler: Handler = call_handler
            if route.roles:
                handler = self._authorizer.require_role(
                    route.roles, call_handler, route.max_read_age_seconds, needs_enrolment
                )
            if answer := route.answer_without_quorum:
                handler = partial(_call_or_answer, handler, partial(answer, handlers))
            definitions.append(web.route(route.operation.method, route.operation.path, handler))
        return definitions

    async def _call_handler(
        self,
        route: Route,
        handler: Callable[..., Awaitable[Any]],
        request: web.Request,
        caller: Caller | None = None,
    ) -> web.StreamResponse:
        max_bytes = MAX_SITE_BODY_BYTES if "site" in route.roles else MAX_OPERATOR_BODY_BYTES
        body = b"" if route.body_type is None else await read_json_body(request, max_bytes)
        arguments = route.parse_arguments(request, body)
        proof = request.headers.get(PROOF_HEADER, "")
        if route.checks_proof and (proof or caller is None):
            query = request.rel_url.raw_query_string
            target = f"{request.path}?{query}" if query else request.path
            challenge = verify_proof(self._authority, proof, target, body)
            await self._start_nonce.record_nonce()
            caller = replace(caller or KEY_HOLDER, signed_challenge=challenge)
        if route.checks_proof and caller and REQUEST_ID_HEADER in request.headers:
            caller = _add_request_id(caller, request)
        elif route.checks_proof and caller:
            caller = replace(caller, sent_after=request[EXCHANGE].head.sent_after)
        for name, injected_type in route.injected_types.items():
            arguments[name] = caller if injected_type is Caller else request
        result = await self._actions.run_request(caller, partial(handler, **arguments))
        return result if isinstance(result, web.StreamResponse) else create_json_response(result)


async def _call_or_answer(
    handler: Handler, answer: Callable[[], web.Response], request: web.Request
) -> web.StreamResponse:
    try:
        return await handler(request)
    except UnavailableError:
        return answer()


def _add_request_id(caller: Caller, request: web.Request) -> Caller:
    """Raises InvalidInputError."""
    request_id, count = request.headers[REQUEST_ID_HEADER], request.headers.get(ACTION_COUNT_HEADER)
    if not re.fullmatch(r"[0-9A-Za-z-]{16,64}", request_id):
        raise InvalidInputError(f"{REQUEST_ID_HEADER} must be 16 to 64 letters, digits or hyphens")
    if count is not None and not re.fullmatch(r"[0-9]{1,15}", count):
        raise InvalidInputError(f"{ACTION_COUNT_HEADER} is {count[:40]!r}; expected an integer")
    return replace(caller, request_id=request_id, seen_action_count=int(count) if count else None)


@web.middleware
async def translate_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ApiError as error:
        return create_problem_response(error)
    except web.HTTPClientError as error:
        code = HTTP_ERROR_CODES.get(error.status, ErrorCode.INVALID_REQUEST)
        detail = UNKNOWN_ROUTE_DETAIL if error.status == 404 else error.text or error.reason
        response = create_problem_response(ApiError(code, detail))
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
