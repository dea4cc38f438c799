"""One round of the sites of one load process, each in a greenlet.

A worker starts it with `python -m gevent.monkey --module load_suite.site_group DESCRIPTOR`, so that
the SDK's blocking calls and threads become greenlets too.
"""

import gc
import logging
import resource
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection

import gevent
from gevent.event import Event
from gevent.lock import Semaphore

from load_suite.bodies import PooledBody, RoundPredictions
from load_suite.links import create_socket_class
from load_suite.load_site import CountingTransport, LoadSite, describe_request
from load_suite.messages import (
    SITE_PREFIX,
    GroupResult,
    GroupTask,
    PhaseLoad,
    RoundTimes,
    SiteTimes,
)
from load_suite.traffic import BUSY_REQUEST_FACTOR, SiteSchedule, schedule_sites
from petrel.client.network.endpoint import Endpoint
from petrel.client.state import StateDirectory
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Receipt
from petrel.simulation.enrolment import derive_site_credentials

LAG_PROBE_SECONDS = 0.02
SATURATION_INTERVAL_SECONDS = 0.2
SATURATION_CPU_FRACTION = 0.85
MAX_WAITING_SITE_COUNT = 500
"""Thousands of polls saturate a process, then time out, and each retry costs a handshake."""


class LoadMeter:
    """Measures this process's CPU time and the lag of its timers, from its creation."""

    def __init__(self) -> None:
        self._interval_cpu_seconds = self._start_cpu_seconds = time.process_time()
        self._interval_start = self._due_at = time.monotonic()
        self._saturated_seconds = self._max_lag_seconds = 0.0
        self._probe = gevent.spawn(self._probe_timers)

    def finish_phase(self) -> PhaseLoad:
        self._probe.kill(block=False)
        self._record_sample(min_interval_seconds=0)
        cpu_seconds = time.process_time() - self._start_cpu_seconds
        figures = cpu_seconds, self._saturated_seconds, self._max_lag_seconds
        return PhaseLoad(*(round(figure, 2) for figure in figures))

    def _probe_timers(self) -> None:
        while True:
            self._record_sample(SATURATION_INTERVAL_SECONDS)
            self._due_at = time.monotonic() + LAG_PROBE_SECONDS
            time.sleep(LAG_PROBE_SECONDS)

    def _record_sample(self, min_interval_seconds: float) -> None:
        """A busy process still runs its timers in time, and one without a core uses no CPU."""
        now, cpu_seconds = time.monotonic(), time.process_time()
        lag_seconds, interval_seconds = now - self._due_at, now - self._interval_start
        self._max_lag_seconds = max(self._max_lag_seconds, lag_seconds)
        if interval_seconds >= min_interval_seconds:
            busy_seconds = max(cpu_seconds - self._interval_cpu_seconds, lag_seconds)
            if busy_seconds > SATURATION_CPU_FRACTION * interval_seconds:
                self._saturated_seconds += interval_seconds
            self._interval_start, self._interval_cpu_seconds = now, cpu_seconds


