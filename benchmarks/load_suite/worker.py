"""One load machine: runs its share of the sites in several processes, round after round.

Machines exchange no messages. They agree on each start time through the clock and the previous
version's `published_at`. Worker 0 also enrols the sites, closes rounds and reads the metrics.
"""

import multiprocessing
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec

from load_suite.bodies import BodyFormat, get_body_size
from load_suite.check import DISTILLING_SUFFIX, save_round_report
from load_suite.resources import ResourceMonitor
from load_suite.sdk_site import run_sdk_group
from load_suite.site_group import GroupResult, RoundPlan, TeacherFile, run_site_group
from load_suite.summary import WorkerReport
from load_suite.teacher_verifier import TeacherVerifier
from load_suite.traffic import SiteSchedule, Traffic, schedule_sites
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest
from petrel.simulation.enrolment import derive_site_credentials, enrol_sites

SITE_PREFIX = "load"
PREPARATION_SECONDS = 3.0
ENCODED_CELLS_PER_SECOND = 5e7
POLL_SECONDS = 0.25


@dataclass(frozen=True)
class Workload:
    """The same on every machine. `body_formats` and `teacher_files` repeat over the rounds."""

    site_count: int
    round_count: int
    body_formats: list[BodyFormat]
    teacher_files: list[TeacherFile]
    traffic: Traffic
    worker_count: int = 1
    start_time: float | None = None
    period_seconds: float | None = None
    """The time between starts. None starts `pause_seconds` after each publication."""
    pause_seconds: float = 0
    close_after_seconds: float | None = None
    """If set, an additional idle site keeps each round open until this long after its start."""
    timeout_seconds: float = 1800


@dataclass(frozen=True)
class RoundHooks:
    """Called by worker 0, to inject faults into a local cluster."""

    on_half_uploaded: Callable[[], None] | None = None
    on_closed: Callable[[], None] | None = None


