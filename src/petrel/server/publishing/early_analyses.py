"""Analyzing a node's findings shortly before the deadline, on the uploads that have arrived.

The close never waits for this, and uses the results only if its inputs are exactly the same.
"""

import asyncio
import time
from collections.abc import Callable
from datetime import datetime, timedelta

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds.queries import get_newest_round
from petrel.metadata.rounds.screening import get_screening_revision, has_screened_uploads
from petrel.metadata.teachers.collusion_scans import find_active_round
from petrel.metadata.teachers.publication import get_latest_version
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.round_jobs import RoundJobs
from petrel.server.publishing.workspace import Workspaces

LEAD_TIME = timedelta(seconds=30)
QUIET_SECONDS = 1.0
"""While uploads are closer together than this, the next would discard the results."""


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

    def is_deadline_near(self) -> bool:
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        return (
            round_.deadline - LEAD_TIME < self._get_time() < round_.deadline
            and has_screened_uploads(snapshot, round_, 1)
            and not (snapshot.get(records.PAUSE) or snapshot.get(records.FORK))
        )

    async def analyze_open_round(self) -> None:
        """Raises ApiError."""
        if not self.is_deadline_near():
            return
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        if (inputs := self._get_inputs(round_.number)) != self._inputs:
            self._inputs, self._changed_at = inputs, time.monotonic()
        if (
            inputs == self._analyzed_inputs
            or time.monotonic() < self._changed_at + QUIET_SECONDS
            or self._load.is_busy
            or find_active_round(snapshot)
        ):
            return
        self._analyzed_inputs = inputs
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
