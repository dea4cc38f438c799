"""Records the history of sites, from the categories of each published round."""

from dataclasses import dataclass
from typing import Literal

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.teachers import history
from petrel.metadata.teachers.history import SITES_FILE
from petrel.protocol.messages import Manifest
from petrel.protocol.operator import history as messages
from petrel.protocol.operator.history import CategorySpan, SiteHistories, SiteHistory
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.history.files import HistoryFiles
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    ELIGIBLE,
    NOT_APPROVED,
    read_site_categories,
)
from petrel.storage.encryption import Keyring

Effect = Literal["ignored", "down_weighted"]


@dataclass(frozen=True)
class SiteRecorder:
    """Its methods raise ApiError."""

    store: MetadataStore
    archive: Archive
    blobs: ReplicatedBlobs
    files: HistoryFiles
    keyring: Keyring
    load: NodeLoad

    async def read_histories(self, snapshot: Snapshot) -> SiteHistories:
        histories = await self.files.read_file(snapshot, SITES_FILE, SiteHistories)
        for site in histories.sites if histories else ():
            # Release 0.2.0 gave the members of limited groups a category.
            site.spans[:] = [span for span in site.spans if span.category != "excluded"]
        return histories or SiteHistories(None, [])

    async def record_rounds(self) -> None:
        while history.list_unrecorded_rounds(self.store.snapshot):
            await self.load.wait_for_downloads()
            for round_ in history.list_unrecorded_rounds(snapshot := self.store.snapshot)[:1]:
                await self._record_round(snapshot, round_)

    async def _record_round(self, snapshot: Snapshot, round_: Round) -> None:
        number = round_.number
        manifest = await self.archive.find_manifest(snapshot, round_.teacher_version or 0)
        assert manifest is not None, "a published round has a version"
        categories = await read_site_categories(
            snapshot, number, manifest.findings, self.blobs, self.keyring
        )
        uploaders = set(snapshot.get_all(records.UPLOADS.select_round(number)))
        previous = await self.read_histories(snapshot)
        histories = await run_on_cpu(add_round, previous, manifest, categories, uploaders)
        change = await self.files.write_file(snapshot, SITES_FILE, histories, number)
        await self.store.run_transaction(history.replace_files, {SITES_FILE: change})


def add_round(
    histories: SiteHistories,
    manifest: Manifest,
    categories: dict[str, list[str]],
    uploaders: set[str],
) -> SiteHistories:
    """`categories` has one per finding for each enrolled site."""
    sites = {site.name: site for site in histories.sites}
    for name, row in categories.items():
        site = sites.get(name) or SiteHistory(name, 0, 0, 0, None, "", [])
        has_uploaded = name in uploaders
        spans = _extend_spans(site.spans, manifest, row) if has_uploaded else site.spans
        outcome = _summarize_row(row) if has_uploaded else messages.MISSED
        sites[name] = SiteHistory(
            name,
            site.round_count + 1,
            site.upload_count + has_uploaded,
            manifest.round,
            manifest.round if has_uploaded else site.last_upload_round,
            (site.recent_outcomes + outcome)[-messages.RECENT_ROUND_COUNT :],
            spans,
        )
    return SiteHistories(manifest.round, list(sites.values()))


def _get_effect(category: str) -> Effect | None:
    if category in (ELIGIBLE, NOT_APPROVED, ABSTAINED):
        return None
    return "down_weighted" if category in COUNTED_CATEGORIES else "ignored"


def _extend_spans(
    spans: list[CategorySpan], manifest: Manifest, row: list[str]
) -> list[CategorySpan]:
    starts = {(span.finding, span.category): (span.since_round, span.since) for span in spans}
    new_start = (manifest.round, manifest.published_at)
    return [
        CategorySpan(finding, category, effect, *starts.get((finding, category), new_start))
        for finding, category in zip(manifest.findings, row, strict=True)
        if (effect := _get_effect(category))
    ]


def _summarize_row(row: list[str]) -> str:
    categories = set(row)
    if categories.isdisjoint(COUNTED_CATEGORIES):
        return messages.IGNORED
    effects = set(map(_get_effect, categories))
    if "ignored" in effects:
        return messages.PARTLY_IGNORED
    return messages.DOWN_WEIGHTED if "down_weighted" in effects else messages.COUNTED
