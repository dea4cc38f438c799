"""The teachers and the privacy loss of tasks with classes."""

import copy

import msgspec
import numpy as np
import pytest
from scipy.special import softmax

from petrel.aggregation import AggregationSettings, Aggregator, choose_network_settings
from petrel.aggregation.distributions import project_codes, project_state
from petrel.aggregation.state import (
    Tier,
    estimate_state,
    get_cell_codes,
    get_centers,
    get_teacher_codes,
    select_released_cells,
    update_state,
)
from petrel.aggregation.statistics import FindingParameters
from petrel.metadata.recovery.lost_history import revise_rho
from petrel.protocol.accounting import project_privacy
from petrel.protocol.codes import MAX_CODE, NAN_CODE, decode_codes
from petrel.protocol.errors import ApiError
from petrel.protocol.label_types import apply_label_type
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.protocol.recovery.forks import LostHistory
from petrel.protocol.settings import Settings, apply_new_values
from petrel.server.publishing.teacher_slices import decode_state, encode_slice
from tests.aggregation.vote_histories import find_wrong_labels
from tests.metadata.test_forks import create_manifest

SETTINGS = apply_label_type(AggregationSettings(), "categorical", 4)
FINDINGS = [FindingParameters(vote_spread=MAX_CODE)] * 4
SITE_COUNT, IMAGE_COUNT = 40, 600


def sum_rows(codes):
    return decode_codes(codes.astype(np.uint8)).sum(axis=1, dtype=np.float64)


def create_random_state():
    """Return cells of every tier, and cells that were never released."""
    generator, state = np.random.default_rng(0), np.zeros((2000, 4), np.uint32)
    for _ in range(2):
        centers = generator.integers(0, MAX_CODE * 8, state.shape, np.int32)
        tiers = generator.choice(np.uint8([1, 2, 3]), state.shape, p=[0.15, 0.1, 0.75])
        state = update_state(state, centers, tiers, state == 0)
    return state


@pytest.mark.parametrize("class_count", [2, 3, 5, 20, 256])
def test_projected_rows_sum_to_1_and_keep_their_order(class_count):
    generator = np.random.default_rng(class_count)
    codes = generator.integers(0, MAX_CODE + 1, (3000, class_count), np.int32)
    codes[: MAX_CODE + 1] = np.arange(MAX_CODE + 1)[:, None]
    codes[-1], codes[-1, 0] = 0, MAX_CODE
    projected = project_codes(codes)

    assert np.abs(sum_rows(projected) - 1).max() < 0.01
    assert np.array_equal(project_codes(projected), projected)
    ordered = np.take_along_axis(projected, np.argsort(-codes, axis=1, kind="stable"), axis=1)
    assert (np.diff(ordered, axis=1) <= 0).all()
    is_unclipped = ((projected > 0) & (projected < MAX_CODE)).all(axis=1)
    assert (np.ptp(projected - codes, axis=1)[is_unclipped] <= 1).all()


def test_row_has_the_lowest_tier_of_its_cells_which_keep_their_centers():
    state = create_random_state()
    projected = project_state(state, SETTINGS, FINDINGS)

    for include_provisional in (False, True):
        codes = get_teacher_codes(projected, include_provisional)
        is_complete = (get_teacher_codes(state, include_provisional) != NAN_CODE).all(axis=1)
        assert is_complete.any() and (codes[~is_complete] == NAN_CODE).all()
        assert np.abs(sum_rows(codes[is_complete]) - 1).max() < 0.01
    assert (state == 0).any() and np.array_equal(projected == 0, state == 0)
    assert np.array_equal(get_centers(projected), get_centers(state))
    assert np.array_equal(get_cell_codes(projected), get_cell_codes(state))
    for tier in Tier:
        tiers = np.full(state.shape, tier, np.uint8)
        assert np.array_equal(*(select_released_cells(s, tiers) for s in (projected, state)))
    assert np.array_equal(project_state(projected, SETTINGS, FINDINGS), projected)
    assert project_state(state, AggregationSettings(), FINDINGS) is state


def test_projected_state_is_restored_from_its_files_or_estimated_from_its_labels():
    state = project_state(create_random_state(), SETTINGS, FINDINGS)
    codes, all_codes = get_teacher_codes(state), get_teacher_codes(state, True)
    residuals = encode_slice(state, 0 * state).parts["residuals"]

    assert np.array_equal(decode_state(all_codes.ravel(), residuals), state.ravel())
    estimated = estimate_state(codes, all_codes)
    assert np.array_equal(project_state(estimated, SETTINGS, FINDINGS), estimated)


