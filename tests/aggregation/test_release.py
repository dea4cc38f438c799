"""release_shard against a cell-by-cell computation in floating point."""

import numpy as np
import pytest
from msgspec.structs import replace

from petrel.aggregation.release import get_quorum, release_shard
from petrel.aggregation.smoothing import get_teacher_codes
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import MAX_CODE, NAN_CODE

NOISE_KEY = bytes(range(32))
DEFAULTS = AggregationSettings(quorum_margin=20, smoothing_factor=0.25)
NOISELESS = replace(DEFAULTS, noise_sigma_logits=1e-6)


def release(votes, fault_budgets, settings, parent_state=None, first_image_index=0):
    """Release with every site eligible and no calibration."""
    site_count, finding_count, image_count = votes.shape
    if parent_state is None:
        parent_state = np.zeros((image_count, finding_count), np.uint16)
    is_eligible = np.ones((site_count, finding_count), bool)
    tables = np.tile(np.arange(256, dtype=np.uint8), (site_count, finding_count, 1))
    return release_shard(
        votes,
        is_eligible,
        tables,
        fault_budgets,
        settings,
        NOISE_KEY,
        first_image_index,
        parent_state,
    )


def build_constant_votes(code, site_count=300):
    return np.full((site_count, 1, 1), code, np.uint8)


def test_first_release_is_the_trimmed_mean_of_calibrated_eligible_votes():
    generator = np.random.default_rng(0)
    site_count, finding_count, image_count = 500, 3, 150
    votes = generator.integers(0, 255, (site_count, finding_count, image_count), np.uint8)
    votes[generator.random(votes.shape) < generator.random(image_count)] = NAN_CODE
    is_eligible = generator.random((site_count, finding_count)) < 0.9
    tables = np.sort(generator.integers(0, 255, (site_count, finding_count, 256), np.uint8))
    tables[:, :, NAN_CODE] = NAN_CODE
    fault_budgets = [75, 20, 0]
    parent_state = np.zeros((image_count, finding_count), np.uint16)

    codes = get_teacher_codes(
        release_shard(
            votes, is_eligible, tables, fault_budgets, NOISELESS, NOISE_KEY, 0, parent_state
        )
    )

    assert 0.05 < (codes == NAN_CODE).mean() < 0.5
    for (image_index, finding_index), code in np.ndenumerate(codes):
        cell_votes = sorted(
            int(tables[site_index, finding_index, vote])
            for site_index, vote in enumerate(votes[:, finding_index, image_index])
            if vote != NAN_CODE and is_eligible[site_index, finding_index]
        )
        fault_budget = fault_budgets[finding_index]
        if len(cell_votes) < max(30, 2 * fault_budget + 20):
            assert code == NAN_CODE
        else:
            trim_count = max(fault_budget, (len(cell_votes) - 192) // 2)
            kept_votes = cell_votes[trim_count : len(cell_votes) - trim_count]
            assert code == pytest.approx(np.mean(kept_votes), abs=0.5 + 1 / 32)


def test_cell_one_vote_short_of_the_quorum_is_withheld_and_keeps_its_average():
    quorum = get_quorum(90, DEFAULTS)
    assert quorum == 200
    first_state = release(build_constant_votes(100, quorum), [90], NOISELESS)
    withheld_state = release(build_constant_votes(10, quorum - 1), [90], NOISELESS, first_state)
    assert get_teacher_codes(first_state).item() == 100
    assert get_teacher_codes(withheld_state).item() == NAN_CODE
    votes = build_constant_votes(114, quorum)
    assert release(votes, [90], NOISELESS, withheld_state) == release(
        votes, [90], NOISELESS, first_state
    )


def test_shard_without_sites_is_withheld():
    assert not release(np.zeros((0, 2, 5), np.uint8), [0, 0], DEFAULTS).any()


@pytest.mark.parametrize("faulty_code", [0, MAX_CODE, NAN_CODE])
def test_faulty_votes_within_the_budget_cannot_leave_the_honest_range(faulty_code):
    generator = np.random.default_rng(1)
    votes = generator.integers(100, 111, (400, 1, 500), np.uint8)
    votes[generator.random(votes.shape) < generator.random(500)] = NAN_CODE
    votes[:90] = faulty_code
    codes = get_teacher_codes(release(votes, [90], NOISELESS))
    published_codes = codes[codes != NAN_CODE]
    assert len(published_codes) > 100
    assert 100 <= published_codes.min() <= published_codes.max() <= 110


def test_smoothing_is_a_bias_corrected_moving_average():
    means = np.random.default_rng(2).integers(100, 120, 30)
    state = None
    for count, mean in enumerate(means, start=1):
        state = release(build_constant_votes(mean), [45], NOISELESS, state)
        expected = np.average(means[:count], weights=0.75 ** np.arange(count)[::-1])
        assert get_teacher_codes(state).item() == pytest.approx(expected, abs=0.9)


@pytest.mark.parametrize(
    ("first_code", "second_code", "expected_code"),
    [(100, 254, 128), (100, 0, 72), (0, 254, 28), (254, 0, 226), (254, 254, 254), (0, 0, 0)],
)
def test_votes_are_clipped_to_two_logits_around_the_state(first_code, second_code, expected_code):
    settings = replace(NOISELESS, smoothing_factor=1.0)
    state = release(build_constant_votes(first_code), [45], settings)
    state = release(build_constant_votes(second_code), [45], settings, state)
    assert get_teacher_codes(state).item() == expected_code


@pytest.mark.parametrize("code", [0, MAX_CODE])
def test_large_noise_saturates_inside_the_code_range(code):
    settings = AggregationSettings(noise_sigma_logits=256, min_contributors=2, quorum_margin=2)
    codes = get_teacher_codes(release(np.full((2, 1, 2000), code, np.uint8), [0], settings))
    assert codes.max() == MAX_CODE
    assert 0.4 < (codes == 0).mean() < 0.6


def test_result_is_independent_of_the_shard_layout():
    votes = np.random.default_rng(3).integers(0, 256, (260, 3, 200), np.uint8)
    fault_budgets = [0, 90, 110]
    parts = [
        release(votes[:, :, start:stop], fault_budgets, DEFAULTS, first_image_index=start)
        for start, stop in [(0, 1), (1, 68), (68, 200)]
    ]
    assert np.array_equal(np.concatenate(parts), release(votes, fault_budgets, DEFAULTS))


def test_table_that_turns_an_abstention_into_a_vote_is_refused():
    votes, state = build_constant_votes(NAN_CODE, 1), np.zeros((1, 1), np.uint16)
    tables = np.zeros((1, 1, 256), np.uint8)
    with pytest.raises(ValueError, match="NAN_CODE"):
        release_shard(votes, np.ones((1, 1), bool), tables, [0], DEFAULTS, NOISE_KEY, 0, state)
