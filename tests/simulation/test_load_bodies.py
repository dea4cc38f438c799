"""The round benchmark's bodies are what the SDK would send, and what its check assumes."""

import numpy as np
import pytest
from load_suite.bodies import Population, RoundPredictions, is_bad_site

from petrel.placement.geometry import Geometry
from petrel.protocol.codes import CODES_PER_LOGIT, encode_by_finding
from petrel.protocol.upload_body import build_votes_body
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import get_rounding_phase
from petrel.server.upload.body_reader import BodyReader


def read_body(body):
    return b"".join(body.iterate_range(0, body.size))


@pytest.fixture(scope="module")
def predictions():
    return RoundPredictions(Population(60, 20_001, 20, has_rosters=True), round_number=1)


@pytest.mark.parametrize("body_format", ["float16", "votes"])
@pytest.mark.parametrize("step", [512, 2048])
def test_body_decodes_to_the_votes_that_the_check_uses(body_format, step):
    predictions = RoundPredictions(Population(60, 20_001, 20, False, body_format == "votes"), 1)
    body = predictions.build_body(3, body_format)
    reader = BodyReader(
        Geometry(20_001, 20, step, 16), body.media_type, body.size, get_rounding_phase(3)
    )
    reader.add_chunk(read_body(body))
    slices = [reader.read_shard() for _ in range(0, 20_001, step)]
    for actual, expected in zip(slices, predictions.iterate_slices(3, step), strict=True):
        np.testing.assert_array_equal(actual, expected)
    image_indices = np.array([0, 2047, 2048, 20_000])
    np.testing.assert_array_equal(
        FOUR_BIT_FORMAT.sample_slices(slices, step, image_indices),
        FOUR_BIT_FORMAT.build_sample(predictions.select_votes(3, image_indices)),
    )


def test_votes_body_equals_the_sdk_s_for_every_cohort(predictions):
    for site_index in range(15, 35):
        body = read_body(predictions.build_body(site_index, "votes"))
        phase = get_rounding_phase(site_index)
        assert body == build_votes_body(predictions.build_array(site_index).T, phase)


def test_any_range_of_a_body_equals_that_part_of_the_whole(predictions):
    body = predictions.build_body(7, "votes")
    content, generator = read_body(body), np.random.default_rng(0)
    assert len(content) == body.size
    for limit in (40, body.size + 1):
        for start, stop in np.sort(generator.integers(limit, size=(100, 2))).tolist():
            assert b"".join(body.iterate_range(start, stop)) == content[start:stop]


def test_no_two_of_20_000_sites_share_their_scores_in_two_rounds():
    first_blocks = set()
    for round_number in (1, 2):
        predictions = RoundPredictions(Population(20_000, 128, 1), round_number)
        first_blocks |= {predictions.build_array(index).tobytes() for index in range(20_000)}
    assert len(first_blocks) == 40_000
    assert sum(map(is_bad_site, range(600))) == 90


def test_distilling_sites_change_a_little_in_each_round():
    population = Population(1, 5000, 4, is_distilling=True)
    first, second = (
        encode_by_finding(RoundPredictions(population, number).build_array(0)) / CODES_PER_LOGIT
        for number in (5, 6)
    )
    assert 0.15 < np.std(second - first) < 0.3


def test_national_rosters_shrink_from_90_to_10_percent_of_the_sites():
    population = Population(6000, 1_000_000, 45, has_rosters=True)
    assert population.rosters.sum(axis=0).tolist() == [6000] * 14 + list(range(5400, 599, -160))
    assert len(np.unique(population.rosters, axis=0)) > 5900
    assert sum(population.estimate_body_sizes("votes")) == 88.5e9
