"""Attributing each request to a client, and releasing its body once it has passed the checks."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.etcd.store import MetadataStore
from petrel.metadata import migrations, records
from petrel.metadata.rounds import get_newest_round
from petrel.protocol.credentials import hash_token
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.http.responses import create_problem_response
from petrel.server.listener.connection import PublicConnection
from petrel.server.listener.cpu_accounts import REQUEST_SECONDS, CpuScheduler
from petrel.server.listener.registry import ANONYMOUS
from petrel.server.listener.tls import TlsTransport

STORE = web.AppKey("store", MetadataStore)
SCHEDULER = web.AppKey("scheduler", CpuScheduler)
EXPECTS_CONTINUE = web.RequestKey("expects_continue", bool)
"""Whether the client still waits for 100 Continue."""
TOKEN_SHA256 = web.RequestKey("token_sha256", str)
"""Absent if the request has no bearer token."""


def get_connection(request: web.Request) -> PublicConnection:
    """Cancels the handler if the connection is lost, as aiohttp is about to."""
    transport = request.transport
    if transport is None or transport.is_closing():
        raise asyncio.CancelledError
    assert isinstance(transport, TlsTransport) and isinstance(transport.owner, PublicConnection)
    return transport.owner


def accept_body(request: web.Request, is_stored: bool = False) -> None:
    """Must precede any read of the body."""
    connection = get_connection(request)
    if request.pop(EXPECTS_CONTINUE, False) and request.transport is not None:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    connection.accept_body(is_stored)


@web.middleware
async def admit_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    connection, is_last = get_connection(request), True
    is_chunked = "Transfer-Encoding" in request.headers
    client, is_site = _identify_client(request)
    connection.begin_request(client, None if is_chunked else request.content_length or 0)
    try:
        account, scheduler = connection.get_account(), request.app[SCHEDULER]
        # SDKs and load balancers take a failed probe for a failed node.
        is_poll = is_site and request.method == "GET" and request.path.startswith("/v1/")
        is_refused = is_poll and account.has_deficit and scheduler.is_contended
        # An anonymous request may be a load balancer's, or have a token too new for the mirror.
        # It never waits for the shared account: past the allowance, it costs a new handshake.
        is_unpaid = client == ANONYMOUS and account.has_deficit
        if not is_unpaid:
            await account.acquire(REQUEST_SECONDS)
        response = _create_overload_response() if is_refused else await handler(request)
        is_last = (is_unpaid and connection.request_count > 1) or (
            # In each of these cases, the start of the next request is unknown.
            is_chunked
            or request.get(EXPECTS_CONTINUE, False)
            or "Upgrade" in request.headers
            or request.method == "CONNECT"
        )
        if is_last:
            response.force_close()
        return response
    except web.HTTPException as raised_response:
        raised_response.force_close()
        raise
    finally:
        connection.end_request(is_last)


def _identify_client(request: web.Request) -> tuple[str, bool]:
    """Return the client by the local mirror, and whether it is a site. Authorizes nothing."""
    snapshot = request.app[STORE].snapshot
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        return ANONYMOUS, False
    request[TOKEN_SHA256] = digest = hash_token(token.strip())
    if not migrations.is_current(snapshot):
        return ANONYMOUS, False
    request.app[SCHEDULER].set_round(get_newest_round(snapshot).number)
    principal = snapshot.get(records.TOKENS, digest)
    return (ANONYMOUS, False) if principal is None else (digest, principal.role == "site")


def _create_overload_response() -> web.Response:
    detail = "the node is busy, and this token has sent more than one request per second"
    return create_problem_response(ApiError(ErrorCode.RATE_LIMITED, detail))
