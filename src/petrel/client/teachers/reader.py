"""Obtaining verified teachers on any of the proxy sets. Client documents the calls."""

import logging
import math
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import partial

from petrel.client.array_order import Enrolment
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import (
    HistoryForkError,
    ProblemError,
    TransportError,
)
from petrel.client.network.download import ProgressCallback, StartedDownload, ignore_progress
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.teachers.history import HistoryChecker, describe_retraction
from petrel.client.teachers.store import TeacherStore
from petrel.client.teachers.teacher import Teacher
from petrel.client.teachers.wait import ManifestWaiter, ServedManifest
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.errors import ErrorCode, VerificationError
from petrel.protocol.messages import LOST_VERSIONS_HEADER, Manifest

PollCallback = Callable[[Manifest | None], object]

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class TeacherOptions:
    proxy_set_id: str | None = None
    include_provisional: bool = False
    on_progress: ProgressCallback = ignore_progress


def fetch_latest_manifest(transport: Transport) -> ServedManifest | None:
    """Return the cluster's verified answer, which may be older than one seen."""
    try:
        return _fetch_manifest(transport, "latest")
    except ProblemError as error:
        if error.code is not ErrorCode.NO_TEACHER:
            raise
        return None


def _fetch_manifest(transport: Transport, version: int | str) -> ServedManifest:
    response = transport.send_request("GET", f"/v1/teachers/{version}")
    manifest = transport.verifier.verify_document(response.body, Manifest)
    is_uncertain = LOST_VERSIONS_HEADER in response.headers
    return ServedManifest(manifest, response.body, is_uncertain=is_uncertain)


def _create_lost_version_error(seen: Manifest | None) -> HistoryForkError:
    loss = (
        f"has lost version {seen.version}, which this site saw"
        if seen
        else "may have lost its latest version in a restore or a rollback"
    )
    return HistoryForkError(
        f"the cluster {loss}, and has not published a later one yet; wait for it with "
        "--wait-for-round or wait_for_teacher"
    )


