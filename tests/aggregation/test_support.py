"""The bound on trusted labels near the quorum, with the default noise."""

from dataclasses import replace

import numpy as np
import pytest
from load_suite.check import release_images

from petrel.aggregation import choose_network_settings, combine_shard, get_teacher_codes, release
from petrel.aggregation.release import MAX_STEP
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from petrel.protocol.vote_formats import FOUR_BIT_FORMAT
from tests.aggregation.synthetic_votes import create_inputs, create_statistics, store_votes

IMAGE_COUNT, WIDTH, HONEST_CODE = 5000, 12, 20


def create_roster_inputs(site_count):
    """Return the inputs of a roster of 60 among 600 sites, or of 19 uploads in a network of 40."""
    if site_count == 40:
        return replace(create_inputs(19, **choose_network_settings(40)), fault_budgets=[6])
    return replace(create_inputs(60), fault_budgets=[15])


def generate_split_votes(inputs, honest_count, faulty_count):
    votes = np.full((len(inputs.site_indices), 1, IMAGE_COUNT), NAN_CODE, np.uint8)
    votes[:honest_count] = HONEST_CODE
    votes[honest_count : honest_count + faulty_count] = MAX_CODE
    return votes


def release_rounds(inputs, votes_by_round, honest_count=0, honest_weight=MAX_WEIGHT, step=36):
    """Yield the trusted codes [image] after each round."""
    weights = np.full(inputs.may_vote.shape, MAX_WEIGHT)
    weights[:honest_count] = honest_weight
    statistics = create_statistics(
        weights, window_width=WIDTH, step=step, priors=MAX_WEIGHT, outlier_step=MAX_STEP
    )
    state = np.zeros((IMAGE_COUNT, 1), np.uint16)
    for round_number, votes in enumerate(votes_by_round, start=1):
        inputs = replace(inputs, round_number=round_number)
        key, (pairs, levels, _) = bytes([round_number]) * 32, store_votes(votes)
        state = combine_shard(inputs, statistics, key, 0, pairs, state, levels)
        yield get_teacher_codes(state)[:, 0].astype(int)


@pytest.mark.parametrize("honest_weight", [1, MAX_WEIGHT])
@pytest.mark.parametrize(
    ("site_count", "honest_count"), [(600, 17), (600, 23), (600, 31), (600, 39), (40, 10), (40, 13)]
)
def test_under_1_percent_of_attacked_cells_are_trusted_beyond_four_widths(
    site_count, honest_count, honest_weight
):
    inputs = create_roster_inputs(site_count)
    votes = generate_split_votes(inputs, honest_count, inputs.fault_budgets[0])
    assert honest_count + inputs.fault_budgets[0] >= inputs.trusted_vote_counts[0]

    for codes in release_rounds(inputs, [votes] * 20, honest_count, honest_weight):
        is_violation = (codes != NAN_CODE) & (np.abs(codes - HONEST_CODE) > 4 * WIDTH + 2)
        assert is_violation.mean() < 0.01


@pytest.mark.parametrize("honest_weight", [1, MAX_WEIGHT])
@pytest.mark.parametrize(("site_count", "budget"), [(60, 15), (100, 15), (180, 36), (600, 90)])
def test_longest_step_keeps_the_bound_if_a_trusted_cell_falls_to_its_quorum(
    site_count, budget, honest_weight
):
    inputs = replace(create_inputs(site_count), fault_budgets=[budget])
    honest_count = inputs.get_cell_quorums([site_count]).item() - budget
    votes = [generate_split_votes(inputs, site_count, 0)]
    votes += [generate_split_votes(inputs, honest_count, budget)] * 60

    for codes in release_rounds(inputs, votes, honest_count, honest_weight, MAX_STEP):
        assert (codes != NAN_CODE).all()
        assert (np.abs(codes - HONEST_CODE) > 4 * WIDTH + 2).mean() < 0.01


@pytest.mark.parametrize(("vote_count", "min_first_share"), [(32, 0.95), (40, 0.999), (54, 1)])
def test_agreeing_votes_at_the_quorum_are_trusted(vote_count, min_first_share):
    inputs = create_roster_inputs(600)
    votes = generate_split_votes(inputs, vote_count, 0)

    shares = [(codes != NAN_CODE).mean() for codes in release_rounds(inputs, [votes] * 30)]

    assert shares[0] >= min_first_share
    assert shares == sorted(shares)
    assert shares[-1] >= 0.995


def test_cell_that_failed_the_test_is_trusted_once_it_has_the_safe_vote_count():
    inputs = create_roster_inputs(600)
    votes = [generate_split_votes(inputs, *counts) for counts in [(17, 15), (54, 0)]]

    attacked, recovered = release_rounds(inputs, votes)

    assert (attacked == NAN_CODE).mean() > 0.95
    assert np.abs(recovered - HONEST_CODE)[attacked == NAN_CODE].max() <= WIDTH


def test_tested_cell_has_the_same_privacy_loss_as_any_other(monkeypatch):
    """Hold the releases fixed, change one vote, and add up the squared changes of the pulls."""
    inputs, add_noise = create_roster_inputs(600), release._Mechanism.add_noise
    votes = generate_split_votes(inputs, 17, 15)
    recorded, losses = [], {1: 0, 2: 0, 3: 0}

    def record_pass(mechanism, pulls, *arguments):
        recorded.append(pulls)
        return add_noise(mechanism, pulls, *arguments)

    def replay_pass(mechanism, pulls, pass_index, *arguments):
        original, round_number = recorded.pop(0), mechanism.noise_key[0]
        # A first release discards the update's pass.
        if (round_number, pass_index) != (1, 0):
            losses[round_number] += ((pulls.sums - original.sums) / pulls.max_changes) ** 2
        return add_noise(mechanism, original, pass_index, *arguments)

    for code, function in [(0, record_pass), (MAX_CODE, replay_pass)]:
        votes[0] = code
        monkeypatch.setattr(release._Mechanism, "add_noise", function)
        list(release_rounds(inputs, [votes] * 3))

    assert [loss.max() for loss in losses.values()] == [10, 1, 1]


def test_first_test_and_retests_equal_the_reference():
    inputs, rng = create_roster_inputs(600), np.random.default_rng(0)
    statistics = create_statistics(rng.integers(1, MAX_WEIGHT + 1, (60, 1)), window_width=WIDTH)
    images, state = np.arange(400), np.zeros((400, 1), np.uint16)
    for round_number in range(1, 7):
        inputs, key = replace(inputs, round_number=round_number), bytes([round_number]) * 32
        codes = rng.normal(120, np.linspace(1, 40, 400), (60, 400)).clip(0, MAX_CODE)
        codes[rng.random(codes.shape) < 0.4] = NAN_CODE
        rows = FOUR_BIT_FORMAT.encode_block(codes.astype(np.uint8)).reshape(60, 1, -1)
        votes, levels = FOUR_BIT_FORMAT.read_tile(rows)
        parts = [FOUR_BIT_FORMAT.extract_votes(rows, images)]

        expected = release_images(inputs, statistics, key, images, parts, state)
        state = combine_shard(inputs, statistics, key, 0, votes, state, levels)

        assert np.array_equal(state, expected)
