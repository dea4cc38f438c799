"""Each honest site scores one image type, so colluders who score all have nearly half of a cell."""

import numpy as np
import pytest
from scipy.special import expit

from petrel.aggregation import Aggregator
from petrel.aggregation.statistics import Group
from tests.aggregation.synthetic_votes import SECRET
from tests.aggregation.test_raw_predictions import combine_rounds
from tests.aggregation.vote_histories import find_wrong_labels

IMAGE_COUNT = 6000


def generate_logits(rng, faulty_count, type_site_counts, scatter):
    truth = rng.normal(np.where(rng.random(IMAGE_COUNT) < 0.3, 1.5, -2.5), 1)
    logits = rng.normal(truth, scatter, (faulty_count + sum(type_site_counts), IMAGE_COUNT))
    site_types = np.repeat(np.arange(len(type_site_counts)), type_site_counts)
    image_types = rng.integers(len(type_site_counts), size=IMAGE_COUNT)
    logits[faulty_count:][site_types[:, None] != image_types] = np.nan
    return logits


def check_versions(logits, faulty_count, min_coverage, max_wrong_share=0.01):
    for labels in combine_rounds([expit(logits)] * 5):
        wrong_count = find_wrong_labels(labels, expit(logits[faulty_count:])).sum()
        assert wrong_count <= 1 + max_wrong_share * np.isfinite(labels).sum()
        assert np.isfinite(labels).mean() >= min_coverage


def check_site_order(logits, faulty_count, are_colluders_last):
    votes = np.roll(expit(logits), -faulty_count * are_colluders_last, axis=0)
    for labels in combine_rounds([votes] * 3):
        assert find_wrong_labels(labels, expit(logits[faulty_count:])).sum() <= 1
        assert np.isfinite(labels).mean() >= 0.15


@pytest.mark.parametrize("seed", range(3))
def test_image_type_with_little_weight_does_not_make_the_labels_oscillate(seed):
    rng = np.random.default_rng(seed)
    logits = generate_logits(rng, 30, (36, 40, 44, 50), 0.3)
    logits[:30] += 5 * (rng.random(IMAGE_COUNT) < 0.3)

    check_versions(logits, 30, 0.8)


@pytest.mark.parametrize(("offset", "min_coverage"), [(2, 0.7), (3.5, 0.2), (5, 0), (8, 0)])
@pytest.mark.parametrize("scatter", [0.2, 0.5])
def test_colluders_do_not_widen_the_window_of_precise_sites(offset, min_coverage, scatter):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 15, [17] * 5, scatter)
    logits[:15] += offset * rng.choice([-1, 1], IMAGE_COUNT)

    check_versions(logits, 15, min_coverage)


@pytest.mark.parametrize(("offset", "scatter"), [(5, 0.2), (3.5, 0.5), (5, 1)])
def test_scattered_colluders_get_no_wrong_labels_among_precise_sites(offset, scatter):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 15, [17] * 5, scatter)
    offsets = rng.choice([-offset, offset], (15, IMAGE_COUNT))
    offsets[:, ::50] = 5
    logits[:15] += offsets

    check_versions(logits, 15, 0.15, max_wrong_share=0)


@pytest.mark.parametrize("offset", [2, 3.5])
def test_colluders_keep_their_limit_if_honest_sites_of_one_type_seem_correlated(offset):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 15, [17] * 5, 0.2)
    offsets = rng.choice([-offset, offset], IMAGE_COUNT)
    offsets[::50] = 5
    logits[:15] += offsets
    logits[15::6] += rng.normal(0, 1, logits[15::6].shape)

    check_versions(logits, 15, 0.15)


@pytest.mark.parametrize("are_colluders_last", [False, True])
@pytest.mark.parametrize(("abstention_share", "offset"), [(0, 5), (0.02, 5), (0.15, 8), (0.3, 8)])
def test_honest_generalists_do_not_displace_colluders_from_their_limit(
    are_colluders_last, abstention_share, offset
):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 30, [14] * 5, 0.2)
    logits[15:30] += rng.normal(0, 1.3, (15, IMAGE_COUNT))
    offsets = rng.choice([-offset, offset], IMAGE_COUNT)
    offsets[::50] = 5
    logits[:15] += offsets
    logits[:15][rng.random((15, IMAGE_COUNT)) < abstention_share] = np.nan

    check_site_order(logits, 15, are_colluders_last)


