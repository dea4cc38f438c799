"""The bound on trusted labels near the quorum, with the default noise."""

from dataclasses import replace

import numpy as np
import pytest
from load_suite.check import release_images
from scipy.stats import norm

from petrel.aggregation import (
    choose_network_settings,
    combine_shard,
    get_teacher_codes,
    release,
    support,
)
from petrel.aggregation.release import MAX_STEP
from petrel.aggregation.statistics import MAX_WEIGHT
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from petrel.protocol.noise_schedule import SIGMA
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
    state = np.zeros((IMAGE_COUNT, 1), np.uint32)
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


def test_cell_that_failed_the_test_is_trusted_once_it_has_reached_the_votes():
    inputs = create_roster_inputs(600)
    votes = [generate_split_votes(inputs, *counts) for counts in [(17, 15)] + [(54, 0)] * 50]

    versions = np.array(list(release_rounds(inputs, votes)))

    assert (versions[0] == NAN_CODE).mean() > 0.95
    assert (versions[-1] != NAN_CODE).all()
    assert np.abs(versions - HONEST_CODE)[versions != NAN_CODE].max() <= 2 * WIDTH + 2


@pytest.mark.parametrize(
    ("first_honest_count", "expected_pass_counts"), [(17, [13, 1, 1, 1]), (15, [10, 10, 1, 1])]
)
def test_tested_cell_costs_at_most_two_first_releases(
    monkeypatch, first_honest_count, expected_pass_counts
):
    """Hold the releases fixed, change one vote, and add up the squared changes of the residuals."""
    inputs, add_noise = create_roster_inputs(600), release._Mechanism.add_noise
    votes = np.array(
        [generate_split_votes(inputs, n, 15) for n in (first_honest_count, 17, 17, 45)]
    )
    recorded, losses = [], {1: 0, 2: 0, 3: 0, 4: 0}

    def record_pass(mechanism, residuals, *arguments):
        recorded.append(residuals)
        return add_noise(mechanism, residuals, *arguments)

    def replay_pass(mechanism, residuals, pass_index, *arguments):
        original, round_number = recorded.pop(0), mechanism.noise_key[0]
        # A first release discards the update's pass.
        if pass_index > 0 or expected_pass_counts[round_number - 1] == 1:
            losses[round_number] += ((residuals.sums - original.sums) / residuals.max_changes) ** 2
        return add_noise(mechanism, original, pass_index, *arguments)

    for code, function in [(0, record_pass), (MAX_CODE, replay_pass)]:
        votes[:, 0] = code
        monkeypatch.setattr(release._Mechanism, "add_noise", function)
        list(release_rounds(inputs, votes))

    assert [loss.max() for loss in losses.values()] == expected_pass_counts


def test_first_test_and_retests_equal_the_reference():
    inputs, rng = create_roster_inputs(600), np.random.default_rng(0)
    statistics = create_statistics(rng.integers(1, MAX_WEIGHT + 1, (60, 1)), window_width=WIDTH)
    images, state = np.arange(400), np.zeros((400, 1), np.uint32)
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


def test_noise_alone_passes_under_2_in_a_million_tests():
    released = np.arange(-8 * SIGMA, 8 * SIGMA)
    probabilities, size = norm.pdf(released, scale=SIGMA), support.PASSING_EVIDENCE + 1
    transitions = [
        np.bincount(support.add_evidence(np.array(evidence), released), probabilities, size)
        for evidence in range(size)
    ]

    for test_count in (1, 4, 8760):
        assert np.linalg.matrix_power(transitions, test_count)[0, -1] < 2e-6 * test_count
