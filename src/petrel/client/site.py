"""The site SDK."""

import json
import logging
import os
import re
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, Self

from msgspec.structs import replace

from petrel.client.array_order import NAMING_REMEDY, Enrolment
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import (
    PredictionError,
    ProblemError,
    TransportError,
    UnknownProxySetError,
)
from petrel.client.network.download import ProgressCallback, ignore_progress
from petrel.client.network.transport import Transport
from petrel.client.paths import parse_path
from petrel.client.predictions import InputScale, ReadOptions
from petrel.client.predictions.validation import ValidationReport
from petrel.client.proxy_set import ProxySet
from petrel.client.site_report import fetch_report
from petrel.client.state import StateDirectory
from petrel.client.task_selection import select_task
from petrel.client.teachers.history import HistoryChecker
from petrel.client.teachers.reader import PollCallback, TeacherOptions, TeacherReader
from petrel.client.teachers.teacher import Teacher
from petrel.client.uploads.receipts import look_up_receipt
from petrel.client.uploads.source import PredictionSource
from petrel.client.uploads.submission import Submitter
from petrel.protocol.credentials import Credentials, CredentialsError, read_credentials
from petrel.protocol.errors import InvalidInputError, VerificationError
from petrel.protocol.messages import Manifest, Receipt, RoundInfo, SiteInfo
from petrel.protocol.parts import parse_part_id
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.signatures import decode_document
from petrel.protocol.site_report import SiteReport

StrPath = str | os.PathLike[str]

DEFAULT_RETRY_SECONDS = 60.0
PROXY_SET_VARIABLE = "PETREL_PROXY_SET_ID"
PUBLIC_KEY = re.compile("[0-9a-fA-F]{64}")

logger = logging.getLogger(__name__)


