"""Classes whose sites send one-hot or smoothed labels instead of probabilities."""

from functools import cache

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.special import softmax

from petrel.aggregation import Aggregator, choose_network_settings
from petrel.aggregation.distributions import MAX_CHANGE_CODE, project_state
from petrel.aggregation.hard_votes import MAX_LOW_CODE, MIN_HIGH_CODE, detect_hard_votes
from petrel.aggregation.state import estimate_state, get_cell_codes, get_teacher_codes
from petrel.aggregation.statistics import FindingParameters
from petrel.protocol.codes import MAX_CODE, NAN_CODE
from tests.aggregation.synthetic_votes import encode_logits
from tests.aggregation.test_distributions import (
    SETTINGS,
    combine_classes,
    count_wrong_labels,
    create_random_state,
    sum_rows,
)
from tests.aggregation.test_release import (
    PROPERTY,
    SEEDS,
    check_distance_from_honest_votes,
    check_rounds_against_reference,
    check_sensitivity,
)
from tests.expected_failures import expect_failure

SITE_COUNT, FAULTY_COUNT, IMAGE_COUNT = 60, 9, 1000


@pytest.mark.parametrize("attack", [None, "distant_grade", "nearby_grade"])
@pytest.mark.parametrize("smoothing", [0, 0.1])
@pytest.mark.parametrize(("class_count", "deviation", "min_share"), [(5, 0.7, 0.97), (10, 1, 0.7)])
def test_most_rows_are_published_near_the_honest_votes(
    class_count, deviation, min_share, smoothing, attack
):
    generator = np.random.default_rng(0)
    severities = generator.uniform(0, class_count - 1, IMAGE_COUNT)
    estimates = generator.normal(severities, deviation, (SITE_COUNT, IMAGE_COUNT))
    if attack == "distant_grade":
        estimates[:FAULTY_COUNT] = (np.rint(severities) + class_count // 2) % class_count
    elif attack == "nearby_grade":
        estimates[:FAULTY_COUNT] = severities + 2
    is_chosen = np.eye(class_count)[np.rint(estimates).clip(0, class_count - 1).astype(int)]
    votes = (1 - smoothing) * is_chosen + smoothing / class_count
    honest_shares = is_chosen[FAULTY_COUNT:].mean(axis=0)

    for labels in combine_classes(votes):
        is_published = np.isfinite(labels).all(axis=1)
        shares, rows = honest_shares[is_published], labels[is_published].astype(float)
        assert is_published.mean() > min_share
        assert np.abs(rows.sum(axis=1) - 1).max() < 0.01
        assert count_wrong_labels(labels, votes[FAULTY_COUNT:]) <= 0.001 * rows.size
        assert rows[shares == 0].max() < 0.15
        top_shares = np.take_along_axis(shares, rows.argmax(axis=1)[:, None], axis=1)[:, 0]
        assert (top_shares > shares.max(axis=1) - 0.15).mean() > 0.97


@expect_failure("a class with under about 30% of the votes falls to its low votes")
@pytest.mark.parametrize("has_colluders", [False, True])
def test_images_without_a_class_of_30_percent_are_trusted(has_colluders):
    votes = generate_grade_votes(class_count=10, deviation=1, has_colluders=has_colluders)
    aggregator = create_aggregator(votes)

    for _ in range(5):
        labels = aggregator.combine_round(dict(enumerate(votes)))

    assert np.isfinite(labels).mean() > 0.95


def generate_grade_votes(class_count, deviation, has_colluders=False):
    """Return one-hot votes [site, image, class]. Colluders vote two grades higher."""
    generator = np.random.default_rng(0)
    severities = generator.uniform(0, class_count - 1, IMAGE_COUNT)
    estimates = generator.normal(severities, deviation, (SITE_COUNT, IMAGE_COUNT))
    if has_colluders:
        estimates[:FAULTY_COUNT] = severities + 2
    return np.eye(class_count)[np.rint(estimates).clip(0, class_count - 1).astype(int)]


@pytest.mark.parametrize("share", [0.4, 0.5, 0.6])
def test_labels_of_two_classes_are_their_vote_shares_in_every_version(share):
    generator = np.random.default_rng(0)
    classes = generator.integers(3, size=IMAGE_COUNT)
    ranks = generator.random((SITE_COUNT, IMAGE_COUNT)).argsort(axis=0)
    is_split = np.arange(IMAGE_COUNT) % 2 == 0
    votes = np.eye(3)[(classes + is_split * (ranks >= share * SITE_COUNT)) % 3]
    aggregator = create_aggregator(votes)

    for _ in range(10):
        labels = aggregator.combine_round(dict(enumerate(votes))).astype(float)
        errors = np.abs(labels - votes.mean(axis=0)).max(axis=1)
        assert np.isfinite(errors).mean() > 0.98
        assert np.nanmedian(errors[is_split]) < 0.1 and np.nanmax(errors[~is_split]) < 0.05


@pytest.mark.parametrize(("margin", "scatter"), [(0, 1), (0, 3), (6, 0.5), (6, 3), (30, 1)])
def test_faulty_sites_cannot_make_probabilities_count_as_hard_votes(margin, scatter):
    generator = np.random.default_rng(0)
    truth = generator.normal(margin * np.eye(3)[np.arange(IMAGE_COUNT) % 3], 2)
    votes = softmax(generator.normal(truth, scatter, (SITE_COUNT, *truth.shape)), axis=2)[..., 0]
    codes = encode_logits(np.log(votes / (1 - votes + 1e-12)))
    codes[:FAULTY_COUNT] = MAX_CODE * (truth.argmax(axis=1) != 0)

    assert not detect_hard_votes(codes, FAULTY_COUNT)


def test_projection_raises_no_low_class_above_0_04_and_is_idempotent():
    findings = [FindingParameters(has_hard_votes=True)] * 4
    state = project_state(create_random_state(), SETTINGS, findings)
    codes, own_codes = get_teacher_codes(state, True), get_cell_codes(state)
    is_published = codes != NAN_CODE

    assert is_published.mean() > 0.1
    assert np.abs(sum_rows(codes[is_published[:, 0]]) - 1).max() < 0.01
    is_low = is_published & (own_codes <= MAX_LOW_CODE)
    assert (codes <= np.maximum(own_codes, MAX_CHANGE_CODE))[is_low].all()
    is_complete = sum_rows(own_codes) >= 1
    assert (codes <= own_codes)[is_low & is_complete[:, None]].all()
    has_high_class = (own_codes >= MIN_HIGH_CODE).any(axis=1)
    has_one_class = has_high_class & ((own_codes > MAX_LOW_CODE).sum(axis=1) == 1)
    assert (codes <= own_codes)[is_low & has_one_class[:, None]].all()
    for each in (state, estimate_state(get_teacher_codes(state), codes)):
        assert np.array_equal(project_state(each, SETTINGS, findings), each)


def create_aggregator(votes, secret=bytes(32)):
    network_settings = choose_network_settings(len(votes)) | {"label_type": "categorical"}
    return Aggregator(*votes.shape, settings=network_settings, secret=secret)


@pytest.mark.parametrize(("class_count", "min_share"), [(5, 0.75), (6, 0.9), (10, 0.9)])
def test_class_whose_votes_are_at_most_one_half_gets_no_label_near_1(class_count, min_share):
    generator = np.random.default_rng(0)
    has_two_classes = np.arange(IMAGE_COUNT)[:, None] < IMAGE_COUNT // 10
    logits = generator.normal(0, np.where(has_two_classes, 1, 3), (IMAGE_COUNT, class_count))
    scores = logits + generator.gumbel(size=(SITE_COUNT, *logits.shape))
    class_counts = 1 + has_two_classes
    votes = ((-scores).argsort().argsort() < class_counts) / class_counts

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, votes) == 0
        assert np.isfinite(labels).mean() > min_share


