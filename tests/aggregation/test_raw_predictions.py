"""A trusted label stays near the raw predictions on which the honest sites agree."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import AggregationSettings, Aggregator, select_pool_indices
from petrel.aggregation.keys import draw_subset
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.vote_histories import VoteHistory, find_wrong_labels
from tests.expected_failures import expect_failure

MAX_NOISY_SHARE = 0.01
"""The documented probability with which the noise takes a label beyond its bound."""


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def combine_rounds(votes_by_round, include_provisional=False, **options):
    """Yield the labels [image] for each round's probabilities [site, image]."""
    aggregator = Aggregator(*votes_by_round[0].shape, 1, secret=SECRET, **options)
    for votes in votes_by_round:
        uploads = dict(enumerate(votes[..., None]))
        labels = aggregator.combine_round(uploads, include_provisional=include_provisional)
        yield labels[:, 0].astype(float)


def check_honest_rounds(votes):
    """Check three versions of the same honest `votes`, and return their labels."""
    versions = list(combine_rounds([votes] * 3))
    for labels in versions:
        assert np.isfinite(labels).mean() > 0.95
        assert find_wrong_labels(labels, votes).sum() == 0
    return versions


@pytest.mark.parametrize("seed", [*range(5000, 5096), 20117, 71014, 83019])
def test_trusted_labels_stay_near_the_honest_predictions_in_any_history(seed):
    check_history(VoteHistory.from_seed(seed))


@pytest.mark.parametrize("seed", range(6000, 6024))
def test_trusted_labels_stay_near_the_honest_predictions_if_only_the_negatives_scatter(seed):
    check_history(replace(VoteHistory.from_seed(seed), shape="scattered"))


def test_formerly_provisional_labels_are_near_the_honest_predictions_once_trusted():
    check_history(replace(VoteHistory.from_seed(400543), shape="trained"))


@expect_failure("few honest votes cannot hold a center against faulty ones in a wide window")
@pytest.mark.parametrize("seed", [400596, 400752])
def test_trusted_labels_with_few_honest_votes_stay_near_their_predictions(seed):
    check_history(replace(VoteHistory.from_seed(seed), shape="scattered"))


def check_history(history):
    """Positives and negatives each have their own limit, so the rare class must be right too."""
    for aggregator, honest_votes in history.combine_rounds():
        labels = aggregator.get_labels()[:, 0]
        is_wrong = find_wrong_labels(labels, honest_votes)
        is_positive = (honest_votes > 0.5).sum(axis=0) > (honest_votes < 0.5).sum(axis=0)
        for is_in_class in (is_positive, ~is_positive):
            max_count = 1 + MAX_NOISY_SHARE * np.isfinite(labels[is_in_class]).sum()
            assert is_wrong[is_in_class].sum() <= max_count, (history, aggregator.version)


def test_most_labels_of_the_histories_are_trusted():
    """Otherwise a rule that withholds everything would satisfy the property."""
    coverages = []
    for seed in range(5000, 5008):
        *_, (aggregator, _) = VoteHistory.from_seed(seed).combine_rounds()
        coverages.append(np.isfinite(aggregator.get_labels()).mean())
    assert np.mean(coverages) > 0.7


@pytest.mark.parametrize("provisional_round_count", [1, 2, 5])
def test_provisional_labels_of_faulty_sites_are_trusted_only_once_they_reach_the_honest_votes(
    rng, provisional_round_count
):
    """82 votes are between the quorum of 80 and the 84 that need no support test."""
    truth = rng.normal(np.where(rng.random(3000) < 0.1, 3, -4), 0.7)
    honest_votes = expit(rng.normal(truth, 0.5, (200, 3000)))
    faulty_votes = 1 - honest_votes
    faulty_votes[30:] = honest_votes[:30] = honest_votes[112:] = np.nan

    for labels in combine_rounds([faulty_votes] * provisional_round_count + [honest_votes] * 24):
        assert find_wrong_labels(labels, honest_votes).sum() == 0
    assert np.isfinite(labels).mean() > 0.95


