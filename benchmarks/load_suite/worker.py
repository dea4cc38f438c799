"""One load machine: runs its share of the sites in several processes, round after round.

Machines exchange no messages. They agree on each start time through the clock and the previous
version's `published_at`. Worker 0 also enrols the sites, closes rounds and reads the metrics.
"""

import math
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import compress
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from load_suite.bodies import COHORT_COUNT, Population
from load_suite.check import save_round_report
from load_suite.check_rounds import save_population
from load_suite.messages import (
    SITE_PREFIX,
    GroupResult,
    GroupTask,
    RoundPlan,
    RoundTimes,
    TeacherFile,
    UploadMethod,
)
from load_suite.processes import LoadProcesses
from load_suite.resources import ResourceMonitor
from load_suite.summary import ControlReport, WorkerReport
from load_suite.teacher_verifier import TeacherVerifier
from load_suite.traffic import Traffic, schedule_sites
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.messages import Manifest
from petrel.simulation.enrolment import enrol_sites

START_DELAY_SECONDS = 1.0
"""The time in which the prepared processes compute their schedules."""
POLL_SECONDS = 0.5


@dataclass(frozen=True)
class Workload:
    """The same on every machine. `upload_methods` and `teacher_files` repeat over the rounds."""

    population: Population
    traffic: Traffic
    round_count: int
    upload_methods: list[UploadMethod]
    teacher_files: list[TeacherFile]
    close_by: Literal["receipts", "command", "deadline"]
    """For the last two, an additional site that never uploads keeps each round open."""
    pause_seconds: float
    timeout_seconds: float
    worker_count: int = 1
    start_time: float | None = None
    period_seconds: float | None = None
    """The time between starts. None starts `pause_seconds` after each publication."""
    close_after_seconds: float = 0
    """From a round's start to the earliest close by command."""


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
        self._state_directory = tempfile.TemporaryDirectory(prefix="petrel-sites-")
        self._verifier = TeacherVerifier(operator, Path(self._state_directory.name))

    def run_rounds(self, hooks: RoundHooks) -> Iterator[WorkerReport | ControlReport]:
        """Yield a WorkerReport per round, and on worker 0 then a ControlReport.

        Raises PetrelError.
        """
        workload = self._workload
        if self._worker_index == 0:
            self._enrol_sites()
        else:
            self._wait_for_enrolment()
        first_round = self._operator.get_current_round().round
        start_time = workload.start_time or 0
        with ExitStack() as cleanup:
            plan = self._plan_round(first_round, 0)
            processes = LoadProcesses(self._list_tasks(plan, []), cleanup)
            for round_index in range(workload.round_count):
                processes.receive_answers()
                times = self._get_round_times(plan, start_time)
                processes.start_round(times)
                if self._worker_index == 0:
                    control = self._control_round(plan, times, hooks, processes)
                else:
                    processes.receive_answers()
                results = processes.receive_answers()
                cleanup.close()
                yield (report := self._build_report(plan, results))
                pause_end_time = report.published_at + workload.pause_seconds
                if workload.period_seconds is None:
                    start_time = pause_end_time + START_DELAY_SECONDS
                else:
                    start_time = (start_time or times.start_time) + workload.period_seconds
                if round_index + 1 < workload.round_count:
                    plan = self._plan_round(first_round, round_index + 1)
                    processes = LoadProcesses(self._list_tasks(plan, results), cleanup)
                if self._worker_index == 0:
                    # The pause has other machines' downloads, and the round's collusion scan.
                    _sleep_until(min(pause_end_time, start_time - START_DELAY_SECONDS))
                    resources = self._monitor.finish_measurement()
                    yield msgspec.structs.replace(control, resources=resources)

    def _enrol_sites(self) -> None:
        rosters = [
            None if roster.all() else list(compress(self._proxy_set.findings, roster))
            for roster in self._workload.population.rosters
        ]
        idle_rosters = [] if self._workload.close_by == "receipts" else [None]
        enrol_sites(self._operator, SITE_PREFIX, rosters + idle_rosters)

    def _wait_for_enrolment(self) -> None:
        site_count = self._workload.population.site_count
        deadline = time.monotonic() + self._workload.timeout_seconds
        while len(self._operator.list_sites()) < site_count:
            if time.monotonic() > deadline:
                raise PetrelError(f"worker 0 has not enrolled {site_count} sites")
            time.sleep(4 * POLL_SECONDS)

    def _plan_round(self, first_round: int, round_index: int) -> RoundPlan:
        workload = self._workload
        teacher_file = workload.teacher_files[round_index % len(workload.teacher_files)]
        if teacher_file == "patch" and self._verifier.version == 0:
            teacher_file = "codes"
        self._verifier.prepare_parent(teacher_file)
        return RoundPlan(
            workload.population,
            workload.traffic,
            self._proxy_set.id,
            first_round + round_index,
            workload.upload_methods[round_index % len(workload.upload_methods)],
            teacher_file,
            workload.timeout_seconds,
        )

    def _list_tasks(self, plan: RoundPlan, previous: list[GroupResult]) -> list[GroupTask]:
        """A process gets sites of few cohorts, so that it builds few pools."""
        indices = np.argsort(np.arange(plan.population.site_count) % COHORT_COUNT, kind="stable")
        own_indices = np.array_split(indices, self._workload.worker_count)[self._worker_index]
        groups = np.array_split(own_indices, min(self._process_count, len(own_indices)))
        credentials, directory = self._operator.credentials, Path(self._state_directory.name)
        receipts = dict(item for result in previous for item in result.receipts.items())
        return [
            GroupTask(plan, group.tolist(), credentials, directory, receipts) for group in groups
        ]

    def _get_round_times(self, plan: RoundPlan, planned_start_time: float) -> RoundTimes:
        start_time = max(planned_start_time, time.time() + START_DELAY_SECONDS)
        if self._workload.close_by != "deadline":
            return RoundTimes(start_time, math.inf)
        deadline = self._operator.get_round(plan.round_number).deadline.timestamp()
        # A round that had too few uploads at its deadline gets another window once they arrive.
        if deadline < start_time and plan.traffic.rush_seconds:
            raise PetrelError(
                f"the deadline of round {plan.round_number} passed {start_time - deadline:.0f} s "
                "before its uploads; raise round.window_seconds"
            )
        return RoundTimes(start_time, deadline if deadline >= start_time else math.inf)

    def _control_round(
        self, plan: RoundPlan, times: RoundTimes, hooks: RoundHooks, processes: LoadProcesses
    ) -> ControlReport:
        """Follow the round until its close. Few polls are sent, since each lists missing sites."""
        workload, number = self._workload, plan.round_number
        sizes = plan.population.estimate_body_sizes(plan.body_format)
        schedules = schedule_sites(plan.traffic, sizes, number, times.start_time, times.deadline)
        expected_count = sum(schedule.expects_receipt for schedule in schedules)

        def lacks_uploads(upload_count: float) -> bool:
            if time.time() > times.start_time + plan.timeout_seconds:
                raise PetrelError(f"round {number} is still open after {plan.timeout_seconds:g} s")
            report = self._operator.get_round(number)
            return report.state == "open" and report.upload_count < upload_count

        _sleep_until(times.start_time - START_DELAY_SECONDS)
        self._monitor.start_measurement()
        if hooks.on_half_uploaded:
            while lacks_uploads(expected_count // 2) and not processes.has_answer(POLL_SECONDS):
                pass
            hooks.on_half_uploaded()
        processes.receive_answers()
        while workload.worker_count > 1 and lacks_uploads(expected_count):
            time.sleep(POLL_SECONDS)
        upload_cpu_seconds, requested_at = self._monitor.read_usage().cpu_seconds, None
        if workload.close_by == "command":
            _sleep_until(times.start_time + workload.close_after_seconds)
            requested_at = round(time.time(), 3)
            self._operator.forecast_round(number)  # As `petrel round close` does.
            self._operator.close_round(number)
        if hooks.on_closed:
            while lacks_uploads(math.inf):
                time.sleep(POLL_SECONDS)
            hooks.on_closed()
        first_deadline = times.deadline if times.deadline < math.inf else None
        return ControlReport(number, upload_cpu_seconds, first_deadline, requested_at)

    def _build_report(self, plan: RoundPlan, results: list[GroupResult]) -> WorkerReport:
        document, *other_documents = set().union(*(each.manifest_documents for each in results))
        manifest = msgspec.json.decode(document, type=Manifest)
        if manifest.round != plan.round_number or other_documents:
            raise VerificationError(f"not every site got the manifest of round {plan.round_number}")
        content, *other_contents = [each.teacher_content for each in results if each.site_times]
        if any(other_content != content for other_content in other_contents):
            raise VerificationError(f"the downloads of version {manifest.version} differ")
        verify_seconds = self._verifier.verify_file(manifest, plan.teacher_file, bytes(content))
        if self._worker_index == 0:
            save_round_report(self._operator.transport, self._check_directory, plan.round_number)
            save_population(self._check_directory, plan.round_number, plan.population)
        round_report = self._operator.get_round(plan.round_number)
        assert round_report.closed_at is not None, "a published round is closed"
        closed_at = round_report.closed_at.timestamp()
        sites = [times for result in results for times in result.site_times]
        saved_sites = [site for site in sites if site.receipt_at is not None]
        return WorkerReport(
            round=plan.round_number,
            worker_index=self._worker_index,
            worker_count=self._workload.worker_count,
            upload_method=plan.upload_method,
            uploaded_bytes=sum(result.uploaded_bytes for result in results),
            teacher_file=plan.teacher_file,
            teacher_file_bytes=len(content),
            started_at=round(min(site.started_at for site in sites), 3),
            last_receipt_at=round(max((site.receipt_at for site in saved_sites), default=0), 3),
            deadline=round(round_report.deadline.timestamp(), 3),
            closed_at=round(closed_at, 3),
            published_at=round(manifest.published_at.timestamp(), 3),
            first_manifest_at=round(min(site.manifest_at for site in sites), 3),
            verify_seconds=round(verify_seconds, 3),
            upload_loads=[result.upload_load for result in results],
            download_loads=[result.download_load for result in results],
            missing_receipt_count=sum(
                site.expects_receipt for site in sites if site.receipt_at is None
            ),
            request_counts=dict(sum((result.request_counts for result in results), Counter())),
            failure_counts=dict(sum((result.failure_counts for result in results), Counter())),
            receipt_latency_ms=[
                round(1000 * (site.receipt_at - site.started_at)) for site in saved_sites
            ],
            downloaded_ms=[round(1000 * (site.downloaded_at - closed_at)) for site in sites],
        )


def _sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))
