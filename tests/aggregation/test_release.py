"""The invariants of `combine_shard`, for any weights, and its equality with the reference."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from load_suite.check import release_images

from petrel.aggregation import combine_shard, get_teacher_codes
from petrel.aggregation.cell_windows import MAX_WIDENED_RADIUS, WIDTH_FACTORS, Radii
from petrel.aggregation.guards import RAW_GUARD_RADIUS
from petrel.aggregation.state import (
    Tier,
    convert_version_2_state,
    get_cell_codes,
    get_centers,
    get_run_lengths,
    replace_labels,
    update_state,
)
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.aggregation.tile import Tile
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from petrel.protocol.votes import list_range_indices
from tests.aggregation.synthetic_votes import create_inputs, create_statistics, store_votes

NOISE_KEY = bytes(range(32))
NOISELESS = {"noise_sigma_logits": 1e-6}
SEEDS = st.integers(0, 2**32)
PROPERTY = settings(max_examples=40, deadline=None, derandomize=True)


def release(votes, parent_state=None, statistics=None, **overrides):
    site_count, finding_count, image_count = votes.shape
    if parent_state is None:
        parent_state = np.zeros((image_count, finding_count), np.uint32)
    statistics = statistics or create_statistics(np.full(votes.shape[:2], MAX_WEIGHT))
    inputs = create_inputs(site_count, finding_count, **overrides)
    pairs, levels, _ = store_votes(votes)
    return combine_shard(inputs, statistics, NOISE_KEY, 0, pairs, parent_state, levels)


def release_codes(voter_count, code, parent_state=None):
    """Release one cell of a network of 600 sites, without noise."""
    votes = np.full((600, 1, 1), NAN_CODE, np.uint8)
    votes[:voter_count] = code
    return release(votes, parent_state, **NOISELESS)


def get_labels(state):
    """Return the default code of the only cell, and its code with provisional labels."""
    return get_teacher_codes(state).item(), get_teacher_codes(state, True).item()


def generate_votes(rng, shape):
    votes = rng.normal(rng.uniform(-10, 264, shape[1:]), rng.uniform(0, 30), shape)
    is_missing = rng.random(shape) < rng.random(shape[1:])
    return np.where(is_missing, NAN_CODE, votes.clip(0, MAX_CODE)).astype(np.uint8)


def miscalibrate_sites(rng, statistics):
    """Separate the calibrated votes from the raw ones, and give some findings flat voters."""
    sites = statistics.sites
    sites["offset"] += rng.normal(0, rng.choice([0, 30]), sites.shape)
    sites["is_flat"] = rng.random(sites.shape[1]) < 0.3


@settings(PROPERTY, max_examples=20)
@given(SEEDS, st.sampled_from([1e-6, 2, 16, 256]), st.integers(3, 60), st.integers(8, 96))
def test_every_round_equals_the_reference(seed, sigma, width, step):
    check_rounds_against_reference(seed, sigma, width, step)


def check_rounds_against_reference(seed, sigma, width, step, has_hard_votes=False):
    rng = np.random.default_rng(seed)
    shape = (int(rng.choice([12, 150, 700])), 3, 40)
    inputs = create_inputs(*shape[:2], min_contributors=5, noise_sigma_logits=sigma)
    state = np.zeros((40, 3), np.uint32)
    for round_number, precision in enumerate((8, 8, 1, 1, 1), start=1):
        inputs = replace(inputs, round_number=round_number)
        weights, is_excluded = (
            rng.integers(0, MAX_WEIGHT + 1, shape[:2]),
            rng.random(shape[:2]) < 0.1,
        )
        statistics = create_statistics(
            weights,
            is_excluded,
            window_width=width,
            step=step,
            precision=precision,
            priors=np.minimum(3 * weights, MAX_WEIGHT),
            is_in_correlated_group=rng.random(shape[:2]) < rng.uniform(0, 0.6, 3),
            outlier_step=int(rng.integers(214)),
            stride=int(rng.integers(1, 4)),
            has_hard_votes=has_hard_votes,
        )
        miscalibrate_sites(rng, statistics)
        codes = generate_votes(rng, shape).reshape(-1, 40)
        rows = FOUR_BIT_FORMAT.encode_block(codes)
        rows = rows.reshape(*shape[:2], -1)
        parts = [FOUR_BIT_FORMAT.extract_votes(rows, np.arange(40))]
        votes, levels = FOUR_BIT_FORMAT.read_tile(rows)

        expected = release_images(inputs, statistics, NOISE_KEY, np.arange(7, 47), parts, state)
        state = combine_shard(inputs, statistics, NOISE_KEY, 7, votes, state, levels)

        assert np.array_equal(state, expected)


@PROPERTY
@given(SEEDS, st.integers(3, 56), st.sampled_from([8, 36, 96, 213]))
def test_trusted_label_stays_within_a_window_of_the_honest_votes_for_any_weights(seed, width, step):
    check_distance_from_honest_votes(seed, width, step, is_miscalibrated=False)


@PROPERTY
@given(SEEDS, st.integers(3, 56), st.sampled_from([8, 36, 96, 213]))
def test_trusted_label_stays_near_the_raw_honest_votes_for_any_calibration(seed, width, step):
    check_distance_from_honest_votes(seed, width, step, is_miscalibrated=True)


def check_distance_from_honest_votes(seed, width, step, is_miscalibrated, has_hard_votes=False):
    """The faulty sites have all the weight that they can, and any honest site may be screened."""
    rng = np.random.default_rng(seed)
    votes = generate_votes(rng, (200, 1, 300))
    weights = np.where(np.arange(200) < 30, MAX_WEIGHT, rng.random(200) < 0.8)[:, None]
    is_in_correlated_group = (np.arange(200)[:, None] >= 30) & (
        rng.random((200, 1)) < rng.choice([0, 0.4])
    )
    statistics = create_statistics(
        weights,
        False,
        width,
        step,
        is_in_correlated_group=is_in_correlated_group,
        outlier_step=213,
        has_hard_votes=has_hard_votes,
    )
    margin = 2
    if is_miscalibrated:
        statistics.sites["offset"] += rng.normal(rng.uniform(-150, 150), 20, (200, 1))
        statistics.sites["bias_radius"] = statistics.sites["upper_bias_radius"] = np.inf
        margin += RAW_GUARD_RADIUS
    honest = np.ma.masked_equal(
        store_votes(votes).codes[30:, 0][weights[30:, 0] > 0], NAN_CODE
    ).astype(int)
    state, limits = None, np.full(300, 2 * width + margin)
    for _ in range(12):
        votes[:30] = rng.choice([0, MAX_CODE, MAX_CODE, MAX_CODE, NAN_CODE], 300)
        state = release(votes, state, statistics, **NOISELESS)

        codes = get_teacher_codes(state)[:, 0]
        is_trusted = codes != NAN_CODE
        distances = np.maximum(honest.min(axis=0) - codes, codes - honest.max(axis=0))
        assert is_trusted.mean() > 0.2
        assert (distances - limits)[is_trusted].max() <= 0
        is_widened = WIDTH_FACTORS[np.abs(get_run_lengths(state)[:, 0])] > 1
        limits[is_widened] = 2 * max(width, MAX_WIDENED_RADIUS) + margin


def test_longest_step_stays_within_two_widths_of_a_wide_window():
    check_distance_from_honest_votes(seed=9884, width=52, step=8, is_miscalibrated=False)


@pytest.mark.parametrize("honest_weight", [1, 8, MAX_WEIGHT])
@pytest.mark.parametrize(("old_code", "new_code"), [(200, 150), (50, 100)])
def test_faulty_sites_cannot_hold_a_trusted_label_where_the_honest_votes_were(
    honest_weight, old_code, new_code
):
    votes = np.full((600, 1, 1), old_code, np.uint8)
    weights = np.where(np.arange(600) < 90, MAX_WEIGHT, honest_weight)[:, None]
    statistics, state = create_statistics(weights), release(votes, **NOISELESS)
    votes[:90], votes[90:] = MAX_CODE * (old_code > new_code), new_code

    for _ in range(30):
        state = release(votes, state, statistics, **NOISELESS)

    assert get_teacher_codes(state).item() == pytest.approx(new_code, abs=12 + 2)


@PROPERTY
@given(SEEDS, st.integers(3, 192))
def test_one_vote_changes_a_residual_sum_by_at_most_the_sensitivity(seed, width):
    check_sensitivity(seed, width)


def check_sensitivity(seed, width, has_hard_votes=False):
    rng = np.random.default_rng(seed)
    votes, weights = generate_votes(rng, (60, 1, 2000)), rng.choice([1, 5, MAX_WEIGHT], (60, 1))
    is_excluded, is_in_correlated_group = rng.random((2, 60, 1)) < 0.3
    statistics = create_statistics(
        weights,
        is_excluded,
        width,
        is_in_correlated_group=is_in_correlated_group,
        has_hard_votes=has_hard_votes,
    )
    miscalibrate_sites(rng, statistics)
    centers = rng.integers(0, 8 * MAX_CODE, (1, 2000), np.int32)
    run_lengths, results = rng.integers(-4, 5, centers.shape, np.int32), []
    for _ in range(2):
        votes[0] = rng.choice([0, MAX_CODE, *rng.integers(0, MAX_CODE, 4)], 2000)
        pairs, levels, _ = store_votes(votes)
        tile = Tile.from_votes(create_inputs(60, min_contributors=5), statistics, pairs, levels)
        results.append(
            tile.sum_residuals(
                centers,
                Radii.from_windows([statistics.findings[0].window]),
                statistics.voters,
                run_lengths,
            )
        )

    assert np.abs(results[0].sums - results[1].sums).max() <= MAX_WEIGHT * width
    assert np.array_equal(results[0].total_weights, results[1].total_weights)


@PROPERTY
@given(SEEDS, st.integers(2, 60))
def test_only_votes_that_passed_screening_count_toward_min_contributors(seed, min_contributors):
    rng = np.random.default_rng(seed)
    votes, weights = generate_votes(rng, (100, 2, 200)), rng.choice([0, 1, MAX_WEIGHT], (100, 2))
    counts = ((votes != NAN_CODE) & (weights[..., None] > 0)).sum(axis=0).T

    state = release(votes, None, create_statistics(weights), min_contributors=min_contributors)

    assert np.array_equal(get_teacher_codes(state, True) != NAN_CODE, counts >= min_contributors)
    is_trusted, is_tested = get_teacher_codes(state) != NAN_CODE, (counts >= 32) & (counts < 54)
    has_quorum = (counts >= max(min_contributors, 32)) & ((weights > 0).sum(axis=0) >= 46)
    assert np.array_equal(is_trusted[~is_tested], has_quorum[~is_tested])
    assert not is_trusted[~has_quorum].any()


@pytest.mark.parametrize(
    ("voter_count", "expected"),
    [(29, (NAN_CODE, NAN_CODE)), (30, (NAN_CODE, 100)), (194, (NAN_CODE, 100)), (195, (100, 100))],
)
def test_tier_follows_from_the_vote_count(voter_count, expected):
    assert get_labels(release_codes(voter_count, 100)) == expected


def test_cell_needs_the_whole_quorum_if_the_finding_lacks_it():
    votes, weights = np.full((600, 1, 1), 100, np.uint8), np.full((600, 1), MAX_WEIGHT)
    weights[239:] = 0

    assert get_labels(release(votes, None, create_statistics(weights))) == (NAN_CODE, 100)


@pytest.mark.parametrize("code", [0, MAX_CODE])
def test_only_more_votes_than_the_fault_budget_raise_a_cells_step(code):
    votes, weights = np.full((600, 1, 1), 100, np.uint8), np.full((600, 1), MAX_WEIGHT)
    parent, moves = release(votes, **NOISELESS), {}
    for moved_count in (90, 300):
        votes[:moved_count] = code
        states = (
            release(
                votes, parent, create_statistics(weights, step=32, outlier_step=step), **NOISELESS
            )
            for step in (32, 128)
        )
        moves[moved_count] = [get_centers(state).item() - 800 for state in states]

    assert moves[90][1] == moves[90][0] != 0
    assert moves[300][1] == pytest.approx(4 * moves[300][0], abs=4) != 0


def test_provisional_votes_never_reach_a_trusted_label():
    captured = release_codes(100, 250)
    trusted = release_codes(600, 100, captured)
    held = release_codes(100, 250, trusted)
    withheld = release_codes(10, 250, held)

    assert get_labels(trusted) == (100, 100)
    assert get_labels(held) == get_labels(withheld) == (NAN_CODE, NAN_CODE)
    assert release_codes(600, 104, held) == release_codes(600, 104, trusted)
    assert release_codes(600, 104, withheld) == trusted


@pytest.mark.parametrize("missed_count", [2, 3, 9])
def test_stale_label_is_provisional_if_its_votes_have_moved(missed_count):
    state = release_codes(600, 100)
    for _ in range(missed_count):
        state = release_codes(100, 200, state)

    assert get_labels(release_codes(600, 200, state)) == (NAN_CODE, 100)


@pytest.mark.parametrize("tier", [Tier.WITHHELD, Tier.PROVISIONAL])
@pytest.mark.parametrize("missed_count", [0, 1])
def test_label_that_version_6_of_the_rule_froze_is_stale(tier, missed_count):
    state = release_codes(600, 100) - np.uint32(Tier.TRUSTED - tier)
    for _ in range(missed_count):
        state = release_codes(100, 200, state)

    assert get_labels(release_codes(600, 200, state)) == (NAN_CODE, 100)
    assert get_labels(release_codes(600, 100, state)) == (100, 100)


def test_class_that_version_6_of_the_rule_froze_is_stale():
    state = release_codes(600, 100) - np.uint32(Tier.TRUSTED - Tier.PROVISIONAL)
    votes = np.full((600, 1, 1), 200, np.uint8)

    state = release(votes, state, label_type="categorical", class_count=2, **NOISELESS)

    assert get_teacher_codes(state).item() == NAN_CODE


@pytest.mark.parametrize("tier", [Tier.WITHHELD, Tier.PROVISIONAL])
@pytest.mark.parametrize("missed_count", [0, 1, 2])
def test_lower_tier_of_its_row_does_not_make_a_class_stale(tier, missed_count):
    state = release_codes(600, 100)
    lowered = replace_labels(state, get_cell_codes(state), np.full(state.shape, tier, np.int32))
    assert get_teacher_codes(lowered).item() == NAN_CODE
    for _ in range(missed_count):
        state, lowered = release_codes(100, 200, state), release_codes(100, 200, lowered)

    assert release_codes(600, 200, lowered) == release_codes(600, 200, state)


@pytest.mark.parametrize("code", [0, 1, 60, 200, MAX_CODE])
def test_first_release_finds_any_unanimous_code(code):
    assert get_labels(release_codes(600, code)) == (code, code)


@pytest.mark.parametrize(
    ("code", "expected"), [(99, 100), (101, 100), (97, 97), (103, 103), (0, 97), (MAX_CODE, 109)]
)
def test_update_has_a_deadband_and_is_clipped_to_the_window(code, expected):
    assert get_labels(release_codes(600, code, release_codes(600, 100))) == (expected, expected)


@pytest.mark.parametrize("stride", [1, 2, 3])
@pytest.mark.parametrize("parent_code", [0, 1, 2, 100, MAX_CODE - 2, MAX_CODE - 1, MAX_CODE])
def test_code_moves_in_strides_and_stays_within_the_deadband(parent_code, stride):
    centers = np.arange(8 * MAX_CODE + 1, dtype=np.int32)
    tiers, is_exact = np.full(len(centers), Tier.TRUSTED, np.uint8), np.ones(len(centers), bool)
    parent = update_state(0 * centers.astype("u4"), 0 * centers + 8 * parent_code, tiers, is_exact)
    state = update_state(parent, centers, tiers, ~is_exact, stride)
    codes = get_teacher_codes(state).astype(int)
    assert np.array_equal(get_centers(state), centers)
    assert np.abs(8 * codes - centers)[codes != parent_code].max() <= 4 * stride
    assert (((codes - parent_code) % stride == 0) | np.isin(codes, (0, MAX_CODE))).all()


@pytest.mark.parametrize("group_size", [0, 250])
def test_limited_sites_keep_their_votes_except_where_they_move_together(group_size):
    """With the correlated groups, a joint limit would cover a majority."""
    votes = np.random.default_rng(0).normal(100, 12, (600, 1, 2000)).astype(np.uint8)
    weights, is_member = np.full((600, 1), MAX_WEIGHT), np.arange(600)[:, None] < 90
    clean = get_centers(release(votes, **NOISELESS))
    is_target = ~np.isin(np.arange(2000), list_range_indices(2000)) & (np.arange(2000) < 1000)
    votes[:90, :, is_target] = MAX_CODE

    is_in_correlated_group = np.arange(600)[:, None] >= 600 - group_size
    limited = create_statistics(weights, is_member, is_in_correlated_group=is_in_correlated_group)

    counted, excluded = (
        (get_centers(release(votes, None, statistics, **NOISELESS)) - clean) / 8
        for statistics in (create_statistics(weights), limited)
    )

    assert counted[is_target].mean() > 3
    assert abs(excluded[is_target].mean()) < 0.5
    assert np.abs(excluded[~is_target]).mean() < 0.05


def test_shard_without_sites_is_withheld():
    assert not release(np.zeros((0, 2, 5), np.uint8)).any()


def test_result_is_independent_of_the_shard_layout():
    rng = np.random.default_rng(3)
    parent_state = release(generate_votes(rng, (260, 3, 200)))
    votes = generate_votes(rng, (260, 3, 200))
    pairs, levels, _ = store_votes(votes)
    arguments = create_inputs(260, 3), create_statistics(np.full((260, 3), MAX_WEIGHT)), NOISE_KEY
    parts = [
        combine_shard(*arguments, i, pairs[..., i // 2 : stop // 2], parent_state[i:stop], levels)
        for i, stop in [(0, 2), (2, 4), (4, 68), (68, 200)]
    ]
    assert np.array_equal(np.concatenate(parts), release(votes, parent_state))


def test_8_bit_votes_of_an_earlier_release_give_the_state_of_the_equal_4_bit_votes():
    votes = generate_votes(np.random.default_rng(4), (260, 3, 200))
    arguments = create_inputs(260, 3), create_statistics(np.full((260, 3), MAX_WEIGHT)), NOISE_KEY

    state = combine_shard(*arguments, 0, store_votes(votes).codes, np.zeros((200, 3), np.uint32))

    assert np.array_equal(state, release(votes))


def test_every_state_of_version_2_keeps_its_code_and_its_average():
    averages, flags = np.divmod(np.arange(1, 16 * (16 * MAX_CODE + 1)), 16)
    is_published = flags >= 8

    state = convert_version_2_state((16 * averages + flags).astype(np.uint16))

    expected_codes = np.where(is_published, (averages + 8) // 16, NAN_CODE)
    assert np.array_equal(get_teacher_codes(state), expected_codes)
    assert np.array_equal(get_teacher_codes(state, include_provisional=True), expected_codes)
    assert np.array_equal(get_centers(state), averages // 2)
    assert not convert_version_2_state(np.zeros(1, np.uint16)).any()


def test_ranges_of_findings_give_the_state_of_the_whole_shard():
    rng = np.random.default_rng(0)
    statistics = create_statistics(rng.choice([0, 5, MAX_WEIGHT], (60, 5)))
    inputs, state = create_inputs(60, 5, min_contributors=5), np.zeros((300, 5), np.uint32)
    for _ in range(2):
        pairs, levels, _ = store_votes(generate_votes(rng, (60, 5, 300)))
        arguments = inputs, statistics, NOISE_KEY, 600
        parts = [
            combine_shard(*arguments, pairs[:, part], state[:, part], levels[:, part], part.start)
            for part in (slice(0, 2), slice(2, 3), slice(3, 5))
        ]
        state = combine_shard(*arguments, pairs, state, levels)
        assert state.any() and np.array_equal(np.hstack(parts), state)