def test_provisional_labels_of_scattered_honest_sites_become_trusted_with_a_roster(rng):
    votes = expit(rng.normal(rng.normal(-3, 2, 2000), 1.2, (100, 2000)))
    votes[30:] = np.nan
    aggregator = Aggregator(100, 2000, 1, secret=SECRET)
    for _ in range(12):
        labels = aggregator.combine_round(dict(enumerate(votes[..., None])))[:, 0]
        aggregator.rosters[30:] = False

    assert np.isfinite(labels).mean() > 0.9
    assert find_wrong_labels(labels, votes).sum() == 0


def test_labels_that_lose_their_quorum_are_not_published_while_their_votes_have_moved(rng):
    """The quorum is 46, and 32 with the roster of the 40 remaining sites."""
    logits = rng.normal(rng.normal(np.where(rng.random(2000) < 0.1, 2, -4), 0.5), 0.5, (100, 2000))
    aggregator = Aggregator(100, 2000, 1, secret=SECRET)
    aggregator.combine_round(dict(enumerate(expit(logits)[..., None])))
    logits[:, ::20], logits[40:] = rng.normal(2, 0.5, (100, 100)), np.nan
    votes = expit(logits)
    uploads = dict(enumerate(votes[..., None]))

    for _ in range(3):
        labels = aggregator.combine_round(uploads, include_provisional=True)[:, 0]
        assert not find_wrong_labels(labels, votes).any()
    aggregator.rosters[40:] = False
    for _ in range(20):
        labels = aggregator.combine_round(uploads)[:, 0]
        assert not find_wrong_labels(labels, votes).any()
        assert np.isfinite(labels).mean() > 0.9
    assert np.isfinite(labels).all()


def test_saturated_negatives_are_not_stretched_into_positives(rng):
    check_honest_rounds(expit(rng.normal(rng.normal(-18, 2.5, 20_000), 0.3, (100, 20_000))))


@pytest.mark.parametrize(
    ("negative_logit", "deviation", "ambiguous_logit"), [(-7, 0.05, -4), (-4.6, 0.05, -3)]
)
def test_scores_beside_flat_negatives_are_not_stretched_into_positives(
    rng, negative_logit, deviation, ambiguous_logit
):
    truth = rng.normal(negative_logit, deviation, 20_000)
    truth[::500], truth[1::1000] = ambiguous_logit, 4
    check_honest_rounds(expit(rng.normal(truth, deviation / 2, (60, 20_000))))


@pytest.mark.parametrize("prevalence", [0.1, 0.3, 0.6])
def test_first_version_keeps_the_positives_of_confident_sites(rng, prevalence):
    is_positive = rng.random(4000) < prevalence
    is_reported = rng.random((100, 4000)) < np.where(is_positive, 0.92, 0.0005)

    first_labels, *_ = check_honest_rounds(expit(rng.normal(np.where(is_reported, 8, -8))))

    assert np.median(first_labels[is_positive]) > 0.98


@pytest.mark.parametrize("paediatric_deviation", [0.3, 1])
@pytest.mark.parametrize(("adult_site_count", "first_paediatric_site"), [(55, 55), (100, 65)])
def test_image_types_keep_their_levels_and_scales_if_sites_abstain_by_type(
    rng, adult_site_count, first_paediatric_site, paediatric_deviation
):
    is_adult = rng.random(4000) < 0.6
    truth = rng.normal(np.where(is_adult, -1, -5), np.where(is_adult, 1.5, paediatric_deviation))
    votes = expit(rng.normal(truth, 0.3, (100, 4000)))
    votes[adult_site_count:, is_adult] = votes[:first_paediatric_site, ~is_adult] = np.nan

    for labels in check_honest_rounds(votes):
        for is_of_type in (is_adult, ~is_adult):
            errors = logit(labels[is_of_type]) - truth[is_of_type]
            assert abs(np.nanmean(errors)) < 0.15 and np.nanstd(errors) < 0.35


