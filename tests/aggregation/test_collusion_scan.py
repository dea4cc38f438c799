"""The collusion scan through Aggregator: whom it excludes, and what that does to the labels."""

from functools import reduce
from unittest.mock import ANY

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.aggregation import Aggregator
from petrel.aggregation.collusion_scan import merge_selections, plan_scans, selection
from petrel.aggregation.statistics import Group
from petrel.protocol.vote_formats import EIGHT_BIT_FORMAT
from tests.aggregation.synthetic_votes import (
    SECRET,
    create_inputs,
    create_statistics,
    encode_logits,
    generate_logits,
)

SITE_COUNT, IMAGE_COUNT, BAD_COUNT = 200, 8000, 30
SETTINGS = {"shard_cell_count": 500, "exclusion_round_count": 2}
TARGETS = slice(0, None, 200)
COLLUDERS = {(index, 0) for index in range(BAD_COUNT)}


def attack_images(image_indices, site_count=SITE_COUNT, bad_count=BAD_COUNT, shift=1.5):
    _, logits = generate_logits(site_count, IMAGE_COUNT)
    logits[:bad_count, image_indices] += shift
    return logits


def create_aggregator(site_count=SITE_COUNT, image_count=IMAGE_COUNT, **settings):
    return Aggregator(site_count, image_count, 1, settings=SETTINGS | settings, secret=SECRET)


def combine_logits(aggregator, logits):
    labels = aggregator.combine_codes(list(range(len(logits))), encode_logits(logits)[:, None])
    return logit(labels[:, 0].astype(float))


def find_exclusions(logits):
    aggregator = create_aggregator(*logits.shape)
    combine_logits(aggregator, logits)
    return set(aggregator.excluded_until)


@pytest.mark.parametrize(
    "image_indices",
    [TARGETS, slice(500, 540), slice(0, None, 1000), slice(0, None, 50)],
    ids=["scattered images", "one shard", "8 images", "2% of the images"],
)
def test_scan_excludes_exactly_the_sites_that_attack_few_images(image_indices):
    assert find_exclusions(attack_images(image_indices)) == COLLUDERS


def test_scan_also_excludes_colluders_outside_its_panel():
    assert find_exclusions(attack_images(TARGETS, 700, 105)) == {(i, 0) for i in range(105)}


def test_scan_finds_colluders_in_a_selection_that_exceeds_the_memory_of_the_search(monkeypatch):
    monkeypatch.setattr(selection, "MAX_SEARCHED_VOTE_COUNT", 200 * 700)

    assert find_exclusions(attack_images(TARGETS, 700, 105)) == {(i, 0) for i in range(105)}


def test_scan_excludes_colluders_that_mask_a_small_shift_with_noise():
    signal, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:BAD_COUNT] = np.random.default_rng(1).normal(signal, 0.8, (BAD_COUNT, IMAGE_COUNT))
    logits[:BAD_COUNT, TARGETS] += 0.8

    exclusions = find_exclusions(logits)

    assert exclusions <= COLLUDERS
    assert len(exclusions) >= 0.9 * BAD_COUNT


@pytest.mark.parametrize("push", [1, 1.5, 3, 6])
def test_colluders_whose_deviations_share_their_size_hardly_shift_labels(push):
    signal, clean = generate_logits(SITE_COUNT, IMAGE_COUNT)
    rng = np.random.default_rng(1)
    sizes = rng.permuted(np.resize([1.5, -0.3], (IMAGE_COUNT, BAD_COUNT)), axis=1).T
    attacked, targets = clean.copy(), slice(0, None, 40)
    attacked[:BAD_COUNT] = signal + sizes * rng.choice([-1, 1], IMAGE_COUNT)
    attacked[:BAD_COUNT, targets] = signal[targets] + push

    def combine_with_secret(logits, secret):
        aggregator = create_aggregator()
        aggregator.secret = secret
        return combine_logits(aggregator, logits)

    # With one secret, the noise of the ratio is a fifth of its limit.
    first, second = (
        np.mean([combine_with_secret(logits, SECRET[i:]) for i in range(3)], axis=0)
        for logits in (attacked, clean)
    )

    median_shifts = np.median(attacked, axis=0) - np.median(clean, axis=0)
    shift, median_shift = (x[targets].mean() - x.mean() for x in (first - second, median_shifts))
    assert shift < 0.15 * median_shift


