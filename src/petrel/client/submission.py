"""Checking a site's predictions and preparing their upload. Client documents the calls."""

import logging
import math
from contextlib import suppress
from functools import partial
from typing import Any

from petrel.client.download import ProgressCallback
from petrel.client.enrolment import Enrolment, EnrolmentReader
from petrel.client.errors import (
    HistoryForkError,
    NotSavedError,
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
from petrel.client.validation import ValidationReport, build_report
from petrel.protocol.errors import PetrelError
from petrel.protocol.messages import Receipt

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
        predictions: Any,
        options: ReadOptions,
        round_number: int | None,
        wait_seconds: float,
        should_validate: bool,
        on_progress: ProgressCallback,
    ) -> Receipt:
        retry_seconds = max(self._transport.retry_seconds, wait_seconds)
        try:
            with self._transport.override_retry_seconds(retry_seconds):
                enrolment = self._enrolments.refresh_enrolment()
                proxy_set = self._enrolments.load_accepted_set(enrolment)
        except PetrelError as error:
            raise NotSavedError(str(error)) from error
        if enrolment.site is None:
            raise NotSavedError("these are an operator's credentials; uploads need a site's")
        for warning in enrolment.list_warnings():
            logger.warning("%s", warning)
        if not isinstance(predictions, Predictions):
            predictions = load_predictions(predictions, proxy_set, options)
        warnings = predictions.list_warnings(enrolment.site.findings)
        if should_validate:
            report = build_report(predictions, warnings, self._find_any_teacher())
            warnings = [*report.problems, *report.warnings, *list_lasting_problems(self._transport)]
        for warning in warnings:
            logger.warning("%s", warning)
        # Evidence of a fork must arrive before the round closes. The upload is saved regardless.
        try:
            with suppress(ProblemError, TransportError, StateError):
                seen = self._state.read_newest_manifest(cluster_id := enrolment.site.cluster_id)
                if seen and seen.signature != self._enrolments.latest_signature:
                    self._history.present_newest(cluster_id, retry_seconds=0)
        except HistoryForkError as error:
            logger.warning("%s", error)
        with self._transport.override_retry_seconds(retry_seconds):
            target_id = self._select_upload_set(predictions.proxy_set, enrolment).id
            convert = partial(self._convert_predictions, predictions)
            proxy_set_id, body = select_body(self._state, enrolment.site, target_id, convert)
            return upload_body(
                self._transport,
                self._state,
                enrolment.site,
                proxy_set_id,
                body,
                round_number=round_number,
                wait_seconds=wait_seconds,
                on_progress=on_progress,
            )

    def _select_upload_set(self, scored_set: ProxySet, enrolment: Enrolment) -> ProxySet:
        """Return the open round's set, unless the site has scored a later one.

        The upload may be saved in the next round, where the scores on added cells must count.
        """
        current = self._load_upload_set(enrolment.current_id or enrolment.proxy_set.id)
        return scored_set if scored_set.number > current.number else current

    def _load_upload_set(self, proxy_set_id: str) -> ProxySet:
        try:
            return self._enrolments.load_set(proxy_set_id)
        except PetrelError as error:
            raise NotSavedError(str(error)) from error

    def _convert_predictions(self, predictions: Predictions, proxy_set_id: str) -> Predictions:
        """The cluster could do this too, at three times the cost of an upload."""
        if proxy_set_id == predictions.proxy_set.id:
            return predictions
        target = self._load_upload_set(proxy_set_id)
        mapping = predictions.proxy_set.build_mapping(target)
        converted = mapping.convert_cells(predictions.probabilities.T.copy(), math.nan)
        return Predictions(target, converted.T.copy())

    def validate_predictions(self, predictions: Any, **options: Any) -> ValidationReport:
        enrolment = self._enrolments.refresh_enrolment()
        proxy_set = self._enrolments.load_accepted_set(enrolment)
        try:
            loaded = load_predictions(predictions, proxy_set, ReadOptions(**options))
        except PredictionError as error:
            return ValidationReport(False, [str(error)], enrolment.list_warnings(), None, [])
        warnings = loaded.list_warnings(enrolment.site.findings if enrolment.site else None)
        warnings += enrolment.list_warnings()
        try:
            teacher = self._teachers.get_latest_teacher()
        except HistoryForkError as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = None
        except (ProblemError, TransportError) as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = self._teachers.get_cached_teacher()
        if teacher is None:
            warnings.append("There is no teacher to compare with.")
        return build_report(loaded, warnings, teacher)

    def _find_any_teacher(self) -> Teacher | None:
        """Ask each endpoint at most once: no failure here may prevent an upload."""
        with suppress(PetrelError), self._transport.override_retry_seconds(0):
            return self._teachers.get_cached_teacher() or self._teachers.get_latest_teacher()
        return None