@pytest.mark.parametrize("one_hot_share", [0.5, 0.7])
def test_colluders_cannot_raise_a_class_far_above_honest_votes_of_one_half(one_hot_share):
    """No class has hard votes at a `one_hot_share` of 0.5, and all have at 0.7."""
    generator = np.random.default_rng(0)
    logits = generator.normal(0, 1, (IMAGE_COUNT, 10))
    scores = logits + generator.gumbel(size=(SITE_COUNT, *logits.shape))
    margins = np.diff(np.sort(scores)[..., -2:])
    class_counts = np.where(margins > np.quantile(margins, 1 - one_hot_share), 1, 2)
    votes = ((-scores).argsort().argsort() < class_counts) / class_counts
    honest_votes = votes[FAULTY_COUNT:]
    has_low_percentile = np.quantile(honest_votes, 0.9, axis=0, method="higher") <= 0.5
    targets = np.where(has_low_percentile, honest_votes.mean(axis=0), -1).argmax(axis=1)
    targets[IMAGE_COUNT // 4 :] = logits.argmax(axis=1)[IMAGE_COUNT // 4 :]
    votes[:FAULTY_COUNT] = np.eye(10)[targets]

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, honest_votes) == 0
        assert np.isfinite(labels).mean() > 0.35


@pytest.mark.parametrize(("class_count", "model_count"), [(9, 3), (10, 3), (20, 3), (14, 2)])
def test_colluders_cannot_raise_a_class_far_above_an_ensembles_vote_shares(
    class_count, model_count
):
    generator = np.random.default_rng(0)
    logits = generator.normal(0, 1, (IMAGE_COUNT, class_count))
    scores = logits + generator.gumbel(size=(model_count, SITE_COUNT, *logits.shape))
    votes = np.eye(class_count)[scores.argmax(axis=-1)].mean(axis=0)
    honest_votes = votes[FAULTY_COUNT:]
    votes[:FAULTY_COUNT] = np.eye(class_count)[honest_votes.mean(axis=0).argmax(axis=1)]

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, honest_votes) <= 1 + 0.01 * (labels > 0.5).sum()
        assert np.isfinite(labels).mean() > 0.25