@pytest.mark.parametrize("decoy_period", [25, 10])
def test_scan_excludes_colluders_that_also_push_many_decoy_images(decoy_period):
    logits = attack_images(TARGETS, shift=1)
    decoys = logits[:BAD_COUNT, 1::decoy_period]
    decoys += np.random.default_rng(1).choice([-1, 1], decoys.shape[1])

    assert len(find_exclusions(logits) ^ COLLUDERS) <= 2


def test_scan_excludes_teams_that_attack_different_images():
    logits = attack_images(TARGETS, bad_count=15, shift=3)
    logits[15:BAD_COUNT, 100::200] -= 3

    assert find_exclusions(logits) == COLLUDERS


def test_scan_covers_every_finding_in_every_round_with_any_levels():
    logits = np.stack([attack_images(slice(0)), attack_images(TARGETS), attack_images(TARGETS)], 1)
    # The colluders cannot hide in a range that is narrower than one 8-bit code.
    logits[:BAD_COUNT, 2] = logits[:BAD_COUNT, 2] / 250 + 0.008
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 3, secret=SECRET)

    aggregator.combine_round(dict(enumerate(expit(logits).swapaxes(1, 2))))

    assert set(aggregator.excluded_until) == {(i, f) for i in range(BAD_COUNT) for f in (1, 2)}


@pytest.mark.parametrize("site_count", [60, 200, 600])
def test_scan_excludes_no_site_when_all_errors_are_independent(site_count):
    rng = np.random.default_rng(1)
    deviations = rng.uniform(0.4, 1, (site_count, 1))
    signal = rng.normal(-2, 1.5, IMAGE_COUNT)

    assert not find_exclusions(rng.normal(signal, deviations, (site_count, IMAGE_COUNT)))


def differ_gradually_on_few_images(logits, rng):
    logits[:, TARGETS] += rng.normal(0, 1.5, (SITE_COUNT, 1))


def share_a_backbone(logits, rng):
    logits[:BAD_COUNT] += 0.6 * rng.standard_t(6, IMAGE_COUNT)


