"""Prometheus metrics. None is labelled by site or derived from an unpublished vote."""

from collections.abc import Iterator
from datetime import datetime

from prometheus_client import REGISTRY, CollectorRegistry, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records, rounds
from petrel.protocol.admin_messages import NodeReport
from petrel.server.http.operator import reports
from petrel.server.http.operator.resource_metrics import ResourceCollector
from petrel.server.node_reports import NodeReporter
from petrel.server.services import Services


async def render_metrics(context: Services, node_reporter: NodeReporter) -> bytes:
    """Return the text format. It is this node's own view, and needs no quorum."""
    registry = CollectorRegistry()
    report = await node_reporter.describe_own_node()
    registry.register(_NodeCollector(context, report, node_reporter.certificate_expiries))
    registry.register(ResourceCollector())
    return generate_latest(REGISTRY) + generate_latest(registry)


class _NodeCollector(Collector):
    def __init__(
        self, context: Services, report: NodeReport, certificate_expiries: dict[str, datetime]
    ) -> None:
        self._context = context
        self._report = report
        self._certificate_expiries = certificate_expiries

    def collect(self) -> Iterator[GaugeMetricFamily]:
        yield from self._collect_node_metrics()
        snapshot = self._context.store.snapshot
        has_fork = snapshot.get(records.FORK) is not None
        yield _create_gauge("teacher_fork", "1 if a site saw a version that is lost.", has_fork)
        if self._report.state == "ready":
            yield from self._collect_round_metrics(snapshot)
            yield from _collect_teacher_metrics(snapshot)

    def _collect_node_metrics(self) -> Iterator[GaugeMetricFamily]:
        report, peers = self._report, self._context.peers
        yield _create_gauge("node_ready", "1 if /readyz succeeds.", report.state == "ready")
        # A diverged node cannot check a scraper's token after a restart, so its peers report it.
        yield _create_labelled_gauge(
            "node_diverged",
            "1 if a node within reach holds commits that the cluster lacks.",
            "node",
            {str(index): status.is_diverged for index, status in peers.statuses.items()},
        )
        membership = self._context.health.get_membership()
        yield _create_gauge("nodes", "Nodes in the cluster.", membership.node_count)
        yield _create_gauge("fault_tolerance", "Nodes that may fail.", membership.fault_tolerance)
        operational_count = len(peers.list_operational_nodes())
        yield _create_gauge("operational_nodes", "Serving nodes within reach.", operational_count)
        quota = self._context.quota
        yield _create_gauge("etcd_space_alarm", "1 during NOSPACE.", bool(quota.alarm_reason))
        yield _create_gauge("etcd_space_alarms", "Those since the start.", quota.alarm_count)
        yield _create_gauge("stored_version", "Newest version on disk.", report.latest_version)
        yield _create_gauge("pending_repairs", "Files to rebuild.", report.pending_repair_count)
        yield _create_gauge("disk_free_bytes", "Free on the data volume.", report.disk_free_bytes)
        yield _create_gauge("disk_total_bytes", "Size of the volume.", report.disk_total_bytes)
        yield _create_labelled_gauge(
            "certificate_expiry_timestamp_seconds",
            "Expiry of a certificate in use.",
            "certificate",
            {name: expiry.timestamp() for name, expiry in self._certificate_expiries.items()},
        )

    def _collect_round_metrics(self, snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
        now, newest = self._context.schedule_monitor.get_time(), rounds.get_newest_round(snapshot)
        report = reports.describe_round(snapshot, newest, self._context.planner.rule)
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
        backlog = rounds.list_backlog(snapshot)
        yield _create_gauge("unpublished_rounds", "Closed rounds not yet published.", len(backlog))
        delays = [
            (now - round_.closed_at).total_seconds() for round_ in backlog if round_.closed_at
        ]
        yield _create_gauge(
            "publication_delay_seconds", "Age of the oldest unpublished close.", max([0, *delays])
        )


def _collect_teacher_metrics(snapshot: Snapshot) -> Iterator[GaugeMetricFamily]:
    if (latest := snapshot.get(records.LATEST_TEACHER)) is None:
        return
    manifest = latest.manifest
    yield _create_gauge("teacher_version", "The latest version.", manifest.version)
    yield _create_gauge(
        "teacher_published_timestamp_seconds", "Its publication.", manifest.published_at.timestamp()
    )
    coverage = dict(zip(manifest.findings, manifest.coverage, strict=True))
    yield _create_labelled_gauge("teacher_coverage_ratio", "Published cells.", "finding", coverage)
    yield _create_gauge(
        "privacy_cumulative_rho", "Worst zCDP loss of one value.", manifest.privacy.cumulative_rho
    )


def _create_gauge(name: str, description: str, value: float | None) -> GaugeMetricFamily:
    return GaugeMetricFamily(f"petrel_{name}", description, value)


def _create_labelled_gauge(
    name: str, description: str, label: str, values: dict[str, float]
) -> GaugeMetricFamily:
    gauge = GaugeMetricFamily(f"petrel_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge
