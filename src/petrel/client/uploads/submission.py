"""Checking a site's predictions and preparing their upload. Client documents the calls."""

import hashlib
import logging
import time
from contextlib import suppress
from functools import partial

from petrel.client.array_order import Enrolment
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import (
    HistoryForkError,
    NotSavedError,
    OutcomeUnknownError,
    PredictionError,
    ProblemError,
    StateError,
    TransportError,
    UnknownProxySetError,
)
from petrel.client.network.download import ProgressCallback
from petrel.client.network.transport import Transport
from petrel.client.predictions import Predictions
from petrel.client.predictions.validation import ValidationReport, build_report
from petrel.client.site_report import list_lasting_problems
from petrel.client.state import StateDirectory
from petrel.client.teachers.history import HistoryChecker
from petrel.client.teachers.reader import TeacherOptions, TeacherReader
from petrel.client.teachers.teacher import Teacher
from petrel.client.uploads.receipts import look_up_receipt
from petrel.client.uploads.records import (
    EARLIER_RUN_ADVICE,
    NOT_SAVED_NOTE,
    ReceiptCallback,
    has_unresolved_upload,
    is_unresolved,
    list_unresolved_records,
)
from petrel.client.uploads.source import PredictionSource
from petrel.client.uploads.superseded import SupersededUploads
from petrel.client.uploads.transfer import UploadRecord
from petrel.client.uploads.upload import (
    PreparedUpload,
    build_body,
    compute_source_digest,
    iterate_possible_bodies,
    upload_body,
)
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Receipt, SiteInfo, SiteStatus
from petrel.protocol.parts import parse_part_id

logger = logging.getLogger(__name__)


def _require_scores_in_part(predictions: Predictions, converted: Predictions) -> None:
    """An upload cannot be replaced, so the scores of another round's part must not be sent."""
    finding_count = len(converted.proxy_set.findings)
    if len(converted.list_abstained_findings()) == finding_count and len(
        predictions.list_abstained_findings()
    ) < len(predictions.proxy_set.findings):
        raise PredictionError(
            "the predictions have none of the round's images; score those of "
            "`petrel proxy-set export --round`"
        )


def _has_other_source(source: PredictionSource, record: UploadRecord) -> bool:
    """Whether `source`, which gives the record's body, differs in the rows of other parts."""
    if not (record.source_sha256 and record.scored_set and record.salt):
        return False
    predictions = source.read_on_set(record.scored_set)
    return compute_source_digest(predictions, record.salt) != record.source_sha256


def _lacks_source_digest(record: UploadRecord) -> bool:
    """Release 0.5.0 identified the scores of a whole set by the rows of one part alone."""
    return (
        record.source_sha256 is None
        and record.scored_set is not None
        and parse_part_id(record.scored_set)[1].is_whole
        and not parse_part_id(record.proxy_set)[1].is_whole
    )