def score_a_view_that_others_skip(logits, rng):
    logits[20:, : IMAGE_COUNT // 3] = np.nan


def score_only_one_view(logits, rng):
    logits[:BAD_COUNT, IMAGE_COUNT // 5 :] = np.nan


def disagree_on_a_duplicated_image(logits, rng):
    logits[:BAD_COUNT, 0] += 4
    logits[:, TARGETS] = logits[:, :1]


def agree_exactly(logits, rng):
    logits[:] = logits[0]


@pytest.mark.parametrize(
    "modify_logits",
    [
        lambda logits, rng: None,
        differ_gradually_on_few_images,
        share_a_backbone,
        score_a_view_that_others_skip,
        score_only_one_view,
        disagree_on_a_duplicated_image,
        agree_exactly,
    ],
)
def test_scan_excludes_no_honest_site(modify_logits):
    logits = attack_images(slice(0))
    modify_logits(logits, np.random.default_rng(1))

    assert not find_exclusions(logits)


def generate_converged_logits(scale, deviation):
    """Sites that have distilled for long differ by less than a step of their 4-bit votes."""
    rng = np.random.default_rng(1)
    slopes = rng.normal(0, scale, 16) + rng.normal(0, deviation / 4, (SITE_COUNT, 16))
    return slopes @ rng.normal(size=(16, IMAGE_COUNT)) - 4


@pytest.mark.parametrize("has_phases", [True, False])
@pytest.mark.parametrize(("scale", "deviation"), [(0.45, 0.03), (0.45, 0.2), (0.8, 0.1)])
def test_scan_finds_no_group_in_common_rounding_errors(scale, deviation, has_phases):
    aggregator = create_aggregator()
    if not has_phases:
        aggregator.rounding_phases = dict.fromkeys(range(SITE_COUNT), 0)

    combine_logits(aggregator, generate_converged_logits(scale, deviation))

    assert not aggregator.excluded_until


@pytest.mark.parametrize("period", [200, 1000])
def test_scan_finds_colluders_among_converged_sites(period):
    logits = generate_converged_logits(0.45, 0.03)
    logits[:BAD_COUNT, 1::period] += 1.5

    assert len(find_exclusions(logits) ^ COLLUDERS) <= 2


@pytest.mark.parametrize("level", [-3, -1])
def test_scan_excludes_no_reader_who_answers_yes_or_no(level):
    rng = np.random.default_rng(1)
    opinions = rng.normal(level, 2, 715) + rng.normal(rng.normal(0, 0.7, (43, 1)), 1, (43, 715))

    assert not find_exclusions(np.where(opinions > 0, 6.0, -12.0))


def test_exclusions_apply_from_the_next_round_and_expire():
    aggregator, excluded_counts = create_aggregator(), []

    for image_indices in (slice(0), TARGETS, slice(0), slice(0), slice(0)):
        combine_logits(aggregator, attack_images(image_indices))
        excluded_counts.append((aggregator.statistics.sites["group"] == Group.CONCENTRATED).sum())

    assert excluded_counts == [0, 0, BAD_COUNT, BAD_COUNT, 0]


def test_replay_with_the_recorded_exclusions_gives_the_same_teachers():
    votes = encode_logits(attack_images(slice(0, None, 50)))[:, None]
    original, replay, site_indices = create_aggregator(), create_aggregator(), [*range(SITE_COUNT)]

    for _ in range(2):
        expected = original.combine_codes(site_indices, votes)
        labels = replay.combine_codes(site_indices, votes, exclusions=sorted(COLLUDERS))
        assert labels.tobytes() == expected.tobytes()


@pytest.mark.parametrize("first_voter_count", [0, 40], ids=["withheld", "provisional"])
def test_scan_precedes_a_later_first_release_and_a_replay_repeats_it(first_voter_count):
    first, attacked = attack_images(slice(0)), attack_images(TARGETS)
    first[first_voter_count:, TARGETS] = np.nan
    original, replay, site_indices = create_aggregator(), create_aggregator(), [*range(SITE_COUNT)]
    for aggregator in (original, replay):
        combine_logits(aggregator, first)
    votes = encode_logits(attacked)[:, None]

    expected = original.combine_codes(site_indices, votes)
    labels = replay.combine_codes(site_indices, votes, exclusions=sorted(COLLUDERS))

    assert (original.statistics.sites["group"] == Group.CONCENTRATED).sum() == BAD_COUNT
    assert labels.tobytes() == expected.tobytes()
    assert replay.excluded_until == original.excluded_until


def test_cells_that_stay_withheld_do_not_move_the_scan_before_the_publication():
    aggregator = create_aggregator()

    for image_indices in (slice(0), TARGETS):
        logits = attack_images(image_indices)
        logits[20:, 1::200] = np.nan
        combine_logits(aggregator, logits)

    assert set(aggregator.excluded_until) == COLLUDERS
    assert not (aggregator.statistics.sites["group"] == Group.CONCENTRATED).any()


def test_scan_leaves_three_times_the_fault_budget():
    aggregator = create_aggregator()

    for _ in range(2):
        combine_logits(aggregator, attack_images(TARGETS)[:110])

    assert set(aggregator.excluded_until) <= COLLUDERS
    assert len(aggregator.excluded_until) == 110 - 3 * BAD_COUNT


def test_attack_shifts_labels_by_less_than_half_of_the_shift_of_the_median():
    targets = slice(0, None, 20 * 2)
    clean, attacked = attack_images(slice(0)), attack_images(targets, shift=4)
    median_shift = (np.median(attacked, axis=0) - np.median(clean, axis=0))[targets].mean()
    control, aggregator = (create_aggregator(exclusion_round_count=24) for _ in range(2))
    ratios = []

    for logits in [clean] * 4 + [attacked] * 6:
        shifts = combine_logits(aggregator, logits) - combine_logits(control, clean)
        ratios.append((shifts[targets].mean() - shifts.mean()) / median_shift)

    assert max(ratios) < 1
    assert max(ratios[6:]) < 0.5


@pytest.mark.parametrize("shift", [-4, 1, 4])
def test_attack_on_the_first_release_has_less_than_half_of_its_effect_on_the_median(shift):
    targets = slice(0, None, 20 * 2)
    clean, attacked = attack_images(slice(0)), attack_images(targets, shift=shift)
    median_shift = (np.median(attacked, axis=0) - np.median(clean, axis=0))[targets].mean()

    first, second = (combine_logits(create_aggregator(), logits) for logits in (attacked, clean))

    assert ((first - second)[targets].mean() - (first - second).mean()) / median_shift < 0.5


def plan_scan(logits):
    """Return the scan of 8-bit votes that all count, and its shards."""
    votes = encode_logits(logits)
    statistics = create_statistics(np.ones((len(votes), 1)))
    inputs, image_count = create_inputs(len(votes)), votes.shape[1]
    scan = plan_scans(SECRET, inputs, statistics, EIGHT_BIT_FORMAT, image_count)[0]
    ranges = [range(image_count)[start : start + 500] for start in range(0, image_count, 500)]
    return scan, votes[:, 1::4], [(images, votes[:, images]) for images in ranges]


def test_selection_is_bounded_and_independent_of_the_order_of_merges(monkeypatch):
    monkeypatch.setattr(selection, "MAX_SELECTION_BYTES", 400 * SITE_COUNT)
    logits = attack_images(TARGETS)
    logits[:, 2001:2100] = np.nan
    logits[:, 7001:7200] = logits[:, 200:399]
    scan, sample, shards = plan_scan(logits)
    model = scan.fit_panel_model(sample)
    parts = [scan.select_images(model, *shard) for shard in shards]
    expected = merge_selections(parts)

    by_owner = [merge_selections(parts[start::3][::-1]) for start in (2, 0, 1, 0)]
    merged = merge_selections(reduce(selection.add_selection, by_owner, []))

    for field in ("image_indices", "scores", "votes"):
        np.testing.assert_array_equal(getattr(merged, field), getattr(expected, field))
    assert 100 <= len(merged.votes) <= 400
    assert set(range(IMAGE_COUNT)[TARGETS]) <= set(merged.image_indices)


@pytest.mark.parametrize(("period", "expected"), [(400, 20), (200, 40), (40, 200)])
def test_scan_estimates_the_number_of_attacked_images(period, expected):
    scan, sample, shards = plan_scan(attack_images(slice(0, None, period)))
    model = scan.fit_panel_model(sample)
    merged = merge_selections([scan.select_images(model, *shard) for shard in shards])

    assert scan.search_groups(sample, merged) == [(ANY, expected)]


def test_search_does_not_depend_on_the_thread_count(monkeypatch):
    monkeypatch.setattr(selection, "MAX_SEARCHED_VOTE_COUNT", 1000 * SITE_COUNT)
    logits = attack_images(TARGETS)
    logits[-20:, ::7] = np.nan
    scan, sample, shards = plan_scan(logits)
    model = scan.fit_panel_model(sample)
    merged = merge_selections([scan.select_images(model, *shard) for shard in shards])

    [group] = scan.search_groups(sample, merged)
    assert sorted(group.site_indices) == list(range(BAD_COUNT))
    assert scan.search_with_model(*scan.fit_search_model(sample), merged, 3) == [group]


def test_many_small_selections_are_merged():
    parts = []
    for index in range(100):
        scores, votes = np.full((4, 1), index, np.float32), np.zeros((1, 5), np.uint8)
        added = selection.Selection(np.array([index]), scores, votes)
        parts = selection.add_selection(parts, added)
        assert len(parts) <= selection.MAX_PART_COUNT
    assert merge_selections(parts).image_indices.tolist() == list(range(100))
