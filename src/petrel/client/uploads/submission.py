"""Checking a site's predictions and preparing their upload. Client documents the calls."""

import hashlib
import logging
from contextlib import suppress

from msgspec.structs import replace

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
from petrel.client.uploads.upload import PreparedUpload, build_body, upload_body
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt, SiteInfo, SiteStatus

logger = logging.getLogger(__name__)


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
        retry_seconds = max(self._transport.retry_seconds, wait_seconds)
        try:
            with self._transport.override_retry_seconds(retry_seconds):
                enrolment = self._enrolments.refresh_enrolment()
                if (site := enrolment.site) is None:
                    raise NotSavedError(
                        "these are an operator's credentials; uploads need a site's"
                    )
                upload, records = self._prepare_upload(source, enrolment, site)
        except NotSavedError:
            raise
        except PetrelError as error:
            if self._may_be_saved(source):
                raise OutcomeUnknownError(f"{error}. {EARLIER_RUN_ADVICE}") from error
            raise NotSavedError(str(error)) from error
        receipts = []

        def report_receipt(receipt: Receipt) -> None:
            receipts.append(receipt)
            self._history.record_receipt(receipt)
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
                return superseded.obtain_receipt(round_number, send_upload)
        except KeyboardInterrupt as interrupt:
            if not (receipts or superseded.records or self._is_unresolved(upload)):
                interrupt.add_note(NOT_SAVED_NOTE)
            raise

    def _prepare_upload(
        self, source: PredictionSource, enrolment: Enrolment, site: SiteInfo
    ) -> tuple[PreparedUpload | PredictionError, list[UploadRecord]]:
        """Return the upload or its refusal, and the source's unresolved uploads of other bodies."""
        records = list_unresolved_records(self._state, site)
        upload: PreparedUpload | PredictionError
        try:
            predictions = source.read_predictions(enrolment)
        except (PredictionError, UnknownProxySetError) as error:
            upload = PredictionError(str(error))
        else:
            # The upload may be saved in the next round, where the scores on added cells must count.
            is_later_set = enrolment.is_later_set(predictions.proxy_set.id)
            set_id = predictions.proxy_set.id if is_later_set else enrolment.round_set_id
            converted = self._enrolments.convert_predictions(predictions, set_id)
            body = build_body(converted, site, is_later_set)
            upload = PreparedUpload(site, predictions, set_id, body)
            identity = set_id, upload.sha256
            records = [each for each in records if (each.proxy_set, each.sha256) != identity]
        return upload, [each for each in records if self._matches_record(source, site, each)]

    def _matches_record(
        self, source: PredictionSource, site: SiteInfo, record: UploadRecord
    ) -> bool:
        """Whether `source` gives the record's body, with the sets and the salt of that time."""
        if not record.is_reproducible or record.scored_set is None:
            return source.is_readable
        try:
            predictions = source.read_on_set(record.scored_set)
            converted = self._enrolments.convert_predictions(predictions, record.proxy_set)
        except (PredictionError, UnknownProxySetError):
            return False
        site = replace(site, rotating_salt=record.salt or site.upload_salt)
        bodies = (build_body(converted, site, is_later_set) for is_later_set in (False, True))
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
                upload, records = self._prepare_upload(source, stored, site)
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
        loaded = source.read_predictions(enrolment)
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
