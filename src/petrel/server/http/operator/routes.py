"""Registration of the operator API, the metrics, the dashboard and the OpenAPI document."""

from functools import cache, partial

import msgspec
from aiohttp import web
from cryptography import x509
from prometheus_client import CONTENT_TYPE_LATEST

from petrel.protocol.cluster_key import (
    CHALLENGE_HEADER,
    PROOF_HEADER,
    StaleChallengeError,
    verify_proof,
)
from petrel.server.http.access import OBSERVERS, OPERATORS, Caller, require_role
from petrel.server.http.messages import create_json_response, create_problem_response
from petrel.server.http.openapi.document import Content, Operation, Parameter, build_document
from petrel.server.http.openapi.site_operations import SITE_OPERATIONS
from petrel.server.http.operator import fork_handlers, handlers  # noqa: F401  (importing them fills ROUTES)
from petrel.server.http.operator.calls import ROUTES, Call, Route
from petrel.server.http.operator.dashboard import MEDIA_TYPES, get_dashboard_file
from petrel.server.http.operator.metrics import render_metrics
from petrel.server.http.operator.publications import PublicationReader
from petrel.server.services import Services

OTHER_OPERATIONS = [
    Operation(
        "GET",
        "/metrics",
        "get_metrics",
        "operator",
        "This node's Prometheus metrics.",
        {200: Content("The text format.", media_types=["text/plain"])},
    ),
    Operation(
        "GET",
        "/openapi.json",
        "get_openapi_document",
        "public",
        "This document.",
        {200: Content("OpenAPI 3.1.", dict)},
    ),
    Operation(
        "GET",
        "/dashboard",
        "get_dashboard",
        "public",
        "The dashboard, which asks for an operator token.",
        {200: Content("The page.", media_types=["text/html"])},
    ),
    Operation(
        "GET",
        "/dashboard/{file}",
        "get_dashboard_file",
        "public",
        "A script or style sheet of the dashboard.",
        {200: Content("The file.", media_types=sorted(set(MEDIA_TYPES.values())))},
        [Parameter("file", "path", str, "The file name.")],
    ),
]


def add_admin_routes(application: web.Application, context: Services) -> None:
    node_reporter, publications = context.node_reporter, PublicationReader(context)
    authority_path = context.directory.peer_certificates.authority_path
    authority = x509.load_pem_x509_certificate(authority_path.read_bytes())

    async def call_handler(route: Route, request: web.Request, caller: Caller) -> web.Response:
        body = await request.read() if route.operation.request else b""
        arguments = route.parse_arguments({**request.query, **request.match_info}, body)
        proof = request.headers.get(PROOF_HEADER)
        challenge = verify_proof(authority, proof, request.path, body) if proof else None
        call = Call(context, node_reporter, publications, caller.name, challenge)
        try:
            return create_json_response(await route.handler(call, **arguments))
        except StaleChallengeError as error:
            response = create_problem_response(error)
            response.headers[CHALLENGE_HEADER] = error.challenge
            return response

    async def get_metrics(request: web.Request, _: Caller) -> web.Response:
        body = await render_metrics(context, node_reporter)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    router = application.router
    for route in ROUTES:
        method, path = route.operation.method, route.operation.path
        roles = OBSERVERS if method == "GET" else OPERATORS
        router.add_route(method, path, require_role(roles, partial(call_handler, route)))
    router.add_get("/metrics", require_role(OBSERVERS, get_metrics, needs_quorum=False))
    router.add_get("/openapi.json", _get_openapi_document)
    router.add_get("/dashboard", get_dashboard_file)
    router.add_get("/dashboard/{file}", get_dashboard_file)


@cache
def encode_openapi_document() -> bytes:
    operations = [*SITE_OPERATIONS, *(route.operation for route in ROUTES), *OTHER_OPERATIONS]
    return msgspec.json.encode(build_document(operations))


async def _get_openapi_document(request: web.Request) -> web.Response:
    return web.Response(body=encode_openapi_document(), content_type="application/json")
