"""Which uploads count toward `round.min_uploads`."""

import numpy as np
import pytest

from petrel.aggregation import AggregationSettings, RoundInputs
from petrel.aggregation.analysis import FindingSample, screen_finding
from petrel.protocol.codes import MAX_CODE, NAN_CODE

SHAPE = (4, 2000)
FAULT_BUDGET = 30
TRUTH = np.random.default_rng(0).normal(0, 15, SHAPE)


def create_honest_votes(site_count, generator, noise_deviation=20):
    codes = 100 + TRUTH + generator.normal(0, noise_deviation, (site_count, *SHAPE))
    return codes.clip(0, MAX_CODE).astype(np.uint8)


def screen(samples, may_vote=None):
    may_vote = np.ones(samples.shape[:2], np.bool_) if may_vote is None else may_vote
    budgets, indices = [FAULT_BUDGET] * samples.shape[1], list(range(len(samples)))
    inputs = RoundInputs(
        1, AggregationSettings(), indices, may_vote, budgets, np.zeros_like(may_vote)
    )
    has_passed = np.zeros(len(samples), np.bool_)
    for index, votes in enumerate(samples.astype(np.uint8).swapaxes(0, 1)):
        sample = FindingSample(votes, np.zeros(votes.shape[1], np.uint32))
        screening = screen_finding(bytes(32), inputs.select_finding(index), sample, FAULT_BUDGET)
        has_passed |= screening.has_passed
    return has_passed


FAULTY_VOTES = {
    "abstaining": lambda generator: np.full(SHAPE, NAN_CODE),
    "constant": lambda generator: np.full(SHAPE, 77),
    "random": lambda generator: generator.integers(0, 256, (FAULT_BUDGET, *SHAPE)),
    "identical": lambda generator: generator.integers(0, MAX_CODE, SHAPE),
    "inverted": lambda generator: MAX_CODE - create_honest_votes(FAULT_BUDGET, generator),
}


@pytest.mark.parametrize("honest_count", [0, 34, 50, 170])
@pytest.mark.parametrize("kind", FAULTY_VOTES)
def test_faulty_uploads_fail_and_change_no_honest_result(kind, honest_count):
    generator = np.random.default_rng(honest_count)
    honest = create_honest_votes(honest_count, generator)
    faulty = np.broadcast_to(FAULTY_VOTES[kind](generator), (FAULT_BUDGET, *SHAPE))
    has_passed = screen(np.concatenate([honest, faulty.astype(np.uint8)]))
    assert has_passed.tolist() == [True] * honest_count + [False] * FAULT_BUDGET


def test_site_that_scores_half_the_images_of_one_finding_passes_only_if_approved():
    samples = create_honest_votes(64, np.random.default_rng(1))
    samples[0, :-1] = samples[0, -1, ::2] = NAN_CODE
    may_vote = np.ones(samples.shape[:2], np.bool_)
    assert screen(samples, may_vote).all()
    may_vote[0, -1] = False
    assert screen(samples, may_vote).tolist() == [False] + [True] * 63


@pytest.mark.parametrize("image_count", [100, 500, 1000])
def test_random_uploads_fail_on_a_small_sample(image_count):
    for seed in range(5):
        generator = np.random.default_rng(seed)
        honest = create_honest_votes(60, generator, noise_deviation=12)
        samples = np.concatenate([honest, FAULTY_VOTES["random"](generator)])[..., :image_count]
        assert screen(samples).tolist() == [True] * 60 + [False] * FAULT_BUDGET


def test_shuffled_uploads_fail_on_rare_findings():
    for seed in range(5):
        generator = np.random.default_rng(seed)
        truth = 60 + 100 * (generator.random((20, SHAPE[1])) < 0.005)
        samples = (truth + generator.normal(0, 4, (90, *truth.shape))).astype(np.uint8)
        samples[60:] = generator.permuted(samples[60:], axis=2)
        assert screen(samples).tolist() == [True] * 60 + [False] * FAULT_BUDGET


def test_site_that_the_combining_rule_counts_as_abstaining_fails():
    samples = create_honest_votes(64, np.random.default_rng(1), noise_deviation=3)
    samples[0, :, SHAPE[1] // 10 :] = NAN_CODE
    assert screen(samples).tolist() == [False] + [True] * 63
