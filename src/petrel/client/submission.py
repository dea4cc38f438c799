"""Checking a site's predictions and preparing their upload. Client documents the calls."""

import hashlib
import logging
import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from petrel.client.array_order import Enrolment, indicates_other_order
from petrel.client.download import ProgressCallback
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import (
    ArrayOrderError,
    HistoryForkError,
    NotSavedError,
    OutcomeUnknownError,
    PredictionError,
    ProblemError,
    StateError,
    TransportError,
)
from petrel.client.history import HistoryChecker
from petrel.client.predictions import Predictions, ReadOptions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.client.site_report import list_lasting_problems
from petrel.client.state import StateDirectory
from petrel.client.teacher import Teacher
from petrel.client.teacher_reader import TeacherReader
from petrel.client.transport import Transport
from petrel.client.upload import select_body, upload_body
from petrel.client.upload_records import (
    EARLIER_RUN_ADVICE,
    NOT_SAVED_NOTE,
    ReceiptCallback,
    has_unresolved_upload,
    is_unresolved,
    list_pending_records,
)
from petrel.client.upload_transfer import UploadRecord
from petrel.client.validation import ValidationReport, build_report
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt, SiteInfo

ORDER_CHECK_RETRY_SECONDS = 60

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PreparedUpload:
    """`body` encodes `predictions` in the order of `proxy_set_id`."""

    site: SiteInfo
    predictions: Predictions
    proxy_set_id: str
    body: bytes
    only_round: int | None = None
    """Set for an array that was read in an earlier order: the round of its unresolved upload."""

    @property
    def sha256(self) -> str:
        return hashlib.sha256(self.body).hexdigest()


