"""Authentication, roles and per-token limits."""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.records import Principal, Role
from petrel.metadata.rounds.queries import get_limits
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from petrel.protocol.settings import LimitSettings
from petrel.server.http.admission import TOKEN_SHA256
from petrel.server.http.exchange import EXCHANGE, DeferredAnswerError
from petrel.server.http.frontend.messages import ExcludedTokens
from petrel.server.listener.token_bucket import RateLimiter

PUBLIC: tuple[Role, ...] = ()
SITES: tuple[Role, ...] = ("site",)
OPERATORS: tuple[Role, ...] = ("operator",)
OBSERVERS: tuple[Role, ...] = ("operator", "read-only")
ALL_ROLES = SITES + OBSERVERS
INVALID_TOKEN_DETAIL = "the token is unknown, revoked or rotated"
MAX_SHARED_READ_AGE_SECONDS = 1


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


SEVERAL_SITES = Caller("several sites", "")
"""The caller of a shared request, which only reads."""

AuthorizedHandler = Callable[[web.Request, Caller], Awaitable[web.StreamResponse]]


class Authorizer:
    def __init__(
        self, store: MetadataStore, finish_recovery: Callable[[], Awaitable[None]]
    ) -> None:
        self._finish_recovery = finish_recovery
        self._store = store
        self._request_limiter = RateLimiter("limits.requests_per_second", 1)
        self._active_request_counts = Counter[str]()

    def require_role(
        self,
        roles: Collection[Role],
        handler: AuthorizedHandler,
        max_read_age_seconds: float,
        needs_enrolment: bool = True,
    ) -> Handler:
        """Call `handler` after a linearizable read, or within `max_read_age_seconds` of one.

        The token is checked again at the end of the body, and is a condition of every transaction
        in which the handler writes. With `needs_enrolment`, a site must be in the store's task.
        """
        check_access = partial(_check_access, roles, needs_enrolment)

        async def authorize_request(request: web.Request) -> web.StreamResponse:
            exchange = request[EXCHANGE]
            shared_digests = exchange.head.shared_tokens
            if not shared_digests and TOKEN_SHA256 not in request:
                raise ApiError(
                    ErrorCode.INVALID_TOKEN, "expected the header Authorization: Bearer TOKEN"
                )
            digest = shared_digests[0] if shared_digests else request[TOKEN_SHA256]
            is_recent = (
                max_read_age_seconds > 0 and self._store.read_age_seconds <= max_read_age_seconds
            )
            if not is_recent or not _is_enrolled(self._store.snapshot, digest):
                await self._store.read_snapshot()
            _require_started(self._store.snapshot)
            await self._finish_recovery()
            snapshot = self._store.snapshot
            limits = get_limits(snapshot)

            def admit_token(token_sha256: str) -> None:
                check_access(snapshot, token_sha256)
                if not shared_digests:
                    exchange.assign_client(token_sha256)
                if exchange.head.hold is None:
                    self._apply_limits(token_sha256, limits)

            def check_tokens(check_token: Callable[[str], object]) -> None:
                if shared_digests:
                    _exclude_refused_tokens(shared_digests, check_token)
                else:
                    check_token(digest)

            async def confirm_tokens(read_count: int) -> Snapshot:
                confirmed = await self._store.read_snapshot_after(read_count)
                check_tokens(partial(check_access, confirmed))
                return confirmed

            check_tokens(admit_token)
            exchange.confirm_token = confirm_tokens
            if shared_digests:
                return await handler(request, SEVERAL_SITES)
            principal = check_access(snapshot, digest)

            def require_token(transaction: Transaction) -> None:
                if transaction.get(records.TOKENS, digest) != principal:
                    raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)

            self._active_request_counts[digest] += 1
            try:
                with self._store.guard_writes(require_token):
                    return await handler(request, Caller(principal.name, digest))
            finally:
                self._active_request_counts[digest] -= 1

        return authorize_request

    def _apply_limits(self, digest: str, limits: LimitSettings) -> None:
        """Raises RATE_LIMITED."""
        self._request_limiter.consume_token(digest, limits.requests_per_second)
        if self._active_request_counts[digest] >= limits.concurrent_requests:
            raise ApiError(
                ErrorCode.RATE_LIMITED,
                f"limits.concurrent_requests = {limits.concurrent_requests} is exceeded",
            )


async def confirm_token(
    store: MetadataStore, token_sha256: str, read_count: int | None = None
) -> Snapshot:
    """Return the snapshot of a new read if it has the token. Raises ApiError.

    With `read_count`, a later read of at most MAX_SHARED_READ_AGE_SECONDS ago suffices.
    """
    if read_count is None or store.read_age_seconds > MAX_SHARED_READ_AGE_SECONDS:
        read_count = store.started_read_count
    snapshot = await store.read_snapshot_after(read_count)
    _require_started(snapshot)
    if snapshot.get(records.TOKENS, token_sha256) is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)
    return snapshot


def _require_started(snapshot: Snapshot) -> None:
    """Until a restore has loaded its backup, a missing token may still be valid."""
    if not migrations.is_current(snapshot):
        raise UnavailableError("the cluster is starting, or migrating its stored data")


def _exclude_refused_tokens(digests: Collection[str], check_token: Callable[[str], object]) -> None:
    """Raise DeferredAnswerError if `check_token` raises ApiError for any of `digests`."""
    refused_digests = []
    for digest in digests:
        try:
            check_token(digest)
        except ApiError:
            refused_digests.append(digest)
    if refused_digests:
        raise DeferredAnswerError(ExcludedTokens(refused_digests))


def _is_enrolled(snapshot: Snapshot, token_sha256: str) -> bool:
    """An operator's token is valid in every task."""
    principal = snapshot.get(records.TOKENS, token_sha256)
    return principal is not None and (
        principal.role != "site" or snapshot.get_revision(records.SITES, principal.name) > 0
    )


def _check_access(
    roles: Collection[Role], needs_enrolment: bool, snapshot: Snapshot, token_sha256: str
) -> Principal:
    if (principal := snapshot.get(records.TOKENS, token_sha256)) is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, INVALID_TOKEN_DETAIL)
    if principal.role not in roles:
        raise ApiError(
            ErrorCode.FORBIDDEN,
            f"the token has the role {principal.role}; this request needs {' or '.join(roles)}",
        )
    if needs_enrolment and not _is_enrolled(snapshot, token_sha256):
        raise ApiError(
            ErrorCode.FORBIDDEN, f"this site is not enrolled in the task {snapshot.task}"
        )
    return principal
