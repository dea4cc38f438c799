"""The transactions of an upload attempt (live -> committed or aborted), and the deletion rule."""

from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster.epochs import Acknowledgements, select_current_nodes
from petrel.metadata.cluster.task_views import require_open_task
from petrel.metadata.proxy_sets.scored_sets import record_scored_set
from petrel.metadata.records import Attempt, Round, SavedUpload, Site
from petrel.metadata.rounds.queries import get_newest_round, is_backlog_full, list_rounds
from petrel.protocol.errors import ApiError, ErrorCode, NotDurableError
from petrel.storage.encryption import select_generation

MAX_LIVE_ATTEMPTS = 2


@dataclass(frozen=True)
class UploadRequest:
    site_name: str
    token_sha256: str
    round_number: int
    idempotency_key: str
    key_digests: Mapping[int, str]
    """Under each cluster secret, by its first round: a retry may follow a rotation."""
    scored_set_number: int | None = None
    """The proxy set that the request names as the scored one, if any."""

    @property
    def key_digest(self) -> str:
        return select_generation(self.key_digests, self.round_number)


@dataclass(frozen=True)
class AlreadySaved:
    """The request's idempotency key has a receipt in `round_number`."""

    round_number: int


def find_saved_round(
    snapshot: Snapshot, site_name: str, key_digests: Collection[str]
) -> int | None:
    """Search the rounds in etcd. The gateway searches the archived ones in the key index."""
    for round_ in list_rounds(snapshot):
        upload = snapshot.get(records.UPLOADS.select_round(round_.number), site_name)
        if upload is not None and upload.key_digest in key_digests:
            return round_.number
    return None


def register_attempt(
    transaction: Transaction, request: UploadRequest, attempt: Attempt
) -> tuple[Round, Site] | AlreadySaved:
    """Make `attempt` live, which aborts the site's oldest. Idempotent. Raises ApiError."""
    admission = _admit_request(transaction, request)
    if isinstance(admission, AlreadySaved):
        return admission
    if is_backlog_full(transaction.snapshot):
        max_backlog = admission[0].settings.round.max_backlog
        raise ApiError(
            ErrorCode.BACKLOG_FULL,
            f"round.max_backlog = {max_backlog} closed rounds await publication",
        )
    table = records.ATTEMPTS.select_round(request.round_number)
    live_attempts = transaction.get(table, request.site_name) or []
    if attempt not in live_attempts:
        transaction.put(table, request.site_name, [*live_attempts, attempt][-MAX_LIVE_ATTEMPTS:])
    return admission


def find_predecessor(
    snapshot: Snapshot, request: UploadRequest, attempt: Attempt, previous_id: str | None
) -> Attempt | None:
    """Return the site's live attempt `previous_id`, if it declared the body of `attempt`."""
    table = records.ATTEMPTS.select_round(request.round_number)
    for live in snapshot.get(table, request.site_name) or []:
        if (
            live.id == previous_id
            and attempt.body_digest
            and live.body_digest == attempt.body_digest
        ):
            return live if live.holders else None
    return None


def abort_attempt(
    transaction: Transaction, round_number: int, site_name: str, attempt_id: str
) -> None:
    """Idempotent; no effect on a committed attempt."""
    table = records.ATTEMPTS.select_round(round_number)
    live_attempts = transaction.get(table, site_name) or []
    remaining = [attempt for attempt in live_attempts if attempt.id != attempt_id]
    if remaining != live_attempts:
        transaction.put(table, site_name, remaining)


def store_awaited_retries(
    transaction: Transaction, gateway_index: int, retries: records.AwaitedRetries | None
) -> None:
    """Idempotent."""
    if transaction.get(records.AWAITED_RETRIES, gateway_index) == retries:
        return
    if retries is None:
        transaction.delete(records.AWAITED_RETRIES, gateway_index)
    else:
        transaction.put(records.AWAITED_RETRIES, gateway_index, retries)