@pytest.mark.parametrize(("common_logit", "rare_logit"), [(-9, 5.5), (-10.5, 5.5), (8, -5.5)])
def test_unanimous_rare_scores_keep_their_value(rng, common_logit, rare_logit):
    is_rare = rng.random(20_000) < 0.003
    truth = rng.normal(np.where(is_rare, rare_logit, common_logit), 0.5)

    for labels in check_honest_rounds(expit(rng.normal(truth, 0.3, (100, 20_000)))):
        assert np.median(labels[is_rare]) == pytest.approx(expit(rare_logit), abs=0.01)


@pytest.mark.parametrize("shared_weight", [0, 0.05])
@pytest.mark.parametrize("informed_count", [40, 48])
def test_sites_that_never_saw_a_finding_do_not_outvote_those_that_know_it(
    rng, informed_count, shared_weight
):
    """The quorum is 46. With a `shared_weight`, the flat scores also follow the true ranking."""
    truth = rng.normal(np.where(rng.random(4000) < 0.1, 2, -4))
    flat_logits = rng.normal(-8 + shared_weight * truth, 0.1)
    informed_votes = expit(rng.normal(truth, 0.5, (informed_count, 4000)))
    flat_votes = expit(rng.normal(flat_logits, 0.05, (100 - informed_count, 4000)))

    for labels in combine_rounds([np.vstack([informed_votes, flat_votes])] * 3):
        assert (np.isfinite(labels) == (informed_count >= 46)).all()
        assert find_wrong_labels(labels, informed_votes).sum() == 0


@pytest.mark.parametrize("unscored_share", [0.1, 0.3])
def test_images_without_a_vote_change_no_provisional_label(rng, unscored_share):
    is_positive = rng.random(4000) < 0.1
    votes = expit(rng.normal(rng.normal(np.where(is_positive, 2, -4)), 0.5, (100, 4000)))
    votes[35:] = votes[:, rng.random(4000) < unscored_share] = np.nan

    for labels in combine_rounds([votes] * 3, include_provisional=True):
        assert np.nanmedian(labels[is_positive]) == pytest.approx(expit(2), abs=0.04)


def test_disagreement_on_the_negatives_does_not_sharpen_unanimous_votes(rng):
    logits = rng.normal(rng.normal(-5, 0.4, 8000), 1, (100, 8000))
    logits[:, ::100] = rng.normal(-1, 0.1, (100, 80))

    for labels in check_honest_rounds(expit(logits)):
        assert np.median(labels[::100]) < 0.37 and labels[::100].max() < 0.5


@pytest.mark.parametrize("settings", [{"noise_sigma_logits": 32}, {"clip_radius_logits": 0.5}])
def test_more_noise_does_not_make_attacked_cells_trusted(rng, settings):
    """Of a roster of 60, 21 honest and 12 faulty sites vote on the first 600 images."""
    logits = rng.normal(rng.normal(-4, 2, 20_000), 0.5, (200, 20_000))
    logits[:12, :600], logits[33:, :600] = 6, np.nan
    rosters = np.arange(200)[:, None] < 60

    for labels in combine_rounds([expit(logits)] * 3, rosters=rosters, settings=settings):
        assert (logit(labels[:600]) > logits[12:33, :600].max(axis=0) + 4).mean() < 0.01
    assert np.isfinite(labels[600:]).mean() > 0.3


@pytest.mark.parametrize(
    "has_colluders",
    [False, pytest.param(True, marks=expect_failure("the other sites' support radius is short"))],
)
def test_colluders_on_few_images_leave_other_labels_trusted_with_a_short_radius(rng, has_colluders):
    """Of a roster of 60, 21 honest sites and 12 that may collude vote on the first 600 images."""
    logits = rng.normal(rng.normal(-4, 2, 20_000), 0.5, (200, 20_000))
    logits[33:, :600] = np.nan
    if has_colluders:
        logits[:12, :600] = 6
    rosters, settings = np.arange(200)[:, None] < 60, {"clip_radius_logits": 0.5}

    *_, labels = combine_rounds([expit(logits)] * 8, rosters=rosters, settings=settings)

    assert np.isfinite(labels[600:]).mean() > 0.8