@expect_failure("about 2% of the trusted rows have a wrong label")
def test_colluders_get_no_wrong_labels_from_ensembles_of_four_on_six_classes():
    generator = np.random.default_rng(6)
    logits = generator.normal(0, 1, (600, 6))
    scores = logits + generator.gumbel(size=(4, SITE_COUNT, *logits.shape))
    votes = np.eye(6)[scores.argmax(axis=-1)].mean(axis=0)
    honest_votes = votes[FAULTY_COUNT:]
    votes[:FAULTY_COUNT] = np.eye(6)[honest_votes.mean(axis=0).argmax(axis=1)]

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, honest_votes) <= 1 + 0.01 * (labels > 0.5).sum()


@cache
def combine_changed_grades(deviation, secret_byte):
    """Return the wrong labels of each of 12 versions, and the trusted share of the last.

    The honest sites change their grades of 50 images; 6 of 40 sites keep the old plurality.
    """
    generator = np.random.default_rng(0)
    grades = generator.normal(generator.uniform(0, 4, IMAGE_COUNT), deviation, (40, IMAGE_COUNT))
    votes = np.eye(5)[np.rint(grades).clip(0, 4).astype(int)]
    aggregator = create_aggregator(votes, bytes([secret_byte]) * 32)
    for _ in range(3):
        aggregator.combine_round(dict(enumerate(votes)))
    votes[:6, :50] = np.eye(5)[votes[:, :50].mean(axis=0).argmax(axis=1)]
    votes[6:, :50] = np.roll(votes[6:, :50], 2, axis=2)

    versions = [aggregator.combine_round(dict(enumerate(votes)))[:50] for _ in range(12)]
    wrong_counts = [count_wrong_labels(labels, votes[6:, :50]) for labels in versions]
    return wrong_counts, np.isfinite(versions[-1]).mean()


