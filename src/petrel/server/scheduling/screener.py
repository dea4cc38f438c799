"""Screens the open round's uploads on any node, and keeps the last result in memory."""

import asyncio
import math
from datetime import datetime
from typing import NamedTuple

import numpy as np

from petrel.aggregation.analysis import FindingSample, find_quorum
from petrel.aggregation.inputs import RoundInputs, get_trusted_vote_count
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
    is_minimum_below_quorum: bool
    """Whether `round.min_uploads` is set below its default, which accepts provisional versions."""
    at_risk_findings: frozenset[str]
    """Those that lack a quorum because uploads within their fault budget omit them, while under
    `round.min_uploads` others pass, and more than the fault budget of their sites is missing."""


def get_screening_inputs(snapshot: Snapshot, round_: Round) -> ScreeningInputs:
    upload_count = snapshot.count_records(records.UPLOADS.select_round(round_.number))
    return ScreeningInputs(round_.number, upload_count, rounds.get_sites_revision(snapshot))


def list_awaited_findings(snapshot: Snapshot, result: ScreeningResult) -> list[str]:
    """Return the findings whose trusted labels faulty sites could remove by closing the round."""
    if result.is_minimum_below_quorum or (latest := get_latest_teacher(snapshot)) is None:
        return []
    pairs = zip(latest.manifest.findings, latest.manifest.coverage, strict=True)
    return [name for name, coverage in pairs if coverage and name in result.at_risk_findings]


def permits_close(
    snapshot: Snapshot, round_: Round, result: ScreeningResult, now: datetime
) -> bool:
    """Besides `round.min_uploads`, a close needs quorums, unless the network runs without any.

    With the default minimum it needs half as many as the latest version had until the deadline,
    and then one. A round with every active site's receipt needs only that one, and none before
    version 1. So does an explicit minimum, unless it is below the quorum.
    """
    latest = get_latest_teacher(snapshot)
    trusted_count = sum(map(bool, latest.manifest.coverage)) if latest else 1
    min_count = math.ceil(min(trusted_count, result.possible_quorum_count) / 2)
    if rounds.has_all_receipts(snapshot, round_.number):
        return latest is None or result.quorum_count >= min(min_count, 1)
    if round_.settings.round.min_uploads is not None:
        min_count = 0 if latest is None or result.is_minimum_below_quorum else min(min_count, 1)
    elif now >= round_.deadline:
        min_count = min(min_count, 1)
    has_quorums = result.quorum_count >= min_count and not list_awaited_findings(snapshot, result)
    return result.has_min_uploads and has_quorums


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
        suspended = {site.index for site in rounds.get_suspended_sites(snapshot).values()}
        rows = {index: row for row, index in enumerate(site_indices) if index not in suspended}
        saved = snapshot.get_all(records.UPLOADS.select_round(round_.number))
        uploads = [upload for upload in saved.values() if upload.site_index in rows]
        uploads.sort(key=lambda upload: upload.site_index)
        may_vote = rosters[[rows[upload.site_index] for upload in uploads]]
        indices, is_limited = [upload.site_index for upload in uploads], np.zeros_like(may_vote)
        image_shares = [upload.image_share for upload in uploads]
        inputs = RoundInputs(
            round_.number, settings, indices, may_vote, budgets, is_limited, image_shares
        )
        plan, outcome = planner.get_plan(round_), (False, 0, list[int]())
        if uploads:
            outcome = await self._tiles.run_on_tile(
                UploadSet([planner.describe_upload(round_, upload) for upload in uploads]),
                plan.geometry.sample_slice_index,
                _screen_samples,
                (plan.geometry, inputs, min_uploads),
            )
        has_min_uploads, quorum_count, at_risk_indices = outcome
        sites = rounds.get_enrolled_sites(snapshot, round_.number)
        missing_names = rounds.get_expected_sites(snapshot, round_.number) - saved.keys()
        missing_counts = rosters[[rows[sites[name].index] for name in missing_names]].sum(axis=0)
        pairs = zip(rosters[list(rows.values())].sum(axis=0).tolist(), budgets, strict=True)
        return ScreeningResult(
            has_min_uploads,
            quorum_count,
            sum(n >= get_trusted_vote_count(n, budget, settings) for n, budget in pairs),
            min_uploads < planner.rule.compute_default_min_uploads(len(sites), settings),
            # If every missing site may be faulty, a wait would let them hold the round open.
            frozenset(
                plan.proxy_set.findings[index]
                for index in at_risk_indices
                if missing_counts[index] > budgets[index]
            ),
        )


def _screen_samples(
    samples: Rows, geometry: Geometry, inputs: RoundInputs, min_uploads: int
) -> tuple[bool, int, list[int]]:
    """Return the first two fields of a ScreeningResult, and the columns that may be at risk."""
    votes, levels = geometry.vote_format.read_sample(geometry.split_sample(samples)[0])
    budgets, parent_state = inputs.fault_budgets, np.zeros(votes.shape[-1], np.uint16)
    has_passed = np.full(len(votes), not inputs.settings.enable_screening)
    # So many uploads include `min_uploads` honest ones, and no finding is at risk.
    sufficient_count = min_uploads + max(budgets)
    for index, budget in enumerate(budgets):
        if has_passed.sum() < sufficient_count and not has_passed.all():
            # An upload that agrees with a fault budget of others agrees with an honest one.
            rows = np.flatnonzero(inputs.may_vote[:, index])
            has_passed[rows] |= screen_finding(
                votes[rows, index], min(budget, min_uploads - 1), inputs.min_vote_shares[rows]
            )
    passed_count, quorum_count, at_risk_indices = int(has_passed.sum()), 0, []
    for index, budget in enumerate(budgets):
        if 2 * quorum_count >= len(budgets) and not min_uploads <= passed_count < sufficient_count:
            break
        finding_levels = None if levels is None else levels[:, index]
        sample = FindingSample(np.ascontiguousarray(votes[:, index]), parent_state, finding_levels)
        has_usable_votes, has_quorum = find_quorum(inputs, index, sample)
        quorum_count += has_quorum
        omitted_count = np.count_nonzero(has_passed & inputs.may_vote[:, index] & ~has_usable_votes)
        missing_vote_count = inputs.trusted_vote_counts[index] - np.count_nonzero(has_usable_votes)
        if has_quorum or omitted_count < missing_vote_count:
            continue
        if 0 <= passed_count - min_uploads < omitted_count <= budget:
            at_risk_indices.append(index)
    return passed_count >= min_uploads, quorum_count, at_risk_indices