class Worker:
    def __init__(
        self,
        operator: OperatorClient,
        workload: Workload,
        worker_index: int,
        process_count: int,
        monitor: ResourceMonitor,
        check_directory: Path,
    ) -> None:
        self._operator = operator
        self._workload = workload
        self._worker_index = worker_index
        self._process_count = process_count
        self._monitor = monitor
        self._check_directory = check_directory
        self._proxy_set = operator.get_proxy_set()
        self._verifier = TeacherVerifier(operator)
        self._state_directory = tempfile.TemporaryDirectory(prefix="petrel-sites-")

    def run_rounds(self, hooks: RoundHooks) -> Iterator[WorkerReport]:
        """Yield one report per round. Raises PetrelError."""
        workload = self._workload
        needs_idle_site = workload.close_after_seconds is not None or hooks.on_closed is not None
        if self._worker_index == 0:
            rosters = [None] * (workload.site_count + needs_idle_site)
            enrol_sites(self._operator, SITE_PREFIX, rosters)
        else:
            self._wait_for_enrolment()
        start_time = workload.start_time or time.time() + self._get_preparation_seconds()
        first_round = self._operator.get_current_round().round
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(self._process_count, context) as executor:
            try:
                for round_index in range(workload.round_count):
                    plan = self._plan_round(first_round, round_index, start_time)
                    report = self._run_round(executor, plan, start_time, hooks)
                    pause_end_time = report.published_at + workload.pause_seconds
                    yield self._add_resources(
                        report, pause_end_time - self._get_preparation_seconds()
                    )
                    if workload.period_seconds is None:
                        start_time = max(
                            pause_end_time, time.time() + self._get_preparation_seconds()
                        )
                    else:
                        start_time += workload.period_seconds
            finally:
                for process in multiprocessing.active_children():
                    process.terminate()

    def _get_preparation_seconds(self) -> float:
        """Return the time in which the sites of one process encode their predictions."""
        workload, proxy_set = self._workload, self._proxy_set
        if "sdk" not in workload.body_formats:
            return PREPARATION_SECONDS
        site_count = workload.site_count / workload.worker_count / self._process_count
        cell_count = site_count * proxy_set.image_count * len(proxy_set.findings)
        return PREPARATION_SECONDS + cell_count / ENCODED_CELLS_PER_SECOND

    def _wait_for_enrolment(self) -> None:
        deadline = time.monotonic() + self._workload.timeout_seconds
        while len(self._operator.list_sites()) < self._workload.site_count:
            if time.monotonic() > deadline:
                raise PetrelError(f"worker 0 has not enrolled {self._workload.site_count} sites")
            time.sleep(0.5)

    def _plan_round(self, first_round: int, round_index: int, start_time: float) -> RoundPlan:
        workload = self._workload
        teacher_file = workload.teacher_files[round_index % len(workload.teacher_files)]
        if teacher_file == "patch" and self._verifier.version == 0:
            teacher_file = "codes"
        return RoundPlan(
            self._proxy_set,
            first_round + round_index,
            self._verifier.version,
            workload.body_formats[round_index % len(workload.body_formats)],
            teacher_file,
            start_time + workload.timeout_seconds,
            workload.traffic.distilling,
            workload.traffic.round_trip_ms / 1000,
            Path(self._state_directory.name),
        )

    def _run_round(
        self, executor: ProcessPoolExecutor, plan: RoundPlan, start_time: float, hooks: RoundHooks
    ) -> WorkerReport:
        workload, proxy_set = self._workload, self._proxy_set
        self._verifier.prepare_parent(plan.teacher_file)
        schedules = schedule_sites(
            workload.traffic,
            workload.site_count,
            get_body_size(proxy_set.image_count, len(proxy_set.findings), plan.body_format),
            plan.round_number,
            start_time,
            self._operator.get_current_round().deadline.timestamp(),
        )
        first_index, stop_index = (
            index * workload.site_count // workload.worker_count
            for index in (self._worker_index, self._worker_index + 1)
        )
        groups = [
            schedules[index : stop_index : self._process_count]
            for index in range(first_index, min(stop_index, first_index + self._process_count))
        ]
        futures = [self._submit_group(executor, plan, group) for group in groups]
        if self._worker_index == 0:
            self._monitor.start_measurement()
            self._control_round(plan, schedules, start_time, hooks, futures)
        return self._build_report(plan, [future.result() for future in futures])

    def _submit_group(
        self, executor: ProcessPoolExecutor, plan: RoundPlan, schedules: list[SiteSchedule]
    ) -> Future[GroupResult]:
        credentials = [
            derive_site_credentials(self._operator.credentials, SITE_PREFIX, schedule.site_index)
            for schedule in schedules
        ]
        run_group = run_sdk_group if plan.body_format == "sdk" else run_site_group
        return executor.submit(run_group, plan, schedules, credentials)

    def _control_round(
        self,
        plan: RoundPlan,
        schedules: list[SiteSchedule],
        start_time: float,
        hooks: RoundHooks,
        futures: list[Future[GroupResult]],
    ) -> None:
        """Close by command, unless the last receipt or the deadline is meant to close the round."""
        expected_count = sum(schedule.expects_receipt for schedule in schedules)

        def wait_for_uploads(upload_count: int) -> None:
            while (report := self._operator.get_round(plan.round_number)).state == "open":
                if report.upload_count >= upload_count:
                    return
                for future in futures:
                    if future.done():
                        future.result()
                time.sleep(POLL_SECONDS)

        enrolled_count = self._operator.get_round(plan.round_number).enrolled_count
        if hooks.on_half_uploaded:
            wait_for_uploads(expected_count // 2)
            hooks.on_half_uploaded()
        if enrolled_count == expected_count or self._workload.traffic.rush_seconds:
            return
        wait_for_uploads(expected_count)
        time.sleep(max(0, start_time + (self._workload.close_after_seconds or 0) - time.time()))
        self._operator.close_round(plan.round_number)
        if hooks.on_closed:
            hooks.on_closed()

    def _build_report(self, plan: RoundPlan, results: list[GroupResult]) -> WorkerReport:
        manifest = self._get_common_manifest(plan, results)
        content, *other_contents = [
            result.teacher_content for result in results if result.site_times
        ]
        if any(other_content != content for other_content in other_contents):
            raise VerificationError(f"the downloads of version {manifest.version} differ")
        if plan.teacher_file == "sdk":
            self._verifier.skip_version(manifest)
            verify_seconds = statistics.median(s for part in results for s in part.verify_seconds)
        else:
            verify_seconds = self._verifier.verify_file(manifest, plan.teacher_file, bytes(content))
        closed_at = self._operator.get_round(plan.round_number).closed_at
        assert closed_at is not None, "a published round is closed"
        sites = [times for result in results for times in result.site_times]
        receipt_times = {site: site.receipt_at for site in sites if site.receipt_at is not None}
        return WorkerReport(
            round=plan.round_number,
            worker_index=self._worker_index,
            worker_count=self._workload.worker_count,
            body_format=plan.body_format,
            teacher_file=plan.teacher_file,
            teacher_file_bytes=len(content) or max(part.teacher_byte_count for part in results),
            started_at=round(min(site.started_at for site in sites), 3),
            last_receipt_at=round(max(receipt_times.values(), default=0), 3),
            closed_at=round(closed_at.timestamp(), 3),
            published_at=round(manifest.published_at.timestamp(), 3),
            first_manifest_at=round(min(site.manifest_at for site in sites), 3),
            verify_seconds=round(verify_seconds, 3),
            upload_cpu_seconds=round(max(result.upload_cpu_seconds for result in results), 2),
            download_cpu_seconds=round(max(result.download_cpu_seconds for result in results), 2),
            missing_receipt_count=sum(
                site.schedule.expects_receipt for site in sites if site.receipt_at is None
            ),
            failure_counts=dict(sum((result.failure_counts for result in results), Counter())),
            receipt_latency_ms=[
                round(1000 * (receipt_at - site.started_at))
                for site, receipt_at in receipt_times.items()
            ],
            downloaded_ms=[
                round(1000 * (site.downloaded_at - closed_at.timestamp())) for site in sites
            ],
        )

    def _get_common_manifest(self, plan: RoundPlan, results: list[GroupResult]) -> Manifest:
        manifest, *others = [manifest for result in results for manifest in result.manifests]
        if manifest.round != plan.round_number or any(other != manifest for other in others):
            raise VerificationError(f"not every site got the manifest of round {plan.round_number}")
        return manifest

    def _add_resources(self, report: WorkerReport, end_time: float) -> WorkerReport:
        """Measure until `end_time`, to include other machines' downloads and the audit."""
        if self._worker_index != 0:
            return report
        path = save_round_report(self._operator.transport, self._check_directory, report.round)
        if self._workload.traffic.distilling:
            path.with_suffix(DISTILLING_SUFFIX).touch()
        time.sleep(max(0, end_time - time.time()))
        return msgspec.structs.replace(report, resources=self._monitor.finish_measurement())
