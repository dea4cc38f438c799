"""Prometheus metrics. None is labelled by site or derived from an unpublished vote."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import get_args

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, REGISTRY, CollectorRegistry, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from petrel.etcd.database_size import DatabaseMonitor
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.membership import get_membership
from petrel.metadata.cluster.nodes import get_fault_tolerance
from petrel.metadata.cluster.task_views import is_task_closed, list_task_snapshots
from petrel.metadata.records import TEACHER_QUALITY
from petrel.metadata.recovery import backups
from petrel.metadata.recovery.high_water_marks import get_current_privacy
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, list_backlog
from petrel.metadata.teachers import history
from petrel.metadata.teachers.collusion_scans import find_scan_failure
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.accounting import DEFAULT_DELTA, compute_epsilon
from petrel.protocol.operator.history import AlertKind
from petrel.protocol.operator.status import NodeReport
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.rpc.peers import Peers
from petrel.server.fragments.slice_cache import SliceCache
from petrel.server.http.access import OBSERVERS
from petrel.server.http.openapi import Content
from petrel.server.http.operator import reports
from petrel.server.http.operator.resource_metrics import ResourceCollector
from petrel.server.http.routes import route
from petrel.server.node_reports import NodeReporter


@dataclass(frozen=True)
class MetricsHandlers:
    store: MetadataStore
    peers: Peers
    database: DatabaseMonitor
    rule: RoundRule
    node_reporter: NodeReporter
    slice_cache: SliceCache
    get_time: Callable[[], datetime]

    def _get_outage_metrics(self) -> web.Response:
        """Anyone gets these, so they say no more than /readyz and /dashboard/reachability."""
        ready = _create_gauge("node_ready", "1 if /readyz succeeds.", False)
        registry = CollectorRegistry()
        registry.register(_CollectedMetrics([ready, *self._collect_silent_node_metrics()]))
        body = generate_latest(registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    @route(
        "GET",
        "/metrics",
        OBSERVERS,
        responses={200: Content("The text format.", media_types=["text/plain"])},
        answer_without_quorum=_get_outage_metrics,
    )
    async def get_metrics(self) -> web.Response:
        """This node's Prometheus metrics. Without a quorum, only those on its recovery."""
        report = await self.node_reporter.describe_own_node()
        registry = CollectorRegistry()
        registry.register(_CollectedMetrics(list(self._collect_metrics(report))))
        registry.register(ResourceCollector())
        body = generate_latest(REGISTRY) + generate_latest(registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    def _collect_metrics(self, report: NodeReport) -> Iterator[GaugeMetricFamily]:
        yield from self._collect_node_metrics(report)
        yield from self._collect_silent_node_metrics()
        families: dict[str, GaugeMetricFamily] = {}
        for view in list_task_snapshots(self.store.snapshot):
            for family in self._collect_task_metrics(view, report.state == "ready"):
                if view.task != DEFAULT_TASK:
                    for sample in family.samples:
                        sample.labels["task"] = view.task
                if families.setdefault(family.name, family) is not family:
                    families[family.name].samples += family.samples
        yield from families.values()

    def _collect_silent_node_metrics(self) -> Iterator[GaugeMetricFamily]:
        supervisor, voters = self.node_reporter.supervisor, self.peers.registry.node_list.voters
        for name, description, indices in [
            ("absent", "1 if no recovery waits for a silent node.", supervisor.list_absent_nodes()),
            ("awaited", "1 while a recovery waits for a node.", supervisor.list_awaited_nodes()),
        ]:
            values = {str(index): float(index in indices) for index in sorted(voters)}
            yield _create_labelled_gauge(f"node_{name}", description, "node", values)

    def _collect_task_metrics(
        self, snapshot: Snapshot, is_ready: bool
    ) -> Iterator[GaugeMetricFamily]:
        has_fork = snapshot.get(records.FORK) is not None
        yield _create_gauge("teacher_fork", "1 if a site saw a version that is lost.", has_fork)
        yield _create_gauge(
            "teacher_fork_unconfirmed",
            "1 if a site presented a version that the cluster lacks, signed by a retired key.",
            snapshot.get(records.UNCONFIRMED_FORK) is not None,
        )
        is_scan_failing = find_scan_failure(snapshot) is not None
        yield _create_gauge("collusion_scan_failing", "1 while one keeps failing.", is_scan_failing)
        is_paused = snapshot.get(records.PAUSE) is not None
        yield _create_gauge("paused", "1 while no round closes or is published.", is_paused)
        if is_ready:
            if not is_task_closed(snapshot):
                yield from self._collect_round_metrics(snapshot)
                yield from _collect_quality_metrics(snapshot)
            yield from _collect_teacher_metrics(snapshot)
            yield from _collect_privacy_metrics(snapshot)
            yield from _collect_backup_metrics(snapshot, self.get_time())

    def _collect_node_metrics(self, report: NodeReport) -> Iterator[GaugeMetricFamily]:
        peers = self.peers
        yield _create_gauge("node_ready", "1 if /readyz succeeds.", report.state == "ready")
        # A diverged node cannot check a scraper's token, so its peers report it.
        yield _create_labelled_gauge(
            "node_diverged",
            "1 if a node within reach holds commits that the cluster lacks.",
            "node",
            {str(index): status.is_diverged for index, status in peers.statuses.items()},
        )
        yield _create_labelled_gauge(
            "node_slow",
            "1 if a node within reach has a much slower disk, link or CPU than a quorum.",
            "node",
            {str(index): status.is_slow for index, status in peers.statuses.items()},
        )
        yield _create_labelled_gauge(
            "node_available_cores",
            "Cores that a node within reach uses or finds idle.",
            "node",
            {str(index): status.cpu.available_cores for index, status in peers.statuses.items()},
        )
        membership = get_membership(self.store.snapshot)
        yield _create_gauge("nodes", "Nodes in the cluster.", membership.node_count)
        fault_tolerance = get_fault_tolerance(self.store.snapshot)
        yield _create_gauge("fault_tolerance", "Nodes that may fail.", fault_tolerance)
        ready_nodes = (i for i in peers.list_writable_nodes() if peers.statuses[i].is_ready)
        regions = self.node_reporter.describe_regions(ready_nodes, fault_tolerance)
        node_counts = {region.name: float(len(region.nodes)) for region in regions}
        yield _create_labelled_gauge("region_nodes", "Voters in a region.", "region", node_counts)
        yield _create_labelled_gauge(
            "region_loss_tolerated",
            "1 if the cluster survives the loss of a region now.",
            "region",
            {region.name: region.survives_loss for region in regions},
        )
        yield _create_gauge("voters", "Voting nodes.", len(peers.registry.node_list.voters))
        operational_count = len(peers.list_operational_nodes())
        yield _create_gauge("operational_nodes", "Serving nodes within reach.", operational_count)
        yield _create_gauge("etcd_database_bytes", "Size of its file.", self.database.size_bytes)
        yield _create_gauge("stored_version", "Newest version on disk.", report.latest_version)
        yield _create_gauge("pending_repairs", "Files to rebuild.", report.pending_repair_count)
        yield _create_gauge("cache_bytes", "Votes in memory.", self.slice_cache.total_memory_bytes)
        yield _create_gauge(
            "cache_peak_bytes", "Their maximum.", self.slice_cache.peak_memory_bytes
        )
        yield _create_gauge("disk_free_bytes", "Free on the data volume.", report.disk_free_bytes)
        yield _create_gauge("disk_full", "1 if only the reserve is free.", report.is_disk_full)
        yield _create_gauge("disk_total_bytes", "Size of the volume.", report.disk_total_bytes)
        yield _create_labelled_gauge(
            "certificate_expiry_timestamp_seconds",
            "Expiry of a certificate in use.",
            "certificate",
            {
                name: expiry.timestamp()
                for name, expiry in self.node_reporter.get_certificate_expiries().items()
            },
        )

    def _collect_round_metrics(self, snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
        now, newest = self.get_time(), get_newest_round(snapshot)
        report = reports.describe_round(snapshot, newest, self.rule)
        yield _create_gauge("round", "Number of the newest round.", report.round)
        yield _create_gauge(
            "round_open", "1 once its window has begun.", newest.has_window_begun(now)
        )
        yield _create_gauge("round_uploads", "Receipts in the newest round.", report.upload_count)
        yield _create_gauge("round_min_uploads", "Receipts needed to close.", report.min_uploads)
        yield _create_gauge("round_enrolled_sites", "Sites enrolled in it.", report.enrolled_count)
        overdue_seconds = (now - report.deadline).total_seconds()
        yield _create_gauge(
            "round_overdue_seconds", "Time past the open round's deadline.", max(0, overdue_seconds)
        )
        backlog = list_backlog(snapshot)
        yield _create_gauge("unpublished_rounds", "Closed rounds not yet published.", len(backlog))
        delays = [
            (now - round_.closed_at).total_seconds() for round_ in backlog if round_.closed_at
        ]
        yield _create_gauge(
            "publication_delay_seconds", "Age of the oldest unpublished close.", max([0, *delays])
        )


@dataclass(frozen=True, eq=False)
class _CollectedMetrics(Collector):
    metrics: list[GaugeMetricFamily]

    def collect(self) -> list[GaugeMetricFamily]:
        return self.metrics


def _collect_teacher_metrics(snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
    if (latest := get_latest_teacher(snapshot)) is None:
        return
    manifest = latest.manifest
    yield _create_gauge("teacher_version", "The latest version.", manifest.version)
    yield _create_gauge(
        "teacher_published_timestamp_seconds", "Its publication.", manifest.published_at.timestamp()
    )
    coverage = dict(zip(manifest.findings, manifest.coverage, strict=True))
    yield _create_labelled_gauge("teacher_coverage_ratio", "Published cells.", "finding", coverage)


def _collect_privacy_metrics(snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
    latest = get_latest_teacher(snapshot)
    if privacy := get_current_privacy(snapshot, latest.manifest if latest else None):
        rho = privacy.cumulative_rho
        epsilon = round(compute_epsilon(rho + privacy.unconfirmed_rho, DEFAULT_DELTA), 2)
        yield _create_gauge("privacy_cumulative_rho", "Worst zCDP loss of one value.", rho)
        yield _create_gauge("privacy_epsilon", "Worst loss of one value, at 1e-6.", epsilon)


def _collect_backup_metrics(snapshot: Snapshot, now: datetime) -> Iterator[GaugeMetricFamily]:
    age_seconds = backups.get_backup_age(snapshot, now).total_seconds()
    yield _create_gauge("backup_age_seconds", "Time without a completed backup.", age_seconds)
    is_overdue = backups.is_backup_overdue(snapshot, now)
    yield _create_gauge("backup_overdue", "1 past storage.max_backup_age_hours.", is_overdue)


def _collect_quality_metrics(snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
    if (quality := snapshot.get(TEACHER_QUALITY)) is None:
        return
    latest = quality.latest
    for name, description, value in [
        ("recorded_version", "The last version in the history.", latest.version),
        ("uploads", "Receipts in its round.", latest.upload_count),
        ("round_seconds", "From that round's window to its close.", latest.round_seconds),
        ("publication_seconds", "From that close to the version.", latest.publication_seconds),
    ]:
        yield _create_gauge(f"teacher_{name}", description, value)
    for name, description in [
        ("change", "Distance from the previous version."),
        ("drift", "Distance from the baseline version."),
        ("auroc", "AUROC on the reference labels."),
        ("average_precision", "Average precision on them."),
    ]:
        values = {f.finding: v for f in latest.findings if (v := getattr(f, name)) is not None}
        yield _create_labelled_gauge(f"teacher_{name}", description, "finding", values)
    counts = Counter(alert.kind for alert in history.list_alerts(snapshot))
    alerts = {kind: float(counts[kind]) for kind in get_args(AlertKind)}
    yield _create_labelled_gauge("teacher_alerts", "Findings with an alert.", "kind", alerts)


def _create_gauge(name: str, description: str, value: float | None) -> GaugeMetricFamily:
    return GaugeMetricFamily(f"petrel_{name}", description, value)


def _create_labelled_gauge(
    name: str, description: str, label: str, values: dict[str, float]
) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(f"petrel_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge
