"""The coordinator's steps for the open round: screening its uploads, extending and closing it."""

import asyncio
import time
from datetime import timedelta

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.records import Round, Screening
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import (
    count_voting_uploads,
    get_min_uploads,
    get_newest_round,
    has_all_receipts,
    has_min_uploads,
)
from petrel.metadata.rounds.schedule import get_window
from petrel.metadata.rounds.screening import (
    delete_screening,
    get_screening_revision,
    has_outdated_screening,
    has_screened_uploads,
    record_screening,
)
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.screener import (
    Screener,
    ScreeningInputs,
    get_screening_inputs,
    permits_close,
)
from petrel.server.stage_timer import StageTimer

NEAR_TIME = timedelta(seconds=3)
SCREENING_RETRY_SECONDS = 10
SCREENING_LEAD_TIME = timedelta(seconds=60)
SCREENING_PAUSE_FACTOR = 4
"""Failing uploads that keep arriving then occupy a fifth of a core at most."""
MAX_SCREENING_PAUSE_SECONDS = 10
"""A screening that waited for a stalled disk has used no core."""

logger = structlog.get_logger()


class Scheduler:
    def __init__(
        self,
        store: MetadataStore,
        monitor: ScheduleMonitor,
        planner: RoundPlanner,
        screener: Screener,
    ) -> None:
        self._store = store
        self._monitor = monitor
        self._planner = planner
        self.screener = screener
        self._failed_inputs: ScreeningInputs | None = None
        """Those of the last insufficient screening."""
        self._failed_at = 0.0

    def is_deadline_near(self) -> bool:
        """Whether the passing of time may soon close the open round."""
        snapshot = self._store.snapshot
        round_, now = get_newest_round(snapshot), self._monitor.get_time()
        is_near = now > round_.deadline - NEAR_TIME or abs(now - round_.window_start) < NEAR_TIME
        return (
            is_near
            and not snapshot.get(records.PAUSE)
            and has_min_uploads(snapshot, round_, self._planner.rule)
        )

    def is_window_active(self) -> bool:
        """Whether an outage now could cost a site its round."""
        snapshot, now = self._store.snapshot, self._monitor.get_time()
        round_ = get_newest_round(snapshot)
        end = round_.deadline + get_window(round_.settings.round)
        return (
            round_.window_start - NEAR_TIME < now < end
            and snapshot.count_records(records.SITES) > 0
        )

    async def advance_schedule(self) -> None:
        if self.is_deadline_near():
            self._monitor.poll_frequently()
        estimate, rule = self._monitor.estimate_observation(), self._planner.rule
        if estimate is None:
            return
        dry_run = Transaction(self._store.snapshot)
        transitions.advance_schedule(dry_run, rule, estimate)
        if dry_run.has_writes:
            timer, round_ = StageTimer(), get_newest_round(dry_run.snapshot)
            is_close = bool(dry_run.get_writes(records.CLOSURES))
            if is_close and await self._has_screening_become_wrong(dry_run.snapshot, round_):
                await self._store.run_transaction(delete_screening, dry_run.snapshot.revision)
                return
            timer.end_stage("forecast")
            observation = await self._monitor.observe_cluster()
            timer.end_stage("observation")
            await self._store.run_transaction(transitions.advance_schedule, rule, observation)
            timer.end_stage("commit")
            logger.info(
                "schedule advanced",
                round=round_.number,
                seconds_past_deadline=round((estimate.now - round_.deadline).total_seconds(), 3),
                **timer.get_log_fields(),
            )

    async def _has_screening_become_wrong(self, snapshot: Snapshot, round_: Round) -> bool:
        """A quorum only grows, but uploads after the screening can dispute a finding."""
        screening = snapshot.get(records.SCREENING)
        return (
            not has_all_receipts(snapshot, round_.number)
            and not (screening and screening.may_lose_labels)
            and await self.screener.loses_all_labels(snapshot, round_)
        )

    async def screen_uploads(self) -> None:
        """Record whether the uploads permit a close. Which ones pass is never stored."""
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        upload_count = count_voting_uploads(snapshot, round_.number)
        if not upload_count or not round_.is_open:
            return
        min_uploads = get_min_uploads(snapshot, round_, self._planner.rule)
        if has_screened_uploads(snapshot, round_, min_uploads):
            return
        inputs, started_at = get_screening_inputs(snapshot, round_), time.monotonic()
        if upload_count >= min_uploads:
            if self._is_retry_premature(round_):
                return
            result = await self.screener.screen_round(snapshot, round_)
            if permits_close(snapshot, round_, result, now := self._monitor.get_time()):
                may_lose_labels = result.loses_all_labels or result.is_minimum_below_quorum
                screening = Screening(round_.number, min_uploads, may_lose_labels)
                await self._store.run_transaction(
                    record_screening, screening, get_screening_revision(snapshot), now
                )
                return
        pause_seconds = SCREENING_PAUSE_FACTOR * (time.monotonic() - started_at)
        if has_outdated_screening(snapshot, round_.number):
            await self._store.run_transaction(delete_screening, snapshot.revision)
        if upload_count >= min_uploads and inputs != self._failed_inputs:
            self._failed_inputs, self._failed_at = inputs, time.monotonic()
            logger.info("too few uploads pass screening", round=round_.number)
            await asyncio.sleep(min(pause_seconds, MAX_SCREENING_PAUSE_SECONDS))

    def _is_retry_premature(self, round_: Round) -> bool:
        """Only a close needs the result, so until shortly before one a burst goes first."""
        return (
            self._failed_inputs is not None
            and self._failed_inputs.round_number == round_.number
            and not has_all_receipts(self._store.snapshot, round_.number)
            and time.monotonic() < self._failed_at + SCREENING_RETRY_SECONDS
            and self._monitor.get_time() < round_.deadline - SCREENING_LEAD_TIME
        )
