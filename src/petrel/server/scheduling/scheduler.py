"""The coordinator's steps for the open round: screening its uploads, extending and closing it."""

import asyncio
import time
from datetime import timedelta

import structlog

from petrel.aggregation.levels import Mask
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records, rounds
from petrel.metadata.records import Round, SavedUpload, Screening
from petrel.placement.geometry import Geometry
from petrel.protocol.votes import Rows
from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.scheduling.upload_screening import screen_uploads

NEAR_TIME = timedelta(seconds=3)
SCREENING_RETRY_SECONDS = 10
SCREENING_LEAD_TIME = timedelta(seconds=60)
SCREENING_PAUSE_FACTOR = 4
"""Failing uploads that keep arriving then occupy a fifth of a core at most."""

logger = structlog.get_logger()


class Scheduler:
    def __init__(
        self,
        store: MetadataStore,
        monitor: ScheduleMonitor,
        planner: RoundPlanner,
        tiles: TileReader,
    ) -> None:
        self.is_advancing = False
        """Whether this node is closing, extending or opening a round."""
        self._store = store
        self._monitor = monitor
        self._planner = planner
        self._tiles = tiles
        self._failed_inputs: tuple[int, int, int] | None = None
        """The round number, upload count and min_uploads of the last insufficient screening."""
        self._failed_at = 0.0

    def is_deadline_near(self) -> bool:
        """Whether the passing of time may soon close the open round."""
        snapshot = self._store.snapshot
        round_, now = rounds.get_newest_round(snapshot), self._monitor.get_time()
        upload_count = rounds.count_voting_uploads(snapshot, round_.number)
        is_near = now > round_.deadline - NEAR_TIME or abs(now - round_.window_start) < NEAR_TIME
        min_uploads = rounds.get_min_uploads(snapshot, round_, self._planner.rule)
        return is_near and upload_count >= min_uploads and not snapshot.get(records.PAUSE)

    async def advance_schedule(self) -> None:
        if self.is_deadline_near():
            self._monitor.poll_frequently()
        estimate, rule = self._monitor.estimate_observation(), self._planner.rule
        if estimate is None:
            return
        dry_run = Transaction(self._store.snapshot)
        rounds.advance_schedule(dry_run, rule, estimate)
        if dry_run.has_writes:
            self.is_advancing = True
            try:
                observation = await self._monitor.observe_cluster()
                await self._store.run_transaction(rounds.advance_schedule, rule, observation)
            finally:
                self.is_advancing = False

    async def screen_uploads(self) -> None:
        """Record once that `round.min_uploads` uploads pass. Which ones do is never stored."""
        snapshot, rule = self._store.snapshot, self._planner.rule
        round_ = rounds.get_newest_round(snapshot)
        table = records.UPLOADS.select_round(round_.number)
        upload_count = rounds.count_voting_uploads(snapshot, round_.number)
        if not upload_count or not round_.is_open:
            return
        min_uploads = rounds.get_min_uploads(snapshot, round_, rule)
        inputs = (round_.number, upload_count, min_uploads)
        if (
            upload_count < min_uploads
            or inputs == self._failed_inputs
            or self._is_retry_premature(round_)
            or rounds.has_screened_uploads(snapshot, round_, min_uploads)
        ):
            return
        started_at = time.monotonic()
        if round_.settings.aggregation.enable_screening:
            suspended = rounds.get_suspended_sites(snapshot)
            uploads = [u for name, u in snapshot.get_all(table).items() if name not in suspended]
            if await self._count_passing(snapshot, round_, uploads, min_uploads) < min_uploads:
                self._failed_inputs, self._failed_at = inputs, time.monotonic()
                logger.info("too few uploads pass screening", round=round_.number)
                await asyncio.sleep(SCREENING_PAUSE_FACTOR * (time.monotonic() - started_at))
                return
        await self._store.run_transaction(
            rounds.record_screening, Screening(round_.number, min_uploads), self._monitor.get_time()
        )

    def _is_retry_premature(self, round_: Round) -> bool:
        """Only the deadline needs the result, so until shortly before it a burst goes first."""
        return (
            self._failed_inputs is not None
            and self._failed_inputs[0] == round_.number
            and time.monotonic() < self._failed_at + SCREENING_RETRY_SECONDS
            and self._monitor.get_time() < round_.deadline - SCREENING_LEAD_TIME
        )

    async def _count_passing(
        self,
        snapshot: Snapshot,
        round_: Round,
        uploads: list[SavedUpload],
        min_uploads: int,
    ) -> int:
        planner, rule = self._planner, self._planner.rule
        site_indices, rosters = rounds.get_rosters(snapshot, round_)
        rows = {site_index: row for row, site_index in enumerate(site_indices)}
        may_vote = rosters[[rows[upload.site_index] for upload in uploads]]
        budgets = await run_on_cpu(rule.compute_fault_budgets, rosters, round_.settings.aggregation)
        # An upload that agrees with a fault budget of others agrees with an honest one.
        min_peer_counts = [min(budget, min_uploads - 1) for budget in budgets]
        geometry = planner.get_plan(round_).geometry
        return await self._tiles.run_on_tile(
            UploadSet([planner.describe_upload(round_, upload) for upload in uploads]),
            geometry.sample_slice_index,
            _count_passing_samples,
            (geometry, may_vote, min_peer_counts),
        )


def _count_passing_samples(
    samples: Rows, geometry: Geometry, may_vote: Mask, min_peer_counts: list[int]
) -> int:
    votes, _ = geometry.vote_format.read_sample(geometry.split_sample(samples)[0])
    return int(screen_uploads(votes, may_vote, min_peer_counts).sum())
