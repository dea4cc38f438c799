"""The site SDK."""

import logging
import math
import os
import re
from collections.abc import Collection, Mapping
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Self

from petrel.client.download import ProgressCallback, StartedDownload, ignore_progress
from petrel.client.enrolment import Enrolment, EnrolmentReader
from petrel.client.errors import (
    HistoryForkError,
    NotSavedError,
    PredictionError,
    ProblemError,
    StateError,
    TransportError,
)
from petrel.client.history import HistoryChecker, describe_retraction
from petrel.client.predictions import InputScale, Predictions, ReadOptions, load_predictions
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info
from petrel.client.receipts import look_up_receipt
from petrel.client.site_report import fetch_report, list_lasting_problems
from petrel.client.state import StateDirectory
from petrel.client.teacher import Teacher
from petrel.client.teacher_store import TeacherStore
from petrel.client.teacher_wait import ManifestWaiter, ServedManifest
from petrel.client.transport import Transport
from petrel.client.upload import select_body, upload_body
from petrel.client.validation import ValidationReport, build_report
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.credentials import Credentials, CredentialsError, read_credentials
from petrel.protocol.errors import ErrorCode, PetrelError, VerificationError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo, SiteInfo
from petrel.protocol.site_report import SiteReport

StrPath = str | os.PathLike[str]

DEFAULT_RETRY_SECONDS = 60.0
PUBLIC_KEY = re.compile("[0-9a-fA-F]{64}")

logger = logging.getLogger(__name__)


