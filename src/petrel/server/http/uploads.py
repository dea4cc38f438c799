"""The routes that receive uploads, in one request or in several."""

from dataclasses import dataclass
from functools import partial
from typing import Annotated, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds.attempts import UploadRequest
from petrel.metadata.rounds.queries import get_limits, get_newest_round
from petrel.protocol import messages
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError
from petrel.protocol.messages import Receipt, UploadProgress
from petrel.protocol.upload_body import CODES_MEDIA_TYPE, MAGIC_BY_MEDIA_TYPE, VOTES_MEDIA_TYPE
from petrel.server.blobs.receipts import compute_key_digests
from petrel.server.http import digests
from petrel.server.http.access import SITES, Caller, confirm_token
from petrel.server.http.exchange import EXCHANGE
from petrel.server.http.frontend.messages import ResumedContent
from petrel.server.http.openapi import BINARY_MEDIA_TYPE, Content, Parameter
from petrel.server.http.responses import create_json_response
from petrel.server.http.routes import Header, route
from petrel.server.http.upload_queue import UploadQueue
from petrel.server.methods.uploads import ResumeRequest, UploadOutcome
from petrel.server.proxy_sets import ProxySets
from petrel.server.upload.gateway import Gateway
from petrel.server.upload.messages import BodyDescription
from petrel.server.upload.resumption import ResumeRouter
from petrel.server.upload.weights import get_upload_weight
from petrel.storage.encryption import Keyring

RoundNumber = Annotated[int, Meta(ge=1), "The round number, from 1."]
UploadId = Annotated[str, "`upload_id` of the resumable upload."]
IdempotencyKey = Annotated[
    str, Meta(min_length=1, max_length=messages.MAX_IDEMPOTENCY_KEY_BYTES), "Equal in each retry."
]
KeyHeader = Annotated[IdempotencyKey, Header(messages.IDEMPOTENCY_KEY_HEADER)]
ProxySetHeader = Annotated[
    str, Header(messages.PROXY_SET_HEADER), "The `id` of the body's proxy set or part."
]
ScoredSetHeader = Annotated[
    str | None,
    Header(messages.SCORED_SET_HEADER),
    "The `id` of the set that the site scored. By default it is the body's, or for 4-bit votes "
    "the site's previous one.",
]
LengthHeader = Annotated[
    int, Meta(ge=1), Header(messages.UPLOAD_LENGTH_HEADER), "Bytes in the whole body."
]
PreviousUploadHeader = Annotated[
    str | None,
    Header(messages.PREVIOUS_UPLOAD_HEADER),
    "An ended upload of this body. A PATCH may then answer with an `offset` past its own bytes.",
]
QueueHeader = Annotated[
    Literal["wait", "retry"],
    Header(messages.QUEUE_HEADER),
    "With `retry`, an overloaded node answers `upload_queued` instead of delaying its answer.",
]
OffsetHeader = Annotated[
    int, Meta(ge=0), Header(messages.UPLOAD_OFFSET_HEADER), "The first byte's offset."
]

UPLOAD_PATH = "/v1/rounds/{round}/uploads/{upload_id}"
CONTENT_DIGEST_HEADER = Parameter(
    digests.CONTENT_DIGEST, "header", str, "`sha-256=:BASE64:` of this request's content.", False
)
REPR_DIGEST_HEADER = Parameter(
    digests.REPR_DIGEST, "header", str, "`sha-256=:BASE64:` of the whole upload.", False
)
RECEIPTS = {
    200: Content("A retry; the original receipt.", Receipt),
    201: Content("The upload is saved.", Receipt),
}
PREDICTIONS = Content(
    "A .npy array [image_count, finding_count] of float16 or float32 probabilities, with NaN for "
    "an abstention; or the SDK's 4-bit votes, or 8-bit codes.",
    media_types=[BINARY_MEDIA_TYPE, *MAGIC_BY_MEDIA_TYPE],
)


