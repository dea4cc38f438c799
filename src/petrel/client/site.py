"""The site SDK."""

import json
import logging
import os
import re
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Self

from msgspec.structs import replace

from petrel.client.download import ProgressCallback, ignore_progress
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import (
    ProblemError,
    TransportError,
)
from petrel.client.history import HistoryChecker
from petrel.client.paths import expand_home
from petrel.client.predictions import InputScale, ReadOptions
from petrel.client.proxy_set import ProxySet
from petrel.client.receipts import look_up_receipt
from petrel.client.site_report import fetch_report
from petrel.client.state import StateDirectory
from petrel.client.submission import Submitter
from petrel.client.teacher import Teacher
from petrel.client.teacher_reader import PollCallback, TeacherReader
from petrel.client.transport import Transport
from petrel.client.validation import ValidationReport
from petrel.protocol.credentials import Credentials, CredentialsError, read_credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo, SiteInfo
from petrel.protocol.proxy_set_description import ProxySetDescription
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
            ca_file=expand_home(ca_file) if ca_file else None,
            state=self.state,
        )
        self._verifier = self.transport.verifier
        self._enrolments = EnrolmentReader(self.transport, self.state, credentials.token)
        self._history = history = HistoryChecker(self.transport, self.state)
        self._teachers = TeacherReader(self.transport, self.state, self._enrolments, history)
        self._submitter = Submitter(
            self.transport, self.state, self._enrolments, history, self._teachers
        )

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
            read_credentials(expand_home(path)),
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
        """Return the image IDs and findings of a set. With its ID, a cached one works offline.

        By default it is the set that the site last accepted, whose order its arrays have. That
        needs the cluster, because another of the site's machines may have accepted a set.
        """
        if proxy_set_id is not None:
            proxy_set = self._enrolments.load_set(proxy_set_id)
            self._submitter.seen_set_ids.add(proxy_set.id)
            return proxy_set
        enrolment = self._enrolments.confirm_enrolment()
        for warning in enrolment.list_warnings():
            logger.warning("%s", warning)
        proxy_set = self._enrolments.load_accepted_set(enrolment)
        self._submitter.returned_set_id = proxy_set.id
        return proxy_set

    def get_newest_proxy_set(self) -> ProxySet:
        """Return the set of the next round, which the site may not have accepted yet."""
        newest = self._enrolments.export_newest_set()
        if not self._submitter.exported_set_ids and (stored := self._enrolments.read_stored()):
            self._submitter.exported_set_ids = (newest.id, stored.proxy_set.id)
        return newest

    def get_proxy_set_description(self) -> ProxySetDescription:
        """Return the operator's text on the images and findings. Its fields may be empty."""
        response = self.transport.send_request("GET", "/v1/proxy-set/description")
        return response.decode(ProxySetDescription)

    def accept_proxy_set(self, proxy_set_id: str | None = None) -> ProxySet:
        """Give all later uploads and teachers of this site the order of a later set.

        Pass the `id` of the set that the site scored. The default is the newest set, or
        ArrayOrderError if the site may have scored another. Raises ProblemError for an unknown
        set, or for one before the accepted set.
        """
        enrolment = self._enrolments.accept_proxy_set(proxy_set_id)
        proxy_set = self._enrolments.load_accepted_set(enrolment)
        self._submitter.returned_set_id = proxy_set.id
        return proxy_set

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
        """Check the signature of a receipt in JSON, and return its signed fields.

        Raises VerificationError.
        """
        # PowerShell saves a command's output with a byte order mark, or as UTF-16.
        with suppress(ValueError, RecursionError):
            document = json.dumps(json.loads(document)).encode()
        try:
            receipt = self._verifier.verify_document(document, Receipt, retry_seconds=0)
        except (ProblemError, TransportError) as error:
            raise VerificationError(
                "the receipt's signature matches no known key, and the cluster did not say "
                f"whether it has a newer one: {error}"
            ) from error
        return replace(receipt, round_state=None, teacher_version=None)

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
        on_receipt: Callable[[Receipt], object] = lambda _: None,
    ) -> Receipt:
        """Upload an array, tensor, DataFrame, file or `Predictions`; return the verified receipt.

        `columns` to `allow_partial` are those of ReadOptions. The upload goes to `round_number`,
        by default the open round, at once, or when its window begins if that is within
        `wait_seconds`. It also retries through an outage for that long.

        With `should_validate`, the problems of `validate_predictions` and `get_report` are logged
        as warnings. The comparison uses the cached teacher, and downloads one if there is none.

        Raises NotSavedError (PredictionError for invalid input) or OutcomeUnknownError. After the
        latter, or a crash, the same call returns the original receipt if the upload was saved.
        That holds until `on_receipt` has returned, so a job can store the receipt there.
        """
        options = ReadOptions(columns or {}, ignored_columns, id_column, input_scale, allow_partial)
        return self._submitter.upload_predictions(
            predictions,
            options,
            round_number,
            wait_seconds,
            should_validate,
            on_progress,
            on_receipt,
        )

    def validate_predictions(self, predictions: Any, **options: Any) -> ValidationReport:
        """Check predictions locally, with the reader options of `upload_predictions`.

        Offline, the cached proxy set and teacher are used.
        """
        return self._submitter.validate_predictions(predictions, **options)

    def get_latest_manifest(self) -> Manifest | None:
        """Like `get_latest_teacher`, but return only the manifest, with its retractions."""
        return self._teachers.get_latest_manifest()

    def is_version_lost(self, manifest: Manifest) -> bool:
        """Whether a restore or an acknowledged fork has removed the version for good.

        Raises HistoryForkError if the cluster lacks it, and no operator has acknowledged that.
        """
        return self._history.is_version_lost(manifest)

    def get_cached_teacher(self, *, include_provisional: bool = False) -> Teacher | None:
        """Return the newest complete download, unless it is known to be retracted or lost.

        It needs no connection, unless provisional labels are requested and were not cached.
        """
        teacher = self._teachers.get_cached_teacher(include_provisional)
        return self._deliver_teacher(teacher) if teacher else None

    def get_latest_teacher(
        self, *, include_provisional: bool = False, on_progress: ProgressCallback = ignore_progress
    ) -> Teacher | None:
        """Return the latest version, never older than one seen, or None before the first.

        Raises HistoryForkError if the cluster has lost the newest version that this site saw.
        """
        teacher = self._teachers.get_latest_teacher(include_provisional, on_progress)
        return self._deliver_teacher(teacher) if teacher else None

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
        teacher = self._teachers.get_teacher(version, include_provisional, on_progress)
        return self._deliver_teacher(teacher)

    def wait_for_teacher(
        self,
        round_number: int,
        timeout: float | None = None,
        *,
        include_provisional: bool = False,
        on_progress: ProgressCallback = ignore_progress,
        on_poll: PollCallback = lambda _: None,
    ) -> Teacher:
        """Return the verified teacher of `round_number` or a later round.

        Waits through outages for up to `timeout` seconds, not counting the download, and then
        raises TeacherTimeoutError. Raises RoundAbandonedError if the round will have no teacher,
        and HistoryForkError if the cluster has lost a version and no operator has acknowledged it.

        `include_provisional` adds labels whose voters could be mostly faulty; `is_provisional` of
        the result marks them. `on_poll` gets the cluster's latest manifest, or None, after each
        answer that does not end the wait. It may raise to end it.
        """
        teacher = self._teachers.wait_for_teacher(
            round_number, timeout, include_provisional, on_progress, on_poll
        )
        return self._deliver_teacher(teacher)

    def _deliver_teacher(self, teacher: Teacher) -> Teacher:
        self._submitter.seen_set_ids.add(teacher.proxy_set.id)
        self._history.record_delivery(teacher.manifest)
        return teacher
