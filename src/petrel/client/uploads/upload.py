"""One upload from start to outcome: saved, not saved or unknown."""

import hashlib
import logging
import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path

import msgspec
import numpy as np

from petrel.client.errors import (
    NotSavedError,
    OutcomeUnknownError,
    ProblemError,
    StateError,
    TransportError,
)
from petrel.client.network.download import ProgressCallback, ignore_progress
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import Transport
from petrel.client.predictions import Predictions
from petrel.client.state import StateDirectory
from petrel.client.uploads.body import BufferedBody
from petrel.client.uploads.receipts import look_up_receipt
from petrel.client.uploads.records import (
    ReceiptCallback,
    delete_old_records,
    deliver_receipt,
    read_upload_record,
)
from petrel.client.uploads.transfer import UploadRecord, UploadTransfer
from petrel.protocol import vote_version_1
from petrel.protocol.errors import ErrorCode, PetrelError, VerificationError
from petrel.protocol.messages import Receipt, RoundInfo, SiteInfo
from petrel.protocol.parts import parse_part_id
from petrel.protocol.upload_body import build_array_body, build_codes_body, build_votes_body

MIN_ROUND_POLL_SECONDS = 0.2
MAX_ROUND_POLL_SECONDS = 30

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PreparedUpload:
    """`body` encodes `predictions` in the order of `proxy_set_id`."""

    site: SiteInfo
    predictions: Predictions
    proxy_set_id: str
    body: bytes

    @cached_property
    def sha256(self) -> str:
        return hashlib.sha256(self.body).hexdigest()

    @cached_property
    def source_sha256(self) -> str | None:
        """The digest of all `predictions`, if `body` has only the round's part of them."""
        is_part = not parse_part_id(self.proxy_set_id)[1].is_whole
        if not is_part or self.proxy_set_id == self.predictions.proxy_set.id:
            return None
        return compute_source_digest(self.predictions, self.site.body_salt)


def compute_source_digest(predictions: Predictions, salt: str) -> str:
    """The salt keeps the state directory's digest from confirming a guess of the scores."""
    digest = hashlib.sha256(salt.encode())
    digest.update(np.ascontiguousarray(predictions.probabilities).data)
    return digest.hexdigest()


def build_body(predictions: Predictions, site: SiteInfo, is_later_set: bool = False) -> bytes:
    """The cluster converts a body of a later set than the round's, and would round votes twice."""
    salt = bytes.fromhex(site.body_salt)
    if is_later_set:
        return build_array_body(predictions.probabilities, salt)
    return build_votes_body(predictions.probabilities, site.rounding_phase, salt=salt)


def iterate_possible_bodies(
    predictions: Predictions, site: SiteInfo, salt: str | None
) -> Iterator[bytes]:
    """Yield each body that a release can have recorded for `predictions` with `salt`."""
    salted_site = msgspec.structs.replace(site, rotating_salt=salt or site.upload_salt)
    yield from (build_body(predictions, salted_site, is_later) for is_later in (False, True))
    if not salt:  # Release 0.1.0 sent codes, 0.2.0 had no rounding phase, and 0.3.0 had no salt.
        yield build_codes_body(predictions.codes)
        yield build_array_body(predictions.probabilities)
        for phase in {0, site.rounding_phase}:
            yield build_votes_body(
                predictions.probabilities, phase, encode_block=vote_version_1.encode_block
            )


def resolve_upload(
    transport: Transport,
    state: StateDirectory,
    site: SiteInfo,
    record: UploadRecord,
    requested_round: int | None,
) -> UploadRecord:
    """Look up an unresolved upload whose body will not be sent again. Raises PetrelError.

    The result has a `receipt` if the upload counts, and otherwise an `unresolved_round` if a
    delayed request could still save it.
    """
    save_record = partial(state.write_record, state.get_upload_directory(site) / record.sha256)
    transfer = UploadTransfer(transport, BufferedBody(b""), record, save_record, ignore_progress)
    if (receipt := Uploader(transport, transfer, site).resolve_record(requested_round)) is None:
        return transfer.record
    return msgspec.structs.replace(transfer.record, receipt=_remove_unsigned_fields(receipt))


