"""Records and lists the history of versions. It reads only what was published."""

from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import groupby

import msgspec
import numpy as np
import structlog
from msgspec.structs import replace

from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import HISTORY_FILES, TEACHER_QUALITY, TeacherQuality
from petrel.metadata.rounds.queries import get_settings
from petrel.metadata.teachers import history, publication
from petrel.metadata.teachers.history import BASELINE_FILE
from petrel.protocol.accounting import DEFAULT_DELTA, compute_epsilon
from petrel.protocol.codes import NAN_CODE, Codes
from petrel.protocol.errors import UnavailableError
from petrel.protocol.label_types import MULTILABEL, get_label_type
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.history import (
    FindingSummary,
    TeacherAlert,
    VersionHistory,
    VersionSummary,
)
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.reference_labels import ReferenceLabels, ReferenceLabelsChange
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import LostFileError
from petrel.server.blobs.retractions import complete_retractions
from petrel.server.blobs.teacher_codes import TeacherCodes
from petrel.server.concurrency import run_on_cpu
from petrel.server.history import quality
from petrel.server.history.class_scores import ClassScores, score_classes
from petrel.server.history.conversion import convert_baseline
from petrel.server.history.files import HistoryFiles
from petrel.server.history.onsets import find_onset_version
from petrel.server.history.quality import Assessment, Baseline, Reference
from petrel.server.history.teacher_rows import read_teacher_rows
from petrel.server.node_load import NodeLoad
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import REFERENCE_LABELS_PURPOSE
from petrel.storage.encryption import Keyring

VERSIONS_PER_PAGE = 128
MAX_ONSET_VERSION_COUNT = 2048
PAGE_PREFIX = "versions-"

logger = structlog.get_logger()


