"""Retries and failover over the nodes of a cluster."""

import math
import os
import random
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import urlencode

import msgspec
from msgspec.structs import replace

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.background import run_in_background
from petrel.client.network.distances import DistanceCache
from petrel.client.network.endpoint import (
    Body,
    Endpoint,
    Response,
    create_tls_context,
)
from petrel.client.network.endpoint_list import EndpointStore
from petrel.client.network.outages import OutageBackoff, OutageReporter
from petrel.client.network.readiness import find_ready_endpoint
from petrel.client.paths import parse_path
from petrel.client.state import StateDirectory
from petrel.client.verifier import DocumentVerifier
from petrel.protocol.credentials import Credentials, hash_token
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signing_keys import SeenKey, SigningKey
from petrel.protocol.tasks import DEFAULT_TASK, check_task_name

T = TypeVar("T")

CA_FILE_VARIABLE = "PETREL_CA_FILE"
MIN_STALL_SECONDS = 2.0
MAX_STALL_SECONDS = 30.0
STALL_GROWTH_FACTOR = 1.5
UPLOAD_PROBE_FACTOR = 3
"""Lengthens the probe timeout during an upload, where a burst makes every node slow to answer."""
RESPONSE_TIMEOUT_SECONDS = 120.0
"""The longest silence on a request to a node that answers its liveness probes."""
QUEUED_RESPONSE_TIMEOUT_SECONDS = 600.0
"""The same for a request whose probes check its progress. It may wait behind a whole burst."""
PROBE_BACKOFF_FRACTION = 1 / 8
"""Of a request's age. The probes of a long queue would otherwise take much of its node's time."""
RETIRED_PROBE_INTERVAL_SECONDS = 60
MAX_BACKOFF_SECONDS = 5.0
FAILBACK_SECONDS = 60
"""From the last failure until a client returns to its own node, which rebalances the load."""
REGION_FAILURE_COUNT = 2
"""After this many nearest nodes have failed one call, their region may have lost the quorum."""
SILENT_FAILURE_COUNT = 2
"""After this many failures that each took `stall_seconds`, a call probes for a ready node."""
SILENT_PROBE_COUNT = 2
"""A connection is presumed dead once its node has answered this many probes, but not its request.

A VPN reconnect or a NAT flush silences open connections while new ones work.
"""


def order_endpoints(credentials: Credentials) -> list[str]:
    """Return this token's order of preference.

    The order is stable, so a site keeps its node, and differs between tokens, so the sites of a
    failed node spread over all others.
    """
    urls = list(credentials.endpoints)
    random.Random(hash_token(credentials.token)).shuffle(urls)
    if credentials.preferred_endpoint_index is not None:
        preferred_url = credentials.endpoints[credentials.preferred_endpoint_index % len(urls)]
        urls.sort(key=lambda url: url != preferred_url)
    return urls


