"""An ordinal teacher in a closed loop with the built-in learner's recipe."""

import numpy as np
import pytest
from scipy.stats import mannwhitneyu

from petrel.aggregation import Aggregator, choose_network_settings
from petrel.learner.class_heads import compute_distributions, create_trainer, fit_teacher_heads
from petrel.learner.recipe import fit_projection
from petrel.protocol.codes import encode_by_finding
from tests.expected_failures import expect_failure

GRADE_SHARES = np.array([0.4, 0.25, 0.18, 0.11, 0.06])
SITE_COUNT, IMAGE_COUNT, FEATURE_COUNT, GRADE_COUNT = 12, 1024, 32, len(GRADE_SHARES)


def measure_auroc(labels, grades):
    """Return the mean AUROC of the grades on the published rows."""
    is_published = np.isfinite(labels).all(axis=1)
    assert is_published.mean() > 0.95
    labels, grades = labels[is_published].astype(float), grades[is_published]
    samples = [(labels[grades == k, k], labels[grades != k, k]) for k in range(GRADE_COUNT)]
    aurocs = [mannwhitneyu(a, b).statistic / (len(a) * len(b)) for a, b in samples]
    return np.mean(aurocs)


def run_closed_loop(seed, label_count, separation, round_count):
    """Return the AUROC of the first and of the last teacher."""
    generator = np.random.default_rng(seed)
    direction = generator.normal(0, separation, FEATURE_COUNT)

    def draw_images(shares, count):
        grades = generator.choice(GRADE_COUNT, count, p=shares)
        return generator.normal(np.outer(grades, direction)), grades

    embeddings, grades = draw_images(GRADE_SHARES, IMAGE_COUNT)
    project_embeddings = fit_projection(embeddings).project_embeddings
    features, sites = project_embeddings(embeddings), []
    for _ in range(SITE_COUNT):
        private, private_grades = draw_images(generator.dirichlet(10 * GRADE_SHARES), label_count)
        labels = np.eye(GRADE_COUNT)[private_grades]
        sites.append(create_trainer(project_embeddings(private), labels, features, 1, "ordinal"))
    settings = choose_network_settings(SITE_COUNT) | {"label_type": "ordinal"}
    aggregator = Aggregator(
        SITE_COUNT, IMAGE_COUNT, GRADE_COUNT, settings=settings, secret=bytes(32)
    )
    head, teachers = np.full((features.shape[1], GRADE_COUNT), np.nan), []
    for _ in range(round_count):
        uploads = {}
        for index, (trainer, is_voted) in enumerate(sites):
            votes = compute_distributions(features @ trainer.fit_upload_head(head), "ordinal")
            uploads[index] = np.where(is_voted, votes, np.nan)
        teachers.append(aggregator.combine_round(uploads))
        head = fit_teacher_heads(features, encode_by_finding(teachers[-1]).T, "ordinal")
    return measure_auroc(teachers[0], grades), measure_auroc(teachers[-1], grades)


@pytest.mark.parametrize(("label_count", "separation"), [(60, 0.4), (150, 0.6)])
def test_teacher_keeps_its_auroc_while_honest_sites_distill(label_count, separation):
    first, last = run_closed_loop(0, label_count, separation, round_count=30)

    assert last > first - 0.008


@expect_failure("with 60 labels per site and close grades, the teacher loses over 0.01 in AUROC")
def test_teacher_of_sites_with_few_labels_keeps_its_auroc_on_close_grades():
    first, last = run_closed_loop(1, label_count=60, separation=0.25, round_count=60)

    assert last > first - 0.008


def test_fit_of_the_teacher_recovers_logits_above_the_highest_code():
    positions = np.linspace(-1, 1, IMAGE_COUNT)
    features = np.column_stack([positions, np.ones(IMAGE_COUNT)])
    head = np.array([[0, 6, 6], [6, 4, -2]], float)
    codes = encode_by_finding(compute_distributions(features @ head, "ordinal")).T

    np.testing.assert_allclose(fit_teacher_heads(features, codes, "ordinal"), head, atol=0.2)