def upload_body(
    transport: Transport,
    state: StateDirectory,
    upload: PreparedUpload,
    *,
    round_number: int | None,
    wait_seconds: float,
    on_progress: ProgressCallback,
    on_receipt: ReceiptCallback,
) -> Receipt:
    """Return the verified receipt, or raise NotSavedError or OutcomeUnknownError.

    A body keeps its idempotency key until `on_receipt` returns. The jobs of one site that share
    the state directory upload one at a time, and concurrent ones with one body share the receipt.
    """
    site, proxy_set_id = upload.site, upload.proxy_set_id
    path = state.get_upload_directory(site) / upload.sha256
    earlier_record = _read_record(state, path)
    with _lock_uploads(state, path, transport.retry_seconds) as report_progress:

        def report_transfer(byte_count: int, total_count: int) -> None:
            report_progress()
            on_progress(byte_count, total_count)

        record = _read_record(state, path)
        if record is not None and record.receipt is not None and record != earlier_record:
            on_receipt(record.receipt)
            return record.receipt
        if record is None or record.receipt is not None or record.proxy_set != proxy_set_id:
            record = UploadRecord(_create_idempotency_key(), proxy_set_id, upload.sha256)
        if record.unresolved_round is None:
            record = msgspec.structs.replace(
                record,
                scored_set=upload.predictions.proxy_set.id,
                salt=site.body_salt,
                source_sha256=upload.source_sha256,
            )
        save_record = partial(state.write_record, path)
        transfer = UploadTransfer(
            transport, BufferedBody(upload.body), record, save_record, report_transfer
        )
        try:
            receipt = Uploader(transport, transfer, site).obtain_receipt(round_number, wait_seconds)
        except PetrelError as error:
            if transfer.record.unresolved_round is None:
                raise NotSavedError(str(error)) from error
            raise OutcomeUnknownError(
                f"{error}. The upload may be saved in round {transfer.record.round}; upload the "
                "same predictions again to find out, they will not count twice"
            ) from error
        delete_old_records(state, site)
        deliver_receipt(state, path, transfer.record, receipt, on_receipt)
        return receipt


@contextmanager
def _lock_uploads(
    state: StateDirectory, record_path: Path, timeout_seconds: float
) -> Iterator[Callable[[], None]]:
    """Lock the site's uploads. Raises NotSavedError or OutcomeUnknownError."""
    message = "Waiting for another upload of this site to end."
    with ExitStack() as stack:
        try:
            lock = state.lock_directory(record_path.parent, message, timeout_seconds)
            report_progress = stack.enter_context(lock)
        except StateError as error:
            record = _read_record(state, record_path)
            if record is None or record.unresolved_round is None:
                raise NotSavedError(str(error)) from error
            raise OutcomeUnknownError(
                f"{error}. It may have saved these predictions in round {record.unresolved_round}"
            ) from error
        yield report_progress


def _remove_unsigned_fields(receipt: Receipt) -> Receipt:
    return msgspec.structs.replace(receipt, round_state=None, teacher_version=None)


def _create_idempotency_key() -> str:
    return secrets.token_hex(16)


def _read_record(state: StateDirectory, path: Path) -> UploadRecord | None:
    try:
        return read_upload_record(state, path)
    except StateError as error:
        raise OutcomeUnknownError(
            f"an earlier run may have saved these predictions: {error}"
        ) from error


