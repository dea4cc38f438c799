"""The JSON line that each load machine prints per round, and the figures over all machines."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from load_suite.check import CheckResult
from load_suite.machines import MachineSample
from load_suite.messages import PhaseLoad
from load_suite.resources import ResourceUsage
from petrel.protocol.errors import PetrelError


class WorkerReport(msgspec.Struct, frozen=True, omit_defaults=True, tag="round"):
    """One machine's part of one round. Names ending in `_at` are Unix times.

    `downloaded_ms` counts from `closed_at`. The loads have one entry per process.
    """

    round: int
    worker_index: int
    worker_count: int
    upload_method: str
    uploaded_bytes: int
    teacher_file: str
    teacher_file_bytes: int
    started_at: float
    last_receipt_at: float
    deadline: float
    closed_at: float
    published_at: float
    first_manifest_at: float
    verify_seconds: float
    upload_loads: list[PhaseLoad]
    download_loads: list[PhaseLoad]
    missing_receipt_count: int
    request_counts: dict[str, int]
    failure_counts: dict[str, int]
    receipt_latency_ms: list[int]
    downloaded_ms: list[int]


class ControlReport(msgspec.Struct, frozen=True, tag="control"):
    """What only worker 0 knows of a round. `first_deadline` precedes any extension."""

    round: int
    upload_cpu_seconds: float
    first_deadline: float | None
    close_requested_at: float | None
    resources: ResourceUsage | None = None


Record = WorkerReport | ControlReport | CheckResult | MachineSample


def parse_records(lines: Iterable[str]) -> list[Record]:
    """Return the records among `lines`, which may include progress messages."""
    decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
    return [decoder.decode(line) for line in lines if line.startswith('{"type":')]


def summarize_records(records: list[Record]) -> list[dict[str, Any]]:
    """Return the figures of each round; raise PetrelError unless every machine reported it."""
    checks = {record.round: record for record in records if isinstance(record, CheckResult)}
    controls = {record.round: record for record in records if isinstance(record, ControlReport)}
    return [
        _summarize_round(reports, controls.get(round_number), checks.get(round_number))
        for round_number, reports in group_reports(records).items()
    ]


def group_reports(records: list[Record]) -> dict[int, list[WorkerReport]]:
    """Return the machines' reports by round, in the order of the rounds."""
    reports_by_round = defaultdict(list)
    for record in records:
        if isinstance(record, WorkerReport):
            reports_by_round[record.round].append(record)
    return dict(sorted(reports_by_round.items()))


def list_teacher_waits(reports: list[WorkerReport]) -> NDArray[np.float64]:
    """Return the seconds from the close until each site held the verified teacher."""
    return np.concatenate(
        [np.divide(report.downloaded_ms, 1000) + report.verify_seconds for report in reports]
    )


def format_table(summaries: list[dict[str, Any]]) -> str:
    """Return one row per figure and one column per round."""
    names = dict.fromkeys(name for summary in summaries for name in summary)
    return "\n".join(
        f"{name:<34}" + "".join(f" {summary.get(name, '-')!s:>10}" for summary in summaries)
        for name in names
    )


