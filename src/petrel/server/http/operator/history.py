"""The operator API for past versions, their privacy loss, and the audit log."""

from dataclasses import dataclass
from datetime import datetime
from typing import Annotated

from msgspec import Meta

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata.access import administration
from petrel.metadata.records import HISTORY_FILES
from petrel.metadata.recovery.high_water_marks import get_current_privacy
from petrel.metadata.teachers.history import BASELINE_FILE, get_last_number
from petrel.metadata.teachers.publication import get_latest_teacher, get_latest_version
from petrel.metadata.teachers.retention import require_known_retractions
from petrel.protocol.accounting import PrivacyReport, build_privacy_report
from petrel.protocol.errors import ConflictError, NotFoundError
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.access import AuditEntry, AuditPage
from petrel.protocol.operator.fields import Ordinal
from petrel.protocol.operator.teachers import MAX_LISTED_VERSIONS, PruneRequest, PruneResult
from petrel.server.blobs.archive import Archive, get_live_audit_records, list_pointers
from petrel.server.blobs.pruning import find_prune_limit
from petrel.server.http.access import Caller
from petrel.server.http.operator.actions import OperatorActions, operator_route

HISTORY_TIMEOUT_SECONDS = 20


@dataclass(frozen=True)
class HistoryHandlers:
    store: MetadataStore
    archive: Archive
    actions: OperatorActions

    @operator_route("GET", "teachers")
    async def list_teachers(
        self,
        count: Annotated[int, Meta(ge=1, le=MAX_LISTED_VERSIONS)] = 24,
        before: Ordinal | None = None,
    ) -> list[Manifest]:
        """The manifests of the last `count` versions, or of those before `before`, oldest first."""
        snapshot = await self.store.read_snapshot()
        return await self.archive.list_last_manifests(snapshot, count, before or 2**31)

    @operator_route("POST", "teachers/prune")
    async def prune_teachers(self, caller: Caller, body: PruneRequest) -> PruneResult:
        """Delete the files of old versions. Their manifests and receipts are kept.

        Answers 409 if a retraction that the status offers would restore one of them.
        """
        snapshot = await self._check_prune_limit(body.first_kept_version)
        number = await self.archive.find_first_needed_version(snapshot, body.first_kept_version)

        def prune_teachers(transaction: Transaction, actor: str, now: datetime) -> int:
            kept_version = administration.prune_teachers(transaction, number, actor, now)
            require_known_retractions(transaction, snapshot)
            return kept_version

        return PruneResult(await self.actions.run_action(caller, prune_teachers))

    async def _check_prune_limit(self, first_kept_version: int) -> Snapshot:
        """Return the checked snapshot. Raises ConflictError."""
        snapshot = await self.store.read_snapshot()
        if first_kept_version > get_latest_version(snapshot):
            return Snapshot()  # Nothing is checked, and the transaction refuses the version.
        await self.store.wait_until(
            [HISTORY_FILES],
            lambda each: get_last_number(each, BASELINE_FILE) >= first_kept_version,
            HISTORY_TIMEOUT_SECONDS,
        )
        limit = await find_prune_limit(self.archive, snapshot := self.store.snapshot)
        if first_kept_version > limit.version:
            raise ConflictError(
                f"version {limit.version} must stay while {limit.reason}; "
                f"`petrel teacher prune --before {limit.version}` deletes only the earlier ones"
            )
        return snapshot

    @operator_route("GET", "privacy")
    async def get_privacy_report(self) -> PrivacyReport | None:
        """The privacy loss of one value in all versions, also lost ones; null without any."""
        snapshot = await self.store.read_snapshot()
        latest = get_latest_teacher(snapshot)
        privacy = get_current_privacy(snapshot, latest.manifest if latest else None)
        return build_privacy_report(privacy) if privacy else None

    @operator_route("GET", "audit")
    async def get_audit_page(self, page: Annotated[int, Meta(ge=0)] = 0) -> AuditPage:
        """One page of the operator actions and publications, oldest first."""
        snapshot = await self.store.read_snapshot()
        pointers = list_pointers(snapshot)
        # Archival appends to the last page or starts a new one. The last page is therefore returned
        # together with the records in etcd, and a reader that follows `next_page` misses none.
        last_page = max(0, len(pointers) - 1)
        if page > last_page:
            raise NotFoundError(f"page is {page}; the last page is {last_page}")
        recent = get_live_audit_records(snapshot) if page == last_page else []
        archived = (await self.archive.read_page(pointers[page])).audit_records if pointers else []
        entries = [
            AuditEntry(record.time, record.actor, record.action, record.details)
            for record in archived + recent
        ]
        return AuditPage(entries, None if page == last_page else page + 1)
