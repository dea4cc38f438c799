import numpy as np
import pytest
from accuracy_suite.attacks import ATTACKS, AttackContext
from scipy.special import expit, logit

from petrel.aggregation import Aggregator, compute_fault_budgets
from petrel.aggregation.release import compute_trim_counts, get_quorum
from petrel.aggregation.trimmed_sum import compute_trimmed_sums
from petrel.protocol.codes import MAX_CODE, NAN_CODE, encode_by_finding

SITE_COUNT, BAD_COUNT, IMAGE_COUNT = 200, 30, 4000
TUNED_NAMES = [name for name in ATTACKS if "tuned" in name or "adapted" in name]


@pytest.fixture(scope="module")
def context():
    rng = np.random.default_rng(0)
    signal = rng.normal(-3, 1.5, IMAGE_COUNT)
    errors = rng.normal(0, 0.2, (SITE_COUNT, 12)) @ rng.normal(size=(12, IMAGE_COUNT))
    logits = (signal + errors + rng.normal(0, 0.5, errors.shape)).astype(np.float32)
    truth = expit(signal + rng.normal(0, 0.7, IMAGE_COUNT)).astype(np.float32)
    family_indices = np.zeros(SITE_COUNT - BAD_COUNT, dtype=np.int64)
    return AttackContext(logits[BAD_COUNT:], family_indices, *[logits[:BAD_COUNT]] * 3, truth, (0,))


def encode_attack(context, name):
    """Return the codes [site, finding, image]; the first BAD_COUNT sites are bad."""
    logits = np.vstack([ATTACKS[name](context), context.honest_logits])
    return np.array([encode_by_finding(row[:, None]) for row in expit(logits)])


def combine_votes(votes, secret=bytes(32), **settings):
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=settings, secret=secret)
    return aggregator, aggregator.combine_codes(list(range(SITE_COUNT)), votes)[:, 0]


@pytest.mark.parametrize("name", TUNED_NAMES)
def test_trimmed_mean_stays_within_the_eligible_honest_votes(context, name):
    votes = encode_attack(context, name)
    aggregator, labels = combine_votes(votes, enable_audit=False)
    settings, statistics = aggregator.settings, aggregator.statistics
    [fault_budget] = compute_fault_budgets(aggregator.rosters, settings)
    is_eligible, tables = statistics.is_eligible[:, 0], statistics.tables[:, 0]
    trim_counts = compute_trim_counts(SITE_COUNT, fault_budget, settings)
    bounds = [np.full(IMAGE_COUNT, code, np.uint8) for code in (0, MAX_CODE)]

    sums, vote_counts = compute_trimmed_sums(votes[:, 0], is_eligible, tables, trim_counts, *bounds)

    calibrated = np.take_along_axis(tables, votes[:, 0], axis=1)
    honest = np.ma.masked_equal(calibrated[BAD_COUNT:][is_eligible[BAD_COUNT:]], NAN_CODE)
    means = sums / (vote_counts - 2 * trim_counts[vote_counts])
    assert ((honest.min(axis=0) <= means) & (means <= honest.max(axis=0))).all()
    assert vote_counts.min() >= get_quorum(fault_budget, settings)
    assert not np.isnan(labels).any()


@pytest.mark.parametrize("name", TUNED_NAMES)
def test_published_values_keep_their_noise(context, name):
    votes = encode_attack(context, name)

    (aggregator, noisy), (_, noiseless) = (
        combine_votes(votes, enable_audit=False, **settings)
        for settings in ({}, {"noise_sigma_logits": 0.001})
    )

    is_eligible = aggregator.statistics.is_eligible[:, 0]
    kept_counts = (votes[is_eligible, 0] != NAN_CODE).sum(axis=0) - 2 * BAD_COUNT
    expected_deviations = 16 * (kept_counts // 40) / kept_counts
    noise = logit(noisy.astype(float)) - logit(noiseless.astype(float))
    assert np.std(noise / expected_deviations) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("name", ["tuned/balanced", "adapted/balanced-sizes"])
def test_filter_removes_colluders_that_balance_either_signs_or_sizes(context, name):
    aggregator, _ = combine_votes(encode_attack(context, name), enable_audit=False)

    assert not aggregator.statistics.is_eligible[:BAD_COUNT].any()
    assert aggregator.statistics.is_eligible[BAD_COUNT:].mean() > 0.95


def test_calibration_restores_the_slope_of_flat_votes(context):
    votes = encode_attack(context, "tuned/flat-down")
    tables = combine_votes(votes, enable_audit=False)[0].statistics.tables[:, 0]

    calibrated = np.take_along_axis(tables, votes[:, 0], axis=1)
    is_voted = votes[0, 0] != NAN_CODE
    slopes = np.polyfit(context.consensus[is_voted], calibrated[:, is_voted].T, 1)[0]
    assert np.median(slopes[:BAD_COUNT]) > 0.6 * np.median(slopes[BAD_COUNT:])