class Uploader:
    """Chooses the round of a transfer, and resolves what earlier requests left unknown."""

    def __init__(self, transport: Transport, transfer: UploadTransfer, site: SiteInfo) -> None:
        self._transport = transport
        self._transfer = transfer
        self._site = site
        self._verifier = transport.verifier
        self._closed_round = 0

    def obtain_receipt(self, requested_round: int | None, wait_seconds: float) -> Receipt:
        """Return a receipt that counts. An upload of an abandoned round is sent again."""
        deadline = time.monotonic() + wait_seconds
        receipt = self.resolve_record(requested_round)
        while receipt is None:
            receipt = self._send_body(requested_round, deadline)
            receipt = self._discard_abandoned(receipt, requested_round)
        return _remove_unsigned_fields(receipt)

    def resolve_record(self, requested_round: int | None) -> Receipt | None:
        """Return the receipt of an earlier run's upload, if that counts."""
        if (round_number := self._transfer.record.unresolved_round) is None:
            return None
        receipt = self._find_earlier_receipt(round_number, requested_round)
        if (receipt := self._discard_abandoned(receipt, requested_round)) is None:
            return None
        logger.warning("An earlier run saved these predictions in round %d.", receipt.round)
        return receipt

    def _discard_abandoned(
        self, receipt: Receipt | None, requested_round: int | None
    ) -> Receipt | None:
        if receipt is None or receipt.round_state != "abandoned":
            return receipt
        self._transfer.update_record(
            idempotency_key=_create_idempotency_key(), upload_id=None, unresolved_round=None
        )
        problem = f"{receipt.round} was abandoned, so the upload in it counts in no round"
        if requested_round == receipt.round:
            raise NotSavedError(f"round {problem}")
        logger.warning("Round %s; uploading again.", problem)
        return None

    def _find_earlier_receipt(
        self, round_number: int, requested_round: int | None
    ) -> Receipt | None:
        """If a restore lost the round's receipts, a later `requested_round` makes a new upload."""
        try:
            return self._find_receipt(round_number)
        except ProblemError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            if requested_round is None or requested_round <= round_number:
                raise PetrelError(
                    f"{error}; to send the predictions as a new upload, pass the open --round"
                ) from error
        self._transfer.update_record(
            idempotency_key=_create_idempotency_key(), upload_id=None, unresolved_round=None
        )
        return None

    def _send_body(self, requested_round: int | None, deadline: float) -> Receipt | None:
        """Return None if the round closed first, and the next one may be used."""
        round_number = self._select_round(requested_round, deadline)
        try:
            document = self._transfer.send_body(round_number)
        except ProblemError as error:
            if error.code not in (ErrorCode.ALREADY_UPLOADED, ErrorCode.ROUND_CLOSED):
                raise
            if receipt := self._find_receipt(round_number):
                return receipt
            if error.code is ErrorCode.ALREADY_UPLOADED or requested_round is not None:
                raise
            self._closed_round = round_number
            return None
        # The answer to a repeated key is a receipt too, although no chunk was sent.
        self._transfer.record = msgspec.structs.replace(
            self._transfer.record, unresolved_round=round_number
        )
        receipt = self._verifier.verify_document(document, Receipt)
        if not self._is_own_receipt(receipt):
            raise VerificationError("the receipt describes another upload")
        return receipt

    def _is_own_receipt(self, receipt: Receipt) -> bool:
        record = self._transfer.record
        expected = (self._site.site, record.proxy_set, record.sha256)
        return (receipt.site, receipt.proxy_set, receipt.sha256) == expected

    def _find_receipt(self, round_number: int) -> Receipt | None:
        """Return the round's receipt if it covers this body, under whichever key."""
        send_get = partial(self._transport.send_request, "GET")
        lookup = look_up_receipt(send_get, round_number, self._verifier)
        if lookup.receipt is not None and self._is_own_receipt(lookup.receipt):
            return lookup.receipt
        if lookup.is_final and self._transfer.record.unresolved_round == round_number:
            self._transfer.update_record(unresolved_round=None)
        return None

    def _fetch_current_round(self, endpoint: Endpoint) -> RoundInfo:
        """Verify it, so that no holder of a retired key receives the predictions."""
        response = self._transport.send_once(endpoint, "GET", "/v1/rounds/current")
        current = self._verifier.verify_document(response.body, RoundInfo)
        if current.round <= self._closed_round:
            raise TransportError(
                f"{endpoint.url} reports round {current.round} as current, although round "
                f"{self._closed_round} is closed; a proxy must not cache /v1/rounds/current"
            )
        return current

    def _select_round(self, requested_round: int | None, deadline: float) -> int:
        """Return the round to upload to, once its window begins if it does before `deadline`."""
        announced_round = None
        while True:
            current = self._transport.call_with_retries(self._fetch_current_round)
            round_number = current.round if requested_round is None else requested_round
            if round_number > current.round:
                raise PetrelError(
                    f"round {round_number} is not open; the current is {current.round}"
                )
            if round_number < current.round or current.state == "open":
                return round_number
            delay = max(0, (current.opens_at - current.server_time).total_seconds())
            schedule = (
                f"window of round {current.round} opens at "
                f"{current.opens_at:%Y-%m-%d %H:%M:%S %Z} (in {delay:.0f} s)"
            )
            if time.monotonic() + delay > deadline:
                logger.warning("Uploading early: the %s, and the teacher follows it.", schedule)
                return round_number
            if announced_round != current.round and delay > 1:
                announced_round = current.round
                logger.warning("Waiting: the %s.", schedule)
            time.sleep(min(max(delay, MIN_ROUND_POLL_SECONDS), MAX_ROUND_POLL_SECONDS))