def test_teacher_has_distributions_under_attack_and_withholds_an_image_that_lacks_a_class():
    generator = np.random.default_rng(1)
    logits = generator.normal(0, 2, (IMAGE_COUNT, 4))
    votes = softmax(logits + generator.normal(0, 0.7, (SITE_COUNT, *logits.shape)), axis=2)
    votes[:6] = generator.random(votes[:6].shape)
    votes[10:, :50, 2] = np.nan
    settings = {"label_type": "ordinal", "min_contributors": 16, "noise_sigma_logits": 4}
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 4, settings=settings, secret=bytes(32))

    for _ in range(3):
        labels = aggregator.combine_round(dict(enumerate(votes)), include_provisional=True)
        assert np.isnan(labels[:50]).all()
        assert np.abs(labels[50:].sum(axis=1, dtype=np.float64) - 1).max() < 0.01
        assert (labels.argmax(axis=1) == logits.argmax(axis=1))[50:].mean() > 0.9
    aggregator.retract_versions(copy.deepcopy(aggregator), has_state=False)
    np.testing.assert_array_equal(aggregator.get_labels(True), labels)
    with pytest.raises(ValueError, match="changes the classes"):
        aggregator.change_proxy_set(range(IMAGE_COUNT), [0, 1, 2, 3, -1])


def combine_classes(votes):
    """Yield three versions of all published labels, for `votes` [site, image, class]."""
    settings = choose_network_settings(len(votes)) | {"label_type": "categorical"}
    aggregator = Aggregator(*votes.shape, settings=settings, secret=bytes(32))
    for _ in range(3):
        yield aggregator.combine_round(dict(enumerate(votes)), include_provisional=True)


def count_wrong_labels(labels, votes):
    return find_wrong_labels(labels.ravel(), votes.reshape(len(votes), -1)).sum()


@pytest.mark.parametrize("smoothing", [0, 0.01, 0.1])
def test_class_without_votes_gets_no_probability_where_confident_sites_split(smoothing):
    generator = np.random.default_rng(0)
    grades = np.rint(generator.normal(generator.uniform(0, 4, 2000), 0.7, (60, 2000))).clip(0, 4)
    votes = (1 - smoothing) * np.eye(5)[grades.astype(int)] + smoothing / 5
    has_clear_majority = (votes > 0.5).mean(axis=0).max(axis=1) > 0.7

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, votes) <= 0.005 * np.isfinite(labels).sum()
        assert np.isfinite(labels[has_clear_majority]).mean() > 0.95


def test_sites_that_abstain_on_a_class_do_not_lower_its_label():
    generator = np.random.default_rng(0)
    classes = generator.choice(3, 2000, p=[0.6, 0.35, 0.05])
    logits = generator.normal(np.array([[6, 0, 0], [0, 6, 0], [0, 3, 6]])[classes], 0.5)
    logits = generator.normal(logits, 0.5, (200, *logits.shape))
    votes = softmax(logits, axis=2)
    votes[86:, :, :2], votes[86:, :, 2] = softmax(logits[86:, :, :2], axis=2), np.nan

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, votes) == 0
        assert np.isfinite(labels[classes != 2]).all()


@pytest.mark.parametrize(("class_count", "margin", "scatter"), [(30, 0, 2), (10, 6, 4)])
def test_rows_of_scattered_votes_are_published_despite_a_large_shift(class_count, margin, scatter):
    generator = np.random.default_rng(0)
    truth = generator.normal(margin * np.eye(class_count)[np.arange(500) % class_count], 2)
    votes = softmax(generator.normal(truth, scatter, (60, *truth.shape)), axis=2)

    for labels in combine_classes(votes):
        assert count_wrong_labels(labels, votes) == 0
        assert np.isfinite(labels).mean() > 0.97


def test_ledger_charges_one_prediction_for_every_class():
    single, privacy = (project_privacy(each, 30) for each in (AggregationSettings(), SETTINGS))

    assert privacy.cumulative_rho == pytest.approx(4 * single.cumulative_rho)
    for name in (name for name in single.parameters if "rho" in name):
        assert privacy.parameters[name] == pytest.approx(4 * single.parameters[name])


def test_revised_loss_of_a_lost_history_counts_every_class():
    def revise_loss(settings):
        manifest = msgspec.structs.replace(
            create_manifest(5),
            privacy=project_privacy(settings, 5),
            privacy_settings=get_privacy_settings(Settings(aggregation=settings)),
        )
        return revise_rho(lost, manifest)

    fields = {field.name: 0 for field in msgspec.structs.fields(LostHistory) if field.required}
    lost = LostHistory(**fields, assumed_settings={"aggregation.noise_sigma_logits": 32.0})
    assert revise_loss(SETTINGS) == pytest.approx(4 * revise_loss(AggregationSettings()))


@pytest.mark.parametrize("aggregation", [AggregationSettings(), SETTINGS])
@pytest.mark.parametrize("name, value", [("label_type", "multilabel"), ("class_count", 2)])
def test_no_setting_changes_the_label_type(aggregation, name, value):
    with pytest.raises(ApiError, match=f"{name} is fixed when a task is created"):
        apply_new_values(Settings(aggregation=aggregation), {f"aggregation.{name}": value})
    changed = apply_new_values(Settings(aggregation=aggregation), {"round.window_seconds": 1})
    assert changed.aggregation == aggregation


def test_multilabel_settings_have_no_label_field_that_could_change_a_noise_key():
    assert not {"label_type", "class_count"} & msgspec.to_builtins(AggregationSettings()).keys()