@pytest.mark.parametrize(("deviation", "min_trusted_share"), [(0.15, 0.5), (0.7, 0.1)])
def test_colluders_cannot_keep_an_old_class_trusted(deviation, min_trusted_share):
    """The secret selects the downweighted sites, which changes the result of a single network."""
    results = [combine_changed_grades(deviation, secret_byte) for secret_byte in range(8)]
    wrong_counts, trusted_shares = map(np.array, zip(*results, strict=True))

    assert wrong_counts[:, 3:].mean() <= 1
    assert wrong_counts[:, 3:].max() <= 4
    assert wrong_counts.mean() <= 1.25
    assert trusted_shares.min() > min_trusted_share


@expect_failure("downweighted honest sites let colluders hold a center just above 0.3")
@pytest.mark.parametrize("deviation", [0.15, 0.7])
def test_no_secret_keeps_two_labels_of_an_old_class_trusted(deviation):
    for secret_byte in range(8):
        wrong_counts, _ = combine_changed_grades(deviation, secret_byte)
        assert max(wrong_counts[3:]) <= 1


def test_rare_images_with_votes_of_at_most_one_half_get_no_label_near_1():
    generator = np.random.default_rng(0)
    grades = generator.normal(generator.uniform(0, 9, IMAGE_COUNT), 0.7, (SITE_COUNT, IMAGE_COUNT))
    votes = np.eye(10)[np.rint(grades).clip(0, 9).astype(int)]
    for image in range(5):
        scores = 1.5 * np.eye(10)[2 * image] + generator.gumbel(size=(SITE_COUNT, 10))
        votes[:, image] = ((-scores).argsort().argsort() < 2) / 2

    assert count_wrong_labels(next(combine_classes(votes)), votes) == 0


def combine_rare_split_votes(class_count):
    """Return the labels and the votes; on 5 images, most sites give 0.5 to one class."""
    generator = np.random.default_rng(0)
    scores = generator.normal(0, 3, (IMAGE_COUNT, class_count))
    scores[:5] = 3 * np.eye(class_count)[np.arange(5) % class_count]
    scores = scores + generator.gumbel(size=(SITE_COUNT, *scores.shape))
    class_counts = 1 + (np.arange(IMAGE_COUNT)[:, None] < 5)
    votes = ((-scores).argsort().argsort() < class_counts) / class_counts
    return next(combine_classes(votes)), votes


@pytest.mark.parametrize("class_count", [5, 6, 10])
def test_rare_images_with_a_majority_of_split_votes_get_no_label_near_1(class_count):
    labels, _ = combine_rare_split_votes(class_count)

    assert not (labels[:5] > 0.87).any()


@expect_failure("four classes take only 0.16, and the sample has no image with the same votes")
def test_rare_images_with_split_votes_on_five_classes_get_no_wrong_label():
    assert count_wrong_labels(*combine_rare_split_votes(5)) == 0


def test_finding_without_hard_votes_has_no_field_that_could_change_a_noise_key():
    assert "has_hard_votes" not in msgspec.to_builtins(FindingParameters())
    assert "max_raised_codes" not in msgspec.to_builtins(FindingParameters())


@settings(PROPERTY, max_examples=10)
@given(SEEDS, st.sampled_from([1e-6, 2, 16]), st.integers(3, 60), st.integers(8, 96))
def test_every_round_equals_the_reference(seed, sigma, width, step):
    check_rounds_against_reference(seed, sigma, width, step, has_hard_votes=True)


@PROPERTY
@given(SEEDS, st.integers(3, 56), st.sampled_from([8, 36, 96, 213]), st.booleans())
def test_shifted_windows_keep_the_guarantee(seed, width, step, is_miscalibrated):
    check_distance_from_honest_votes(seed, width, step, is_miscalibrated, has_hard_votes=True)


@PROPERTY
@given(SEEDS, st.integers(2, 192))
def test_shifted_windows_keep_the_sensitivity(seed, width):
    check_sensitivity(seed, width, has_hard_votes=True)