@contextmanager
def _explain_earlier_order(upload: PreparedUpload) -> Iterator[None]:
    try:
        yield
    except NotSavedError as error:
        if upload.only_round is None:
            raise
        raise NotSavedError(
            f"{error}. This array was first sent in the order of proxy set "
            f"{upload.predictions.proxy_set.id}, and the site has since accepted another; upload "
            "it again only if it has the new order"
        ) from error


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
        self.returned_set_id: str | None = None
        """The accepted set that the caller last requested, and uses for its arrays."""
        self.seen_set_ids: set[str] = set()
        """Those returned by ID or with a teacher. Without `returned_set_id`, any may be in use."""
        self.exported_set_ids: tuple[str, ...] = ()
        """The first set returned as the newest, and the set that was accepted at that time."""

    def upload_predictions(
        self,
        source: Any,
        options: ReadOptions,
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
                for warning in enrolment.list_warnings():
                    logger.warning("%s", warning)
                upload = self._prepare_upload(source, options, enrolment)
        except NotSavedError:
            raise
        except PetrelError as error:
            if self._may_be_saved(source, options):
                raise OutcomeUnknownError(f"{error}. {EARLIER_RUN_ADVICE}") from error
            raise NotSavedError(str(error)) from error
        receipts = []

        def deliver_receipt(receipt: Receipt) -> None:
            receipts.append(receipt)
            on_receipt(receipt)

        try:
            self._log_warnings(upload.predictions, upload.site, should_validate)
            with (
                self._transport.override_retry_seconds(retry_seconds),
                _explain_earlier_order(upload),
            ):
                return upload_body(
                    self._transport,
                    self._state,
                    upload.site,
                    upload.proxy_set_id,
                    upload.body,
                    scored_set_id=upload.predictions.proxy_set.id,
                    round_number=upload.only_round or round_number,
                    wait_seconds=wait_seconds,
                    on_progress=on_progress,
                    on_receipt=deliver_receipt,
                )
        except KeyboardInterrupt as interrupt:
            path = self._state.get_upload_directory(upload.site) / upload.sha256
            if not receipts and not is_unresolved(self._state, path):
                interrupt.add_note(NOT_SAVED_NOTE)
            raise

    def _prepare_upload(
        self, source: Any, options: ReadOptions, enrolment: Enrolment
    ) -> PreparedUpload:
        """Raises NotSavedError only if `source` is not that of a pending upload."""
        if (site := enrolment.site) is None:
            raise NotSavedError("these are an operator's credentials; uploads need a site's")
        accepted = self._enrolments.load_accepted_set(enrolment)
        records = list_pending_records(self._state, site)

        def encode_predictions(predictions: Predictions) -> PreparedUpload:
            # The upload may be saved in the next round, where the scores on added cells must count.
            target_id = predictions.proxy_set.id
            if not (is_later_set := target_id in enrolment.later_ids):
                target_id = enrolment.current_id or accepted.id
            convert = partial(self._convert_predictions, predictions)
            return PreparedUpload(
                site, predictions, *select_body(records, site, target_id, convert, is_later_set)
            )

        if isinstance(source, Predictions):
            return encode_predictions(source)
        # An upload that may be saved keeps its order, although the site has accepted a set since.
        unresolved = [record for record in records if record.unresolved_round is not None]
        rounds = {(each.proxy_set, each.sha256): each.unresolved_round for each in unresolved}
        for proxy_set in self._iterate_scored_sets(unresolved, accepted.id):
            with suppress(PredictionError):
                upload = encode_predictions(load_predictions(source, proxy_set, options))
                if number := rounds.get((upload.proxy_set_id, upload.sha256)):
                    is_positional = upload.predictions.is_positional
                    return replace(upload, only_round=number if is_positional else None)
        upload = encode_predictions(load_predictions(source, accepted, options))
        if not rounds or (upload.proxy_set_id, upload.sha256) not in rounds:
            self._check_array_order(upload.predictions, enrolment)
        return upload

    def _iterate_scored_sets(
        self, records: list[UploadRecord], accepted_id: str
    ) -> Iterator[ProxySet]:
        """Yield the other sets on which the predictions of `records` may have been read."""
        set_ids = {record.scored_set or record.proxy_set for record in records}
        if any(record.scored_set is None for record in records):
            set_ids.update(self._enrolments.list_cached_set_ids())
        for set_id in sorted(set_ids - {accepted_id}):
            try:
                yield self._enrolments.load_set(set_id)
            except ProblemError as error:
                # The cluster has no upload of a set that it lacks.
                if error.status != 404:
                    raise

    def _check_array_order(self, predictions: Predictions, enrolment: Enrolment) -> None:
        """Raise PredictionError if a source that was matched by position may have another order."""
        predictions.require_unchanged_image_ids()
        if predictions.is_positional and (
            problem := enrolment.describe_conflict()
            or self._describe_order_change(predictions.proxy_set.id)
            or self._describe_lost_acceptance(predictions, enrolment)
        ):
            raise PredictionError(problem)

    def _describe_order_change(self, accepted_id: str) -> str | None:
        set_ids = {self.returned_set_id} if self.returned_set_id else self.seen_set_ids
        if not self.returned_set_id and accepted_id not in self.exported_set_ids:
            set_ids = {*set_ids, *self.exported_set_ids[:1]}
        if not (other_ids := set_ids - {accepted_id}):
            return None
        return (
            "the order of the array is uncertain: this Client returned proxy set "
            f"{min(other_ids)}, and the site has since accepted or still uses {accepted_id}; call "
            "get_proxy_set() without an ID, and use its order"
        )

    def _describe_lost_acceptance(
        self, predictions: Predictions, enrolment: Enrolment
    ) -> str | None:
        """Only the scores can show an acceptance that neither the cluster nor this job has seen."""
        if not enrolment.has_lost_history:
            return None
        if not (later_sets := self._enrolments.load_later_sets(enrolment.proxy_set)):
            return None
        proxy_sets = [predictions.proxy_set, *later_sets]
        retry_seconds = min(self._transport.retry_seconds, ORDER_CHECK_RETRY_SECONDS)
        try:
            # A teacher that the restore lost must not prevent the uploads that would replace it.
            with self._transport.override_retry_seconds(retry_seconds):
                teachers = self._teachers.fetch_unchecked_teachers(proxy_sets)
        except ProblemError as error:
            logger.warning("Cannot compare the array's order with the teacher: %s", error)
            return None
        comparisons = [
            build_report(replace(predictions, proxy_set=teacher.proxy_set), [], teacher).findings
            for teacher in teachers
        ]
        matching_ids = (
            proxy_set.id
            for proxy_set, comparison in zip(later_sets, comparisons[1:], strict=False)
            if indicates_other_order(comparisons[0], comparison)
        )
        if (other_id := next(matching_ids, None)) is None:
            return None
        return (
            f"the array agrees with the teacher in the order of proxy set {other_id}, and not in "
            "that of the accepted set; the cluster may have lost an acceptance in a restore. If "
            f"the site scored that set, run `petrel proxy-set accept --id {other_id}`; otherwise "
            "upload a table with image IDs"
        )

    def _may_be_saved(self, source: Any, options: ReadOptions) -> bool:
        """Whether `source` may be that of an unresolved upload, judged by the state directory."""
        site = None
        with suppress(PetrelError), self._transport.override_retry_seconds(0):
            stored = self._enrolments.read_stored()
            if stored and (site := stored.site) and has_unresolved_upload(self._state, site):
                sha256 = self._prepare_upload(source, options, stored).sha256
                return is_unresolved(self._state, self._state.get_upload_directory(site) / sha256)
        return has_unresolved_upload(self._state, site)

    def _log_warnings(
        self, predictions: Predictions, site: SiteInfo, should_validate: bool
    ) -> None:
        warnings = predictions.list_warnings(site.findings)
        if should_validate:
            report = build_report(predictions, warnings, self._find_any_teacher())
            warnings = [*report.problems, *report.warnings, *list_lasting_problems(self._transport)]
        for warning in warnings:
            logger.warning("%s", warning)
        # Evidence of a fork must arrive before the round closes. The upload is saved regardless.
        try:
            with suppress(ProblemError, TransportError, StateError):
                seen = self._state.read_newest_manifest(site.cluster_id)
                if seen and seen.signature != self._enrolments.latest_signature:
                    self._history.present_newest(site.cluster_id, retry_seconds=0)
        except HistoryForkError as error:
            logger.warning("%s", error)

    def _convert_predictions(self, predictions: Predictions, proxy_set_id: str) -> Predictions:
        """The cluster could do this too, at three times the cost of an upload."""
        if proxy_set_id == predictions.proxy_set.id:
            return predictions
        target = self._enrolments.load_set(proxy_set_id)
        mapping = predictions.proxy_set.build_mapping(target)
        converted = mapping.convert_cells(predictions.probabilities.T.copy(), math.nan)
        return Predictions(target, converted.T.copy())

    def validate_predictions(self, predictions: Any, **options: Any) -> ValidationReport:
        enrolment = self._enrolments.find_enrolment()
        proxy_set = self._enrolments.load_accepted_set(enrolment)
        try:
            loaded = load_predictions(predictions, proxy_set, ReadOptions(**options))
            loaded.require_unchanged_image_ids()
            if loaded.is_positional and (conflict := enrolment.describe_conflict()):
                raise PredictionError(conflict)
        except PredictionError as error:
            return ValidationReport(False, [str(error)], enrolment.list_warnings(), None, [])
        warnings = loaded.list_warnings(enrolment.site.findings if enrolment.site else None)
        warnings += enrolment.list_warnings()
        try:
            teacher = self._teachers.fetch_comparison_teacher()
        except (ArrayOrderError, HistoryForkError) as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = None
        except (ProblemError, TransportError) as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = None if enrolment.conflicting_id else self._teachers.get_cached_teacher()
        if teacher is None:
            warnings.append("There is no teacher to compare with.")
        return build_report(loaded, warnings, teacher)

    def _find_any_teacher(self) -> Teacher | None:
        """Ask each endpoint at most once: no failure here may prevent an upload."""
        with suppress(PetrelError), self._transport.override_retry_seconds(0):
            return self._teachers.get_cached_teacher() or self._teachers.get_latest_teacher()
        return None
