"""Authentication, roles and per-token limits."""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import migrations, records
from petrel.metadata.records import Principal, Role
from petrel.metadata.rounds import get_limits
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.server.http.admission import TOKEN_SHA256
from petrel.server.http.exchange import EXCHANGE
from petrel.server.listener.token_bucket import RateLimiter

PUBLIC: tuple[Role, ...] = ()
SITES: tuple[Role, ...] = ("site",)
OPERATORS: tuple[Role, ...] = ("operator",)
OBSERVERS: tuple[Role, ...] = ("operator", "read-only")
ALL_ROLES = SITES + OBSERVERS
INVALID_TOKEN_DETAIL = "the token is unknown, revoked or rotated"


@dataclass(frozen=True)
class Caller:
    name: str
    token_sha256: str
    signed_challenge: str | None = None
    """The challenge in a verified proof of the cluster key."""
    request_id: str | None = None
    """Equal in each retry of one call of an operator's client."""
    seen_action_count: int | None = None
    sent_after: float | None = None
    """That of the RequestHead, for an operator's request without `request_id`."""


AuthorizedHandler = Callable[[web.Request, Caller], Awaitable[web.StreamResponse]]


class Authorizer:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._request_limiter = RateLimiter("limits.requests_per_second", 1)
        self._active_request_counts = Counter[str]()

    def require_role(
        self,
        roles: Collection[Role],
        handler: AuthorizedHandler,
        max_read_age_seconds: float,
    ) -> Handler:
        """Call `handler` after a linearizable read, or within `max_read_age_seconds` of one.

        The token is checked again at the end of the body, and is a condition of every transaction
        in which the handler writes.
        """

        async def authorize_request(request: web.Request) -> web.StreamResponse:
            if (digest := request.get(TOKEN_SHA256)) is None:
                raise ApiError(
                    ErrorCode.INVALID_TOKEN, "expected the header Authorization: Bearer TOKEN"
                )
            is_recent = (
                max_read_age_seconds > 0 and self._store.read_age_seconds <= max_read_age_seconds
            )
            if not is_recent or self._store.snapshot.get(records.TOKENS, digest) is None:
                await self._store.read_snapshot()
            snapshot = self._store.snapshot
            if not migrations.is_current(snapshot):
                raise UnavailableError("the cluster is starting, or migrating its stored data")
            principal = _check_role(snapshot.get(records.TOKENS, digest), roles)
            request[EXCHANGE].assign_client(digest)
            settings = get_limits(snapshot)
            self._request_limiter.consume_token(digest, settings.requests_per_second)
            if self._active_request_counts[digest] >= settings.concurrent_requests:
                raise ApiError(
                    ErrorCode.RATE_LIMITED,
                    f"limits.concurrent_requests = {settings.concurrent_requests} is exceeded",
                )

            def require_token(transaction: Transaction) -> None:
                if transaction.get(records.TOKENS, digest) != principal:
                    raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)

            request[EXCHANGE].confirm_token = lambda: confirm_token(
                self._store, digest, self._store.started_read_count
            )
            self._active_request_counts[digest] += 1
            try:
                with self._store.guard_writes(require_token):
                    return await handler(request, Caller(principal.name, digest))
            finally:
                self._active_request_counts[digest] -= 1

        return authorize_request


async def confirm_token(store: MetadataStore, token_sha256: str, read_count: int) -> Snapshot:
    """Return `store.read_snapshot_after(read_count)` if it has the token. Raises ApiError."""
    snapshot = await store.read_snapshot_after(read_count)
    if snapshot.get(records.TOKENS, token_sha256) is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)
    return snapshot


def _check_role(principal: Principal | None, roles: Collection[Role]) -> Principal:
    if principal is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)
    if principal.role not in roles:
        raise ApiError(
            ErrorCode.FORBIDDEN,
            f"the token has the role {principal.role}; this request needs {' or '.join(roles)}",
        )
    return principal
