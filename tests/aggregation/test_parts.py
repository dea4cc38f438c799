"""The parts of partial rounds: their rows, samples, ledger and labels."""

from collections import Counter

import numpy as np
import pytest
from scipy.special import expit, logit, softmax

from petrel.aggregation import AggregationSettings, Aggregator, RoundInputs, keys, partial_rounds
from petrel.protocol import accounting
from petrel.protocol.errors import ApiError
from petrel.protocol.part_rows import list_part_rows, select_part_rows
from petrel.protocol.parts import WHOLE_SET, Part, parse_part_id
from petrel.protocol.privacy_settings import get_privacy_settings, list_weakened_settings
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.protocol.settings import Settings, apply_new_values
from tests.aggregation.synthetic_votes import SECRET, generate_logits

SETTINGS = AggregationSettings()


def create_settings(fraction):
    return apply_new_values(Settings(), {"round.image_fraction": fraction})


@pytest.mark.parametrize(("image_count", "count"), [(1025, 4), (1000, 3), (100_003, 20)])
def test_parts_partition_the_set_and_represent_sorted_and_periodic_rows(image_count, count):
    parts = [list_part_rows(Part(index, count), image_count) for index in range(count)]
    assert np.array_equal(np.sort(np.concatenate(parts)), np.arange(image_count))
    for rows in parts:
        assert np.array_equal(rows // count, np.arange(len(rows)))
        assert abs((rows % 2).mean() - 0.5) < 0.1


def test_rows_and_ids_of_parts_never_change():
    assert list_part_rows(Part(1, 4), 32).tolist() == [2, 5, 9, 14, 18, 21, 24, 30]
    assert parse_part_id(Part(1, 4).format_id("a" * 64)) == ("a" * 64, Part(1, 4))
    for suffix in ["", "-part-0-of-4", "-part-5-of-4", "-part-1-of-1", "-part-1-of-101"]:
        assert parse_part_id("a" * 64 + suffix) == ("a" * 64 + suffix, WHOLE_SET)


def test_sample_has_only_images_of_the_pool_and_the_part():
    image_keys = np.arange(1_000_000)
    pool = keys.select_pool_indices(SECRET, image_keys, SETTINGS)
    for part in (Part(index, 20) for index in range(0, 20, 3)):
        sample = partial_rounds.select_part_sample(SECRET, 1, image_keys, SETTINGS, part)
        assert len(sample) == 500
        assert len(set(sample)) > 430
        assert np.isin(list_part_rows(part, len(image_keys))[sample], pool).all()


@pytest.mark.parametrize(
    ("image_count", "allowed", "refused"),
    [(1_000_000, 0.05, 0.04), (20_000, 0.25, 0.2), (400, 0.25, 0.2), (150, 1, 0.5), (400, 1, 0.8)],
)
def test_fraction_that_leaves_too_few_sampled_images_is_refused(image_count, allowed, refused):
    partial_rounds.check_image_fraction(image_count, create_settings(allowed))
    with pytest.raises(ApiError, match=r"round\.image_fraction"):
        partial_rounds.check_image_fraction(image_count, create_settings(refused))


def test_fraction_is_signed_only_below_1_and_its_change_needs_the_cluster_key():
    assert "round.image_fraction" not in get_privacy_settings(Settings())
    assert get_privacy_settings(create_settings(0.5))["round.image_fraction"] == 0.5
    assert list_weakened_settings(create_settings(0.5), Settings()) == ["round.image_fraction"]


@pytest.mark.parametrize("seed", range(20))
def test_ledger_covers_every_image_in_any_history_and_in_its_forks(seed):
    """An image's loss is that of its updates, and of its first releases in their worst versions."""
    rng, privacy, part, set_number = np.random.default_rng(seed), None, Part(0, 4), 0
    settings, order, losses, reserved_rho = SETTINGS, np.arange(60), np.zeros(60), 0
    for version in range(1, 80):
        part = Part((part.index + rng.choice([1, 1, 1, 1, 0, 2])) % part.count, part.count)
        match rng.integers(24):
            case 0:
                part = Part(0, int(rng.choice([1, 2, 4, 5])))
            case 1:
                set_number, order = set_number + 1, rng.permutation(60)
            case 2:
                settings = AggregationSettings(noise_sigma_logits=float(rng.choice([4, 16, 64])))
        parent = privacy
        privacy = accounting.describe_privacy(settings, version, parent, False, part, set_number)
        update_rho = privacy.parameters["update_rho"]
        losses[select_part_rows(part, order)] += update_rho
        reserved_rho = max(reserved_rho, 2 * (privacy.parameters["first_release_rho"] - update_rho))
        assert losses.max() + reserved_rho <= privacy.cumulative_rho * (1 + 1e-9)
        if parent:  # A history that forks at `parent` pays for what it spends after it.
            charged_rho = accounting.get_reserved_rho(parent) + privacy.rho
            assert charged_rho >= (reserved_rho + update_rho) * (1 - 1e-9)


def test_a_cycle_costs_one_update():
    privacy = accounting.project_privacy(SETTINGS, 10)
    for number in range(60):
        part = Part(number % 20, 20)
        privacy = accounting.describe_privacy(SETTINGS, 11 + number, privacy, False, part)
    expected = accounting.project_privacy(SETTINGS, 13)
    assert accounting.build_privacy_report(privacy) == accounting.build_privacy_report(expected)


def test_each_part_alternates_between_retests_and_updates():
    def get_parity(number):
        part = Part(number % 4, 4)
        return RoundInputs(number, SETTINGS, [], None, [], None, None, part).cycle_number % 2

    assert all(get_parity(number) != get_parity(number + 4) for number in range(1, 9))


def test_reference_labels_follow_their_images_into_a_part():
    labels = np.full((10, 1), np.nan)
    labels[[2, 5, 7], 0] = 1, 0, 0
    selected = ReferenceLabels.from_array(labels).select_rows(np.array([0, 2, 4, 7]))
    assert selected.image_indices.tolist() == [1, 3]
    assert selected.select_finding(0)[1].tolist() == [True, False]
    assert ReferenceLabels.from_array(labels).select_rows(np.array([0, 1])) is None


def test_colluders_of_one_part_stay_limited_for_as_many_cycles_as_rounds():
    signal, logits = generate_logits(100, 12_000)
    targets = list_part_rows(Part(0, 2), len(signal))[::150]
    logits[:15, targets] += 4
    uploads = dict(enumerate(expit(logits[..., None])))
    aggregator = Aggregator(100, len(signal), 1, secret=SECRET)
    for index in range(2):
        labels = aggregator.combine_round(uploads, part=Part(index, 2))
    assert np.corrcoef(logit(labels[:, 0].astype(float)), signal)[0, 1] > 0.95
    assert {(index, 0) for index in range(15)} <= aggregator.excluded_until.keys()
    assert Counter(aggregator.excluded_until.values()).most_common(1)[0][0] == 1 + 2 * 24


def test_classes_of_a_part_sum_to_1_and_are_withdrawn_together():
    rng, settings = np.random.default_rng(0), {"label_type": "categorical"}
    logits = rng.normal(0, 1.5, (800, 3)) + rng.normal(0, 0.5, (60, 800, 3))
    uploads = dict(enumerate(softmax(logits, axis=2)))
    aggregator = Aggregator(60, 800, 3, settings=settings, secret=SECRET)
    first, second = (aggregator.combine_round(uploads, part=Part(i, 2)) for i in range(2))
    assert np.array_equal(*(select_part_rows(Part(0, 2), each) for each in (first, second)))
    assert np.abs(second.sum(axis=1, dtype=float) - 1).max() < 0.02
    aggregator.rosters[:, 0] = False
    assert np.isnan(aggregator.combine_round(uploads, part=Part(0, 2))).all()