class StallingBody:
    """Ends its site after half of `body`, and leaves the connection open."""

    def __init__(self, body: PooledBody, site_greenlet: gevent.Greenlet) -> None:
        self.size, self.media_type = body.size, body.media_type
        self._body, self._site_greenlet = body, site_greenlet

    def iterate_range(self, start: int, stop: int) -> Iterator[memoryview]:
        yield from self._body.iterate_range(start, min(stop, self.size // 2))
        if stop > self.size // 2:
            self._site_greenlet.kill(block=False)
            time.sleep(86400)


class SiteGroup:
    """Its creation does the work that precedes the timed round: pools, digests and TLS contexts."""

    def __init__(self, task: GroupTask) -> None:
        self._plan = plan = task.plan
        self._result = GroupResult()
        self._file_sizes: set[int] = set()
        self._error: BaseException | None = None
        self._has_changed = Event()
        self._start_lock = Semaphore()
        self._waiting_slots = Semaphore(MAX_WAITING_SITE_COUNT)
        self._uploading_count = self._downloading_count = 0
        predictions = RoundPredictions(plan.population, plan.round_number)
        state = StateDirectory(task.state_directory)
        self._sites = {}
        for index in task.site_indices:
            credentials = derive_site_credentials(task.admin_credentials, SITE_PREFIX, index)
            transport = CountingTransport(credentials, state, self._result.failure_counts)
            body = predictions.build_body(index, plan.body_format)
            self._sites[index] = LoadSite(plan, transport, body, task.previous_receipts.get(index))
        _count_requests(self._result.request_counts)

    def run_round(self, times: RoundTimes, on_uploaded: Callable[[], None]) -> GroupResult:
        """Run until every site that does not stall holds the teacher file."""
        plan, result = self._plan, self._result
        sizes = plan.population.estimate_body_sizes(plan.body_format)
        schedules = schedule_sites(
            plan.traffic, sizes, plan.round_number, times.start_time, times.deadline
        )
        for index, site in self._sites.items():
            site.transport.tls_context.sslsocket_class = create_socket_class(
                schedules[index].bytes_per_second, plan.traffic.round_trip_ms / 1000
            )
            gevent.spawn(self._report_failure, self._run_site, site, schedules[index])
        active_count = sum(not schedules[index].is_stalled for index in self._sites)
        self._uploading_count = self._downloading_count = active_count
        gc.freeze()
        gc.set_threshold(200_000)  # Each collection pauses every site.
        self._meter = LoadMeter()
        timeout_at = times.start_time + plan.timeout_seconds
        self._wait_until(lambda: not self._uploading_count, timeout_at)
        on_uploaded()
        self._wait_until(lambda: not self._downloading_count, timeout_at)
        self._start_download_phase()
        result.download_load = self._meter.finish_phase()
        result.receipts = {i: s.last_receipt for i, s in self._sites.items() if s.last_receipt}
        if len(self._file_sizes) > 1:
            raise VerificationError(f"teacher downloads differ in size: {self._file_sizes}")
        return result

    def _wait_until(self, is_done: Callable[[], bool], timeout_at: float) -> None:
        while self._error is None and not is_done():
            self._has_changed.clear()
            if not self._has_changed.wait(max(0, timeout_at - time.time())):
                raise PetrelError(
                    f"timed out: of this process's {len(self._sites)} sites, "
                    f"{self._uploading_count} lack a receipt and {self._downloading_count} the "
                    f"teacher; failed requests: {dict(self._result.failure_counts)}"
                )
        if self._error is not None:
            raise self._error

    def _report_failure(self, function: Callable[..., None], *arguments: object) -> None:
        try:
            function(*arguments)
        except Exception as error:
            self._error = self._error or error
            self._has_changed.set()

    def _run_site(self, site: LoadSite, schedule: SiteSchedule) -> None:
        result = self._result
        times = SiteTimes(schedule.expects_receipt, schedule.start_time)
        if schedule.is_stalled:
            site.body = StallingBody(site.body, gevent.getcurrent())
        time.sleep(max(0, schedule.start_time - time.time()))
        with self._start_lock:
            # Thousands of handshakes at once would make this process's own timeouts expire.
            gevent.idle()
        receipt = site.upload_body()
        if schedule.is_stalled:
            return
        if receipt is not None:
            times.receipt_at = time.time()
            result.uploaded_bytes += site.body.size
            if schedule.is_busy:
                gevent.spawn(self._report_failure, _repeat_upload, site, receipt)
        self._uploading_count -= 1
        self._has_changed.set()

        with self._waiting_slots:
            served = site.wait_for_manifest()
            times.manifest_at = time.time()
            self._start_download_phase()
            result.manifest_documents.add(served.document)
            self._file_sizes.add(site.download_teacher(served, self._compare_chunk))
        times.downloaded_at = time.time()
        result.site_times.append(times)
        self._downloading_count -= 1
        self._has_changed.set()
        for _ in range((BUSY_REQUEST_FACTOR - 1) * schedule.is_busy):
            self._file_sizes.add(
                site.download_teacher(site.wait_for_manifest(), self._compare_chunk)
            )

    def _start_download_phase(self) -> None:
        if self._result.upload_load is None:
            self._result.upload_load, self._meter = self._meter.finish_phase(), LoadMeter()

    def _compare_chunk(self, offset: int, chunk: bytes, total_size: int) -> None:
        """Compare with the bytes that other sites received; the first to receive one stores it."""
        content = self._result.teacher_content
        known_size = min(len(chunk), len(content) - offset)
        if not content.startswith(memoryview(chunk)[:known_size], offset):
            raise VerificationError(f"two sites' teacher downloads differ after byte {offset}")
        content += memoryview(chunk)[known_size:]


def _repeat_upload(site: LoadSite, receipt: Receipt) -> None:
    for _ in range(BUSY_REQUEST_FACTOR - 1):
        repeated_receipt = site.upload_body()
        if repeated_receipt is None or repeated_receipt.signature != receipt.signature:
            raise VerificationError(f"a retry of {receipt} returned {repeated_receipt}")


def _count_requests(request_counts: Counter[str]) -> None:
    """Count every request of this process, probes included."""
    open_response = Endpoint.open_response

    def open_counted_response(endpoint: Endpoint, method: str, path: str, **options):
        request_counts[describe_request(method, path)] += 1
        return open_response(endpoint, method, path, **options)

    Endpoint.open_response = open_counted_response


def main() -> None:
    logging.getLogger("petrel.client").setLevel(logging.ERROR)
    logging.getLogger("urllib3").setLevel(logging.ERROR)
    gevent.config.resolver = "block"  # The default costs a thread switch per connection.
    gevent.config.track_greenlet_tree = False
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    connection = Connection(int(sys.argv[1]))
    task: GroupTask = connection.recv()
    try:
        group = SiteGroup(task)
        connection.send(None)
        connection.send(group.run_round(connection.recv(), lambda: connection.send(None)))
    except PetrelError as error:  # A subclass may not be picklable.
        connection.send(PetrelError(f"round {task.plan.round_number}: {error}"))


if __name__ == "__main__":
    main()
