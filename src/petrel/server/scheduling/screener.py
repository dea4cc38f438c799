"""Screens the open round's uploads on any node, and keeps the last result in memory."""

import asyncio
import math
from datetime import datetime
from typing import NamedTuple

import numpy as np

from petrel.aggregation.analysis import FindingSample, has_quorum
from petrel.aggregation.inputs import RoundInputs, get_trusted_vote_count
from petrel.aggregation.levels import Mask
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records, rounds
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.records import Round
from petrel.placement.geometry import Geometry
from petrel.protocol.votes import Rows
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.fragments.tiles import TileReader, UploadSet
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.upload_screening import screen_finding


class ScreeningInputs(NamedTuple):
    """Uploads only accumulate, so their count identifies them."""

    round_number: int
    upload_count: int
    sites_revision: int


class ScreeningResult(NamedTuple):
    has_min_uploads: bool
    """Whether `round.min_uploads` uploads pass."""
    quorum_count: int
    """The findings with a quorum of votes on a sampled image. Counting may stop at half."""
    possible_quorum_count: int
    """The findings whose roster has a quorum of sites that are not suspended."""


def get_screening_inputs(snapshot: Snapshot, round_: Round) -> ScreeningInputs:
    upload_count = snapshot.count_records(records.UPLOADS.select_round(round_.number))
    return ScreeningInputs(round_.number, upload_count, rounds.get_sites_revision(snapshot))


def permits_close(
    snapshot: Snapshot, round_: Round, result: ScreeningResult, now: datetime
) -> bool:
    """The default `round.min_uploads` also needs quorums, unless the network runs without any.

    Until the deadline it needs half as many as the latest version had, and then one. Uploads with
    few plausible findings thus leave the late sites one more window, but cannot stop the rounds.
    A round with every active site's receipt needs only that one, and none before version 1.
    """
    latest = get_latest_teacher(snapshot)
    trusted_count = sum(map(bool, latest.manifest.coverage)) if latest else 1
    min_count = math.ceil(min(trusted_count, result.possible_quorum_count) / 2)
    if rounds.has_all_receipts(snapshot, round_.number):
        return latest is None or result.quorum_count >= min(min_count, 1)
    if round_.settings.round.min_uploads is not None:
        min_count = 0
    elif now >= round_.deadline:
        min_count = min(min_count, 1)
    return result.has_min_uploads and result.quorum_count >= min_count


class Screener:
    def __init__(self, planner: RoundPlanner, tiles: TileReader) -> None:
        self._planner = planner
        self._tiles = tiles
        self._runs = SingleFlight[ScreeningInputs, ScreeningResult]()
        self._lock = asyncio.Lock()
        self._cached: tuple[ScreeningInputs, ScreeningResult] | None = None

    async def screen_round(self, snapshot: Snapshot, round_: Round) -> ScreeningResult:
        """Raises ApiError."""
        inputs = get_screening_inputs(snapshot, round_)

        async def get_or_compute_result() -> ScreeningResult:
            async with self._lock:
                if self._cached is None or self._cached[0] != inputs:
                    self._cached = inputs, await self._compute_result(snapshot, round_)
                return self._cached[1]

        return await self._runs.run(inputs, get_or_compute_result)

    async def _compute_result(self, snapshot: Snapshot, round_: Round) -> ScreeningResult:
        planner, settings = self._planner, round_.settings.aggregation
        min_uploads = rounds.get_min_uploads(snapshot, round_, planner.rule)
        site_indices, rosters = rounds.get_rosters(snapshot, round_)
        budgets = await run_on_cpu(planner.rule.compute_fault_budgets, rosters, settings)

        def count_quorums(is_permitted: Mask) -> int:
            pairs = zip(is_permitted.sum(axis=0).tolist(), budgets, strict=True)
            return sum(n >= get_trusted_vote_count(n, budget, settings) for n, budget in pairs)

        suspended = {site.index for site in rounds.get_suspended_sites(snapshot).values()}
        rows = {index: row for row, index in enumerate(site_indices) if index not in suspended}
        saved = snapshot.get_all(records.UPLOADS.select_round(round_.number)).values()
        uploads = [upload for upload in saved if upload.site_index in rows]
        uploads.sort(key=lambda upload: upload.site_index)
        may_vote = rosters[[rows[upload.site_index] for upload in uploads]]
        outcome = len(uploads) >= min_uploads, count_quorums(may_vote)
        if settings.enable_screening and uploads:
            # An upload that agrees with a fault budget of others agrees with an honest one.
            min_peer_counts = [min(budget, min_uploads - 1) for budget in budgets]
            indices, is_limited = [upload.site_index for upload in uploads], np.zeros_like(may_vote)
            inputs = RoundInputs(round_.number, settings, indices, may_vote, budgets, is_limited)
            geometry = planner.get_plan(round_).geometry
            outcome = await self._tiles.run_on_tile(
                UploadSet([planner.describe_upload(round_, upload) for upload in uploads]),
                geometry.sample_slice_index,
                _screen_samples,
                (geometry, inputs, min_peer_counts, min_uploads),
            )
        return ScreeningResult(*outcome, count_quorums(rosters[list(rows.values())]))


def _screen_samples(
    samples: Rows,
    geometry: Geometry,
    inputs: RoundInputs,
    min_peer_counts: list[int],
    min_uploads: int,
) -> tuple[bool, int]:
    """Return the first two fields of a ScreeningResult."""
    votes, levels = geometry.vote_format.read_sample(geometry.split_sample(samples)[0])
    has_passed, quorum_count = np.zeros(len(votes), np.bool_), 0
    parent_state = np.zeros(votes.shape[-1], np.uint16)
    for index, min_peer_count in enumerate(min_peer_counts):
        rows = np.flatnonzero(inputs.may_vote[:, index])
        if has_passed.sum() < min_uploads:
            has_passed[rows] |= screen_finding(votes[rows, index], min_peer_count)
        if 2 * quorum_count < len(min_peer_counts):
            finding_levels = None if levels is None else levels[:, index]
            sample = FindingSample(
                np.ascontiguousarray(votes[:, index]), parent_state, finding_levels
            )
            quorum_count += has_quorum(inputs, index, sample)
    return bool(has_passed.sum() >= min_uploads), quorum_count