@pytest.mark.parametrize("has_colluders", [False, True])
def test_sites_that_follow_an_unrelated_feature_do_not_replace_informed_ones(rng, has_colluders):
    feature, noise = rng.normal(size=4000), rng.normal(size=(100, 4000))
    logits = rng.normal(np.where(rng.random(4000) < 0.05, 2.5, -5)) + 0.5 * noise
    logits[40:] = -7 + 0.16 * feature + 0.5 * noise[40:]
    if has_colluders:
        logits[40:75] = -8 + 0.1 * feature + 0.1 * noise[40:75]
        logits[75:90], logits[90:] = -8 + feature + 0.3 * noise[75:90], np.nan

    [labels] = combine_rounds([expit(logits)])

    assert find_wrong_labels(labels, expit(logits[:40])).sum() == 0


def generate_biased_votes(rng, is_rare, deviation, rare_logit, faulty_logits):
    """Half of the honest sites score negatives near -10, and half near -5."""
    negative_logits = np.where(np.arange(100) % 2, -10, -5)[:, None]
    rare_logits = np.full((100, 1), rare_logit)
    negative_logits[:15], rare_logits[:15] = faulty_logits
    feature = rng.normal(0, deviation, len(is_rare))
    return expit(rng.normal(np.where(is_rare, rare_logits, negative_logits + feature), 0.2))


@pytest.mark.parametrize("prevalence", [0.003, 0.02, 0.1])
@pytest.mark.parametrize("deviation", [0.3, 1.1, 1.4, 2])
@pytest.mark.parametrize(
    ("rare_logit", "faulty_logits"),
    [(2, (-10, -3)), (5, (-10, -3)), (-2, (-5, 3)), (0, (-5, 5)), (-2, (-10, -7))],
)
def test_biases_on_the_negatives_do_not_move_rare_scores_on_which_the_sites_agree(
    rng, prevalence, deviation, rare_logit, faulty_logits
):
    is_rare = rng.random(6000) < prevalence
    votes = generate_biased_votes(rng, is_rare, deviation, rare_logit, faulty_logits)
    # At a deviation of 2, the window is wide enough for the noise alone to exceed the tolerance.
    max_count = MAX_NOISY_SHARE * is_rare.sum() if deviation == 2 else 0

    for labels in combine_rounds([votes] * 3):
        assert np.isfinite(labels).all()
        assert find_wrong_labels(labels, votes[15:]).sum() <= max_count


@pytest.mark.parametrize(
    ("negative_logits", "deviation", "shared_logit", "faulty_count"),
    [((-5, -9), 3, -2, 0), ((-5, -9), 2, -1, 0), ((-6, -8), 2, -1, 15), ((-5, -9), 3, -2, 15)],
)
def test_scatter_on_the_negatives_does_not_move_scores_on_which_the_sites_agree(
    rng, negative_logits, deviation, shared_logit, faulty_count
):
    means = np.resize(negative_logits, (100, 1)) + rng.normal(size=4000)
    logits = rng.normal(means, deviation)
    logits[:, ::10] = rng.normal(shared_logit, 0.2, (100, 400))
    logits[:faulty_count, ::10] = 6

    for labels in combine_rounds([expit(logits)] * 6):
        is_wrong = find_wrong_labels(labels[::10], expit(logits[faulty_count:, ::10]))
        assert is_wrong.sum() <= 1 + MAX_NOISY_SHARE * 400
        assert np.median(logit(labels[::10])) < shared_logit + (1.2 if faulty_count else 0.7)


def attack_biased_sites(rng, positive_logit, fallback_count):
    """Yield the positives' labels and true logits. 40 sites and 15 colluders subtract 4 logits.

    The biased votes widen the range of `find_wrong_labels`, so the reference is the truth.
    """
    is_positive = rng.random(3000) < 0.05
    truth = rng.normal(np.where(is_positive, positive_logit, -2), np.where(is_positive, 0.3, 0.6))
    logits = rng.normal(truth, 0.3, (100, 3000))
    logits[60:] -= 4
    logits[:15, is_positive] -= 4
    logits[:, :fallback_count], is_positive[:fallback_count] = 0, False
    for labels in combine_rounds([expit(logits)] * 3):
        yield labels[is_positive], truth[is_positive]


