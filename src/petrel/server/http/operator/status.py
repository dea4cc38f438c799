"""The operator API for the cluster's status and its rounds."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime

from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records, rounds
from petrel.metadata.history import list_alerts
from petrel.metadata.incidents import find_suspended_votes
from petrel.metadata.nodes import get_fault_tolerance
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.rounds import RoundRule
from petrel.protocol import admin_messages as messages
from petrel.protocol.admin_messages import Ordinal, RoundReport
from petrel.protocol.errors import ApiError, NotFoundError
from petrel.server.blobs.archive import Archive
from petrel.server.config import NodeConfig
from petrel.server.history.sites import SiteRecorder
from petrel.server.http.access import Caller
from petrel.server.http.operator import reports
from petrel.server.http.operator.actions import OperatorActions, operator_route
from petrel.server.http.operator.enrolments import EnrolmentReader
from petrel.server.http.operator.nodes import list_pending_steps
from petrel.server.http.operator.problems import list_problems
from petrel.server.http.operator.problems.backups import find_backup_problems
from petrel.server.http.operator.problems.retractions import find_retraction_problems
from petrel.server.http.operator.publications import PublicationReader
from petrel.server.http.round_delays import find_remedy
from petrel.server.node_reports import NodeReporter
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.site_categories import NO_UPLOAD, list_uploader_indices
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
    enrolments: EnrolmentReader
    screener: Screener
    actions: OperatorActions
    get_time: Callable[[], datetime]

    @operator_route("GET", "status")
    async def get_status(self) -> messages.ClusterStatus:
        """The nodes, the newest round, the latest version and its coverage, and the problems."""
        await self.store.read_snapshot()
        nodes = await self.node_reporter.collect_reports()
        publication = await self.publications.read_latest()
        snapshot = self.store.snapshot
        now = self.get_time()
        newest = rounds.get_newest_round(snapshot)
        backlog = rounds.list_backlog(snapshot)
        enrolment = self.enrolments.describe_enrolment(snapshot)
        findings = enrolment.findings
        if publication:
            findings = reports.append_added_findings(
                publication.manifest, publication.findings, findings
            )
        status = messages.ClusterStatus(
            cluster_id=self.config.cluster_id,
            server_time=now,
            fault_tolerance=get_fault_tolerance(snapshot),
            pending_node_steps=list_pending_steps(snapshot),
            nodes=nodes,
            round=await self._describe_round(snapshot, newest),
            next_round_opens_at=None if newest.has_window_begun(now) else newest.window_start,
            unpublished_rounds=[round_.number for round_ in backlog],
            latest_version=publication.manifest.version if publication else None,
            latest_teacher=publication.manifest if publication else None,
            fork=snapshot.get(records.FORK),
            unconfirmed_fork=snapshot.get(records.UNCONFIRMED_FORK),
            pause=snapshot.get(records.PAUSE),
            alerts=list_alerts(snapshot),
            findings=findings,
            sites_checksum=enrolment.checksum,
            suspended_votes=find_suspended_votes(snapshot),
        )
        oldest_close_time = backlog[0].closed_at if backlog else None
        categories = await self._find_last_categories(publication.sites if publication else {})
        other_problems = [*find_retraction_problems(snapshot), *find_backup_problems(snapshot, now)]
        problems = list_problems(status, enrolment, categories, oldest_close_time, other_problems)
        return replace(status, problems=problems)

    @operator_route("GET", "rounds/{round}")
    async def get_round(self, round: Ordinal) -> RoundReport:
        """A round's progress and missing sites, and once it is closed, its inputs."""
        snapshot = await self.store.read_snapshot()
        round_ = snapshot.get(records.ROUNDS, round)
        if round_ is None:
            if archived := await self.archive.find_round(snapshot, round):
                return reports.describe_archived_round(*archived)
            raise NotFoundError(f"round {round} has not opened")
        report = await self._describe_round(snapshot, round_)
        if (closure := snapshot.get(records.CLOSURES, round)) is None:
            return report
        try:
            exclusions = await self.publications.list_exclusions(snapshot, round, closure)
        except ApiError:
            # Archiving the round deletes its statistics.
            if (await self.store.read_snapshot()).get(records.ROUNDS, round) is not None:
                raise
            archived_report: RoundReport = await self.get_round(round)
            return archived_report
        site_indices = list_uploader_indices(snapshot, round)
        uploads = snapshot.get_all(records.UPLOADS.select_round(round)).values()
        image_shares = {upload.site_index: upload.image_share for upload in uploads}
        inputs = messages.RoundInputsReport(
            round_.settings.aggregation,
            site_indices,
            closure.fault_budgets,
            exclusions,
            round_.parent_state_sha256,
            [image_shares[index] for index in site_indices],
        )
        return replace(report, inputs=inputs)

    @operator_route("GET", "rounds/{round}/forecast")
    async def forecast_round(self, round: Ordinal) -> messages.RoundForecast:
        """Whether a close now would replace the trusted labels with none."""
        snapshot = await self.store.read_snapshot()
        round_, latest = snapshot.get(records.ROUNDS, round), get_latest_teacher(snapshot)
        if not (round_ and round_.is_open and latest and any(latest.manifest.coverage)):
            return messages.RoundForecast(False)
        min_uploads = rounds.get_min_uploads(snapshot, round_, self.rule)
        return messages.RoundForecast(
            rounds.count_voting_uploads(snapshot, round) >= min_uploads
            and not (await self.screener.screen_round(snapshot, round_)).quorum_count
        )

    @operator_route("POST", "rounds/{round}/close")
    async def close_round(self, caller: Caller, round: Ordinal) -> RoundReport:
        """Close a round that has round.min_uploads uploads. No effect unless it is open."""
        await self.actions.run_action(caller, rounds.close_round, round, self.rule)
        return await self.get_round(round)

    @operator_route("POST", "rounds/{round}/abandon")
    async def abandon_round(self, caller: Caller, round: Ordinal) -> RoundReport:
        """Discard an unpublished round and its uploads."""
        await self.actions.run_action(caller, rounds.abandon_round, round, self.rule)
        return await self.get_round(round)

    @operator_route("GET", "sites/categories")
    async def get_site_categories(self) -> messages.SiteCategories:
        """Whether each site's votes on each finding counted in the latest version."""
        await self.store.read_snapshot()
        if publication := await self.publications.read_latest():
            return messages.SiteCategories(
                publication.manifest.round,
                [f.finding for f in publication.findings],
                publication.sites,
            )
        return messages.SiteCategories(None, self.proxy_sets.get_current_set().findings, {})

    async def _find_last_categories(self, latest: dict[str, list[str]]) -> dict[str, list[str]]:
        """Replace the categories of each site that missed the round by those of its last upload."""
        categories = dict(latest)
        # A history that cannot be read must not hide the status.
        with suppress(ApiError):
            for site in (await self.site_recorder.read_histories(self.store.snapshot)).sites:
                if NO_UPLOAD in latest.get(site.name, ()):
                    categories[site.name] = [span.category for span in site.spans]
        return categories

    async def _describe_round(self, snapshot: Snapshot, round_: records.Round) -> RoundReport:
        report, now = reports.describe_round(snapshot, round_, self.rule), self.get_time()
        screening = None
        if report.awaits_screening and (
            now >= round_.deadline or rounds.has_all_receipts(snapshot, round_.number)
        ):
            with suppress(ApiError, TimeoutError):
                async with asyncio.timeout(SCREENING_TIMEOUT_SECONDS):
                    screening = await self.screener.screen_round(snapshot, round_)
        return replace(report, remedy=find_remedy(snapshot, round_, self.rule, screening, now))
