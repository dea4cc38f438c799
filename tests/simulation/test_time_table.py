"""The round benchmark's table of where the time went."""

import json
from datetime import UTC, datetime

import msgspec
from load_suite.machines import MachineSample
from load_suite.summary import WorkerReport
from load_suite.time_table import format_time_tables

START_TIME, CLOSE_TIME = 1000, 1020


def encode_event(event, node_index, seconds_after_close):
    timestamp = datetime.fromtimestamp(CLOSE_TIME + seconds_after_close, UTC).isoformat()
    return json.dumps({"event": event, "timestamp": timestamp, "node": node_index, "round": 1})


def encode_samples(node_index, stolen_share):
    """The node computes until the close, and is then idle. It always sends 1 MB/s."""
    for seconds in range(41):
        busy, idle = min(seconds, 20), max(seconds - 20, 0)
        own_share = 1 - stolen_share
        cpu_seconds = [own_share * busy, 0, 0, stolen_share * seconds, own_share * idle]
        sample = MachineSample(node_index, START_TIME + seconds, cpu_seconds, (0, seconds * 10**6))
        yield msgspec.json.encode(sample).decode()


def test_table_has_each_phase_with_its_tail_and_its_last_server():
    report = WorkerReport(
        **dict.fromkeys(WorkerReport.__struct_fields__, 0)
        | {"round": 1, "worker_count": 1, "upload_method": "sdk", "teacher_file": "patch"}
        | {"started_at": START_TIME, "closed_at": CLOSE_TIME, "teacher_file_bytes": 4 * 10**6}
        | {"published_at": CLOSE_TIME + 8, "first_manifest_at": CLOSE_TIME + 8}
        | {"receipt_latency_ms": [10_000, 20_000], "downloaded_ms": [9_000, 13_000]}
        | {"upload_loads": [], "download_loads": [], "request_counts": {}, "failure_counts": {}}
    )
    lines = [msgspec.json.encode(report).decode(), "Traceback (most recent call last):"]
    lines += [*encode_samples(0, stolen_share=0), *encode_samples(1, stolen_share=0.6)]
    lines += [encode_event("own shards combined", 0, 2), encode_event("own shards combined", 1, 7)]
    lines.append(encode_event("finding analyzed", 1, 9))  # It ended after the publication.

    output = format_time_tables(lines)

    cells = [[cell.strip() for cell in line.split("|")[1:-1]] for line in output.splitlines()]
    assert {row[0]: " ".join(row[1:]).strip() for row in cells[5:] if row} == {
        "Uploads, by site": "15.0 19.0 19.9 20.0 70% 0% 0% 30% 0% 0, 1",
        "Shards, by server": "4.5 6.5 7.0 7.0 0% 0% 0% 30% 70% 0, 1 1: 60% other tenants, 40% idle",
        "Publication": "8.0 8.0 8.0 8.0 0% 0% 0% 30% 70% 0, 1",
        "Downloads, by site": "11.0 12.6 13.0 13.0 0% 0% 0% 30% 70% 0, 1",
    }
    assert output.endswith("The servers sent 1.25 times one teacher file per site.")
