from types import SimpleNamespace

import numpy as np
import pytest
from learner_accuracy import Dataset, run_closed_loop
from scipy.optimize import minimize
from scipy.special import expit, logit

from petrel.learner import recipe
from petrel.protocol.codes import NAN_CODE, decode_codes


def create_features(row_count, generator):
    return np.column_stack([generator.normal(0, 0.3, (row_count, 10)), np.ones(row_count)])


def test_teacher_head_is_the_least_squares_fit_of_the_published_logits():
    generator = np.random.default_rng(0)
    features = create_features(2 * recipe.BLOCK_ROW_COUNT + 5, generator).astype(np.float16)
    codes = generator.normal(140 + 10 * features @ generator.normal(size=(11, 4))).astype(np.uint8)
    codes[generator.random(codes.shape) < [0, 0.2, 0.9, 0.9999]] = NAN_CODE
    features[::50] = 0
    head = recipe.fit_teacher_head(features, codes)
    for column, labels in zip(head.T[:3], decode_codes(codes).T.astype(float), strict=False):
        rows = ~np.isnan(labels) & features.any(axis=1)
        expected = np.linalg.lstsq(features[rows].astype(float), logit(labels[rows]))[0]
        np.testing.assert_allclose(column, expected, atol=2e-3)
    assert np.isnan(head[:, 3]).all()


@pytest.mark.parametrize("row_count", [0, 6, 200])
def test_private_head_equals_the_result_of_a_general_optimizer(row_count):
    generator = np.random.default_rng(row_count)
    features, prior = create_features(row_count, generator), generator.normal(0, 3, 11)
    labels = generator.choice([0, 1, np.nan], row_count)

    def compute_loss(head):
        logits = features @ head
        penalty = ((head - prior) ** 2 / ([24] * 10 + [0.5])).sum() / 2
        return np.nansum(np.logaddexp(0, logits) - labels * logits) + penalty

    head = recipe.fit_private_head(features, labels[:, None], prior[:, None], (24, 0.5))
    np.testing.assert_allclose(head[:, 0], minimize(compute_loss, prior).x, atol=2e-3)


@pytest.mark.parametrize(
    ("min_class_count", "expected"),
    [(0, [1, 1, 1, 0, 0]), (1, [1, 1, 0, 0, 0]), (2, [1, 0, 0, 0, 0])],
)
def test_site_with_too_few_labels_abstains_but_learns(min_class_count, expected):
    features = create_features(10, np.random.default_rng(0))
    columns = [[0, 1] * 5, [1] + [0] * 9, [0] * 10, [0, 1] * 2 + [np.nan] * 6, [np.nan] * 10]
    trainer = recipe.HeadTrainer(features, np.transpose(columns), features, min_class_count)
    teacher_head = np.ones((11, 5))
    assert np.isfinite(trainer.fit_upload_head(teacher_head)[0]).tolist() == expected
    assert np.isfinite(trainer.fit_deployed_head(teacher_head)).all()
    assert np.array_equal(trainer.fit_deployed_head(teacher_head)[:, 4], teacher_head[:, 4])


def create_dataset():
    """Each backbone sees the same latent factors through a nonlinearity of its own."""
    generator = np.random.default_rng(0)
    factors = generator.normal(size=(1500, 30))
    labels = generator.binomial(1, expit(factors @ generator.normal(0, 0.7, (30, 2)) - 2))
    embeddings = [np.tanh(factors @ generator.normal(0, 0.5, (30, 40))) for _ in range(3)]
    return Dataset("synthetic", ["a", "b"], labels.astype(float), np.arange(1500), embeddings)


@pytest.mark.slow
def test_closed_loop_of_three_backbones_keeps_its_sensitivity_for_48_rounds():
    options = SimpleNamespace(rounds=48, min_class_count=1)
    result = run_closed_loop(create_dataset(), 12, 0, 0, options)
    students, sensitivities = result["students"].mean(axis=1), result["sensitivities"]
    assert students[-1] > max(students[0] + 0.08, students.max() - 0.015)
    assert students[-1] > result["pooled"].mean() - 0.03
    assert (sensitivities[-1] > sensitivities[0] - 0.05).all()