def commit_attempt(
    transaction: Transaction,
    request: UploadRequest,
    upload: SavedUpload,
    acknowledgements: Acknowledgements,
    is_durable: Callable[[set[int]], bool],
) -> AlreadySaved | None:
    """Write the receipt, and abort the site's other attempts. Idempotent.

    Returns AlreadySaved if another attempt saved the key. An ApiError means "not saved".
    """
    uploads = records.UPLOADS.select_round(request.round_number)
    saved = transaction.snapshot.get(uploads, request.site_name)
    if saved is not None and saved.attempt_id == upload.attempt_id:
        return None
    admission = _admit_request(transaction, request)
    if isinstance(admission, AlreadySaved):
        return admission
    attempts = records.ATTEMPTS.select_round(request.round_number)
    if all(
        live.id != upload.attempt_id for live in transaction.get(attempts, request.site_name) or []
    ):
        raise _create_aborted_error()
    if not is_durable(select_current_nodes(transaction, acknowledgements)):
        raise NotDurableError("a node lost its data before the upload was saved")
    transaction.put(uploads, request.site_name, upload)
    if request.scored_set_number is not None:
        record_scored_set(transaction, request.site_name, request.scored_set_number)
    transaction.delete(attempts, request.site_name)
    return None


def check_request(snapshot: Snapshot, request: UploadRequest) -> None:
    """Raise the ApiError, if any, that every commit of `request` would now raise."""
    _admit_request(Transaction(snapshot), request)


def resolve_aborted_attempt(snapshot: Snapshot, request: UploadRequest) -> AlreadySaved:
    """Return where another attempt saved the request's key, or raise why it is not saved."""
    admission = _admit_request(Transaction(snapshot), request)
    if isinstance(admission, AlreadySaved):
        return admission
    raise _create_aborted_error()


def needs_round(snapshot: Snapshot, round_number: int) -> bool:
    """Return whether the round's logs must be kept; see `list_needed_attempts`.

    A later round, whose logs are those of a lost history, may open before they are deleted.
    """
    if round_ := snapshot.get(records.ROUNDS, round_number):
        return round_.needs_fragments
    return round_number > get_newest_round(snapshot).number


def list_needed_attempts(snapshot: Snapshot, round_number: int) -> set[str]:
    """Return the attempts of a round whose fragments must be kept.

    Any other run may be deleted if it existed before the linearizable read of `snapshot`: its
    attempt was registered before the run was written, and never becomes live again.
    """
    if not needs_round(snapshot, round_number):
        return set()
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number)).values()
    return list_live_attempts(snapshot, round_number) | {upload.attempt_id for upload in uploads}


def list_live_attempts(snapshot: Snapshot, round_number: int) -> set[str]:
    attempt_lists = snapshot.get_all(records.ATTEMPTS.select_round(round_number)).values()
    return {attempt.id for attempts in attempt_lists for attempt in attempts}


def _create_aborted_error() -> ApiError:
    return ApiError(ErrorCode.ATTEMPT_ABORTED, "a newer attempt of this site replaced this one")


def _admit_request(
    transaction: Transaction, request: UploadRequest
) -> tuple[Round, Site] | AlreadySaved:
    """Check the conditions that registration and commit share."""
    name, number = request.site_name, request.round_number
    # Only the open round gains uploads, and the site's upload in it is a condition below.
    saved_round = find_saved_round(transaction.snapshot, name, request.key_digests.values())
    if saved_round is not None:
        return AlreadySaved(saved_round)
    site = transaction.get(records.SITES, name)
    if site is None or transaction.get(records.TOKENS, request.token_sha256) is None:
        raise ApiError(ErrorCode.INVALID_TOKEN, "the token was revoked or rotated")
    require_open_task(transaction.snapshot)
    if site.is_download_only:
        raise ApiError(ErrorCode.FORBIDDEN, "this site is download-only, so it cannot upload")
    if number > get_newest_round(transaction.snapshot).number:
        raise ApiError(ErrorCode.ROUND_NOT_OPEN, f"round {number} is not open yet")
    round_ = transaction.get(records.ROUNDS, number)
    if transaction.get(records.UPLOADS.select_round(number), name):
        raise ApiError(
            ErrorCode.ALREADY_UPLOADED,
            f"this site has an upload with another idempotency key in round {number}",
        )
    if round_ is None or not round_.is_open:
        raise ApiError(ErrorCode.ROUND_CLOSED, f"round {number} is closed; nothing was saved")
    if not site.is_enrolled_in(number):
        raise ApiError(ErrorCode.FORBIDDEN, f"this site is not enrolled in round {number}")
    return round_, site
