"""Sites that run the SDK itself, one thread each.

A real site has a machine of its own. So that hundreds can share one, each pauses after the last
byte of its teacher until all have theirs, and they then verify and store it one at a time.
"""

import math
import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from load_suite.site_group import GroupResult, RoundPlan, SiteTimes
from load_suite.traffic import BUSY_REPEAT_COUNT, SiteSchedule
from petrel import Client
from petrel.client.errors import NotSavedError
from petrel.client.predictions import Predictions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import PetrelError

PACED_BLOCK_BYTES = 2**16


class StallError(Exception):
    """Ends the upload of a site that stalls."""


class Link:
    """One direction of a site's link, which its connections share."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._free_at = 0.0

    def wait_for_transfer(self, byte_count: int) -> None:
        if self._bytes_per_second < math.inf:
            now = time.monotonic()
            self._free_at = max(self._free_at, now - 0.01) + byte_count / self._bytes_per_second
            time.sleep(max(0, self._free_at - now))


def create_socket_class(schedule: SiteSchedule, round_trip_seconds: float) -> type[ssl.SSLSocket]:
    """Pace a site's sockets. The round trip delays handshakes and answers, but not TCP's window."""
    uplink, downlink = Link(schedule.bytes_per_second), Link(schedule.downlink_bytes_per_second)

    class PacedSocket(ssl.SSLSocket):
        is_awaiting_answer = False

        def do_handshake(self, block=False):
            time.sleep(2 * round_trip_seconds)
            super().do_handshake(block)

        def sendall(self, data, flags=0):
            view = memoryview(data).cast("B")
            for offset in range(0, len(view), PACED_BLOCK_BYTES):
                block = view[offset : offset + PACED_BLOCK_BYTES]
                uplink.wait_for_transfer(len(block))
                super().sendall(block, flags)
            self.is_awaiting_answer = True

        def recv_into(self, buffer, nbytes=None, flags=0):
            byte_count = super().recv_into(buffer, nbytes, flags)
            if self.is_awaiting_answer:
                self.is_awaiting_answer = False
                time.sleep(round_trip_seconds)
            downlink.wait_for_transfer(byte_count)
            return byte_count

    return PacedSocket


def run_sdk_group(
    plan: RoundPlan, schedules: list[SiteSchedule], credentials: list[Credentials]
) -> GroupResult:
    """Run until every site that does not stall holds the verified teacher. Raises PetrelError."""
    group = SdkGroup(plan, schedules)
    with ThreadPoolExecutor(len(schedules)) as executor:
        futures = [
            executor.submit(group.run_site, *site)
            for site in zip(schedules, credentials, strict=True)
        ]
    errors = [error for future in futures if (error := future.exception())]
    if errors:
        cause = min(errors, key=lambda error: isinstance(error, threading.BrokenBarrierError))
        raise PetrelError(f"round {plan.round_number}: a site failed: {cause!r}")
    return group.result


class SdkGroup:
    def __init__(self, plan: RoundPlan, schedules: list[SiteSchedule]) -> None:
        self.result = GroupResult()
        self._plan = plan
        self._predictions = plan.create_predictions()
        self._proxy_set: ProxySet | None = None
        self._cpu_lock = threading.Lock()
        self._prepared = threading.Barrier(len(schedules), self._start_measurement)
        active_count = max(1, sum(not schedule.is_stalled for schedule in schedules))
        self._downloaded = threading.Barrier(active_count, self._finish_measurement)
        self._download_start_cpu_seconds: float | None = None

    def run_site(self, schedule: SiteSchedule, credentials: Credentials) -> None:
        client = Client(
            credentials,
            state_directory=self._plan.state_directory / str(schedule.site_index),
            retry_seconds=self._plan.timeout_at - time.time(),
        )
        try:
            with client, suppress(StallError):
                self._take_part(client, schedule)
        except BaseException:
            self._prepared.abort()
            self._downloaded.abort()
            raise

    def _take_part(self, client: Client, schedule: SiteSchedule) -> None:
        plan = self._plan
        with self._cpu_lock:
            self._share_proxy_set(client)
            probabilities = self._predictions.build_array(schedule.site_index)
            predictions = load_predictions(probabilities, client.get_proxy_set())
            del probabilities
        client.close()
        client.transport.tls_context.sslsocket_class = create_socket_class(
            schedule, plan.round_trip_seconds
        )
        self._prepared.wait()
        time.sleep(max(0, schedule.start_time - time.time()))
        started_at = time.time()
        receipt_at = self._upload_predictions(client, schedule, predictions)
        del predictions
        for _ in range(BUSY_REPEAT_COUNT * schedule.is_busy):
            client.get_receipt(plan.round_number)
        progress_times: list[float] = []
        with ExitStack() as verification:

            def pause_after_last_byte(byte_count: int, total_byte_count: int) -> None:
                progress_times.append(time.time())
                if self._download_start_cpu_seconds is None:
                    self._download_start_cpu_seconds = time.process_time()
                if byte_count == total_byte_count:
                    self.result.teacher_byte_count = byte_count
                    self._downloaded.wait(plan.timeout_at - time.time())
                    verification.enter_context(self._cpu_lock)
                    verification.enter_context(self._time_verification())

            teacher = client.wait_for_teacher(
                plan.round_number, plan.timeout_at - time.time(), on_progress=pause_after_last_byte
            )
        self.result.manifests.append(teacher.manifest)
        self.result.site_times.append(
            SiteTimes(schedule, started_at, receipt_at, progress_times[0], progress_times[-1])
        )

    def _share_proxy_set(self, client: Client) -> None:
        """A site downloads the image IDs once in its life, so one site per process does it here."""
        if self._proxy_set is None:
            self._proxy_set = client.get_proxy_set()
        path = client.state.get_proxy_set_path(self._proxy_set.id)
        if not path.exists():
            client.state.write_cache(path, self._proxy_set.image_id_file)

    def _upload_predictions(
        self, client: Client, schedule: SiteSchedule, predictions: Predictions
    ) -> float | None:
        """Return the time of the receipt, or None if the round closed first."""

        def stall_after_first_request(byte_count: int, total_byte_count: int) -> None:
            if schedule.is_stalled and (byte_count or total_byte_count <= 2**20):
                raise StallError

        try:
            client.upload_predictions(
                predictions,
                round_number=self._plan.round_number,
                should_validate=False,
                on_progress=stall_after_first_request,
            )
        except NotSavedError:
            if client.get_current_round().round == self._plan.round_number:
                raise
            return None
        return time.time()

    @contextmanager
    def _time_verification(self) -> Iterator[None]:
        started_at = time.perf_counter()
        yield
        self.result.verify_seconds.append(time.perf_counter() - started_at)

    def _start_measurement(self) -> None:
        self._start_cpu_seconds = time.process_time()

    def _finish_measurement(self) -> None:
        assert self._download_start_cpu_seconds is not None
        self.result.upload_cpu_seconds = self._download_start_cpu_seconds - self._start_cpu_seconds
        self.result.download_cpu_seconds = time.process_time() - self._download_start_cpu_seconds