class TeacherReader:
    def __init__(
        self,
        transport: Transport,
        state: StateDirectory,
        enrolments: EnrolmentReader,
        history: HistoryChecker,
    ) -> None:
        self._transport = transport
        self._state = state
        self._enrolments = enrolments
        self._history = history
        self._store = TeacherStore(transport, state)

    def get_latest_manifest(self) -> Manifest | None:
        return self._accept_latest(fetch_latest_manifest(self._transport))

    def _accept_latest(self, served: ServedManifest | None) -> Manifest | None:
        if served is None:
            newest = self._read_newest_manifest(self._enrolments.find_enrolment())
            if newest and self._history.get_lost_version(newest.cluster_id, None):
                raise _create_lost_version_error(newest)
        elif (newest := self._history.record_answer(served)) is None:
            cluster_id = served.manifest.cluster_id
            raise _create_lost_version_error(self._state.read_newest_manifest(cluster_id))
        self._history.check_receipt(newest.round if newest else 0)
        return newest

    def get_cached_teacher(self, options: TeacherOptions) -> Teacher | None:
        if (enrolment := self._enrolments.read_stored()) is None or enrolment.site is None:
            return None
        read_version = partial(self._state.read_cached_version, enrolment.site.cluster_id)
        while True:  # Another job can replace the download between two reads.
            version = read_version()
            teacher = self._read_cached_teacher(options, enrolment)
            if teacher is not None or read_version() == version:
                return teacher

    def _read_cached_teacher(self, options: TeacherOptions, enrolment: Enrolment) -> Teacher | None:
        if (newest := self._read_newest_manifest(enrolment)) is None:
            return None
        manifest = self._state.read_downloaded_manifest(newest.cluster_id) or newest
        if retraction := newest.find_retraction(manifest.version):
            logger.warning("%s", describe_retraction(manifest.version, retraction))
            return None
        # The store keeps codes in memory after any job has deleted them as lost or retracted.
        is_deleted = self._state.read_cached_version(newest.cluster_id) != manifest.version
        if is_deleted or self._state.is_recorded_as_lost(manifest):
            return None
        if manifest.version < self._history.read_min_version(newest.cluster_id):
            return None
        if (codes := self._store.read_cached_codes(manifest)) is None:
            return None
        return self._build_teacher(manifest, codes, options, enrolment)

    def get_latest_teacher(self, options: TeacherOptions) -> Teacher | None:
        manifest = self.get_latest_manifest()
        return self._fetch_teacher(manifest, options) if manifest else None

    def fetch_comparison_teacher(self, options: TeacherOptions) -> Teacher | None:
        """Return the latest version, but keep a cached teacher that a site received and can use."""
        if (latest := self.get_latest_manifest()) is None:
            return None
        version = self._state.read_cached_version(latest.cluster_id)
        delivered = self._state.list_delivered_manifests(latest.cluster_id)
        is_delivered = any(0 < version <= each.version for each in delivered)
        should_record = not is_delivered or latest.find_retraction(version) is not None
        return self._fetch_teacher(latest, options, should_record=should_record)

    def get_teacher(self, version: int, options: TeacherOptions) -> Teacher:
        served = _fetch_manifest(self._transport, version)
        if (manifest := served.manifest).version != version:
            raise VerificationError(f"got version {manifest.version}; expected {version}")
        with self._history.apply_retractions(manifest):
            answer = fetch_latest_manifest(self._transport)
            if answer and self._history.may_be_outdated(answer):
                # The caller has named the version. A record would make it pass for the latest.
                latest, should_record = answer.manifest, False
            else:
                self._accept_latest(answer)
                latest, should_record = self._state.record_manifest(manifest, served.document), True
        if retraction := self._history.find_retraction(latest, version):
            logger.warning("%s", describe_retraction(version, retraction))
        codes = self._store.fetch_codes(manifest, options.on_progress)
        enrolment = self._enrolments.refresh_enrolment()
        teacher = self._build_teacher(manifest, codes, options, enrolment, prefers_own_set=True)
        if should_record and retraction is None:
            self._store.record_download(manifest, codes)
        return replace(teacher, retraction=retraction)

    def wait_for_teacher(
        self,
        round_number: int,
        timeout: float | None,
        options: TeacherOptions,
        on_poll: PollCallback,
    ) -> Teacher:
        def check_answer(served: ServedManifest | None) -> bool:
            if served is None:
                enrolment = self._enrolments.read_stored()
                if enrolment and enrolment.site:
                    self._history.get_lost_version(enrolment.site.cluster_id, None, 0)
                on_poll(None)
                return False
            is_usable = self._history.record_answer(served, retry_seconds=0) is not None
            if served.manifest.round < round_number or not is_usable:
                on_poll(served.manifest)
            return is_usable

        # Whatever does not depend on the new version is loaded before the wait.
        with suppress(ProblemError, TransportError), self._transport.override_retry_seconds(0):
            self._enrolments.preload_sets(options.proxy_set_id)
        check_receipt = partial(self._history.check_receipt, retry_seconds=0)
        waiter = ManifestWaiter(
            self._transport, round_number, check_answer, self._store.prepare_base, check_receipt
        )
        served = waiter.wait_for_manifest(math.inf if timeout is None else timeout)
        with closing(served):
            manifest = self._state.record_manifest(served.manifest, served.document)
            patch = served.patch if manifest.signature == served.manifest.signature else None
            return self._fetch_teacher(manifest, options, patch)

    def _read_newest_manifest(self, enrolment: Enrolment) -> Manifest | None:
        return (
            self._state.read_newest_manifest(enrolment.site.cluster_id) if enrolment.site else None
        )

    def _fetch_teacher(
        self,
        manifest: Manifest,
        options: TeacherOptions,
        patch: StartedDownload | None = None,
        should_record: bool = True,
    ) -> Teacher:
        codes = self._store.fetch_codes(manifest, options.on_progress, patch)
        enrolment = self._enrolments.refresh_enrolment()
        teacher = self._build_teacher(manifest, codes, options, enrolment)
        for warning in enrolment.list_warnings(teacher.proxy_set.id):
            logger.warning("%s", warning)
        if should_record:
            self._store.record_download(manifest, codes)
        return teacher

    def _build_teacher(
        self,
        manifest: Manifest,
        codes: Codes,
        options: TeacherOptions,
        enrolment: Enrolment,
        prefers_own_set: bool = False,
    ) -> Teacher:
        """Without a named set, use the one that the site last scored, or the version's own."""
        is_own_set = prefers_own_set or enrolment.site is None
        default_id = manifest.proxy_set if is_own_set else enrolment.proxy_set.id
        proxy_set = self._enrolments.load_set(options.proxy_set_id or default_id)
        mapping = None
        if proxy_set.id != manifest.proxy_set:
            mapping = self._enrolments.load_mapping(manifest.proxy_set, proxy_set)
        tiers = [codes]
        # This is the last request, since it replaces the previous download's provisional labels.
        if options.include_provisional and any(manifest.provisional_coverage):
            tiers.insert(0, self._store.add_provisional_codes(manifest, codes, options.on_progress))
        if mapping is not None:
            tiers = [mapping.convert_cells(tier, NAN_CODE) for tier in tiers]
        for tier in tiers:
            tier.flags.writeable = False
        teacher = Teacher(manifest, proxy_set, tiers[0], tiers[1] if len(tiers) > 1 else None)
        if options.proxy_set_id:
            return teacher
        return replace(
            teacher,
            array_ambiguity=enrolment.describe_ambiguity(),
            column_ambiguity=enrolment.describe_column_ambiguity(proxy_set.id, proxy_set.findings),
        )