class Submitter:
    def __init__(
        self,
        transport: Transport,
        state: StateDirectory,
        enrolments: EnrolmentReader,
        history: HistoryChecker,
        teachers: TeacherReader,
    ) -> None:
        self._transport = transport
        self._state = state
        self._enrolments = enrolments
        self._history = history
        self._teachers = teachers

    def upload_predictions(
        self,
        source: PredictionSource,
        round_number: int | None,
        wait_seconds: float,
        should_validate: bool,
        on_progress: ProgressCallback,
        on_receipt: ReceiptCallback,
    ) -> Receipt:
        """Predictions on a whole set are encoded again if a round with another part opens first."""
        deadline = time.monotonic() + wait_seconds
        while True:
            remaining_seconds = max(0, deadline - time.monotonic())
            try:
                return self._submit_predictions(
                    source,
                    round_number,
                    remaining_seconds,
                    should_validate,
                    on_progress,
                    on_receipt,
                )
            except NotSavedError as error:
                if round_number is not None or not self._has_part_changed(error):
                    raise

    def _has_part_changed(self, error: NotSavedError) -> bool:
        cause, part_id = error.__cause__, self._enrolments.round_part_id
        if isinstance(cause, ProblemError) and cause.code is ErrorCode.PROXY_SET_MISMATCH:
            with suppress(PetrelError):
                self._enrolments.refresh_enrolment()
                return self._enrolments.round_part_id != part_id
        return False

    def _find_part_id(self, round_number: int | None) -> str | None:
        """A repeated call for a round with a receipt must encode the part of that round."""
        if (part_id := self._enrolments.round_part_id) and round_number is not None:
            send_get = partial(self._transport.send_request, "GET")
            with suppress(ProblemError):
                receipt = look_up_receipt(send_get, round_number, self._transport.verifier).receipt
                if receipt is not None:
                    return (
                        None if parse_part_id(receipt.proxy_set)[1].is_whole else receipt.proxy_set
                    )
        return part_id

    def _submit_predictions(
        self,
        source: PredictionSource,
        round_number: int | None,
        wait_seconds: float,
        should_validate: bool,
        on_progress: ProgressCallback,
        on_receipt: ReceiptCallback,
    ) -> Receipt:
        retry_seconds = max(self._transport.retry_seconds, wait_seconds)
        try:
            with self._transport.override_retry_seconds(retry_seconds):
                enrolment = self._enrolments.refresh_enrolment()
                if (site := enrolment.site) is None:
                    raise NotSavedError(
                        "these are an operator's credentials; uploads need a site's"
                    )
                part_id = self._find_part_id(round_number)
                upload, records = self._prepare_upload(source, enrolment, site, part_id)
                records = [
                    record
                    for record in records
                    if record.proxy_set == part_id or not _has_other_source(source, record)
                ]
        except NotSavedError:
            raise
        except PetrelError as error:
            if self._may_be_saved(source):
                raise OutcomeUnknownError(f"{error}. {EARLIER_RUN_ADVICE}") from error
            raise NotSavedError(str(error)) from error
        receipts = []
        ambiguous_digests = {
            record.sha256
            for record in records
            if round_number is None and record.proxy_set != part_id and _lacks_source_digest(record)
        }

        def report_receipt(receipt: Receipt) -> None:
            receipts.append(receipt)
            self._history.record_receipt(receipt)
            if receipt.sha256 not in ambiguous_digests:
                on_receipt(receipt)

        def send_upload(target_round: int | None) -> Receipt:
            if isinstance(upload, PredictionError):
                raise upload
            with self._transport.override_retry_seconds(default_retry_seconds):
                for warning in enrolment.list_warnings(upload.predictions.proxy_set.id):
                    logger.warning("%s", warning)
                self._log_warnings(upload.predictions, site, should_validate)
            return upload_body(
                self._transport,
                self._state,
                upload,
                round_number=target_round,
                wait_seconds=wait_seconds,
                on_progress=on_progress,
                on_receipt=report_receipt,
            )

        default_retry_seconds = self._transport.retry_seconds
        superseded = SupersededUploads(self._transport, self._state, site, records, report_receipt)
        try:
            with self._transport.override_retry_seconds(retry_seconds):
                receipt = superseded.obtain_receipt(round_number, send_upload)
        except KeyboardInterrupt as interrupt:
            if not (receipts or superseded.records or self._is_unresolved(upload)):
                interrupt.add_note(NOT_SAVED_NOTE)
            raise
        if receipt.sha256 in ambiguous_digests:
            raise NotSavedError(
                f"an earlier upload has saved these scores for the part of round {receipt.round}, "
                "but release 0.5.0 did not record whether the other rows were equal. Nothing was "
                "sent to the open round; upload again if the predictions are meant for it"
            )
        return receipt

    def _prepare_upload(
        self, source: PredictionSource, enrolment: Enrolment, site: SiteInfo, part_id: str | None
    ) -> tuple[PreparedUpload | PredictionError, list[UploadRecord]]:
        """Return the upload or its refusal, and the source's unresolved uploads of other bodies."""
        records = list_unresolved_records(self._state, site)
        upload: PreparedUpload | PredictionError
        try:
            predictions = source.read_predictions(enrolment, part_id)
            # The upload may be saved in the next round, where the scores on added cells must count.
            is_later_set = not part_id and enrolment.is_later_set(predictions.proxy_set.id)
            keeps_set = is_later_set or predictions.proxy_set.whole_set is not None
            set_id = predictions.proxy_set.id if keeps_set else part_id or enrolment.round_set_id
            converted = self._enrolments.convert_predictions(predictions, set_id)
            if set_id == part_id:
                _require_scores_in_part(predictions, converted)
        except (PredictionError, UnknownProxySetError) as error:
            upload = PredictionError(str(error))
        else:
            body = build_body(converted, site, is_later_set)
            upload = PreparedUpload(site, predictions, set_id, body)
            identity = set_id, upload.sha256
            records = [each for each in records if (each.proxy_set, each.sha256) != identity]
        known_ids = enrolment.list_known_set_ids()
        return upload, [
            record
            for record in records
            if any(
                self._matches_record(source, set_id, site, record)
                for set_id in ([record.scored_set] if record.scored_set else known_ids)
            )
        ]

    def _matches_record(
        self, source: PredictionSource, scored_set_id: str, site: SiteInfo, record: UploadRecord
    ) -> bool:
        """Whether `source`, read on `scored_set_id`, gives the record's body."""
        try:
            predictions = source.read_on_set(scored_set_id)
            converted = self._enrolments.convert_predictions(predictions, record.proxy_set)
        except (PredictionError, UnknownProxySetError):
            return False
        bodies = iterate_possible_bodies(converted, site, record.salt)
        return any(hashlib.sha256(body).hexdigest() == record.sha256 for body in bodies)

    def _is_unresolved(self, upload: PreparedUpload | PredictionError) -> bool:
        return isinstance(upload, PreparedUpload) and is_unresolved(
            self._state, self._state.get_upload_directory(upload.site) / upload.sha256
        )

    def _may_be_saved(self, source: PredictionSource) -> bool:
        """Whether `source` may be that of an unresolved upload, judged by the state directory."""
        site = None
        with suppress(PetrelError), self._transport.override_retry_seconds(0):
            stored = self._enrolments.read_stored()
            if stored and (site := stored.site) and has_unresolved_upload(self._state, site):
                upload, records = self._prepare_upload(source, stored, site, None)
                return bool(records) or self._is_unresolved(upload)
        return has_unresolved_upload(self._state, site)

    def _log_warnings(
        self, predictions: Predictions, site: SiteInfo, should_validate: bool
    ) -> None:
        warnings = predictions.list_warnings(site.findings)
        status = self._enrolments.status or SiteStatus(site.site, site.cluster_id, site.findings)
        if should_validate:
            teacher = self._find_any_teacher(TeacherOptions(predictions.proxy_set.id))
            report = build_report(predictions, warnings, teacher)
            warnings = [*report.problems, *report.warnings]
            if status.may_have_problems:
                warnings += list_lasting_problems(self._transport)
        for warning in warnings:
            logger.warning("%s", warning)
        # Evidence of a fork must arrive before the round closes. The upload is saved regardless.
        try:
            with suppress(ProblemError, TransportError, StateError):
                seen = self._state.read_newest_manifest(site.cluster_id)
                if seen and seen.signature != status.latest_signature:
                    self._history.present_newest(site.cluster_id, retry_seconds=0)
        except HistoryForkError as error:
            logger.warning("%s", error)
        self._history.warn_of_lost_receipt(status.receipt_signature)

    def validate_predictions(self, source: PredictionSource) -> ValidationReport:
        """Raises PredictionError."""
        enrolment = self._enrolments.find_enrolment()
        loaded = source.read_predictions(enrolment, self._enrolments.round_part_id)
        options = TeacherOptions(loaded.proxy_set.id)
        warnings = loaded.list_warnings(enrolment.site.findings if enrolment.site else None)
        warnings += enrolment.list_warnings(loaded.proxy_set.id)
        try:
            teacher = self._teachers.fetch_comparison_teacher(options)
        except HistoryForkError as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = None
        except (ProblemError, TransportError) as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = self._teachers.get_cached_teacher(options)
        if teacher is None:
            warnings.append("There is no teacher to compare with.")
        return build_report(loaded, warnings, teacher)

    def _find_any_teacher(self, options: TeacherOptions) -> Teacher | None:
        """Ask each endpoint at most once: no failure here may prevent an upload."""
        with suppress(PetrelError), self._transport.override_retry_seconds(0):
            return self._teachers.get_cached_teacher(options) or self._teachers.get_latest_teacher(
                options
            )
        return None
