"""The steps that one node takes for the whole cluster.

Invariant: every step ends in a conditional transaction, so any number of nodes may take it.
"""

from datetime import timedelta

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds.ordinals import get_round_ordinal
from petrel.metadata.rounds.queries import get_newest_round
from petrel.metadata.teachers import history, publication
from petrel.metadata.teachers.retention import (
    find_first_kept_version,
    get_retention_days,
    list_pending_retractions,
    require_known_retractions,
)
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import translate_defects
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.pruning import find_prune_limit
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.history.round_details import RoundDetailsReader
from petrel.server.history.sites import SiteRecorder
from petrel.server.history.versions import VersionRecorder
from petrel.server.publishing.publisher import Publisher
from petrel.server.publishing.scan_coordinator import ScanCoordinator
from petrel.server.scheduling.scheduler import Scheduler
from petrel.server.step_failures import StepFailures


class Coordinator:
    """Each step returns at once unless this node coordinates and the mirror shows work."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        scheduler: Scheduler,
        publisher: Publisher,
        scanner: ScanCoordinator,
        archive: Archive,
        codes: TeacherCodes,
        versions: VersionRecorder,
        sites: SiteRecorder,
        round_details: RoundDetailsReader,
        failures: StepFailures,
    ) -> None:
        self._peers = peers
        self._store = store
        self._scheduler = scheduler
        self._publisher = publisher
        self._scanner = scanner
        self._archive = archive
        self._codes = codes
        self._versions = versions
        self._sites = sites
        self._round_details = round_details
        self._failures = failures
        self._applied_retention_inputs: tuple[float | None, set[int]] = (None, set())

    @property
    def is_active(self) -> bool:
        return self._peers.get_coordinator() == self._peers.node_index

    async def advance_schedule(self) -> None:
        if self.is_active:
            await self._scheduler.advance_schedule()

    def is_step_near(self) -> bool:
        return self.is_active and self._scheduler.is_deadline_near()

    async def screen_uploads(self) -> None:
        if self.is_active:
            with self._failures.track_step("screen the uploads"):
                await self._scheduler.screen_uploads()

    async def publish_backlog(self) -> None:
        """A stale mirror only wastes a pass, so a new round starts without a read of etcd."""
        while self.is_active and (
            round_ := publication.find_publishable_round(self._store.snapshot)
        ):
            with self._failures.track_step("publish a round"), translate_defects("a step"):
                await self._publisher.publish_round(self._store.snapshot, round_.number)
            await self._store.read_snapshot()

    async def scan_published_rounds(self) -> None:
        if self.is_active:
            with self._failures.track_step("scan a round"), translate_defects("a step"):
                await self._scanner.scan_published_round()

    async def record_version_history(self) -> None:
        if self.is_active:
            await self._versions.record_versions()

    async def record_site_history(self) -> None:
        if self.is_active:
            await self._sites.record_rounds()

    async def archive_finished_rounds(self) -> None:
        while self.is_active and history.find_archivable_round(self._store.snapshot):
            snapshot = await self._store.read_snapshot()
            if round_ := history.find_archivable_round(snapshot):
                archivable = publication.list_archivable_versions(snapshot)
                versions = [await self._codes.drop_codes(snapshot, each) for each in archivable]
                details = await self._round_details.seal_details(snapshot, round_.number)
                await self._archive.archive_round(snapshot, round_, versions, details)
                await self._apply_retention(await self._store.read_snapshot())

    async def apply_changed_retention(self) -> None:
        """Full disks stop the rounds, and with them the archivals that apply the retention."""
        days = get_retention_days(self._store.snapshot)
        inputs = (days, list_pending_retractions(self._store.snapshot))
        if self.is_active and inputs != self._applied_retention_inputs:
            snapshot = await self._store.read_snapshot()
            await self._apply_retention(snapshot)
            if not is_recovery_unconfirmed(snapshot):
                self._applied_retention_inputs = inputs

    async def _apply_retention(self, snapshot: Snapshot) -> None:
        settings = get_newest_round(snapshot).settings
        # The lost history may have raised the retention, or retracted to an old version.
        if (days := get_retention_days(snapshot)) is None or is_recovery_unconfirmed(snapshot):
            return
        retention = timedelta(days=days)
        first_version = publication.get_first_kept_version(snapshot)
        if manifests := await self._archive.list_manifests(snapshot, first_version):
            first_version = find_first_kept_version(
                manifests, retention, settings.round, lambda n: get_round_ordinal(snapshot, n)
            )
            limit = await find_prune_limit(self._archive, snapshot)
            first_version = min(first_version, limit.version)
            first_version = await self._archive.find_first_needed_version(snapshot, first_version)

            def prune_versions(transaction: Transaction) -> None:
                require_known_retractions(transaction, snapshot)
                publication.prune_versions(transaction, first_version)

            await self._store.run_transaction(prune_versions)
