"""The parts of the load mode that need no cluster."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from load_suite.bodies import RoundPredictions, is_bad_site
from load_suite.check import GeneratedUploads, RoundReplay
from load_suite.summary import WorkerReport, parse_records, summarize_records
from load_suite.traffic import DEADLINE_MARGIN_SECONDS, Traffic, schedule_sites

from petrel.aggregation import (
    AggregationSettings,
    Aggregator,
    compute_fault_budgets,
    get_teacher_codes,
)
from petrel.placement.geometry import Geometry
from petrel.protocol.admin_messages import RoundInputsReport
from petrel.protocol.codes import CODES_PER_LOGIT, NAN_CODE, decode_codes, encode_by_finding
from petrel.protocol.errors import PetrelError
from petrel.protocol.upload_body import build_votes_body
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import get_rounding_phase
from petrel.server.upload.body_reader import BodyReader

SECRET = bytes(range(32))


def get_votes(predictions, site_index):
    """Return all codes of one site, [finding, image]."""
    return encode_by_finding(predictions.build_array(site_index))


@pytest.fixture(scope="module")
def predictions():
    return RoundPredictions(20_001, 20, round_number=1)


@pytest.mark.parametrize("body_format", ["float16", "codes", "votes"])
@pytest.mark.parametrize("step", [512, 2048])
def test_body_decodes_to_the_votes_that_the_check_uses(predictions, body_format, step):
    body = predictions.build_body(3, body_format)
    reader = BodyReader(
        Geometry(20_001, 20, step, 16), body.media_type, body.size, get_rounding_phase(3)
    )
    reader.add_chunk(b"".join(body.chunks))
    slices = [reader.read_shard() for _ in range(0, 20_001, step)]
    for actual, expected in zip(slices, predictions.iterate_slices(3, step), strict=True):
        np.testing.assert_array_equal(actual, expected)
    image_indices = np.array([0, 2047, 2048, 20_000])
    np.testing.assert_array_equal(
        FOUR_BIT_FORMAT.sample_slices(slices, step, image_indices),
        FOUR_BIT_FORMAT.build_sample(predictions.select_votes(3, image_indices)),
    )


def test_votes_body_equals_the_sdk_s_for_every_profile(predictions):
    for site_index in range(20):
        body = b"".join(predictions.build_body(site_index, "votes").chunks)
        phase = get_rounding_phase(site_index)
        assert body == build_votes_body(predictions.build_array(site_index).T, phase)


def test_bodies_differ_between_sites_and_rounds(predictions):
    first_blocks = {
        bytes(source.build_body(site_index, "float16").chunks[1][:400])
        for source in (predictions, RoundPredictions(20_001, 20, round_number=2))
        for site_index in range(1000)
    }
    assert len(first_blocks) == 2000
    assert sum(map(is_bad_site, range(600))) == 90


def test_distilling_sites_change_a_little_in_each_round():
    first, second = (
        get_votes(RoundPredictions(5000, 4, round_number, is_distilling=True), 0) / CODES_PER_LOGIT
        for round_number in (5, 6)
    )
    assert 0.15 < np.std(second - first) < 0.3


def test_reference_equals_the_aggregator_over_many_rounds(tmp_path):
    site_count, image_count, finding_count = 60, 300, 2
    settings = AggregationSettings(shard_cell_count=150, clip_radius_logits=0.5)
    aggregator = Aggregator(
        site_count, image_count, finding_count, settings=settings, secret=SECRET
    )
    budgets = compute_fault_budgets(aggregator.rosters, settings)
    state = np.zeros((image_count, finding_count), np.uint16)
    parent_state_sha256 = None
    for round_number in range(1, 11):
        predictions = RoundPredictions(image_count, finding_count, round_number)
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


def test_rush_ends_before_the_deadline_where_the_uplink_allows():
    traffic = Traffic(rush_seconds=10, limit_uplinks=True, stalled_fraction=0.1)
    schedules = schedule_sites(traffic, 600, 40_000_000, 1, start_time=0, deadline=60)
    assert sum(site.is_stalled for site in schedules) == 60
    for site in schedules:
        end_time = site.start_time + 40_000_000 / site.bytes_per_second
        assert site.start_time >= 0
        assert 4e6 <= 8 * site.bytes_per_second <= 1e9
        assert end_time >= 50 - DEADLINE_MARGIN_SECONDS
        is_in_time = end_time <= 60 - DEADLINE_MARGIN_SECONDS
        assert site.expects_receipt == (is_in_time and not site.is_stalled)
    assert 400 < sum(site.expects_receipt for site in schedules) < 540


def test_summary_merges_machines_and_refuses_a_missing_one():
    first = WorkerReport(
        round=1,
        worker_index=0,
        worker_count=2,
        body_format="float16",
        teacher_file="patch",
        teacher_file_bytes=1,
        started_at=100,
        last_receipt_at=104,
        closed_at=110,
        published_at=111,
        first_manifest_at=112,
        verify_seconds=0.5,
        upload_cpu_seconds=1,
        download_cpu_seconds=1,
        missing_receipt_count=0,
        failure_counts={"timeout": 1},
        receipt_latency_ms=[1000, 4000],
        downloaded_ms=[3000, 3000],
    )
    second = msgspec.structs.replace(
        first, worker_index=1, started_at=101, last_receipt_at=109, downloaded_ms=[5000, 5000]
    )
    lines = [msgspec.json.encode(report).decode() for report in (second, first)]
    [summary] = summarize_records(parse_records(["a progress message", *lines]))
    assert summary["burst_seconds"] == 9
    assert summary["close_to_publish_seconds"] == 2
    assert summary["teacher_wait_p99_seconds"] == 5.5
    assert summary["retries_timeout"] == 2
    assert summary["checked_cell_count"] == "UNCHECKED"
    with pytest.raises(PetrelError, match=r"reports from workers \[1\]"):
        summarize_records([second])
