"""Attributing each request to a client, and charging it to that client's allowance of CPU time."""

from collections.abc import Callable
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.cluster.task_views import sum_round_numbers
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.protocol.messages import SLOW_NODE_HEADER
from petrel.rpc.peers import Peers
from petrel.server.http.exchange import EXCHANGE, DeferredAnswerError
from petrel.server.http.frontend.messages import ExcludedTokens, hash_bearer_token
from petrel.server.http.responses import create_problem_response
from petrel.server.listener.cpu_accounts import PARSED_BYTE_SECONDS, REQUEST_SECONDS, CpuScheduler
from petrel.server.listener.registry import ANONYMOUS

MAX_SITE_BODY_BYTES = 2**18
MAX_OPERATOR_BODY_BYTES = 2**20

STORE = web.AppKey("store", MetadataStore)
SCHEDULER = web.AppKey("scheduler", CpuScheduler)
WITHDRAWAL_REASON = web.AppKey[Callable[[], str | None]]("withdrawal_reason")
TOKEN_SHA256 = web.RequestKey("token_sha256", str)
"""Absent if the request has no bearer token."""


@web.middleware
async def admit_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    exchange, scheduler = request[EXCHANGE], request.app[SCHEDULER]
    reason = request.app[WITHDRAWAL_REASON]()
    site_handler = partial(_refuse_request, reason) if reason else handler
    if exchange.head.shared_tokens:
        _admit_shared_request(request)
        return await site_handler(request)
    client, is_site = _identify_client(request)
    exchange.assign_client(client)
    handler = site_handler if is_site else handler
    account = scheduler.get_account(client)
    # SDKs and load balancers take a failed probe for a failed node.
    is_poll = is_site and request.method == "GET" and request.path.startswith("/v1/")
    is_refused = is_poll and account.has_deficit and scheduler.is_contended
    # An anonymous request may be a load balancer's, or have a token too new for the mirror.
    # It never waits for the shared account: past the allowance, it costs a new handshake.
    is_uncharged = client == ANONYMOUS and account.has_deficit
    if not is_uncharged:
        await account.acquire(REQUEST_SECONDS)
    response = _create_overload_response() if is_refused else await handler(request)
    if is_uncharged and not exchange.head.is_first:
        response.force_close()
    return response


async def announce_slowness(peers: Peers, _: web.Request, response: web.StreamResponse) -> None:
    """An unfit node still serves, because a site may reach no other one."""
    own = peers.statuses.get(peers.node_index)
    if own is not None and own.is_impaired and peers.node_index in peers.list_unfit_nodes():
        response.headers[SLOW_NODE_HEADER] = "1"


async def read_json_body(request: web.Request, max_bytes: int) -> bytes:
    """Return the body once the client's account has paid for parsing it. Raises ApiError."""
    body = bytearray()
    while chunk := await request.content.readany():
        body += chunk
        if len(body) > max_bytes:
            raise ApiError(ErrorCode.BODY_TOO_LARGE, f"the body exceeds {max_bytes} bytes")
        account = request.app[SCHEDULER].get_account(request[EXCHANGE].client)
        await account.acquire(len(chunk) * PARSED_BYTE_SECONDS)
        await account.acquire(0)
    return bytes(body)


def _admit_shared_request(request: web.Request) -> None:
    """Exclude every token but those of sites within their allowance, and charge the others."""
    snapshot, scheduler = request.app[STORE].snapshot, request.app[SCHEDULER]
    if is_current := migrations.is_current(snapshot):
        scheduler.set_round(sum_round_numbers(snapshot))
    excluded_digests = []
    for digest in request[EXCHANGE].head.shared_tokens:
        principal = snapshot.get(records.TOKENS, digest) if is_current else None
        account = scheduler.get_account(digest) if principal and principal.role == "site" else None
        if account is None or account.has_deficit:
            excluded_digests.append(digest)
        else:
            account.charge(REQUEST_SECONDS)
    if excluded_digests:
        raise DeferredAnswerError(ExcludedTokens(excluded_digests))


def _identify_client(request: web.Request) -> tuple[str, bool]:
    """Return the client by the local mirror, and whether it is a site. Authorizes nothing."""
    snapshot = request.app[STORE].snapshot
    if (digest := hash_bearer_token(request.headers)) is None:
        return ANONYMOUS, False
    request[TOKEN_SHA256] = digest
    if not migrations.is_current(snapshot):
        return ANONYMOUS, False
    request.app[SCHEDULER].set_round(sum_round_numbers(snapshot))
    principal = snapshot.get(records.TOKENS, digest)
    return (ANONYMOUS, False) if principal is None else (digest, principal.role == "site")


async def _refuse_request(reason: str, request: web.Request) -> web.StreamResponse:
    return create_problem_response(UnavailableError(reason))


def _create_overload_response() -> web.Response:
    detail = "the node is busy, and this token has sent more than one request per second"
    return create_problem_response(ApiError(ErrorCode.RATE_LIMITED, detail))
