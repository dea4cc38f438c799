"""The operator API for the cluster's status and its rounds."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime

from msgspec.structs import asdict, replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.nodes import get_fault_tolerance
from petrel.metadata.cluster.task_views import is_task_closed, list_task_snapshots
from petrel.metadata.cluster.tasks import describe_task
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import (
    RoundRule,
    count_voting_uploads,
    get_min_uploads,
    get_newest_round,
    has_all_receipts,
    list_backlog,
)
from petrel.metadata.teachers.history import list_alerts
from petrel.metadata.teachers.incidents import list_resume_blockers
from petrel.protocol.errors import ApiError, NotFoundError
from petrel.protocol.operator.fields import Ordinal
from petrel.protocol.operator.rounds import RoundForecast, RoundReport
from petrel.protocol.operator.sites import SiteCategories
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.tasks import add_task_option
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.receipts import read_sparse_findings
from petrel.server.concurrency import run_on_cpu
from petrel.server.config import NodeConfig
from petrel.server.history.round_details import RoundDetailsReader
from petrel.server.history.sites import SiteRecorder, StoredHistories
from petrel.server.http.access import Caller
from petrel.server.http.operator import reports
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.operator.enrolments import EnrolmentReader
from petrel.server.http.operator.nodes import list_pending_steps
from petrel.server.http.operator.problems import list_problems
from petrel.server.http.operator.problems.backups import find_backup_problems
from petrel.server.http.operator.problems.collusion_scans import find_scan_problems
from petrel.server.http.operator.problems.retractions import find_retraction_problems
from petrel.server.http.operator.problems.tasks import find_other_task_problems
from petrel.server.http.operator.publications import PublicationReader
from petrel.server.http.responses import encode_items
from petrel.server.http.round_delays import describe_sparse_uploads, find_remedy
from petrel.server.node_reports import NodeReporter
from petrel.server.proxy_sets import ProxySets
from petrel.server.scheduling.screener import Screener

SCREENING_TIMEOUT_SECONDS = 2


@dataclass(frozen=True)
class StatusHandlers:
    config: NodeConfig
    store: MetadataStore
    proxy_sets: ProxySets
    archive: Archive
    rule: RoundRule
    node_reporter: NodeReporter
    publications: PublicationReader
    site_recorder: SiteRecorder
    round_details: RoundDetailsReader
    enrolments: EnrolmentReader
    screener: Screener
    actions: OperatorActions
    get_time: Callable[[], datetime]

    @operator_route("GET", "status")
    async def get_status(self) -> ClusterStatus:
        """The nodes, the newest round, the latest version and its coverage, and the problems."""
        await self.store.read_snapshot()
        nodes = await self.node_reporter.collect_reports(self.store.task)
        publication = await self.publications.read_latest()
        histories = StoredHistories(None, [])
        with suppress(ApiError):  # A history that cannot be read must not hide the status.
            histories = await self.site_recorder.read_histories(self.store.snapshot)
        snapshot = self.store.snapshot
        now = self.get_time()
        newest = get_newest_round(snapshot)
        backlog = list_backlog(snapshot)
        enrolment = await self.enrolments.describe_enrolment(snapshot, publication, histories)
        findings = enrolment.findings
        if publication:
            findings = reports.append_added_findings(
                publication.manifest, publication.findings, findings
            )
        status = ClusterStatus(
            cluster_id=self.config.cluster_id,
            server_time=now,
            fault_tolerance=get_fault_tolerance(snapshot),
            pending_node_steps=list_pending_steps(snapshot),
            nodes=nodes,
            regions=self.node_reporter.describe_regions(
                (node.index for node in nodes if node.can_store_uploads),
                get_fault_tolerance(snapshot),
            ),
            round=await self._describe_round(snapshot, newest),
            next_round_opens_at=None if newest.has_window_begun(now) else newest.window_start,
            unpublished_rounds=[round_.number for round_ in backlog],
            latest_version=publication.manifest.version if publication else None,
            latest_teacher=publication.manifest if publication else None,
            fork=snapshot.get(records.FORK),
            unconfirmed_fork=snapshot.get(records.UNCONFIRMED_FORK),
            pause=snapshot.get(records.PAUSE),
            alerts=list_alerts(snapshot),
            findings=[
                replace(f, gap_remedy=f.gap_remedy and add_task_option(f.gap_remedy, snapshot.task))
                for f in findings
            ],
            sites_checksum=enrolment.checksum,
            resume_blockers=list_resume_blockers(snapshot),
            has_lost_history=snapshot.count_records(records.LOST_HISTORIES) > 0,
            task=snapshot.task,
            tasks=list(map(describe_task, list_task_snapshots(snapshot))),
        )
        oldest_close_time = backlog[0].closed_at if backlog else None
        other_problems = [
            *find_scan_problems(snapshot),
            *find_retraction_problems(snapshot),
            *find_backup_problems(snapshot, now),
            *find_other_task_problems(snapshot, now),
        ]
        problems = await run_on_cpu(
            list_problems, status, enrolment, oldest_close_time, other_problems
        )
        return replace(status, problems=problems)

    @operator_route("GET", "rounds/{round}")
    async def get_round(self, round: Ordinal) -> RoundReport:
        """A round's progress and missing sites, and once it is closed, its inputs."""
        snapshot = await self.store.read_snapshot()
        if round_ := snapshot.get(records.ROUNDS, round):
            report = await self._describe_round(snapshot, round_)
        elif archived := await self.archive.find_round(snapshot, round):
            report = reports.describe_archived_round(*archived)
        else:
            raise NotFoundError(f"round {round} has not opened")
        try:
            details = await self.round_details.read_details(snapshot, round)
        except ApiError:
            # An archival since `snapshot` deletes the round's statistics.
            details = await self.round_details.read_details(await self.store.read_snapshot(), round)
        return replace(report, **asdict(details))

    @operator_route("GET", "rounds/{round}/forecast")
    async def forecast_round(self, round: Ordinal) -> RoundForecast:
        """Whether a close now would replace the trusted labels with none."""
        snapshot = await self.store.read_snapshot()
        round_ = snapshot.get(records.ROUNDS, round)
        if not (round_ and round_.is_open):
            return RoundForecast(False)
        min_uploads = get_min_uploads(snapshot, round_, self.rule)
        return RoundForecast(
            count_voting_uploads(snapshot, round) >= min_uploads
            and await self.screener.loses_all_labels(snapshot, round_)
        )

    @operator_route("POST", "rounds/{round}/close")
    async def close_round(self, caller: Caller, round: Ordinal) -> RoundReport:
        """Close a round that has round.min_uploads uploads. No effect unless it is open."""
        await self.actions.run_action(caller, transitions.close_round, round, self.rule)
        return await self.get_round(round)

    @operator_route("POST", "rounds/{round}/abandon")
    async def abandon_round(self, caller: Caller, round: Ordinal) -> RoundReport:
        """Discard an unpublished round and its uploads."""
        await self.actions.run_action(caller, transitions.abandon_round, round, self.rule)
        return await self.get_round(round)

    @operator_route("GET", "sites/categories")
    async def get_site_categories(self) -> SiteCategories:
        """Whether each site's votes on each finding counted in the latest version."""
        await self.store.read_snapshot()
        if publication := await self.publications.read_latest():
            table = publication.categories
            rows = dict(
                zip(table.site_names, await encode_items(table.iterate_rows()), strict=True)
            )
            return SiteCategories(publication.manifest.round, list(table.findings), rows)
        return SiteCategories(None, self.proxy_sets.get_current_set().findings, {})

    async def _describe_round(self, snapshot: Snapshot, round_: records.Round) -> RoundReport:
        report, now = reports.describe_round(snapshot, round_, self.rule), self.get_time()
        if is_task_closed(snapshot):
            return (
                replace(report, state="abandoned", missing_sites=[]) if round_.is_open else report
            )
        screening = None
        if report.awaits_screening and (
            now >= round_.deadline or has_all_receipts(snapshot, round_.number)
        ):
            with suppress(ApiError, TimeoutError):
                async with asyncio.timeout(SCREENING_TIMEOUT_SECONDS):
                    screening = await self.screener.screen_round(snapshot, round_)
        remedy = find_remedy(snapshot, round_, self.rule, screening, now)
        if remedy and screening:
            sparse = await read_sparse_findings(snapshot, round_.number, self.round_details.keyring)
            remedy = describe_sparse_uploads(sparse) + remedy
        return replace(report, remedy=remedy and add_task_option(remedy, snapshot.task))
