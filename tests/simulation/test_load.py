"""The parts of the load mode that need no cluster."""

import hashlib
import math
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from load_suite.bodies import Population, RoundPredictions
from load_suite.check import RoundReplay
from load_suite.check_rounds import GeneratedUploads, save_population
from load_suite.messages import PhaseLoad
from load_suite.summary import ControlReport, WorkerReport, parse_records, summarize_records
from load_suite.traffic import DEADLINE_MARGIN_SECONDS, Traffic, schedule_sites

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    compute_fault_budgets,
    get_teacher_codes,
)
from petrel.protocol.codes import NAN_CODE, decode_codes, encode_by_finding
from petrel.protocol.errors import PetrelError
from petrel.protocol.operator.rounds import RoundInputsReport

SECRET = bytes(range(32))


def get_votes(predictions, site_index):
    """Return all codes of one site, [finding, image]."""
    return encode_by_finding(predictions.build_array(site_index))


def test_reference_equals_the_aggregator_over_many_rounds(tmp_path):
    site_count, image_count, finding_count = 60, 300, 2
    settings = AggregationSettings(shard_cell_count=150, clip_radius_logits=0.5)
    aggregator = Aggregator(
        site_count, image_count, finding_count, settings=settings, secret=SECRET
    )
    budgets = compute_fault_budgets(aggregator.rosters, settings)
    state = np.zeros((image_count, finding_count), np.uint32)
    parent_state_sha256 = None
    for round_number in range(1, 11):
        population = Population(site_count, image_count, finding_count)
        save_population(tmp_path, round_number, population)
        predictions = RoundPredictions(population, round_number)
        site_indices = list(range(29 if round_number == 3 else site_count))
        votes = np.stack([get_votes(predictions, index) for index in site_indices])
        expected = aggregator.combine_codes(site_indices, votes, exclusions=[(1, 0)])
        recorded = RoundInputsReport(settings, site_indices, budgets, [(1, 0)], parent_state_sha256)
        with ThreadPoolExecutor(1) as executor:
            uploads = GeneratedUploads(tmp_path, image_count, finding_count, round_number)
            replay = RoundReplay(SECRET, recorded, site_indices, uploads, executor)
            state = replay.release_cells(round_number, np.arange(image_count), state)
        codes = get_teacher_codes(state)
        assert decode_codes(codes).tobytes() == expected.tobytes()
        assert (codes == NAN_CODE).all() == (round_number == 3)
        assert replay.get_eligible_fraction(is_bad=False) > 0.9
        parent_state_sha256 = hashlib.sha256(aggregator._state.tobytes()).hexdigest()


def test_rush_ends_before_the_deadline_where_the_link_allows():
    traffic = Traffic(rush_seconds=10, site_links=True, stalled_fraction=0.1)
    schedules = schedule_sites(traffic, [80_000_000] * 600, 1, start_time=0, deadline=60)
    assert sum(site.is_stalled for site in schedules) == 60
    for site in schedules:
        end_time = site.start_time + 80_000_000 / site.bytes_per_second
        assert site.start_time >= 0
        assert end_time >= 50 - DEADLINE_MARGIN_SECONDS
        is_in_time = end_time <= 60 - DEADLINE_MARGIN_SECONDS
        assert site.expects_receipt == (is_in_time and not site.is_stalled)
    assert 480 <= sum(site.expects_receipt for site in schedules) < 540


def test_sites_keep_their_links_in_the_national_shares():
    traffic = Traffic(site_links=True, busy_fraction=0.02)
    first, second = (schedule_sites(traffic, [1] * 6000, n, 0, math.inf) for n in (1, 2))
    rates = [site.bytes_per_second for site in first]
    assert rates == [site.bytes_per_second for site in second]
    assert Counter(8 * rate / 1e6 for rate in rates) == {10: 600, 25: 1200, 100: 3300, 1000: 900}
    assert sum(site.is_busy for site in first) == 120


def test_summary_merges_machines_and_refuses_a_missing_one():
    first = WorkerReport(
        round=1,
        worker_index=0,
        worker_count=2,
        upload_method="float16",
        uploaded_bytes=1,
        deadline=109,
        teacher_file="patch",
        teacher_file_bytes=1,
        started_at=100,
        last_receipt_at=104,
        closed_at=110,
        published_at=111,
        first_manifest_at=112,
        verify_seconds=0.5,
        upload_loads=[PhaseLoad(1, 0, 0)],
        download_loads=[PhaseLoad(1, 0, 0)],
        request_counts={"GET /v1/site": 2},
        missing_receipt_count=0,
        failure_counts={"timeout": 1},
        receipt_latency_ms=[1000, 4000],
        downloaded_ms=[3000, 3000],
    )
    second = msgspec.structs.replace(
        first, worker_index=1, started_at=101, last_receipt_at=109, downloaded_ms=[5000, 5000]
    )
    lines = [
        msgspec.json.encode(report).decode()
        for report in (second, first, ControlReport(1, 0, 106, None))
    ]
    [summary] = summarize_records(parse_records(["a progress message", *lines]))
    assert summary["burst_seconds"] == 9
    assert summary["close_to_publish_seconds"] == 2
    assert summary["teacher_wait_p99_seconds"] == 5.5
    assert (summary["deadline_to_close_seconds"], summary["of_which_extension_seconds"]) == (4, 3)
    assert summary["retries_timeout"] == 2
    assert summary["checked_cell_count"] == "UNCHECKED"
    with pytest.raises(PetrelError, match=r"reports from workers \[1\]"):
        summarize_records([second])
