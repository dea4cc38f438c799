"""Where each round's time went: its phases, their tails, and what the servers did meanwhile."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray
from tabulate import tabulate

from load_suite.machines import CPU_STATES, MachineSample
from load_suite.summary import WorkerReport, group_reports, list_teacher_waits, parse_records

SERVER_PHASES = {"finding analyzed": "Statistics", "own shards combined": "Shards"}
"""By the log event with which a server ends the phase."""
PERCENTILES = (50, 90, 99, 100)
HEADERS = ("Phase", "Half", "90%", "99%", "Last", *CPU_STATES, "MB/s in, out", "Last server")


class LogEvent(msgspec.Struct, frozen=True):
    event: str
    timestamp: datetime
    node: int
    round: int


@dataclass(frozen=True)
class Phase:
    """Unix times. The table counts from `origin`."""

    name: str
    origin: float
    start_time: float
    end_times: ArrayLike
    server_end_times: dict[int, float] = field(default_factory=dict)


def format_time_tables(lines: list[str]) -> str:
    """Return one Markdown table per round, from the benchmark's records and the nodes' logs."""
    records, samples = parse_records(lines), defaultdict(list)
    for record in records:
        if isinstance(record, MachineSample):
            samples[record.node].append(record)
    end_times, tables = _collect_end_times(lines), []
    for number, reports in group_reports(records).items() if samples else ():
        rows = [_build_row(each, samples) for each in _iterate_phases(reports, end_times[number])]
        tables.append(
            f"\nRound {number}: seconds from the burst's start or the close, and the servers' "
            f"activity until the 90%\n\n{tabulate(rows, HEADERS, 'github', disable_numparse=True)}"
        )
        if all(each[0].link_bytes for each in samples.values()):
            ratio = _compute_sent_ratio(reports, samples)
            tables.append(f"\nThe servers sent {ratio:.2f} times one teacher file per site.")
    return "\n".join(tables)


def _compute_sent_ratio(
    reports: list[WorkerReport], samples: dict[int, list[MachineSample]]
) -> float:
    """The sent bytes include the nodes' own traffic, and the repeats of busy sites."""
    waits = list_teacher_waits(reports)
    start_time = min(each.published_at for each in reports)
    end_time = reports[0].closed_at + waits.max()
    rate = sum(_compute_rates(each, start_time, end_time)[-1] for each in samples.values())
    return rate * (end_time - start_time) / (len(waits) * reports[0].teacher_file_bytes)


def _collect_end_times(lines: Iterable[str]) -> dict[int, dict[str, dict[int, float]]]:
    """Return the time of each log event's last occurrence, by round, event and node."""
    end_times = defaultdict(lambda: defaultdict(dict))
    for line in lines:
        with suppress(msgspec.DecodeError):
            event = msgspec.json.decode(line, type=LogEvent)
            end_times[event.round][event.event][event.node] = event.timestamp.timestamp()
    return end_times


def _iterate_phases(
    reports: list[WorkerReport], end_times: dict[str, dict[int, float]]
) -> Iterator[Phase]:
    started_at, closed_at = min(each.started_at for each in reports), reports[0].closed_at
    published_at = min(each.first_manifest_at for each in reports)
    receipt_times = np.concatenate(
        [each.started_at + np.divide(each.receipt_latency_ms, 1000) for each in reports]
    )
    yield Phase(
        "Uploads, by site", started_at, started_at, receipt_times, end_times["upload saved"]
    )
    start_time = closed_at
    for event, name in SERVER_PHASES.items():
        # A job that another node has repeated may end after the publication.
        times = {i: t for i, t in end_times[event].items() if closed_at < t < published_at}
        if times:
            yield Phase(f"{name}, by server", closed_at, start_time, [*times.values()], times)
            start_time = np.percentile([*times.values()], 90)
    yield Phase("Publication", closed_at, start_time, [published_at])
    yield Phase(
        "Downloads, by site", closed_at, published_at, closed_at + list_teacher_waits(reports)
    )


def _build_row(phase: Phase, samples: dict[int, list[MachineSample]]) -> list[str]:
    end_times = np.percentile(phase.end_times, PERCENTILES)
    rates = {i: _compute_rates(each, phase.start_time, end_times[1]) for i, each in samples.items()}
    cpu_rates, link_rates = np.split(np.mean([*rates.values()], axis=0), [len(CPU_STATES)])
    last_server = ""
    if (
        index := max(phase.server_end_times, key=phase.server_end_times.get, default=None)
    ) in rates:
        own_rates = _compute_rates(samples[index], phase.start_time, end_times[-1])
        shares = dict(zip(CPU_STATES, _format_shares(own_rates[: len(CPU_STATES)]), strict=True))
        last_server = f"{index}: {shares['Other tenants']} other tenants, {shares['Idle']} idle"
    return [
        phase.name,
        *(f"{end_time - phase.origin:.1f}" for end_time in end_times),
        *_format_shares(cpu_rates),
        ", ".join(f"{rate / 1e6:.0f}" for rate in link_rates),
        last_server,
    ]


def _compute_rates(
    samples: list[MachineSample], start_time: float, end_time: float
) -> NDArray[np.float64]:
    """Return the increase per second of each CPU state's time, and then of the link's bytes."""
    end_time = max(end_time, start_time + 0.01)
    times = [each.time for each in samples]
    columns = np.transpose([[*each.cpu_seconds, *(each.link_bytes or ())] for each in samples])
    values = [np.interp([start_time, end_time], times, column) for column in columns]
    return np.diff(values).ravel() / (end_time - start_time)


def _format_shares(cpu_rates: NDArray[np.float64]) -> list[str]:
    return [f"{rate / cpu_rates.sum():.0%}" if cpu_rates.any() else "-" for rate in cpu_rates]
