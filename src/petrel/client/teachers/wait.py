"""Waiting for the manifest of a round's teacher.

Two nodes are polled at once, so one that goes silent delays nothing and needs no heartbeat. The
preferred one sends the patch in its answer, which saves a round trip.
"""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

from petrel.client.errors import (
    ProblemError,
    RoundAbandonedError,
    TeacherTimeoutError,
    TransportError,
)
from petrel.client.network.background import run_in_background
from petrel.client.network.download import StartedDownload, build_move_headers
from petrel.client.network.endpoint import Endpoint
from petrel.client.network.outages import FIRST_REPORT_SECONDS, OutageBackoff, OutageReporter
from petrel.client.network.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import (
    LOST_VERSIONS_HEADER,
    MANIFEST_LENGTH_HEADER,
    ROUND_STATE_HEADER,
    ROUND_WAIT_HEADER,
    Manifest,
)

POLL_COUNT = 2
POLL_SECONDS = 20
"""Below the 30 s or 60 s after which proxies commonly drop an idle connection."""
MIN_POLL_SECONDS = 1.0
"""A poll that lasted longer was probably dropped as idle, and restarts without backoff."""
PREFERRED_NODE_GRACE_SECONDS = 0.25
"""Without it, the node that answers first would serve twice its share of the downloads."""
HEDGE_SECONDS = 0.5
"""The first request costs a linearizable read, so a second node gets it only after this."""
MIN_ANSWER_SECONDS = 5.0
"""A shorter timeout still lets the cluster answer once."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServedManifest:
    manifest: Manifest
    document: bytes
    patch: StartedDownload | None = None
    is_uncertain: bool = False
    """Whether a lost history may have had a later version."""

    def close(self) -> None:
        if self.patch is not None:
            self.patch.cleanup.close()


class ManifestWaiter:
    """One wait for a manifest of `min_round` or a later round.

    `is_usable` sees every answer, None for "no version yet". It may raise to end the wait.
    `prepare_base` sees each usable manifest of an earlier round, and returns whether the site has
    its codes. `on_connect` follows the first answer, and the first after every poll has failed,
    as each does in a rollback of the cluster. It may raise too.
    """

    def __init__(
        self,
        transport: Transport,
        min_round: int,
        is_usable: Callable[[ServedManifest | None], bool],
        prepare_base: Callable[[Manifest], bool],
        on_connect: Callable[[], None],
    ) -> None:
        self._on_connect = on_connect
        self._is_connected = False
        self._prepare_base = prepare_base
        self._base_version: int | None = None
        self._patch_poll: Future[ServedManifest | None] | None = None
        self._is_usable = is_usable
        self._transport = transport
        self._verifier = transport.verifier
        self._min_round = min_round
        self._polls: dict[Endpoint, Future[ServedManifest | None]] = {}
        self._after_version: int | None = None
        """None until a node has reported its latest version."""
        self._started_at: dict[Endpoint, float] = {}
        self._failure_counts: Counter[Endpoint] = Counter()
        self._errors: dict[Endpoint, ProblemError | TransportError] = {}
        self._reporter, self._backoff = OutageReporter(), OutageBackoff()
        self._abandonment: str | None = None
        self._wait_reason: str | None = None
        self._logged_reason: str | None = None

    def wait_for_manifest(self, timeout_seconds: float) -> ServedManifest:
        """Return the manifest, and make the transport prefer a node that reported it.

        The caller must close the result.
        """
        self._transport.prefer_nearest_endpoints()
        try:
            return self._run_polls(timeout_seconds)
        finally:
            for poll in self._polls.values():
                poll.add_done_callback(_close_answer)

    def _run_polls(self, timeout_seconds: float) -> ServedManifest:
        deadline = time.monotonic() + timeout_seconds
        first_answer_deadline = max(deadline, time.monotonic() + MIN_ANSWER_SECONDS)
        report_at = time.monotonic() + FIRST_REPORT_SECONDS
        while True:
            limit = first_answer_deadline if self._after_version is None else deadline
            if time.monotonic() >= limit:
                reasons = filter(None, [self._wait_reason, *self._errors.values()])
                causes = "".join(f"; {reason}" for reason in reasons)
                raise TeacherTimeoutError(
                    f"no teacher of round {self._min_round} arrived within "
                    f"{timeout_seconds:g} s{causes}"
                )
            self._drop_retired_endpoints()
            next_start_at = self._start_polls(deadline)
            wait_seconds = max(0, min(limit, next_start_at) - time.monotonic())
            if not self._polls:
                time.sleep(wait_seconds)
                continue
            wait(self._polls.values(), min(wait_seconds, FIRST_REPORT_SECONDS), FIRST_COMPLETED)
            if (served := self._collect_polls()) is not None:
                return served
            if self._abandonment:
                raise RoundAbandonedError(self._abandonment)
            if time.monotonic() >= report_at and self._wait_reason != self._logged_reason:
                self._logged_reason = self._wait_reason
                logger.warning("Waiting for the teacher: %s", self._wait_reason)

    def _drop_retired_endpoints(self) -> None:
        for endpoint in {*self._polls, *self._errors} - set(self._transport.endpoints):
            self._errors.pop(endpoint, None)
            if poll := self._polls.pop(endpoint, None):
                poll.add_done_callback(_close_answer)

    def _start_polls(self, deadline: float) -> float:
        """Start the missing polls; return when the backoff of another endpoint ends."""
        if time.monotonic() < self._backoff.retry_at < deadline:
            return self._backoff.retry_at
        while len(self._polls) < POLL_COUNT:
            candidates = self._transport.endpoints
            if polled := next(iter(self._polls), None):
                hedge_at = self._started_at[polled] + HEDGE_SECONDS
                if self._after_version is None and time.monotonic() < hedge_at:
                    return hedge_at
                candidates = self._transport.list_hedged_endpoints(polled)
            endpoint = next((e for e in candidates if e.retry_at <= time.monotonic()), None)
            if endpoint is None:
                return min((each.retry_at for each in candidates), default=math.inf)
            max_seconds = POLL_SECONDS if self._is_connected else 0
            poll_seconds = math.ceil(max(0, min(max_seconds, deadline - time.monotonic())))
            include_patch = (
                endpoint is self._transport.endpoints[0]
                and self._base_version is not None
                and self._base_version == self._after_version
                and self._patch_poll not in self._polls.values()
            )
            self._started_at[endpoint] = time.monotonic()
            self._polls[endpoint] = poll = run_in_background(
                partial(self._poll_node, endpoint, self._after_version, poll_seconds, include_patch)
            )
            if include_patch:
                self._patch_poll = poll
        return math.inf

    def _collect_polls(self) -> ServedManifest | None:
        for endpoint in filter(self._polls.__contains__, self._transport.endpoints):
            if not self._polls[endpoint].done():
                continue
            with ExitStack() as cleanup:
                poll = self._polls.pop(endpoint)
                cleanup.callback(_close_answer, poll)
                if (served := self._accept_answer(endpoint, poll)) is None:
                    continue
                if served.manifest.round >= self._min_round:
                    cleanup.pop_all()
                    return self._select_download(endpoint, served)
            manifest = served.manifest
            if self._base_version != manifest.version and self._prepare_base(manifest):
                self._base_version = manifest.version
        return None

    def _accept_answer(
        self, endpoint: Endpoint, poll: Future[ServedManifest | None]
    ) -> ServedManifest | None:
        """Return the answer of a finished poll if it is a usable manifest."""
        try:
            served = poll.result()
            manifest = served.manifest if served else None
            is_usable = self._is_usable(served)
            if not self._is_connected:
                self._on_connect()
                self._is_connected = True
        except (ProblemError, TransportError) as error:
            self._record_failure(endpoint, error)
            return None
        self._errors.pop(endpoint, None)
        self._transport.follow_endpoint_list(endpoint)
        self._reporter, self._backoff = OutageReporter(), OutageBackoff()
        endpoint.failure_count = self._failure_counts[endpoint] = 0
        self._after_version = max(self._after_version or 0, manifest.version if manifest else 0)
        return served if is_usable else None

    def _select_download(self, endpoint: Endpoint, served: ServedManifest) -> ServedManifest:
        """Download from the preferred node if it answers soon after `endpoint`."""
        polled = (e for e in self._transport.endpoints if e is endpoint or e in self._polls)
        preferred = next(polled, endpoint)
        if served.patch is None and (poll := self._polls.get(preferred)) is not None:
            wait([poll], PREFERRED_NODE_GRACE_SECONDS)
            if poll.done() and poll.exception() is None:
                endpoint, answer = preferred, poll.result()
                if answer is not None and answer.document == served.document:
                    served = answer
                    del self._polls[preferred]
        self._transport.record_success(endpoint)
        return served

    def _record_failure(self, endpoint: Endpoint, error: ProblemError | TransportError) -> None:
        if isinstance(error, ProblemError) and not error.is_retryable:
            raise error
        self._errors[endpoint] = error
        if len(self._errors) >= min(POLL_COUNT, len(self._transport.endpoints)):
            self._is_connected = False
        if len(self._errors) == len(self._transport.endpoints):
            if all(isinstance(e, TransportError) and e.is_permanent for e in self._errors.values()):
                raise error
            self._reporter.report_failure(error)
        self._failure_counts[endpoint] += 1
        if time.monotonic() - self._started_at[endpoint] > MIN_POLL_SECONDS:
            endpoint.failure_count = 0
        self._transport.record_failure(endpoint, error)
        self._backoff.record_failure(error.status, self._started_at[endpoint])

    def _poll_node(
        self, endpoint: Endpoint, after_version: int | None, poll_seconds: int, include_patch: bool
    ) -> ServedManifest | None:
        """Runs in a background thread."""
        timeout_seconds = self._transport.stall_seconds * 2 ** min(
            1 + self._failure_counts[endpoint], 3
        )
        query, read_timeout_seconds = f"?round={max(1, self._min_round)}", timeout_seconds
        if after_version is not None:
            query += f"&after={after_version}&wait={poll_seconds}"
            query += "&include_patch=true" if include_patch else ""
            read_timeout_seconds += poll_seconds
        try:
            return self._request_manifest(endpoint, query, timeout_seconds, read_timeout_seconds)
        except ProblemError as error:
            if error.code is not ErrorCode.NO_TEACHER:
                raise
            self._record_round_state(error.headers)
            return None

    def _record_round_state(self, headers: Mapping[str, str]) -> None:
        self._wait_reason = headers.get(ROUND_WAIT_HEADER, self._wait_reason)
        if headers.get(ROUND_STATE_HEADER) == "abandoned":
            cause = f": {headers[ROUND_WAIT_HEADER]}" if ROUND_WAIT_HEADER in headers else ""
            self._abandonment = f"round {self._min_round} was abandoned{cause}"

    def _request_manifest(
        self,
        endpoint: Endpoint,
        query: str,
        connect_timeout_seconds: float,
        read_timeout_seconds: float,
    ) -> ServedManifest:
        with ExitStack() as cleanup:
            response = cleanup.enter_context(
                endpoint.open_response(
                    "GET",
                    f"/v1/teachers/latest{query}",
                    headers=build_move_headers(self._transport, endpoint),
                    connect_timeout_seconds=connect_timeout_seconds,
                    read_timeout_seconds=read_timeout_seconds,
                )
            )
            self._record_round_state(response.headers)
            length = response.headers.get(MANIFEST_LENGTH_HEADER, "")
            document = response.read(int(length) if length.isdecimal() else None)
            manifest = self._verifier.verify_document(document, Manifest)
            if not length.isdecimal():
                is_uncertain = LOST_VERSIONS_HEADER in response.headers
                return ServedManifest(manifest, document, is_uncertain=is_uncertain)
            if (socket := getattr(response.connection, "sock", None)) is not None:
                socket.settimeout(self._transport.stall_seconds)
            patch = StartedDownload(endpoint, response, cleanup.pop_all())
            return ServedManifest(manifest, document, patch)


def _close_answer(poll: Future[ServedManifest | None]) -> None:
    if poll.exception() is None and (served := poll.result()) is not None:
        served.close()
