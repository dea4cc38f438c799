"""Analyzing a node's findings when the close seems near, on the uploads that have arrived.

The close never waits for this, and uses the results only if its inputs are exactly the same.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime, timedelta

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds.queries import get_expected_sites, get_newest_round, has_live_attempts
from petrel.metadata.rounds.screening import get_screening_revision, has_screened_uploads
from petrel.metadata.teachers.collusion_scans import find_active_round
from petrel.metadata.teachers.publication import get_latest_version
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.publishing.workspace import Workspaces

LEAD_TIME = timedelta(seconds=30)
MAX_BACKOFF_EXPONENT = 16
QUIET_SECONDS = 1.0
"""While uploads are closer together than this, the next would discard the results."""
MIN_UPLOAD_COUNT, MIN_UPLOAD_SHARE = 1000, 0.9
"""With both, and no upload in progress, an operator may close the round at any time. With fewer
uploads, an analysis is too short to matter."""


class EarlyAnalyzer:
    def __init__(
        self,
        store: MetadataStore,
        workspaces: Workspaces,
        jobs: RoundJobs,
        load: NodeLoad,
        get_time: Callable[[], datetime],
    ) -> None:
        self._store = store
        self._workspaces = workspaces
        self._jobs = jobs
        self._load = load
        self._get_time = get_time
        self._inputs: tuple[int, ...] = ()
        self._analyzed_inputs: tuple[int, ...] = ()
        self._changed_at = 0.0
        self._run_counts = Counter[int]()
        """By round number, for the open round only."""

    def is_analysis_pending(self) -> bool:
        number = get_newest_round(self._store.snapshot).number
        is_stale = self._get_inputs(number) != self._analyzed_inputs
        return is_stale and self._get_quiet_seconds() is not None

    def _get_quiet_seconds(self) -> float | None:
        """Return for how long the inputs must stay the same, or None if no close is near.

        Before the lead time, each run doubles the next one's wait, which bounds the wasted runs.
        """
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        if snapshot.get(records.PAUSE) or snapshot.get(records.FORK):
            return None
        upload_count = snapshot.count_records(records.UPLOADS.select_round(round_.number))
        periods = []
        if (
            upload_count >= MIN_UPLOAD_COUNT
            and upload_count >= MIN_UPLOAD_SHARE * len(get_expected_sites(snapshot, round_.number))
            and not has_live_attempts(snapshot, round_.number)
        ):
            exponent = min(self._run_counts[round_.number], MAX_BACKOFF_EXPONENT)
            periods.append(QUIET_SECONDS * (2**exponent - 1))
        is_deadline_near = round_.deadline - LEAD_TIME < self._get_time() < round_.deadline
        if is_deadline_near and has_screened_uploads(snapshot, round_, 1):
            periods.append(QUIET_SECONDS)
        return min(periods, default=None)

    async def analyze_open_round(self) -> None:
        """Raises ApiError."""
        if (quiet_seconds := self._get_quiet_seconds()) is None:
            return
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        if (inputs := self._get_inputs(round_.number)) != self._inputs:
            self._inputs, self._changed_at = inputs, time.monotonic()
        if (
            inputs == self._analyzed_inputs
            or time.monotonic() < self._changed_at + quiet_seconds
            or self._load.is_busy
            or find_active_round(snapshot)
        ):
            return
        self._analyzed_inputs = inputs
        self._run_counts = Counter({round_.number: self._run_counts[round_.number] + 1})
        workspace = self._workspaces.predict_workspace(snapshot, round_)
        requests = iter(self._jobs.list_own_analyses(workspace, get_latest_version(snapshot)))

        async def analyze_remaining_findings() -> None:
            for request in requests:
                if self._get_inputs(round_.number) == inputs:
                    await asyncio.shield(self._jobs.start_analysis(workspace, request))

        core_count = workspace.budget.core_count
        await asyncio.gather(*(analyze_remaining_findings() for _ in range(core_count)))

    def _get_inputs(self, number: int) -> tuple[int, ...]:
        """Uploads only accumulate, so their count identifies them."""
        snapshot = self._store.snapshot
        upload_count = snapshot.count_records(records.UPLOADS.select_round(number))
        return number, upload_count, get_screening_revision(snapshot)