class Transport:
    """Sends requests to the first node that can answer. Every request must be idempotent.

    A call tries or probes every endpoint at least once, and keeps retrying for `retry_seconds`. It
    raises ProblemError for a problem document and TransportError if no node answered.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        retry_seconds: float = 10,
        ca_file: Path | None = None,
        state: StateDirectory | None = None,
        task: str = DEFAULT_TASK,
    ) -> None:
        self.task = check_task_name(task)
        if ca_file is None and os.environ.get(CA_FILE_VARIABLE):
            ca_file = parse_path(os.environ[CA_FILE_VARIABLE], CA_FILE_VARIABLE)
        self.credentials = credentials
        self.retry_seconds = retry_seconds
        self.tls_context = create_tls_context(credentials.ca_certificate, ca_file)
        self.endpoint_store = EndpointStore(credentials, state or StateDirectory(task=task))
        self.endpoints: list[Endpoint] = []
        self._distances = DistanceCache(
            state or StateDirectory(task=task), self.endpoint_store.distances_path
        )
        self._is_following = False
        self._failback_at = math.inf
        self._next_retired_probe_at = 0.0
        self.stale_retired_urls: list[str] = []
        """Retired endpoints whose own, older list named them as current at the last probe."""
        self._update_endpoints()
        self.verifier = DocumentVerifier(
            credentials, self._fetch_signing_keys, state, self._present_signing_key, task
        )
        self.stall_seconds = MIN_STALL_SECONDS
        """The silence after which a node is suspected. It grows while the network is slow."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        for endpoint in self.endpoints:
            endpoint.close_connections()

    @contextmanager
    def override_retry_seconds(self, retry_seconds: float) -> Iterator[None]:
        previous_seconds, self.retry_seconds = self.retry_seconds, retry_seconds
        try:
            yield
        finally:
            self.retry_seconds = previous_seconds

    def send_request(
        self,
        method: str,
        path: str,
        *,
        query: Mapping[str, Any] | None = None,
        headers: Mapping[str, str] | None = None,
        json: Any = None,
        retry_seconds: float | None = None,
    ) -> Response:
        """Return the 2xx response. `json` is the body: anything that msgspec encodes."""
        if query:
            path = f"{path}?{urlencode(query)}"
        body = None
        if json is not None:
            body = msgspec.json.encode(json)
            headers = {"Content-Type": "application/json", **(headers or {})}
        return self.call_with_retries(
            lambda endpoint: self.send_once(endpoint, method, path, headers=headers, body=body),
            retry_seconds=retry_seconds,
        )

    def send_once(
        self,
        endpoint: Endpoint,
        method: str,
        path: str,
        *,
        headers: Mapping[str, str] | None = None,
        body: Body = None,
        probe_factor: float = 1,
        may_duplicate: bool = False,
        check_progress: Callable[[float], object] | None = None,
    ) -> Response:
        """Send one request. While it is pending, probes tell a busy node from a silent one.

        If only the connection seems silent, a GET or a request that `may_duplicate` is sent once
        more on a new one, and the first answer counts. `check_progress` replaces the probe: it
        takes a timeout, and raises TransportError to give the request up.
        """
        timeout_seconds = (
            QUEUED_RESPONSE_TIMEOUT_SECONDS if check_progress else RESPONSE_TIMEOUT_SECONDS
        )
        started_at = time.monotonic()

        def get_probe_interval() -> float:
            backoff_seconds = PROBE_BACKOFF_FRACTION * (time.monotonic() - started_at)
            return max(self.stall_seconds, min(backoff_seconds, MAX_STALL_SECONDS))

        send = partial(
            endpoint.fetch_response,
            method,
            path,
            headers=headers,
            body=body,
            connect_timeout_seconds=timeout_seconds,
            read_timeout_seconds=timeout_seconds,
        )
        send_probe = check_progress or endpoint.probe_liveness
        pending: list[Future[Any]] = [run_in_background(send)]
        probe_count = 0
        while not (finished := wait(pending, get_probe_interval(), FIRST_COMPLETED).done):
            if probe_count == SILENT_PROBE_COUNT and (may_duplicate or method == "GET"):
                endpoint.close_connections()
                pending.append(run_in_background(send))
            probe = run_in_background(partial(send_probe, probe_factor * self.stall_seconds))
            probe_count += 1
            if wait([*pending, probe], return_when=FIRST_COMPLETED).done == {probe}:
                error = probe.exception()
                if isinstance(error, TransportError) and not error.is_permanent:
                    raise error
        response: Response = finished.pop().result()
        return response

    def call_with_retries(
        self,
        operation: Callable[[Endpoint], T],
        *,
        retry_seconds: float | None = None,
        get_progress: Callable[[], int] = lambda: 0,
    ) -> T:
        """Call `operation` with one endpoint after another until it returns or fails for good.

        The retry period restarts whenever `get_progress` returns a new maximum.
        """
        retry_seconds = self.retry_seconds if retry_seconds is None else retry_seconds
        deadline = time.monotonic() + retry_seconds
        progress = get_progress()
        errors: dict[Endpoint, ProblemError | TransportError] = {}
        reporter, backoff = OutageReporter(), OutageBackoff()
        initial_stall_seconds, silent_count = self.stall_seconds, 0
        while True:
            self.prefer_nearest_endpoints()
            now = time.monotonic()
            errors = {each: errors[each] for each in errors if each in self.endpoints}
            candidates = [
                endpoint
                for endpoint in self.endpoints
                if endpoint not in errors
                or (max(now, endpoint.retry_at) < deadline and not _is_permanent(errors[endpoint]))
            ]
            if not candidates:
                self.stall_seconds = initial_stall_seconds  # No longer timeout has helped.
                raise _summarize_errors(list(errors.values()), self.stale_retired_urls)
            endpoint = min(candidates, key=lambda candidate: max(now, candidate.retry_at))
            if len(errors) == len(self.endpoints):
                reporter.report_failure(
                    _summarize_errors(list(errors.values()), self.stale_retired_urls)
                )
            time.sleep(max(0, min(max(endpoint.retry_at, backoff.retry_at), deadline) - now))
            started_at = time.monotonic()
            try:
                result = operation(endpoint)
            except (ProblemError, TransportError) as error:
                if isinstance(error, ProblemError) and not error.is_retryable:
                    self.record_success(endpoint)
                    raise
                errors[endpoint] = error
                is_silent = time.monotonic() - started_at >= self.stall_seconds
                if get_progress() > progress:
                    progress, deadline = get_progress(), time.monotonic() + retry_seconds
                    endpoint.failure_count, reporter, backoff = 0, OutageReporter(), OutageBackoff()
                    initial_stall_seconds = self.stall_seconds
                elif is_silent:
                    self._extend_stall_timeout(initial_stall_seconds, deadline)
                self.record_failure(endpoint, error)
                backoff.record_failure(error.status, started_at)
                if sum(each.rank == 0 for each in errors) >= REGION_FAILURE_COUNT:
                    self._sort_endpoints(lambda other: (other.rank != 1, other.rank))
                silent_count += is_silent
                if is_silent and time.monotonic() + 2 * self.stall_seconds >= deadline:
                    errors |= self._probe_endpoints([e for e in self.endpoints if e not in errors])
                elif is_silent and silent_count >= SILENT_FAILURE_COUNT:
                    now = time.monotonic()
                    self._probe_endpoints([e for e in self.endpoints if e.retry_at <= now])
            else:
                self.record_success(endpoint)
                self.stall_seconds = max(0.9 * self.stall_seconds, MIN_STALL_SECONDS)
                return result

    def _extend_stall_timeout(self, initial_seconds: float, deadline: float) -> None:
        """It grows by one step in any call, and further only within the time until `deadline`."""
        max_seconds = max(STALL_GROWTH_FACTOR * initial_seconds, deadline - time.monotonic())
        grown_seconds = STALL_GROWTH_FACTOR * self.stall_seconds
        self.stall_seconds = min(grown_seconds, max_seconds, MAX_STALL_SECONDS)

    def _probe_endpoints(self, endpoints: list[Endpoint]) -> dict[Endpoint, TransportError]:
        """Prefer the first that is ready, and demote those before it. Return their failures."""
        timeout_seconds = 2 * self.stall_seconds  # An attempt has this time too, with its probe.
        ready, errors = find_ready_endpoint(endpoints, timeout_seconds)
        passed = endpoints[: endpoints.index(ready)] if ready else errors
        self._sort_endpoints(lambda other: (other is not ready, other in passed))
        if ready:
            ready.retry_at = 0
        return errors

    def prefer_nearest_endpoints(self) -> None:
        """Reorder the endpoints if their distances have changed, or a failover is due to end."""
        ranks = self._distances.update_ranks(self.endpoints)
        for endpoint in self.endpoints:
            endpoint.rank = ranks[endpoint.host] if ranks else endpoint.rank
        if ranks or time.monotonic() > self._failback_at:
            slow_until = (each.slow_until for each in self.endpoints if each.is_slow)
            self._failback_at = min(slow_until, default=math.inf)
            self._update_endpoints()

    def find_substitute(self, endpoint: Endpoint) -> Endpoint | None:
        """If `endpoint` is slow, return one that is as near, and neither slow nor failing."""
        candidates = (e for e in self.endpoints if e.rank <= endpoint.rank and not e.failure_count)
        return next((e for e in candidates if not e.is_slow), None) if endpoint.is_slow else None

    def prefer_distant_endpoint(self) -> None:
        """Use another region until `end_failover`, if it has a node that is not slow or failing."""
        self._sort_endpoints(lambda e: e.rank != 1 or e.is_slow or e.failure_count > 0)

    def end_failover(self) -> None:
        """Have the next call return to the nearest nodes."""
        self._failback_at = -math.inf

    def list_hedged_endpoints(self, polled: Endpoint) -> list[Endpoint]:
        """Return the other endpoints, first those that would survive the region of `polled`.

        The endpoint list has the regions if the operator has named them. Otherwise the ranks tell.
        """
        region_urls = self.endpoint_store.list_region_endpoints(polled.url)

        def rank_endpoint(each: Endpoint) -> int:
            if each.url in region_urls or (each.rank == 2 and each is not self.endpoints[0]):
                return 2
            return 0 if (polled.rank, each.rank) == (0, 1) else 1

        return sorted((each for each in self.endpoints if each is not polled), key=rank_endpoint)

    def record_success(self, endpoint: Endpoint) -> None:
        """Prefer `endpoint`, which has an open connection, or its substitute, from now on."""
        endpoint.failure_count, endpoint.retry_at = 0, 0.0
        if endpoint.rank > self.endpoints[0].rank:
            self._failback_at = time.monotonic() + FAILBACK_SECONDS
        self._sort_endpoints(lambda other: other is not endpoint)
        if substitute := self.find_substitute(endpoint):
            self._failback_at = min(self._failback_at, endpoint.slow_until)
            self._sort_endpoints(lambda other: other is not substitute)
        self.follow_endpoint_list(endpoint)

    def record_failure(self, endpoint: Endpoint, error: ProblemError | TransportError) -> None:
        """Demote `endpoint`, and delay its next use."""
        delay = min(0.1 * 2 ** min(endpoint.failure_count, 10), MAX_BACKOFF_SECONDS)
        delayed_endpoints = [endpoint]
        if isinstance(error, ProblemError):
            delay = max(delay, error.retry_after_seconds)
            if error.code is ErrorCode.RATE_LIMITED:
                delayed_endpoints = self.endpoints
        else:
            endpoint.close_connections()
            self._distances.report_failure()
            self.prefer_nearest_endpoints()
        for delayed_endpoint in delayed_endpoints:
            delayed_endpoint.retry_at = time.monotonic() + delay * random.uniform(1, 1.25)
        endpoint.failure_count += 1
        if self.endpoint_store.reload_list():
            self._update_endpoints()
        self.demote_endpoint(endpoint)
        if isinstance(error, ProblemError):
            self.follow_endpoint_list(endpoint)
            if error.code is ErrorCode.STALE_NODE:
                self._present_evidence(endpoint)
        elif all(each.failure_count for each in self.endpoints):
            self._probe_retired_endpoints()

    def _probe_retired_endpoints(self) -> None:
        """A recovery can reinstate removed nodes. They get no token until a list has them."""
        known = self.endpoint_store.endpoint_list
        if known is None or time.monotonic() < self._next_retired_probe_at:
            return
        stale_urls = []
        for url in known.retired_endpoints:
            endpoint = Endpoint(url, "none", self.tls_context)
            endpoint.list_version = known.version + 1
            own_list = self.follow_endpoint_list(endpoint)
            if own_list and own_list.version < known.version and url in own_list.endpoints:
                stale_urls.append(url)
            endpoint.close_connections()
        self.stale_retired_urls = stale_urls
        self._next_retired_probe_at = time.monotonic() + RETIRED_PROBE_INTERVAL_SECONDS

    def begin_rollback_review(self, retired_urls: list[str]) -> None:
        """Let this token use stale nodes and `retired_urls`, and present its evidence to those."""
        self.endpoint_store.begin_rollback_review(retired_urls)
        self._update_endpoints()
        for endpoint in self.endpoints:
            if endpoint.url in retired_urls:
                self._present_evidence(endpoint)

    def list_issuable_endpoints(self) -> list[str]:
        """Return those for new credentials: a rollback review's only if one answered last."""
        urls, known = self.endpoint_store.list_endpoints(), self.endpoint_store.endpoint_list
        if known is None or self.endpoints[0].url in known.retired_endpoints:
            return urls
        return [url for url in urls if url not in known.retired_endpoints]

    def demote_endpoint(self, endpoint: Endpoint) -> None:
        self._sort_endpoints(lambda other: other is endpoint)
        if self.endpoints[0].host != endpoint.host:
            self._failback_at = time.monotonic() + FAILBACK_SECONDS

    def follow_endpoint_list(self, endpoint: Endpoint) -> EndpointList | None:
        """Fetch the list if `endpoint` announced a newer one. Its next answer repeats a failure."""
        endpoint_list = None
        if endpoint.list_version > self.endpoint_store.version and not self._is_following:
            self._is_following = True
            with suppress(PetrelError):
                response = self.send_once(endpoint, "GET", "/v1/endpoints")
                self.verifier.add_successors(response.decode(EndpointList).signing_keys)
                endpoint_list = self.verifier.verify_document(response.body, EndpointList, 0)
                self.endpoint_store.record_list(endpoint_list)
                self._update_endpoints()
            self._is_following, endpoint.list_version = False, 0
        if endpoint.has_announced_regions and self.endpoint_store.regions is None:
            self._fetch_regions(endpoint)
        return endpoint_list

    def _fetch_regions(self, endpoint: Endpoint) -> None:
        """Do not record the list, which would add the nodes' own URLs to those of relays."""
        endpoint.has_announced_regions = False
        with suppress(PetrelError):
            response = self.send_once(endpoint, "GET", "/v1/endpoints")
            self.endpoint_store.regions = response.decode(EndpointList).regions or {}

    def _present_evidence(self, endpoint: Endpoint) -> None:
        """A stale node that lacks either document stops serving others, and alerts its operator."""
        post = partial(
            self.send_once, endpoint, "POST", headers={"Content-Type": "application/json"}
        )
        with suppress(PetrelError):
            if document := self.endpoint_store.read_newest_document():
                post("/v1/teachers/seen", body=document)
        with suppress(PetrelError):
            if endpoint_list := self.endpoint_store.endpoint_list:
                post("/v1/endpoints/seen", body=msgspec.json.encode(endpoint_list))

    def _update_endpoints(self) -> None:
        """Drop the retired endpoints, which must not get the token any more."""
        credentials = replace(self.credentials, endpoints=self.endpoint_store.list_endpoints())
        if any(endpoint.rank for endpoint in self.endpoints):
            # The indices spread all sites over all nodes, but not a region's over its nodes.
            credentials = replace(credentials, preferred_endpoint_index=None)
        previous = {endpoint.url: endpoint for endpoint in self.endpoints}
        current = []
        for url in order_endpoints(credentials):
            known = previous.pop(url.rstrip("/"), None)
            current.append(known or Endpoint(url, credentials.token, self.tls_context, self.task))
        current.sort(key=lambda each: (each.rank, each.is_slow))
        # A current node that answers again takes precedence over those of a rollback review.
        if endpoint_list := self.endpoint_store.endpoint_list:
            current.sort(key=lambda each: each.url in endpoint_list.retired_endpoints)
        for endpoint in previous.values():
            endpoint.close_connections()
        self.endpoints = current
        for endpoint in self.endpoints:
            endpoint.known_list_version = self.endpoint_store.get_required_version()

    def _sort_endpoints(self, get_key: Callable[[Endpoint], Any]) -> None:
        self.endpoints = sorted(self.endpoints, key=get_key)

    def _present_signing_key(self, key: SigningKey) -> None:
        seen = SeenKey(key, self.credentials.ca_certificate)
        with suppress(PetrelError):
            self.send_request("POST", "/v1/signing-keys/seen", json=seen, retry_seconds=0)

    def _fetch_signing_keys(self, retry_seconds: float | None) -> list[SigningKey]:
        response = self.send_request("GET", "/v1/signing-keys", retry_seconds=retry_seconds)
        return response.decode(list[SigningKey])


def _is_permanent(error: ProblemError | TransportError) -> bool:
    return isinstance(error, TransportError) and error.is_permanent


def _summarize_errors(
    errors: list[ProblemError | TransportError], stale_retired_urls: list[str]
) -> ProblemError | TransportError:
    """Prefer a node's own explanation to the connection errors of the others."""
    for error in errors:
        if isinstance(error, ProblemError):
            return error
    message = "no endpoint answered: " + "; ".join(map(str, errors))
    if stale_retired_urls:
        message += (
            f". The removed nodes at {', '.join(stale_retired_urls)} run on data from before "
            "their removal. If the cluster was rolled back, its operator must run "
            "`petrel teacher acknowledge-fork --dry-run`"
        )
    return TransportError(message, is_permanent=all(map(_is_permanent, errors)))
