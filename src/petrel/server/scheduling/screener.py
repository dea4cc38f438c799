"""Screens the open round with the nodes that own the findings, and keeps the last result."""

import asyncio
import math
from collections.abc import Collection
from dataclasses import dataclass, field
from datetime import datetime
from typing import NamedTuple

import numpy as np

from petrel.aggregation.analysis import FindingScreening
from petrel.aggregation.inputs import get_trusted_vote_count
from petrel.aggregation.levels import Mask
from petrel.aggregation.state import State, Tier, get_tiers
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.queries import (
    count_resumable_uploads,
    get_enrolled_sites,
    get_expected_sites,
    get_min_uploads,
    get_rosters,
    get_sites_revision,
    get_suspended_sites,
    has_all_receipts,
)
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.part_rows import select_part_rows
from petrel.protocol.parts import Part
from petrel.rpc.peers import Peers
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.methods.publishing import SCREEN_FINDING, ScreeningRequest
from petrel.server.publishing.job_scheduler import dispatch_jobs
from petrel.server.publishing.parent_state import ParentStateCache
from petrel.server.round_plans import RoundPlanner
from petrel.server.scheduling.screening_worker import ScreeningWorker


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
    loses_all_labels: bool
    """The result of `Screener.loses_all_labels`."""
    has_min_honest_uploads: bool
    """Whether the uploads exceed `round.min_uploads` by the fault budget, even if none passes."""
    is_wait_futile: bool
    """Whether every missing site may be faulty, or all of them together would give no label."""


