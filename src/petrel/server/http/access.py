"""Authentication, roles and per-token limits."""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Hashable
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.metadata import migrations, records
from petrel.metadata.records import Principal, Role
from petrel.metadata.rounds import get_limits
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.server.http.admission import TOKEN_SHA256, accept_body, get_connection
from petrel.server.http.messages import CONTEXT
from petrel.server.listener.token_bucket import TokenBucket

SITES: tuple[Role, ...] = ("site",)
OPERATORS: tuple[Role, ...] = ("operator",)
OBSERVERS: tuple[Role, ...] = ("operator", "read-only")
ALL_ROLES = SITES + OBSERVERS


@dataclass(frozen=True)
class Caller:
    name: str
    token_sha256: str


AuthorizedHandler = Callable[[web.Request, Caller], Awaitable[web.StreamResponse]]


class RateLimiter:
    """Token buckets. Each holds one period's worth, and starts full whenever `epoch` changes."""

    def __init__(self, setting_name: str, period_seconds: float) -> None:
        self._setting_name = setting_name
        self._period_seconds = period_seconds
        self._buckets: dict[str, tuple[Hashable, TokenBucket]] = {}

    def consume(self, key: str, limit: int, epoch: Hashable = None) -> None:
        """Raises RATE_LIMITED."""
        parameters, bucket = self._buckets.get(key, (None, None))
        if bucket is None or parameters != (epoch, limit):
            bucket = TokenBucket(limit, limit / self._period_seconds)
            self._buckets[key] = ((epoch, limit), bucket)
        if bucket.get_level() < 1:
            raise ApiError(ErrorCode.RATE_LIMITED, f"{self._setting_name} = {limit} is exceeded")
        bucket.charge(1)


class Limits:
    def __init__(self) -> None:
        self.requests = RateLimiter("limits.requests_per_second", 1)
        self.attempts = RateLimiter("limits.attempts_per_minute", 60)
        self.active_requests = Counter[str]()


LIMITS = web.AppKey("limits", Limits)


def require_role(
    roles: Collection[Role],
    handler: AuthorizedHandler,
    *,
    needs_quorum: bool = True,
    accepts_body: bool = True,
) -> Handler:
    """Wrap `handler`. With `needs_quorum`, it starts after a linearizable read of the metadata.

    Without `accepts_body`, the handler calls `accept_body` itself, after its own checks.
    """

    async def authorize_request(request: web.Request) -> web.StreamResponse:
        context, limits = request.app[CONTEXT], request.app[LIMITS]
        if (digest := request.get(TOKEN_SHA256)) is None:
            raise ApiError(
                ErrorCode.INVALID_TOKEN, "expected the header Authorization: Bearer TOKEN"
            )
        if needs_quorum or context.store.snapshot.get(records.TOKENS, digest) is None:
            await context.store.read_snapshot()
        snapshot = context.store.snapshot
        if not migrations.is_current(snapshot):
            raise UnavailableError("the cluster is starting, or migrating its stored data")
        principal = _check_role(snapshot.get(records.TOKENS, digest), roles)
        get_connection(request).assign_client(digest)
        settings = get_limits(snapshot)
        limits.requests.consume(digest, settings.requests_per_second)
        if limits.active_requests[digest] >= settings.concurrent_requests:
            raise ApiError(
                ErrorCode.RATE_LIMITED,
                f"limits.concurrent_requests = {settings.concurrent_requests} is exceeded",
            )
        if accepts_body:
            accept_body(request)
        limits.active_requests[digest] += 1
        try:
            return await handler(request, Caller(principal.name, digest))
        finally:
            limits.active_requests[digest] -= 1

    return authorize_request


def _check_role(principal: Principal | None, roles: Collection[Role]) -> Principal:
    if principal is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, "the token is unknown, revoked or rotated")
    if principal.role not in roles:
        raise ApiError(
            ErrorCode.FORBIDDEN,
            f"the token has the role {principal.role}; this request needs {' or '.join(roles)}",
        )
    return principal