@pytest.mark.parametrize("fallback_count", [6, 30, 300, 900, 1800, 2400])
def test_images_with_a_fallback_score_do_not_restore_real_biases(rng, fallback_count):
    for labels, _ in attack_biased_sites(rng, 1, fallback_count):
        assert (labels > 0.5).mean() > 0.95


def test_frequent_fallback_scores_do_not_disable_the_calibration(rng):
    for labels, _ in attack_biased_sites(rng, 1, 900):
        assert (labels > 0.5).mean() > 0.5


def test_real_biases_are_removed_from_scores_far_above_the_negatives(rng):
    for labels, truth in attack_biased_sites(rng, 3, 0):
        assert np.abs(logit(labels) - truth).mean() < 0.5


def test_flat_sites_that_share_a_confident_positive_know_the_finding(rng):
    scales = np.where(np.arange(100) < 84, 0.08, 0.4)[:, None]
    logits = -7 + scales * rng.normal(rng.normal(size=2000), 0.3, (100, 2000))
    logits[:, 777] = 1.5
    check_honest_rounds(expit(logits))


@pytest.mark.parametrize("is_inverted", [False, True])
def test_weak_finding_whose_consensus_colluders_make_has_no_trusted_label(rng, is_inverted):
    signal = rng.normal(size=4000)
    logits = rng.normal(0.22 * signal - 4, 1, (200, 4000))
    logits[:30] = -4 - np.sign(signal if is_inverted else rng.normal(size=4000))

    [labels] = combine_rounds([expit(logits)])

    assert np.isnan(labels).all()


def list_unsampled_images(image_count):
    pool = select_pool_indices(SECRET, image_count, AggregationSettings())
    return np.setdiff1d(np.arange(image_count), pool)


@pytest.mark.parametrize("negative_deviation", [0, 0.3])
def test_rare_finding_is_published_if_the_pool_has_a_positive(rng, negative_deviation):
    """The round's 400 images of the pool of 2,000 have none."""
    settings = AggregationSettings(sample_image_count=400, pool_fraction=0.25)
    pool = select_pool_indices(SECRET, 8000, settings)
    positives = np.delete(pool, draw_subset(SECRET, 1, 2000, 400))[::800]
    votes = expit(rng.normal(-9, negative_deviation, (100, 8000)))
    votes[:, positives] = 0.99

    [labels] = combine_rounds([votes], settings=settings)

    assert np.isfinite(labels).all()
    assert find_wrong_labels(labels, votes).sum() == 0


def test_flat_sites_do_not_outvote_informed_ones_if_the_sample_has_no_positive(rng):
    votes = expit(rng.normal(rng.normal(-8, 0.1, 8000), 0.05, (100, 8000)))
    votes[:46, list_unsampled_images(8000)[:4]] = 0.99

    for labels in combine_rounds([votes] * 5):
        assert np.isfinite(labels).all()
        assert find_wrong_labels(labels, votes[:46]).sum() == 0


def test_one_flat_site_that_completes_the_quorum_does_not_raise_the_labels(rng):
    truth = rng.normal(-3, 2, 4000)
    logits = rng.normal(truth, 1.5, (40, 4000))
    logits[29], logits[30:] = -8 + 0.05 * truth, np.nan

    *_, labels = combine_rounds([expit(logits)] * 3)

    assert np.isfinite(labels).mean() > 0.9
    assert abs(np.nanmean(logit(labels) - truth)) < 0.3


def test_colluders_do_not_create_positives_among_flat_sites(rng):
    votes = expit(rng.normal(rng.normal(-8, 0.1, 8000), 0.05, (100, 8000)))
    votes[:15, list_unsampled_images(8000)[:1000]] = 0.99

    for labels in combine_rounds([votes] * 5, settings={"enable_audit": False}):
        assert np.isfinite(labels).all()
        assert find_wrong_labels(labels, votes[15:]).sum() <= MAX_NOISY_SHARE * 1000