@dataclass(frozen=True)
class VersionRecorder:
    """Its methods raise ApiError."""

    store: MetadataStore
    archive: Archive
    codes: TeacherCodes
    files: HistoryFiles
    keyring: Keyring
    load: NodeLoad
    proxy_sets: ProxySets

    async def read_history(self, snapshot: Snapshot, count: int, before: int) -> VersionHistory:
        """Return the last `count` recorded versions with a number below `before`."""
        names = [name for name in snapshot.get_all(HISTORY_FILES) if name.startswith(PAGE_PREFIX)]
        summaries: list[VersionSummary] = []
        for name in sorted(names, reverse=True):
            if name <= _get_page_name(before) and len(summaries) < count:
                page = await self._read_page(snapshot, name)
                summaries[:0] = [summary for summary in page if summary.version < before]
        latest = publication.get_latest_teacher(snapshot)
        manifest = (
            await complete_retractions(self.archive, snapshot, latest.manifest) if latest else None
        )
        versions = [
            replace(s, is_retracted=bool(manifest and manifest.find_retraction(s.version)))
            for s in summaries[-count:]
        ]
        return VersionHistory(versions, history.list_alerts(snapshot))

    async def record_versions(self) -> None:
        """Record the versions that the history lacks, also those of an earlier release."""
        snapshot = self.store.snapshot
        latest = publication.get_latest_teacher(snapshot)
        last_version = history.get_last_number(snapshot, BASELINE_FILE)
        if latest is None or latest.manifest.version <= last_version:
            return
        await self.load.wait_for_downloads()
        manifests = await self.archive.list_manifests(self.store.snapshot, last_version + 1)
        for name, page in groupby(manifests, lambda manifest: _get_page_name(manifest.version)):
            await self._extend_page(await self.store.read_snapshot(), name, list(page))

    async def _extend_page(self, snapshot: Snapshot, name: str, manifests: list[Manifest]) -> None:
        last_version = history.get_last_number(snapshot, BASELINE_FILE)
        if not (manifests := [m for m in manifests if m.version > last_version]):
            return
        recorded = snapshot.get(TEACHER_QUALITY)
        accepted_version = recorded.accepted_version if recorded else 0
        baseline = await self.files.read_file(snapshot, BASELINE_FILE, Baseline)
        if baseline is not None and accepted_version == last_version:
            baseline = baseline.accept_previous()
        summaries = list(await self._read_page(snapshot, name))
        alerts = {(alert.kind, alert.finding): alert for alert in history.list_alerts(snapshot)}
        new_alerts, inversions = [], dict[int, set[str]]()
        for manifest in manifests:
            baseline = await self._adapt_baseline(baseline, manifest)
            baseline, findings, raised = await self._assess_version(snapshot, baseline, manifest)
            summaries.append(await self._summarize(snapshot, manifest, baseline, findings))
            alerts = {k: a for k, a in alerts.items() if not manifest.find_retraction(a.version)}
            if manifest.algorithm_version == ALGORITHM_VERSION:  # The limits are for this rule.
                for alert in (a for a in raised if (a.kind, a.finding) not in alerts):
                    dated = await self._date_alert(snapshot, alert, manifest, baseline, summaries)
                    if alert.kind == "falling_score":
                        dated = await self._date_inversion(
                            snapshot, dated, manifest, baseline, inversions
                        )
                    new_alerts.append(dated)
                    alerts[alert.kind, alert.finding] = dated
        changes = {
            file: await self.files.write_file(snapshot, file, content, manifests[-1].version)
            for file, content in [(name, summaries), (BASELINE_FILE, baseline)]
        }
        result = TeacherQuality(summaries[-1], list(alerts.values()), accepted_version)
        first_kept = publication.get_first_kept_version(snapshot) if new_alerts else None
        await self.store.run_transaction(history.record_versions, changes, result, first_kept)
        for alert in new_alerts:
            logger.warning("teacher alert", **msgspec.structs.asdict(alert))

    async def _adapt_baseline(self, baseline: Baseline | None, manifest: Manifest) -> Baseline:
        """Return a baseline with the proxy set of `manifest`."""
        if baseline and baseline.proxy_set == manifest.proxy_set:
            return baseline
        seed = self.keyring.compute_digest("history-sample", manifest.proxy_set)
        fresh = quality.create_baseline(manifest, seed)
        if baseline and (mapping := await self._load_mapping(baseline.proxy_set, manifest)):
            return await run_on_cpu(convert_baseline, baseline, fresh, mapping)
        return fresh

    async def _load_mapping(self, source_id: str, manifest: Manifest) -> CellMapping | None:
        """Return None if a restore has lost the keys of either set."""
        source, target = map(self.proxy_sets.find_set, (source_id, manifest.proxy_set))
        try:
            return await self.proxy_sets.load_mapping(source, target) if source and target else None
        except LostFileError:
            return None

    async def _date_alert(
        self,
        snapshot: Snapshot,
        alert: TeacherAlert,
        manifest: Manifest,
        baseline: Baseline,
        page: list[VersionSummary],
    ) -> TeacherAlert:
        """Move the alert of `manifest`, with which `page` ends, to where its change began."""
        if alert.kind == "sudden_change":
            return alert
        # A retraction restores the version before the onset, which needs its files.
        first_version = max(
            baseline.version if alert.kind == "drift" else baseline.get_first_score_version(),
            publication.get_first_kept_version(snapshot),
        )
        if (count := min(page[0].version - first_version, MAX_ONSET_VERSION_COUNT)) > 0:
            page = (await self.read_history(snapshot, count, page[0].version)).versions + page
        versions = [
            replace(summary, is_retracted=bool(manifest.find_retraction(summary.version)))
            for summary in page
            if summary.version >= first_version
        ]
        return replace(alert, version=await run_on_cpu(find_onset_version, alert, versions))

    async def _date_inversion(
        self,
        snapshot: Snapshot,
        alert: TeacherAlert,
        manifest: Manifest,
        baseline: Baseline,
        inversions: dict[int, set[str]],
    ) -> TeacherAlert:
        """Move `alert` back until its retraction would restore no inverted labels.

        The history has no score for versions that precede the reference labels, so this reads
        their labels in an exponential search. `inversions` caches the inverted findings by version.
        """

        async def is_inverted(candidate: Manifest) -> bool:
            if candidate.version not in inversions:
                inversions[candidate.version] = await self._find_inversions(snapshot, candidate)
            return alert.finding in inversions[candidate.version]

        if not await is_inverted(manifest):
            return alert
        unretracted = await self._list_unretracted(snapshot, manifest)
        earlier = [each for each in unretracted if each.version < alert.version]
        first_kept_version = publication.get_first_kept_version(snapshot)
        kept = [each for each in earlier if each.version >= first_kept_version]
        # A version that withholds the finding has the state of the version before it.
        covering = [m for m in earlier if quality.get_coverage_by_finding(m).get(alert.finding)]
        scored = [each for each in covering if each.version >= first_kept_version]
        index, step = len(scored), 1
        while step:
            if step <= index and await is_inverted(scored[index - step]):
                index, step = index - step, 2 * step
                alert = replace(alert, version=scored[index].version)
            else:
                step //= 2
        # A pruned version can be neither scored nor restored.
        best_version = baseline.best_versions.get(alert.finding, alert.version)
        has_better_score = any(each.version == best_version < alert.version for each in earlier)
        is_checked = index > 0 or has_better_score or len(scored) == len(covering)
        can_restore = not earlier or (is_checked and kept and kept[0].version < alert.version)
        return alert if can_restore else replace(alert, version=earlier[0].version)

    async def _list_unretracted(self, snapshot: Snapshot, manifest: Manifest) -> list[Manifest]:
        """Return the versions before `manifest` that it does not retract, oldest first."""
        manifest = await complete_retractions(self.archive, snapshot, manifest)
        return [
            each
            for each in await self.archive.list_manifests(snapshot)
            if each.version < manifest.version and not manifest.find_retraction(each.version)
        ]

    async def _read_unretracted_samples(
        self, snapshot: Snapshot, baseline: Baseline, replacement: Manifest
    ) -> list[tuple[int, Codes]]:
        """Return the `unretracted_samples` of `quality.assess_version`."""
        first_kept_version = publication.get_first_kept_version(snapshot)
        unretracted = await self._list_unretracted(snapshot, replacement)
        kept = [each for each in unretracted if each.version >= first_kept_version]
        samples, indices = [], baseline.get_image_indices()
        for source in quality.select_label_sources(replacement, kept):
            with suppress(LostFileError, UnavailableError):
                if source.proxy_set == replacement.proxy_set:
                    codes = await read_teacher_rows(self.codes, source, indices)
                    samples.append((source.version, codes))
                elif mapping := await self._load_mapping(source.proxy_set, replacement):
                    rows = mapping.rows[indices]
                    codes = await read_teacher_rows(self.codes, source, rows.clip(min=0))
                    positions = np.where(rows < 0, -1, np.arange(len(rows)))
                    sample_mapping = CellMapping(positions, mapping.columns)
                    samples.append((source.version, sample_mapping.convert_cells(codes, NAN_CODE)))
        return samples

    async def _find_inversions(self, snapshot: Snapshot, manifest: Manifest) -> set[str]:
        """Return the findings that contradict the reference labels; none if a file is missing."""
        try:
            reference = await self._read_reference(snapshot, manifest)
        except (LostFileError, UnavailableError):
            return set()
        findings = enumerate(manifest.findings)
        return await run_on_cpu(
            lambda: {name for index, name in findings if reference and reference.is_inverted(index)}
        )

    async def _assess_version(
        self, snapshot: Snapshot, baseline: Baseline, manifest: Manifest
    ) -> Assessment:
        """An old version whose files are pruned or lost gets only its coverage."""
        if manifest.version >= publication.get_first_kept_version(snapshot):
            try:
                codes = await read_teacher_rows(self.codes, manifest, baseline.get_image_indices())
                reference = await self._read_reference(snapshot, manifest)
                samples = (
                    await self._read_unretracted_samples(snapshot, baseline, manifest)
                    if quality.is_replacement(manifest)
                    else []
                )
                return await run_on_cpu(
                    quality.assess_version, baseline, manifest, codes, reference, samples
                )
            except LostFileError:
                pass
            except UnavailableError:
                if snapshot.get(records.VERSIONS, manifest.version) is not None:
                    raise
        return Assessment(baseline, quality.summarize_coverage(manifest), [])

    async def _read_reference(self, snapshot: Snapshot, manifest: Manifest) -> Reference | None:
        """Use the newest reference labels, so that older versions get a score too."""
        if (label_set := snapshot.get(records.NEXT_REFERENCE_LABELS)) is None:
            return None
        sealed = snapshot.get_all(records.REFERENCE_LABELS)[label_set.id]
        content = self.keyring.unseal(REFERENCE_LABELS_PURPOSE, sealed)
        change = msgspec.msgpack.decode(content, type=ReferenceLabelsChange)
        labels, labels_id = ReferenceLabels.from_change(change), label_set.id
        if change.proxy_set != manifest.proxy_set:
            if (mapping := await self._load_mapping(change.proxy_set, manifest)) is None:
                return None
            labels, labels_id = labels.convert_labels(mapping), labels_id + manifest.proxy_set
            if not len(labels.image_indices):
                return None
        codes = await read_teacher_rows(self.codes, manifest, labels.image_indices)
        return Reference(labels_id, labels, codes)

    async def _summarize(
        self,
        snapshot: Snapshot,
        manifest: Manifest,
        baseline: Baseline,
        findings: list[FindingSummary],
    ) -> VersionSummary:
        upload_count = round_seconds = publication_seconds = None
        found = await self.archive.find_round(self.store.snapshot, manifest.round)
        if found and found[0].closed_at and not quality.is_replacement(manifest):
            closed_at, upload_count = found[0].closed_at, found[1]
            round_seconds = _count_seconds(found[0].window_start, closed_at)
            publication_seconds = _count_seconds(closed_at, manifest.published_at)
        rho, scores = manifest.privacy.cumulative_rho, ClassScores()
        label_type = get_label_type(get_settings(snapshot).aggregation)
        if label_type != MULTILABEL and any(each.auroc is not None for each in findings):
            with suppress(LostFileError):
                if reference := await self._read_reference(snapshot, manifest):
                    scores = score_classes(reference.codes, reference.labels, label_type)
        return VersionSummary(
            manifest.version,
            manifest.round,
            manifest.published_at,
            upload_count,
            round_seconds,
            publication_seconds,
            rho,
            round(compute_epsilon(rho, DEFAULT_DELTA), 2),
            baseline.version or None,
            findings,
            accuracy=scores.accuracy,
            mean_grade_error=scores.mean_grade_error,
        )

    async def _read_page(self, snapshot: Snapshot, name: str) -> list[VersionSummary]:
        return await self.files.read_file(snapshot, name, list[VersionSummary]) or []


def _get_page_name(version: int) -> str:
    return f"{PAGE_PREFIX}{version // VERSIONS_PER_PAGE:09d}"


def _count_seconds(start: datetime, end: datetime) -> float:
    """A command can close a round before its window, and the nodes' clocks can differ."""
    return round(max(0, (end - start).total_seconds()), 3)