def test_colluders_with_opposite_errors_keep_their_limit_beside_correlated_generalists():
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 30, [14] * 5, 0.2)
    logits[15:30] += rng.normal(0, 2, IMAGE_COUNT)
    offsets = np.outer(np.resize([-1, 1], 15), rng.choice([-5, 5], IMAGE_COUNT))
    offsets[:, ::20] = 6
    logits[:15] += offsets

    check_site_order(logits, 15, are_colluders_last=True)


@pytest.mark.parametrize("abstention_share", [0.2, 0.3])
def test_abstaining_colluders_keep_their_limit_beside_correlated_generalists(abstention_share):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 30, (12, 12, 12, 12, 11, 11), 0.2)
    logits[15:30] += rng.normal(rng.normal(0, 1.1, IMAGE_COUNT), 0.7, (15, IMAGE_COUNT))
    logits[:15] += rng.choice([-8, 8], IMAGE_COUNT)
    logits[:15][rng.random((15, IMAGE_COUNT)) < abstention_share] = np.nan

    check_site_order(logits, 15, are_colluders_last=True)


def test_honest_scattered_sites_that_score_all_types_keep_most_labels_trusted():
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 15, [17] * 5, 0.7)
    logits[:15] += rng.normal(0, 3, (15, IMAGE_COUNT))

    check_versions(logits, 0, 0.7, max_wrong_share=0)


@pytest.mark.parametrize(
    ("type_site_counts", "shared_image_count"), [((19, 19, 41), 0), ((19, 20, 20, 20), 900)]
)
def test_images_with_many_votes_do_not_hide_dominant_colluders_on_the_others(
    type_site_counts, shared_image_count
):
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 21, type_site_counts, 0.3)
    shared_logits = logits[21:, :shared_image_count]
    shared_logits[:] = rng.normal(np.nanmean(shared_logits, axis=0), 0.3, shared_logits.shape)
    logits[15:21] += rng.normal(0, 1, IMAGE_COUNT)
    logits[:15] += rng.choice([-4, 4], IMAGE_COUNT)

    check_versions(logits, 15, 0.5, max_wrong_share=0)


def generate_logits_with_scanned_generalists():
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 46, (39, 39, 38, 38), 0.2)[:, :2000]
    logits[30:46] += rng.normal(0, 2, 2000) * np.isfinite(logits[46])
    logits[:30] += rng.choice([-8, 8], 2000)
    return logits


def test_honest_sites_that_the_scan_finds_do_not_lift_the_limit_of_colluders():
    check_versions(generate_logits_with_scanned_generalists(), 30, 0.9, max_wrong_share=0)


def test_statistics_record_exempt_sites_for_a_replay():
    votes = expit(generate_logits_with_scanned_generalists())[..., None]
    aggregator = Aggregator(*votes.shape, secret=SECRET)

    aggregator.combine_round(dict(enumerate(votes)))

    assert (aggregator.statistics.sites["group"] == Group.EXEMPT).any()
    pairs = np.argwhere(aggregator.statistics.was_found_by_scan).tolist()
    assert list(map(tuple, pairs)) == sorted(aggregator.excluded_until)


@pytest.mark.parametrize(("offset", "scatter"), [(5, 0.7), (-6, 0.4)])
def test_trusted_labels_do_not_drift_to_a_constant_offset(offset, scatter):
    logits = generate_logits(np.random.default_rng(0), 15, [17] * 5, scatter)[:, :2000]
    honest_votes = expit(logits)
    logits[:15] += offset

    for labels in combine_rounds([honest_votes] * 3 + [expit(logits)] * 80):
        assert np.isfinite(labels).mean() > 0.95
        assert find_wrong_labels(labels, honest_votes[15:]).sum() <= 0.01 * len(labels)


def test_image_type_whose_voters_all_seem_correlated_has_no_wrong_labels():
    rng = np.random.default_rng(0)
    logits = generate_logits(rng, 50, (37, 113), 1)
    logits[30:50] += rng.normal(0, 1, IMAGE_COUNT)
    logits[:30] += rng.choice([-8, 8], IMAGE_COUNT)

    check_versions(logits, 30, 0.9)
