"""The count of votes exempts the first labels at the caps of vote version 1, and no other cell."""

from dataclasses import replace
from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from petrel.aggregation import ALGORITHM_VERSION
from tests.faults.checker.counting import check_vote_counts
from tests.faults.checker.evidence import Teacher
from tests.faults.deployment import SITE_NAMES
from tests.faults.predictions import generate_predictions
from tests.faults.release_oracle import recompute_after_release_0_2
from tests.faults.test_checker import DEPLOYMENT, SHAPE, TIMESTAMP
from tests.release import RELEASE_0_2, install_release

RARE_FINDING = 1
OUTLIER_CELLS = np.s_[1500::200, RARE_FINDING]
"""Every site abstains on them in round 1, and then scores them far above its range."""


@pytest.fixture(scope="module")
def release_python(tmp_path_factory):
    return install_release(tmp_path_factory.mktemp("release"), commit=RELEASE_0_2)


def create_teacher(number, algorithm_version, site_count):
    """Return a teacher without labels, whose uploads were all saved at TIMESTAMP."""
    sites = SITE_NAMES[:site_count]
    manifest = SimpleNamespace(version=number, round=number, algorithm_version=algorithm_version)
    predictions = [generate_predictions(f"{site}-{number}", SHAPE) for site in sites]
    for upload in predictions:
        upload[:, RARE_FINDING] /= 20
        upload[OUTLIER_CELLS] = np.nan if number == 1 else 0.99
    receipts = dict.fromkeys(sites, SimpleNamespace(saved_at=TIMESTAMP))
    return Teacher(manifest, None, dict(enumerate(predictions)), receipts)


def recompute_upgrade(release_python, counted_site_count=10):
    """The release publishes 4 uploads and saves 10 more, so version 2 has many first labels."""
    teachers = [create_teacher(1, 3, 4), create_teacher(2, ALGORITHM_VERSION, counted_site_count)]
    stopped_at = TIMESTAMP + timedelta(seconds=1)
    results = recompute_after_release_0_2(release_python, stopped_at, DEPLOYMENT, teachers)
    return dict(enumerate(results, start=1))


def list_violation_names(published, expected):
    teachers = [create_teacher(1, 3, 4), create_teacher(2, ALGORITHM_VERSION, 10)]
    teachers = [replace(t, labels=published[t.manifest.version].labels) for t in teachers]
    evidence = SimpleNamespace(deployment=DEPLOYMENT, teachers=teachers, final_round=2)
    return [violation.name for violation in check_vote_counts(evidence, expected)]


def test_only_the_outliers_are_capped(release_python):
    is_outlier = np.zeros(SHAPE, bool)
    is_outlier[OUTLIER_CELLS] = True
    np.testing.assert_array_equal(recompute_upgrade(release_python)[2].is_capped, is_outlier)


def test_capped_cell_is_a_violation_unless_the_oracle_names_it(release_python):
    expected = recompute_upgrade(release_python)
    assert list_violation_names(expected, expected) == []
    assert list_violation_names(expected, {}) == ["withheld_at_quorum"]


def test_skipped_upload_is_reported_in_a_round_with_capped_cells(release_python):
    published = recompute_upgrade(release_python, counted_site_count=9)
    expected = recompute_upgrade(release_python)
    assert list_violation_names(published, expected) == ["withheld_at_quorum"]