def get_screening_inputs(snapshot: Snapshot, round_: Round) -> ScreeningInputs:
    upload_count = snapshot.count_records(records.UPLOADS.select_round(round_.number))
    return ScreeningInputs(round_.number, upload_count, get_sites_revision(snapshot))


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

    Neither faulty sites nor a sample on which the sites cannot agree may hold a round open for
    ever. So the deadline ends such a wait, and `record_screening` then adds one window.
    """
    latest = get_latest_teacher(snapshot)
    trusted_count = sum(map(bool, latest.manifest.coverage)) if latest else 1
    min_count = math.ceil(min(trusted_count, result.possible_quorum_count) / 2)
    if has_all_receipts(snapshot, round_.number):
        return latest is None or (
            result.quorum_count >= min(min_count, 1) and not result.loses_all_labels
        )
    loses_labels = list_awaited_findings(snapshot, result) or (
        result.loses_all_labels and not result.is_minimum_below_quorum
    )
    if now >= round_.deadline and not count_resumable_uploads(snapshot, round_.number):
        if result.has_min_honest_uploads and not loses_labels:
            return True
        if result.is_wait_futile and (result.has_min_uploads or result.has_min_honest_uploads):
            return True
    if round_.settings.round.min_uploads is not None:
        min_count = 0 if latest is None or result.is_minimum_below_quorum else min(min_count, 1)
    elif now >= round_.deadline:
        min_count = min(min_count, 1)
    return result.has_min_uploads and result.quorum_count >= min_count and not loses_labels


def _has_trusted_labels(part: Part, cells: State) -> bool:
    return bool((get_tiers(select_part_rows(part, cells)) == Tier.TRUSTED).any())


@dataclass
class _Voters:
    """The uploads that vote. The other lists are by finding index."""

    site_indices: list[int]
    may_vote: Mask
    min_uploads: int
    fault_budgets: list[int]
    member_counts: list[int]
    """The sites on the roster that are not suspended."""
    missing_counts: list[int]
    missing_site_count: int
    network_fault_budget: int
    """Of all enrolled sites, whereas `fault_budgets` are those of the rosters."""
    screenings: dict[int, FindingScreening] = field(default_factory=dict)


class Screener:
    """Its methods raise ApiError. A caller's cancellation discards no work."""

    def __init__(
        self,
        peers: Peers,
        planner: RoundPlanner,
        parents: ParentStateCache,
        worker: ScreeningWorker,
    ) -> None:
        self.worker = worker
        self._parents = parents
        self._peers = peers
        self._planner = planner
        self._runs = SingleFlight[tuple[ScreeningInputs, int], _Voters]()
        self._lock = asyncio.Lock()
        self._cached: tuple[ScreeningInputs, _Voters] | None = None

    async def loses_all_labels(self, snapshot: Snapshot, round_: Round) -> bool:
        """Whether the round's images have trusted labels, and a close now would leave them none.

        The classes of an image are trusted only together.
        """
        latest = get_latest_teacher(snapshot)
        if latest is None or not any(latest.manifest.coverage):
            return False
        finding_count = self._planner.get_plan(round_).geometry.finding_count
        has_classes = round_.settings.aggregation.has_classes
        for count in [finding_count] if has_classes else [1, finding_count]:
            voters = await self._screen_findings(snapshot, round_, count)
            quorum_count = sum(screening.has_quorum for screening in voters.screenings.values())
            if quorum_count >= (finding_count if has_classes else 1):
                return False
        if round_.part.is_whole:
            return True
        parent = await self._parents.load_state(latest.manifest.version, round_.proxy_set_number)
        return await run_on_cpu(_has_trusted_labels, round_.part, parent.cells)

    async def screen_round(self, snapshot: Snapshot, round_: Round) -> ScreeningResult:
        loses_all_labels = await self.loses_all_labels(snapshot, round_)
        findings = self._planner.get_plan(round_).proxy_set.findings
        settings = round_.settings.aggregation
        first_count = len(findings) if settings.has_classes else math.ceil(len(findings) / 2)
        for count in (first_count, len(findings)):
            voters = await self._screen_findings(snapshot, round_, count)
            has_passed = np.full(len(voters.site_indices), not settings.enable_screening)
            for screening in voters.screenings.values():
                has_passed |= screening.has_passed
            quorum_count = sum(screening.has_quorum for screening in voters.screenings.values())
            surplus = int(has_passed.sum()) - voters.min_uploads
            # So many uploads include `min_uploads` honest ones, and no finding is at risk.
            if 2 * quorum_count >= len(findings) and surplus >= max(voters.fault_budgets):
                break
        site_count = len(get_enrolled_sites(snapshot, round_.number))
        pairs = zip(voters.member_counts, voters.fault_budgets, strict=True)

        def count_lacking_votes(index: int) -> int:
            permitted_count = int(voters.may_vote[:, index].sum())
            quorum = get_trusted_vote_count(permitted_count, voters.fault_budgets[index], settings)
            return quorum - int(voters.screenings[index].has_usable_votes.sum())

        def is_at_risk(index: int, screening: FindingScreening) -> bool:
            may_vote, budget = voters.may_vote[:, index], voters.fault_budgets[index]
            omitted_count = int((has_passed & may_vote & ~screening.has_usable_votes).sum())
            return (
                not screening.has_quorum
                and count_lacking_votes(index) <= omitted_count
                and 0 <= surplus < omitted_count <= budget
                # If every missing site may be faulty, a wait would let them hold the round open.
                and voters.missing_counts[index] > budget
            )

        may_gain_labels = (all if settings.has_classes else any)(
            count_lacking_votes(index) <= voters.missing_counts[index]
            for index in voters.screenings
        )
        return ScreeningResult(
            surplus >= 0,
            quorum_count,
            sum(n >= get_trusted_vote_count(n, budget, settings) for n, budget in pairs),
            voters.min_uploads
            < self._planner.rule.compute_default_min_uploads(site_count, settings),
            frozenset(findings[i] for i, each in voters.screenings.items() if is_at_risk(i, each)),
            loses_all_labels,
            len(voters.site_indices) - voters.network_fault_budget >= voters.min_uploads,
            voters.missing_site_count <= voters.network_fault_budget or not may_gain_labels,
        )

    async def _screen_findings(self, snapshot: Snapshot, round_: Round, count: int) -> _Voters:
        """Return the voters with the screenings of at least the first `count` findings."""
        inputs = get_screening_inputs(snapshot, round_)

        async def add_screenings() -> _Voters:
            async with self._lock:
                if self._cached is None or self._cached[0] != inputs:
                    self._cached = inputs, await self._list_voters(snapshot, round_)
                voters = self._cached[1]
                if voters.site_indices:
                    indices = set(range(count)).difference(voters.screenings)
                    await self._dispatch_findings(snapshot, round_, voters, indices)
                return voters

        return await self._runs.run((inputs, count), add_screenings)

    async def _dispatch_findings(
        self, snapshot: Snapshot, round_: Round, voters: _Voters, indices: Collection[int]
    ) -> None:
        async def screen_finding(node_index: int, index: int) -> None:
            budget = voters.fault_budgets[index]
            request = ScreeningRequest(
                round_.number,
                snapshot.revision,
                index,
                voters.site_indices,
                voters.may_vote[:, index].tobytes(),
                budget,
                # An upload that agrees with a fault budget of others agrees with an honest one.
                min(budget, voters.min_uploads - 1),
            )
            sealed = await self._peers.call(node_index, SCREEN_FINDING, request)
            voters.screenings[index] = self.worker.unseal_screening(round_.number, sealed)

        nodes = self._peers.list_fit_nodes()
        placement = self._planner.get_plan(round_).placement.findings
        await dispatch_jobs(
            indices, nodes, placement, len(indices), screen_finding, placement.is_owner_or_standby
        )

    async def _list_voters(self, snapshot: Snapshot, round_: Round) -> _Voters:
        rule, settings = self._planner.rule, round_.settings.aggregation
        enrolled_indices, rosters = get_rosters(snapshot, round_)
        suspended = {site.index for site in get_suspended_sites(snapshot).values()}
        rows = {index: row for row, index in enumerate(enrolled_indices) if index not in suspended}
        saved = snapshot.get_all(records.UPLOADS.select_round(round_.number))
        site_indices = sorted(rows.keys() & {upload.site_index for upload in saved.values()})
        sites = get_enrolled_sites(snapshot, round_.number)
        missing_names = get_expected_sites(snapshot, round_.number) - saved.keys()
        everyone = np.ones((len(rosters), 1), np.bool_)
        [network_budget] = await run_on_cpu(rule.compute_fault_budgets, everyone, settings)
        return _Voters(
            site_indices,
            rosters[[rows[index] for index in site_indices]],
            get_min_uploads(snapshot, round_, rule),
            await run_on_cpu(rule.compute_fault_budgets, rosters, settings),
            rosters[list(rows.values())].sum(axis=0).tolist(),
            rosters[[rows[sites[name].index] for name in missing_names]].sum(axis=0).tolist(),
            len(missing_names),
            network_budget,
        )
