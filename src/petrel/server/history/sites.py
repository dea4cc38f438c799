"""Records the history of sites, from the categories of each published round."""

from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np

from petrel.aggregation.levels import Mask
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.teachers import history
from petrel.metadata.teachers.history import SITES_FILE
from petrel.protocol.messages import Manifest
from petrel.protocol.operator import history as messages
from petrel.protocol.operator.history import CategorySpan, SiteHistory
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.history.category_table import (
    CATEGORY_NAMES,
    CategoryCodes,
    CategoryTable,
    find_statistics,
    match_categories,
    read_categories,
)
from petrel.server.history.files import HistoryFiles
from petrel.server.node_load import NodeLoad
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    ELIGIBLE,
    NOT_APPROVED,
)
from petrel.storage.encryption import Keyring

NEUTRAL_CATEGORIES = (ELIGIBLE, NOT_APPROVED, ABSTAINED)
"""These have no span."""

Effect = Literal["ignored", "down_weighted"]


class StoredHistory(msgspec.Struct, frozen=True, gc=False):
    """A SiteHistory with encoded spans. Decoding those of all sites at once would hold the GIL."""

    name: str
    round_count: int = 0
    upload_count: int = 0
    last_round: int = 0
    last_upload_round: int | None = None
    recent_outcomes: str = ""
    spans: msgspec.Raw = msgspec.Raw(msgspec.msgpack.encode([]))

    def decode_spans(self) -> list[CategorySpan]:
        spans = msgspec.msgpack.decode(self.spans, type=list[CategorySpan])
        # Release 0.2.0 gave the members of limited groups a category.
        return [span for span in spans if span.category != "excluded"]

    def to_message(self) -> SiteHistory:
        return SiteHistory(
            self.name,
            self.round_count,
            self.upload_count,
            self.last_round,
            self.last_upload_round,
            self.recent_outcomes,
            self.decode_spans(),
        )


class StoredHistories(msgspec.Struct, frozen=True):
    last_round: int | None
    sites: list[StoredHistory]


@dataclass(frozen=True)
class SiteRecorder:
    """Its methods raise ApiError."""

    store: MetadataStore
    archive: Archive
    blobs: ReplicatedBlobs
    files: HistoryFiles
    keyring: Keyring
    load: NodeLoad

    async def read_histories(self, snapshot: Snapshot) -> StoredHistories:
        histories = await self.files.read_file(snapshot, SITES_FILE, StoredHistories)
        return histories or StoredHistories(None, [])

    async def record_rounds(self) -> None:
        while history.list_unrecorded_rounds(self.store.snapshot):
            await self.load.wait_for_downloads()
            for round_ in history.list_unrecorded_rounds(snapshot := self.store.snapshot)[:1]:
                await self._record_round(snapshot, round_)

    async def _record_round(self, snapshot: Snapshot, round_: Round) -> None:
        number = round_.number
        manifest = await self.archive.find_manifest(snapshot, round_.teacher_version or 0)
        assert manifest is not None, "a published round has a version"
        categories, keyring = CategoryTable.create_empty(), self.keyring
        if statistics := await find_statistics(snapshot, number, self.blobs, keyring):
            categories, _ = await read_categories(
                snapshot, number, manifest.findings, statistics, keyring
            )
        uploaders = set(snapshot.get_all(records.UPLOADS.select_round(number)))
        previous = await self.read_histories(snapshot)
        histories = await run_on_cpu(add_round, previous, manifest, categories, uploaders)
        change = await self.files.write_file(snapshot, SITES_FILE, histories, number)
        await self.store.run_transaction(history.replace_files, {SITES_FILE: change})


def add_round(
    histories: StoredHistories, manifest: Manifest, categories: CategoryTable, uploaders: set[str]
) -> StoredHistories:
    sites, codes = {site.name: site for site in histories.sites}, categories.codes
    has_span = ~match_categories(codes, NEUTRAL_CATEGORIES)
    is_counted = match_categories(codes, COUNTED_CATEGORIES)
    outcomes = np.select(
        [~is_counted.any(axis=1), (has_span & ~is_counted).any(axis=1), has_span.any(axis=1)],
        [messages.IGNORED, messages.PARTLY_IGNORED, messages.DOWN_WEIGHTED],
        messages.COUNTED,
    ).tolist()
    for row, name in enumerate(categories.site_names):
        site, has_uploaded = sites.get(name) or StoredHistory(name), name in uploaders
        outcome = outcomes[row] if has_uploaded else messages.MISSED
        sites[name] = StoredHistory(
            name,
            site.round_count + 1,
            site.upload_count + has_uploaded,
            manifest.round,
            manifest.round if has_uploaded else site.last_upload_round,
            (site.recent_outcomes + outcome)[-messages.RECENT_ROUND_COUNT :],
            _extend_spans(site, manifest, codes[row], has_span[row])
            if has_uploaded
            else site.spans,
        )
    return StoredHistories(manifest.round, list(sites.values()))


def _get_effect(category: str) -> Effect:
    return "down_weighted" if category in COUNTED_CATEGORIES else "ignored"


def _extend_spans(
    site: StoredHistory, manifest: Manifest, codes: CategoryCodes, has_span: Mask
) -> msgspec.Raw:
    starts = {(s.finding, s.category): (s.since_round, s.since) for s in site.decode_spans()}
    new_start, spans = (manifest.round, manifest.published_at), []
    for column in np.flatnonzero(has_span).tolist():
        finding, category = manifest.findings[column], CATEGORY_NAMES[int(codes[column])]
        start = starts.get((finding, category), new_start)
        spans.append(CategorySpan(finding, category, _get_effect(category), *start))
    return msgspec.Raw(msgspec.msgpack.encode(spans))