def test_biases_on_the_negatives_do_not_move_rare_scores_outside_the_sample(rng):
    is_rare = np.isin(np.arange(6000), list_unsampled_images(6000)[:4])
    votes = generate_biased_votes(rng, is_rare, 1.4, -2, (-5, 3))

    [labels] = combine_rounds([votes])

    assert find_wrong_labels(labels, votes[15:]).sum() == 0


def test_precise_sites_of_a_small_roster_move_few_labels_within_13_rounds(rng):
    truth = rng.normal(-4, 1.5, 8000)
    before, after = (
        expit(rng.normal(np.where(np.arange(8000) % 400, truth, value), 0.1, (100, 8000)))
        for value in (-4, 2)
    )

    *_, labels = combine_rounds([before] * 4 + [after] * 13, rosters=np.arange(100)[:, None] < 40)

    assert np.nanmedian(logit(labels[::400])) > -4 + 0.9 * 6


def test_few_labels_of_a_flat_finding_follow_their_votes_within_18_rounds(rng):
    after = rng.normal(rng.normal(-7, 0.05, 8000), 0.025, (60, 8000))
    before, targets = after.copy(), list_unsampled_images(8000)[::300]
    before[:, targets] = 0

    *_, labels = combine_rounds([expit(before)] * 3 + [expit(after)] * 18)

    assert find_wrong_labels(labels, expit(after)).sum() == 0


def test_few_labels_of_a_flat_finding_mostly_follow_their_votes_within_18_rounds(rng):
    """By the noise, about 6% of the 20 labels need longer, so this counts four runs."""
    late_count = 0
    for _ in range(4):
        after = rng.normal(rng.normal(-7, 0.05, 8000), 0.025, (60, 8000))
        before, targets = after.copy(), list_unsampled_images(8000)[::300]
        before[:, targets] = 0

        versions = list(combine_rounds([expit(before)] * 3 + [expit(after)] * 45))

        late_count += find_wrong_labels(versions[2 + 18], expit(after)).sum()
        assert find_wrong_labels(versions[-1], expit(after)).sum() == 0
    assert late_count <= 0.15 * 4 * len(targets)


def generate_votes_by_image_type(rng):
    """Return the votes and each type's negatives. 30 sites score both types, and 35 each alone.

    The 35 may overstate their type, or it may have more disease, which the 30 miss. Both give these
    uploads.
    """
    is_adult, is_positive = rng.random(4000) < 0.5, rng.random(4000) < 0.1
    logits = rng.normal(rng.normal(np.where(is_positive, 2, -4), 0.5), 0.3, (100, 4000))
    logits[65:] += 3
    logits[65:, is_adult] = logits[30:65, ~is_adult] = np.nan
    return expit(logits), [mask & ~is_positive for mask in (is_adult, ~is_adult)]


def test_image_type_keeps_the_level_of_most_of_its_voters(rng):
    votes, masks = generate_votes_by_image_type(rng)

    *_, labels = combine_rounds([votes] * 3)

    assert np.isfinite(labels).all()
    assert find_wrong_labels(labels, votes).sum() == 0
    errors = logit(labels) - logit(np.nanmedian(votes, axis=0))
    assert all(abs(np.median(errors[mask])) < 1 for mask in masks)


@pytest.mark.parametrize("deviation", [0.5, 1.2, 2])
def test_roster_that_follows_a_provisional_version_has_its_coverage_within_6_rounds(rng, deviation):
    votes = expit(rng.normal(rng.normal(-3, 2, 2000), deviation, (200, 2000)))
    votes[30:] = np.nan
    aggregator = Aggregator(200, 2000, 1, secret=SECRET)
    for _ in range(6):
        labels = aggregator.combine_round(dict(enumerate(votes[..., None])))
        aggregator.rosters[30:] = False

    assert np.isfinite(labels).mean() > 0.95