class Client:
    """One site's connection to a cluster. Use one instance per thread.

    A call fails once it has made no progress on any endpoint for `retry_seconds`. `ca_file` is
    trusted in addition to the cluster's CA. `state_directory` must outlive the job.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        state_directory: StrPath | None = None,
        ca_file: StrPath | None = None,
        retry_seconds: float = DEFAULT_RETRY_SECONDS,
    ) -> None:
        public_keys = credentials.signing_public_keys
        if not public_keys or not all(map(PUBLIC_KEY.fullmatch, public_keys)):
            raise CredentialsError("signing_public_keys must list keys of 64 hexadecimal digits")
        self.state = StateDirectory(Path(state_directory) if state_directory else None)
        self.transport = Transport(
            credentials,
            retry_seconds=retry_seconds,
            ca_file=Path(ca_file) if ca_file else None,
            state=self.state,
        )
        self._verifier = self.transport.verifier
        self._enrolments = EnrolmentReader(self.transport, self.state, credentials.token)
        self._teachers = TeacherStore(self.transport, self.state)
        self._history = HistoryChecker(self.transport, self.state)

    @classmethod
    def from_credentials(
        cls,
        path: StrPath,
        *,
        state_directory: StrPath | None = None,
        ca_file: StrPath | None = None,
        retry_seconds: float = DEFAULT_RETRY_SECONDS,
    ) -> Self:
        return cls(
            read_credentials(Path(path).expanduser()),
            state_directory=state_directory,
            ca_file=ca_file,
            retry_seconds=retry_seconds,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    def get_site(self) -> SiteInfo:
        """Return the site's name and approved findings."""
        return self.transport.send_request("GET", "/v1/site").decode(SiteInfo)

    def get_proxy_set(self, proxy_set_id: str | None = None) -> ProxySet:
        """Return the image IDs and findings: the cached ones if the cluster does not answer.

        By default those of the set that the site last accepted, whose order its arrays have.
        """
        if proxy_set_id is not None:
            return self._enrolments.load_set(proxy_set_id)
        enrolment = self._enrolments.refresh_enrolment()
        for warning in enrolment.list_warnings():
            logger.warning("%s", warning)
        return self._enrolments.load_accepted_set(enrolment)

    def get_newest_proxy_set(self) -> ProxySet:
        """Return the set of the next round, which the site may not have accepted yet."""
        return self.get_proxy_set(fetch_proxy_set_info(self.transport).id)

    def accept_proxy_set(self, proxy_set_id: str | None = None) -> ProxySet:
        """Give all later uploads and teachers of this site the order of a later set.

        By default that is the newest. Raises ProblemError for an unknown or an earlier set.
        """
        proxy_set_id = proxy_set_id or fetch_proxy_set_info(self.transport).id
        return self._enrolments.load_accepted_set(self._enrolments.accept_proxy_set(proxy_set_id))

    def get_current_round(self) -> RoundInfo:
        """Return the round that accepts uploads, with a verified signature."""
        response = self.transport.send_request("GET", "/v1/rounds/current")
        return self._verifier.verify_document(response.body, RoundInfo)

    def get_receipt(self, round_number: int) -> Receipt | None:
        """Return the site's verified receipt. None is final only once the round is closed."""
        send_get = partial(self.transport.send_request, "GET")
        return look_up_receipt(send_get, round_number, self._verifier).receipt

    def get_report(self, round_count: int = 24) -> SiteReport:
        """Return the site's lasting problems, and its verified receipts of the last rounds."""
        return fetch_report(self.transport, round_count)

    def verify_receipt(self, document: bytes) -> Receipt:
        """Check the signature of a receipt in JSON; raise VerificationError."""
        try:
            return self._verifier.verify_document(document, Receipt, retry_seconds=0)
        except (ProblemError, TransportError) as error:
            raise VerificationError(
                "the receipt's signature matches no known key, and the cluster did not say "
                f"whether it has a newer one: {error}"
            ) from error

    def upload_predictions(
        self,
        predictions: Any,
        *,
        columns: Mapping[str, str] | None = None,
        ignored_columns: Collection[str] = (),
        id_column: str | None = None,
        input_scale: InputScale = "probabilities",
        allow_partial: bool = False,
        round_number: int | None = None,
        wait_seconds: float = 0,
        should_validate: bool = True,
        on_progress: ProgressCallback = ignore_progress,
    ) -> Receipt:
        """Upload an array, tensor, DataFrame, file or `Predictions`; return the verified receipt.

        `columns` to `allow_partial` are those of ReadOptions. The upload goes to `round_number`,
        by default the open round, at once, or when its window begins if that is within
        `wait_seconds`. It also retries through an outage for that long.

        With `should_validate`, the problems of `validate_predictions` and `get_report` are logged
        as warnings. The comparison uses the cached teacher, and downloads one if there is none.

        Raises NotSavedError (PredictionError for invalid input) or OutcomeUnknownError. After the
        latter, or a crash, the same call returns the original receipt if the upload was saved.
        """
        retry_seconds = max(self.transport.retry_seconds, wait_seconds)
        try:
            with self.transport.override_retry_seconds(retry_seconds):
                enrolment = self._enrolments.refresh_enrolment()
                proxy_set = self._enrolments.load_accepted_set(enrolment)
        except PetrelError as error:
            raise NotSavedError(str(error)) from error
        if enrolment.site is None:
            raise NotSavedError("these are an operator's credentials; uploads need a site's")
        for warning in enrolment.list_warnings():
            logger.warning("%s", warning)
        if not isinstance(predictions, Predictions):
            options = ReadOptions(
                columns or {}, ignored_columns, id_column, input_scale, allow_partial
            )
            predictions = load_predictions(predictions, proxy_set, options)
        warnings = predictions.list_warnings(enrolment.site.findings)
        if should_validate:
            report = build_report(predictions, warnings, self._find_any_teacher())
            warnings = [*report.problems, *report.warnings, *list_lasting_problems(self.transport)]
        for warning in warnings:
            logger.warning("%s", warning)
        # Evidence of a fork must arrive before the round closes. The upload is saved regardless.
        try:
            with suppress(ProblemError, TransportError, StateError):
                self._history.present_newest(enrolment.site.cluster_id, retry_seconds=0)
        except HistoryForkError as error:
            logger.warning("%s", error)
        with self.transport.override_retry_seconds(retry_seconds):
            target_id = self._select_upload_set(predictions.proxy_set, enrolment).id
            convert = partial(self._convert_predictions, predictions)
            proxy_set_id, body = select_body(self.state, enrolment.site, target_id, convert)
            return upload_body(
                self.transport,
                self.state,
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
        """Check predictions locally, with the reader options of `upload_predictions`.

        Offline, the cached proxy set and teacher are used.
        """
        enrolment = self._enrolments.refresh_enrolment()
        proxy_set = self._enrolments.load_accepted_set(enrolment)
        try:
            loaded = load_predictions(predictions, proxy_set, ReadOptions(**options))
        except PredictionError as error:
            return ValidationReport(False, [str(error)], enrolment.list_warnings(), None, [])
        warnings = loaded.list_warnings(enrolment.site.findings if enrolment.site else None)
        warnings += enrolment.list_warnings()
        try:
            teacher = self.get_latest_teacher()
        except HistoryForkError as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = None
        except (ProblemError, TransportError) as error:
            warnings.append(f"Cannot get the latest teacher: {error}")
            teacher = self.get_cached_teacher()
        if teacher is None:
            warnings.append("There is no teacher to compare with.")
        return build_report(loaded, warnings, teacher)

    def _find_any_teacher(self) -> Teacher | None:
        """Ask each endpoint at most once: no failure here may prevent an upload."""
        with suppress(PetrelError), self.transport.override_retry_seconds(0):
            return self.get_cached_teacher() or self.get_latest_teacher()
        return None

    def get_cached_teacher(self, *, include_provisional: bool = False) -> Teacher | None:
        """Return the newest version that this site has seen, if it is in the state directory.

        It needs no connection, unless provisional labels are requested and were not cached.
        """
        enrolment = self._enrolments.read_stored()
        newest = self._read_newest_manifest(enrolment) if enrolment else None
        if enrolment is None or newest is None:
            return None
        if (codes := self._teachers.read_cached_codes(newest)) is None:
            return None
        return self._build_teacher(newest, codes, include_provisional, ignore_progress, enrolment)

    def get_latest_teacher(
        self, *, include_provisional: bool = False, on_progress: ProgressCallback = ignore_progress
    ) -> Teacher | None:
        """Return the latest version, never older than one seen, or None before the first.

        Raises HistoryForkError if the cluster has lost the newest version that this site saw.
        """
        try:
            manifest, document = self._fetch_manifest("latest")
        except ProblemError as error:
            if error.code is not ErrorCode.NO_TEACHER:
                raise
            newest = self._read_newest_manifest(self._enrolments.refresh_enrolment())
            self._require_usable_answer(None)
            return self._fetch_teacher(newest, include_provisional, on_progress) if newest else None
        self._require_usable_answer(manifest)
        manifest = self._history.record_manifest(manifest, document)
        return self._fetch_teacher(manifest, include_provisional, on_progress)

    def get_teacher(
        self,
        version: int,
        *,
        include_provisional: bool = False,
        on_progress: ProgressCallback = ignore_progress,
    ) -> Teacher:
        """Return exactly this version, also an old one. Its `retraction` says if it is unusable.

        It has its own proxy set, whichever the site has accepted.

        Raises ProblemError if it was never published, or is pruned.
        """
        manifest, document = self._fetch_manifest(version)
        if manifest.version != version:
            raise VerificationError(f"got version {manifest.version}; expected {version}")
        latest, _ = self._fetch_manifest("latest")
        self._require_usable_answer(latest)
        self._history.record_manifest(manifest, document)
        if retraction := latest.find_retraction(version):
            logger.warning("%s", describe_retraction(version, retraction))
        codes = self._teachers.fetch_codes(manifest, on_progress)
        teacher = self._build_teacher(manifest, codes, include_provisional, on_progress, None)
        return replace(teacher, retraction=retraction)

    def wait_for_teacher(
        self,
        round_number: int,
        timeout: float | None = None,
        *,
        include_provisional: bool = False,
        on_progress: ProgressCallback = ignore_progress,
    ) -> Teacher:
        """Return the verified teacher of `round_number` or a later round.

        Waits through outages for up to `timeout` seconds, not counting the download, and then
        raises TeacherTimeoutError. Raises RoundAbandonedError if the round will have no teacher,
        and HistoryForkError if the cluster has lost a version and no operator has acknowledged it.

        `include_provisional` adds labels whose voters could be mostly faulty; `is_provisional` of
        the result marks them.
        """
        # Whatever does not depend on the new version is loaded before the wait.
        with suppress(ProblemError, TransportError), self.transport.override_retry_seconds(0):
            self._enrolments.preload_sets()
        waiter = ManifestWaiter(
            self.transport,
            round_number,
            lambda latest: self._get_lost_version(latest, 0) is None,
            self._prepare_base,
        )
        served = waiter.wait_for_manifest(math.inf if timeout is None else timeout)
        with closing(served):
            manifest = self._history.record_manifest(served.manifest, served.document)
            patch = served.patch if manifest.signature == served.manifest.signature else None
            return self._fetch_teacher(manifest, include_provisional, on_progress, patch)

    def _fetch_manifest(self, version: int | str) -> tuple[Manifest, bytes]:
        document = self.transport.send_request("GET", f"/v1/teachers/{version}").body
        return self._verifier.verify_document(document, Manifest), document

    def _prepare_base(self, served: ServedManifest) -> bool:
        if has_codes := self._teachers.prepare_base(served.manifest):
            self._history.record_manifest(served.manifest, served.document)
        return has_codes

    def _get_lost_version(
        self, latest: Manifest | None, retry_seconds: float | None = None
    ) -> int | None:
        """See HistoryChecker.get_lost_version."""
        enrolment = None if latest else self._enrolments.read_stored()
        if (source := latest or (enrolment.site if enrolment else None)) is None:
            return None
        return self._history.get_lost_version(source.cluster_id, latest, retry_seconds)

    def _require_usable_answer(self, latest: Manifest | None) -> None:
        if version := self._get_lost_version(latest):
            raise HistoryForkError(
                f"the cluster has lost version {version}, which this site saw, and has not "
                "published a later one yet; wait for it with --wait-for-round or wait_for_teacher"
            )

    def _read_newest_manifest(self, enrolment: Enrolment) -> Manifest | None:
        return (
            self.state.read_newest_manifest(enrolment.site.cluster_id) if enrolment.site else None
        )

    def _fetch_teacher(
        self,
        manifest: Manifest,
        include_provisional: bool,
        on_progress: ProgressCallback,
        patch: StartedDownload | None = None,
    ) -> Teacher:
        codes = self._teachers.fetch_codes(manifest, on_progress, patch)
        enrolment = self._enrolments.confirm_enrolment(manifest.proxy_set)
        for warning in enrolment.list_warnings():
            logger.warning("%s", warning)
        return self._build_teacher(manifest, codes, include_provisional, on_progress, enrolment)

    def _build_teacher(
        self,
        manifest: Manifest,
        codes: Codes,
        include_provisional: bool,
        on_progress: ProgressCallback,
        enrolment: Enrolment | None,
    ) -> Teacher:
        """Return the teacher on the set that `enrolment` has accepted, or else on its own."""
        tiers = [codes]
        if include_provisional and any(manifest.provisional_coverage):
            tiers.insert(0, self._teachers.add_provisional_codes(manifest, codes, on_progress))
        if enrolment is None or enrolment.site is None:
            proxy_set = self._enrolments.load_set(manifest.proxy_set)
        else:
            proxy_set = self._enrolments.load_accepted_set(enrolment)
        if proxy_set.id != manifest.proxy_set:
            mapping = self._enrolments.load_mapping(manifest.proxy_set, proxy_set)
            tiers = [mapping.convert_cells(tier, NAN_CODE) for tier in tiers]
        return Teacher(manifest, proxy_set, tiers[0], tiers[1] if len(tiers) > 1 else None)