def _summarize_round(
    reports: list[WorkerReport], control: ControlReport | None, check: CheckResult | None
) -> dict[str, Any]:
    reports.sort(key=lambda report: report.worker_index)
    first = reports[0]
    worker_indices = [report.worker_index for report in reports]
    if worker_indices != list(range(first.worker_count)):
        raise PetrelError(
            f"round {first.round} has reports from workers {worker_indices}; expected one from "
            f"each of {first.worker_count}"
        )
    latencies = np.concatenate([report.receipt_latency_ms for report in reports]) / 1000
    if not len(latencies):
        raise PetrelError(f"round {first.round} closed before any site got a receipt")
    waits = list_teacher_waits(reports)
    started_at = min(report.started_at for report in reports)
    burst_seconds = max(report.last_receipt_at for report in reports) - started_at
    # `published_at` is signed before the commit, so it would understate the time to publish.
    publish_seconds = min(report.first_manifest_at for report in reports) - first.closed_at
    figures: dict[str, Any] = {
        "round": first.round,
        "upload_method": first.upload_method,
        "uploaded_gb": sum(report.uploaded_bytes for report in reports) / 1e9,
        "teacher_file": first.teacher_file,
        "teacher_file_mb": first.teacher_file_bytes / 1e6,
        "receipt_count": len(latencies),
        "missing_receipt_count": sum(report.missing_receipt_count for report in reports),
        "teacher_wait_p50_seconds": np.percentile(waits, 50),
        "teacher_wait_p99_seconds": np.percentile(waits, 99),
        "of_which_verify_seconds": max(report.verify_seconds for report in reports),
        "close_to_publish_seconds": publish_seconds,
        "burst_seconds": burst_seconds,
        "start_to_close_seconds": first.closed_at - started_at,
        **_summarize_close(first, control),
        "receipt_latency_p50_seconds": np.percentile(latencies, 50),
        "receipt_latency_p99_seconds": np.percentile(latencies, 99),
        "receipt_latency_max_seconds": latencies.max(),
        **_summarize_resources(control, len(latencies)),
        "checked_cell_count": check.checked_cell_count if check else "UNCHECKED",
    }
    if check:
        figures["withheld_checked_cell_count"] = check.withheld_cell_count
        figures["eligible_honest_fraction"] = check.eligible_honest_fraction
        figures["eligible_bad_fraction"] = check.eligible_bad_fraction
    figures |= {
        "load_start_skew_seconds": max(report.started_at for report in reports) - started_at,
        **_summarize_load("upload", [load for each in reports for load in each.upload_loads]),
        **_summarize_load("download", [load for each in reports for load in each.download_loads]),
    }
    request_count = sum(sum(report.request_counts.values()) for report in reports)
    figures["requests_per_site"] = request_count / len(waits)
    failure_counts = sum((Counter(report.failure_counts) for report in reports), Counter[str]())
    figures |= {f"retries_{cause}": count for cause, count in sorted(failure_counts.items())}
    return {
        name: round(float(value), 2) if isinstance(value, float) else value
        for name, value in figures.items()
    }


def _summarize_close(report: WorkerReport, control: ControlReport | None) -> dict[str, float]:
    if control is not None and control.close_requested_at is not None:
        return {"command_to_close_seconds": report.closed_at - control.close_requested_at}
    if report.closed_at < report.deadline:
        return {}
    first_deadline = (control and control.first_deadline) or report.deadline
    return {
        "deadline_to_close_seconds": report.closed_at - first_deadline,
        "of_which_extension_seconds": max(0.0, report.deadline - first_deadline),
    }


def _summarize_load(phase: str, loads: list[PhaseLoad]) -> dict[str, float]:
    """The CPU time is that of all load processes, and the rest that of the worst."""
    return {
        f"load_{phase}_cpu_seconds": sum(load.cpu_seconds for load in loads),
        f"load_{phase}_saturated_seconds": max(load.saturated_seconds for load in loads),
        f"load_{phase}_max_lag_seconds": max(load.max_lag_seconds for load in loads),
    }


def _summarize_resources(control: ControlReport | None, receipt_count: int) -> dict[str, float]:
    if control is None or (usage := control.resources) is None or not usage.peak_resident_mib:
        return {}
    return {
        "measured_node_count": len(usage.peak_resident_mib),
        "server_cpu_per_upload_ms": round(1000 * control.upload_cpu_seconds / receipt_count),
        "server_cpu_seconds": usage.cpu_seconds,
        "of_which_etcd_cpu_seconds": usage.etcd_cpu_seconds,
        "node_peak_memory_min_mib": min(usage.peak_resident_mib),
        "node_peak_memory_max_mib": max(usage.peak_resident_mib),
        "network_received_gb": usage.network_received_bytes / 1e9,
        "network_sent_gb": usage.network_sent_bytes / 1e9,
        "disk_written_gb": usage.disk_written_bytes / 1e9,
    }