class Client:
    """One site's connection to a cluster. Use one instance per thread.

    A call fails once it has made no progress on any endpoint for `retry_seconds`. `ca_file` is
    trusted in addition to the cluster's CA. `state_directory` must outlive the job. Every call
    applies to `task`, which is by default PETREL_TASK, or else the task `default`.

    `proxy_set_id` names the set whose order the caller's arrays have; each call can override it.
    Arrays need it, in both directions, once the cluster has had several sets, a restore or a fork.
    An array of a partial round's images always needs the ID of that part.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        state_directory: StrPath | None = None,
        ca_file: StrPath | None = None,
        retry_seconds: float = DEFAULT_RETRY_SECONDS,
        proxy_set_id: str | None = None,
        task: str | None = None,
    ) -> None:
        public_keys = credentials.signing_public_keys
        if not public_keys or not all(map(PUBLIC_KEY.fullmatch, public_keys)):
            raise CredentialsError("signing_public_keys must list keys of 64 hexadecimal digits")
        self._proxy_set_id = proxy_set_id or os.environ.get(PROXY_SET_VARIABLE) or None
        self._is_default_inherited = not proxy_set_id
        """Whether other processes may share the default, through the environment."""
        self._other_set_id: str | None = None
        """A set of the default's shape that a call has returned without being asked for it."""
        self.task = select_task(task)
        self._ca_file = ca_file
        self.state = StateDirectory(state_directory, self.task)
        self.transport = Transport(
            credentials,
            retry_seconds=retry_seconds,
            ca_file=parse_path(ca_file, "ca_file") if ca_file else None,
            state=self.state,
            task=self.task,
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
        proxy_set_id: str | None = None,
        task: str | None = None,
    ) -> Self:
        return cls(
            read_credentials(parse_path(path)),
            state_directory=state_directory,
            ca_file=ca_file,
            retry_seconds=retry_seconds,
            proxy_set_id=proxy_set_id,
            task=task,
        )

    @property
    def proxy_set_id(self) -> str | None:
        """The default of every call's `proxy_set_id`."""
        return self._proxy_set_id

    @proxy_set_id.setter
    def proxy_set_id(self, proxy_set_id: str | None) -> None:
        self._proxy_set_id = proxy_set_id
        self._is_default_inherited, self._other_set_id = False, None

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

        Unless a set is named, it is the one that the site last scored, or was enrolled with.
        """
        if not (proxy_set_id := proxy_set_id or self.proxy_set_id):
            enrolment = self.get_enrolment()
            for warning in enrolment.list_warnings(proxy_set_id := enrolment.proxy_set.id):
                logger.warning("%s", warning)
        return self._enrolments.load_set(proxy_set_id)

    def get_newest_proxy_set(self) -> ProxySet:
        """Return the set of the next round."""
        return self._load_selected_set(self.get_enrolment().newest_set_id)

    def get_round_proxy_set(self) -> ProxySet:
        """Return the images that the open round scores: its set, or in a partial round a part.

        Upload an array of their scores with the result's `id` as `proxy_set_id`.
        """
        enrolment = self.get_enrolment()
        return self._load_selected_set(self.get_current_round().part or enrolment.round_set_id)

    def get_round_image_ids(self) -> list[str]:
        """Return the images of `get_round_proxy_set`, for a table. An array needs that set's ID."""
        return self.get_round_proxy_set().image_ids

    def _load_selected_set(self, proxy_set_id: str) -> ProxySet:
        """Return a set that the caller has not named, and that may differ from its default."""
        default_id, default_shape = self.proxy_set_id, None
        # A node refuses an array under the ID of another round's part.
        if default_id and default_id != proxy_set_id and parse_part_id(default_id)[1].is_whole:
            with suppress(UnknownProxySetError):
                default_shape = self._enrolments.load_set(default_id).shape
        proxy_set = self._enrolments.load_set(proxy_set_id)
        if default_id and default_shape == proxy_set.shape:
            self._other_set_id = proxy_set_id
            if self._is_default_inherited and not self.state.read_other_set(default_id):
                self.state.record_other_set(default_id, proxy_set_id)
                logger.warning(
                    "The proxy set %s has the shape of the one in %s, so each array upload with "
                    "this state directory must now name its set: %s.",
                    *(proxy_set_id, PROXY_SET_VARIABLE, NAMING_REMEDY),
                )
        return proxy_set

    def get_enrolment(self) -> Enrolment:
        """Describe the cluster's proxy sets, those that it has lost, and the site's last one."""
        return self._enrolments.refresh_enrolment()

    def get_proxy_set_description(self) -> ProxySetDescription:
        """Return the operator's text on the images and findings. Its fields may be empty."""
        response = self.transport.send_request("GET", "/v1/proxy-set/description")
        return response.decode(ProxySetDescription)

    def get_current_round(self) -> RoundInfo:
        """Return the round that accepts uploads, with a verified signature."""
        response = self.transport.send_request("GET", "/v1/rounds/current")
        return self._verifier.verify_document(response.body, RoundInfo)

    def get_receipt(self, round_number: int) -> Receipt | None:
        """Return the site's verified receipt. None is final only once the round is closed."""
        send_get = partial(self.transport.send_request, "GET")
        if (receipt := look_up_receipt(send_get, round_number, self._verifier).receipt) is None:
            self._history.warn_of_lost_receipt()
        return receipt

    def get_report(self, round_count: int = 24) -> SiteReport:
        """Return the site's lasting problems, and its verified receipts of the last rounds."""
        return fetch_report(self.transport, round_count)

    def verify_receipt(self, document: bytes) -> Receipt:
        """Check the signature of a receipt in JSON, of any task, and return its signed fields.

        Raises VerificationError.
        """
        # PowerShell saves a command's output with a byte order mark, or as UTF-16.
        with suppress(ValueError, RecursionError):
            document = json.dumps(json.loads(document)).encode()
        if (task := decode_document(document, Receipt).task) != self.task:
            try:
                client = create_task_client(self, task)
            except InvalidInputError as error:
                raise VerificationError(f"the receipt's task is invalid: {error}") from error
            with client:
                return client.verify_receipt(document)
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
        proxy_set_id: str | None = None,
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
            self._create_source(predictions, options, proxy_set_id),
            round_number,
            wait_seconds,
            should_validate,
            on_progress,
            on_receipt,
        )

    def validate_predictions(
        self, predictions: Any, *, proxy_set_id: str | None = None, **options: Any
    ) -> ValidationReport:
        """Check predictions locally, with the reader options of `upload_predictions`.

        Offline, the cached proxy set and teacher are used.
        """
        try:
            source = self._create_source(predictions, ReadOptions(**options), proxy_set_id)
            return self._submitter.validate_predictions(source)
        except PredictionError as error:
            return ValidationReport(False, [str(error)], [], None, [])

    def _create_source(
        self, predictions: Any, options: ReadOptions, proxy_set_id: str | None
    ) -> PredictionSource:
        if proxy_set_id or not self.proxy_set_id:
            return PredictionSource(predictions, options, proxy_set_id, self._enrolments, None)
        other_id = self._other_set_id
        if self._is_default_inherited:
            other_id = other_id or self.state.read_other_set(self.proxy_set_id)
        return PredictionSource(predictions, options, self.proxy_set_id, self._enrolments, other_id)

    def get_latest_manifest(self) -> Manifest | None:
        """Like `get_latest_teacher`, but return only the manifest, with its retractions."""
        return self._teachers.get_latest_manifest()

    def is_version_lost(self, manifest: Manifest) -> bool:
        """Whether a restore or an acknowledged fork has removed the version for good.

        Raises HistoryForkError if the cluster lacks it, and no operator has acknowledged that.
        """
        return self._history.is_version_lost(manifest)

    def get_cached_teacher(
        self, *, proxy_set_id: str | None = None, include_provisional: bool = False
    ) -> Teacher | None:
        """Return the newest complete download, unless it is known to be retracted or lost.

        It needs no connection, unless provisional labels are requested and were not cached.
        """
        options = TeacherOptions(proxy_set_id or self.proxy_set_id, include_provisional)
        teacher = self._teachers.get_cached_teacher(options)
        return self._deliver_teacher(teacher) if teacher else None

    def get_latest_teacher(
        self,
        *,
        proxy_set_id: str | None = None,
        include_provisional: bool = False,
        on_progress: ProgressCallback = ignore_progress,
    ) -> Teacher | None:
        """Return the latest version, never older than one seen, or None before the first.

        Raises HistoryForkError if the cluster has lost the newest version that this site saw.
        """
        options = TeacherOptions(
            proxy_set_id or self.proxy_set_id, include_provisional, on_progress
        )
        teacher = self._teachers.get_latest_teacher(options)
        return self._deliver_teacher(teacher) if teacher else None

    def get_teacher(
        self,
        version: int,
        *,
        proxy_set_id: str | None = None,
        include_provisional: bool = False,
        on_progress: ProgressCallback = ignore_progress,
    ) -> Teacher:
        """Return exactly this version, also an old one. Its `retraction` says if it is unusable.

        Unless a set is named, it has its own.

        Raises ProblemError if it was never published, or is pruned.
        """
        options = TeacherOptions(
            proxy_set_id or self.proxy_set_id, include_provisional, on_progress
        )
        teacher = self._teachers.get_teacher(version, options)
        return self._deliver_teacher(teacher)

    def wait_for_teacher(
        self,
        round_number: int,
        timeout: float | None = None,
        *,
        proxy_set_id: str | None = None,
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
        options = TeacherOptions(
            proxy_set_id or self.proxy_set_id, include_provisional, on_progress
        )
        teacher = self._teachers.wait_for_teacher(round_number, timeout, options, on_poll)
        return self._deliver_teacher(teacher)

    def _deliver_teacher(self, teacher: Teacher) -> Teacher:
        self._history.record_delivery(teacher.manifest)
        return teacher


def create_task_client(client: Client, task: str) -> Client:
    """Return a client of the same site and state directory. Raises InvalidInputError."""
    return Client(
        client.transport.credentials,
        state_directory=client.state.shared_root.parent,
        ca_file=client._ca_file,
        retry_seconds=client.transport.retry_seconds,
        task=task,
    )