@dataclass(frozen=True)
class UploadHandlers:
    store: MetadataStore
    gateway: Gateway
    resume_router: ResumeRouter
    keyring: Keyring
    proxy_sets: ProxySets
    queue: UploadQueue

    @route(
        "PUT",
        "/v1/rounds/{round}/upload",
        SITES,
        responses=RECEIPTS,
        raw_headers=[REPR_DIGEST_HEADER, CONTENT_DIGEST_HEADER],
        raw_body=PREDICTIONS,
    )
    async def put_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        key: KeyHeader,
        proxy_set_id: ProxySetHeader,
        scored_set_id: ScoredSetHeader = None,
    ) -> web.Response:
        """Save predictions in one request. Every refusal but `outcome_unknown` saved nothing."""
        exchange, length = request[EXCHANGE], request.content_length
        started = await self._start_upload(
            request, caller, round, key, proxy_set_id, scored_set_id, length
        )
        try:
            outcome = await exchange.frontend.receive_body(
                exchange.head.request_id, started.progress.upload_id, self._get_idle_timeout()
            )
        finally:
            self.gateway.end_attempt(started.progress.upload_id)
        return _create_outcome_response(outcome, 202)

    @route(
        "POST",
        "/v1/rounds/{round}/uploads",
        SITES,
        responses={200: RECEIPTS[200], 201: Content("The upload has started.", UploadProgress)},
        raw_headers=[REPR_DIGEST_HEADER, CONTENT_DIGEST_HEADER],
        # A registration is conditional on the token and the round. Any other answer needs a read.
        max_read_age_seconds=1,
    )
    async def create_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        key: KeyHeader,
        proxy_set_id: ProxySetHeader,
        length: LengthHeader,
        previous_id: PreviousUploadHeader = None,
        scored_set_id: ScoredSetHeader = None,
        queue_mode: QueueHeader = "wait",
    ) -> web.Response:
        """Start a resumable upload. `Content-Type` names the format of the whole body."""
        arguments = request, caller, round, key, proxy_set_id, scored_set_id, length, previous_id
        start_upload = partial(self._start_upload, *arguments, may_defer=queue_mode == "retry")
        confirm_caller = partial(confirm_token, self.store, caller.token_sha256)
        set_ids = filter(None, [proxy_set_id, scored_set_id])
        is_open = get_newest_round(self.store.snapshot).number == round
        if not (is_open and all(map(self.proxy_sets.find_whole_set, set_ids))):
            await confirm_caller()
        try:
            started = await start_upload()
        except ApiError as error:
            if error.code is not ErrorCode.UPLOAD_QUEUED:
                await confirm_caller()
            if not (is_open and error.code is ErrorCode.ROUND_CLOSED):
                raise
            started = await start_upload()  # A later round may have the key, under a new secret.
        if started.receipt is not None:
            await confirm_caller()
        return _create_outcome_response(started, 201)

    @route("GET", UPLOAD_PATH, SITES)
    async def get_upload_progress(
        self, caller: Caller, round: RoundNumber, upload_id: UploadId
    ) -> UploadProgress:
        """The offset at which an interrupted upload continues."""
        gateway_index = await self._find_gateway(caller, round, upload_id)
        query = ResumeRequest(caller.name, upload_id, None)
        return (await self.resume_router.resume_upload(gateway_index, query)).progress

    @route(
        "PATCH",
        UPLOAD_PATH,
        SITES,
        responses={**RECEIPTS, 202: Content("More bytes are expected.", UploadProgress)},
        raw_headers=[CONTENT_DIGEST_HEADER],
        raw_body=Content("The next bytes of the body.", media_types=[BINARY_MEDIA_TYPE]),
        # A chunk saves nothing, so the token is confirmed after it, usually by a shared read.
        max_read_age_seconds=1,
    )
    async def continue_upload(
        self,
        request: web.Request,
        caller: Caller,
        round: RoundNumber,
        upload_id: UploadId,
        offset: OffsetHeader,
    ) -> web.Response:
        """Append bytes to a resumable upload, at any node."""
        read_count = self.store.started_read_count
        try:
            outcome = await self._append_content(request, caller, round, upload_id, offset)
        except ApiError as error:
            if error.code is ErrorCode.OFFSET_MISMATCH:
                await confirm_token(self.store, caller.token_sha256, read_count)
            raise
        if outcome.receipt is None:  # A commit is conditional on the token.
            await confirm_token(self.store, caller.token_sha256, read_count)
        return _create_outcome_response(outcome, 202)

    async def _append_content(
        self, request: web.Request, caller: Caller, round: int, upload_id: str, offset: int
    ) -> UploadOutcome:
        declared_sha256 = digests.parse_digest(request.headers, digests.CONTENT_DIGEST)
        if digests.REPR_DIGEST in request.headers:
            raise InvalidInputError(
                f"{digests.REPR_DIGEST} belongs on the POST; a PATCH takes {digests.CONTENT_DIGEST}"
            )
        gateway_index = await self._find_gateway(caller, round, upload_id)
        exchange = request[EXCHANGE]
        content = ResumedContent(caller.name, upload_id, gateway_index, offset, declared_sha256)
        return await exchange.frontend.receive_content(
            exchange.head.request_id, content, self._get_idle_timeout()
        )

    def _get_idle_timeout(self) -> float:
        return get_limits(self.store.snapshot).idle_timeout_seconds

    async def _start_upload(
        self,
        request: web.Request,
        caller: Caller,
        round_number: int,
        key: str,
        proxy_set_id: str,
        scored_set_id: str | None,
        length: int | None,
        previous_id: str | None = None,
        may_defer: bool = False,
    ) -> UploadOutcome:
        check_idempotency_key(messages.IDEMPOTENCY_KEY_HEADER, key)
        exchange, is_resumable = request[EXCHANGE], request.method == "POST"
        sha256 = digests.get_upload_digest(request.headers, has_content=not is_resumable)
        # `request.content_type` uses the email parser, which is quadratic and recursive.
        media_type = request.headers.get("Content-Type", "").partition(";")[0].strip().lower()
        body = BodyDescription(media_type, length, sha256, proxy_set_id, is_resumable)
        key_digests = compute_key_digests(self.keyring, caller.name, key)
        # The 0.4.0 SDK converts its votes to the round's set, and names no scored set.
        default_id = "" if media_type == VOTES_MEDIA_TYPE else proxy_set_id
        scored = self.proxy_sets.find_whole_set(scored_set_id or default_id)
        number = scored.number if scored else None
        upload = UploadRequest(
            caller.name, caller.token_sha256, round_number, key, key_digests, number
        )
        user_agent = request.headers.get("User-Agent", "")
        queue_seconds = await self.queue.admit_upload(
            caller.name, may_defer, get_upload_weight(body), round_number
        )
        queue_seconds += exchange.head.queue_seconds
        upgrade_cause = None if scored_set_id else self._find_upgrade_cause(user_agent, body)
        return await self.gateway.start_upload(
            upload, body, exchange.writer, queue_seconds, previous_id, upgrade_cause
        )

    def _find_upgrade_cause(self, user_agent: str, body: BodyDescription) -> str | None:
        """Return why an SDK that names no scored set may have read an array in another order."""
        if body.media_type == CODES_MEDIA_TYPE and user_agent.startswith("python-urllib3/"):
            proxy_set = self.proxy_sets.find_whole_set(body.proxy_set_id or "")
            if proxy_set and proxy_set.number > 0:
                return (
                    "the Content-Type and the default User-Agent are those of SDK 0.1.0, which "
                    "names the newest proxy set for an array in any order"
                )
        is_sdk = body.is_resumable and "petrel" in user_agent.split()
        if is_sdk and self.store.snapshot.count_records(records.LOST_HISTORIES):
            return (
                "the request is from an SDK before 0.5.0, which may read an array in the order of "
                "another proxy set after a restore or a fork"
            )
        return None

    async def _find_gateway(self, caller: Caller, round_number: int, upload_id: str) -> int:
        find_gateway = self.resume_router.find_gateway
        try:
            return find_gateway(self.store.snapshot, round_number, caller.name, upload_id)
        except ApiError:  # The mirror may lack the registration.
            snapshot = await self.store.read_snapshot()
            return find_gateway(snapshot, round_number, caller.name, upload_id)


def check_idempotency_key(name: str, key: str) -> None:
    if not key.isprintable() or len(key.encode()) > messages.MAX_IDEMPOTENCY_KEY_BYTES:
        raise InvalidInputError(
            f"{name} must be printable and have at most {messages.MAX_IDEMPOTENCY_KEY_BYTES} bytes"
        )


def _create_outcome_response(outcome: UploadOutcome, progress_status: int) -> web.Response:
    if outcome.receipt is None:
        return create_json_response(outcome.progress, progress_status)
    return create_json_response(msgspec.Raw(outcome.receipt), 200 if outcome.is_retry else 201)
