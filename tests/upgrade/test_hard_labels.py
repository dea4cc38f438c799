"""Hard class labels whose state release 0.5.0 has combined."""

import subprocess

import numpy as np
import pytest

from tests.aggregation.test_hard_votes import create_aggregator, generate_grade_votes
from tests.expected_failures import expect_failure
from tests.release import RELEASE_0_5, install_release

RELEASED_ROUND_COUNT, ROUND_COUNT = 3, 8
RELEASE_CODE = f"""
import numpy as np
from petrel.aggregation import Aggregator, choose_network_settings
votes = np.load("votes.npy")
settings = choose_network_settings(len(votes)) | {{"label_type": "categorical"}}
aggregator = Aggregator(*votes.shape, settings=settings, secret=bytes(32))
for _ in range({RELEASED_ROUND_COUNT}):
    aggregator.combine_round(dict(enumerate(votes)))
np.save("state.npy", aggregator._state)
"""


@pytest.fixture(scope="module")
def release_python(tmp_path_factory):
    return install_release(tmp_path_factory.mktemp("release"), commit=RELEASE_0_5)


@expect_failure("version 6 left a class without a majority at its low votes, and it rises slowly")
@pytest.mark.parametrize(("class_count", "deviation"), [(5, 0.7), (10, 1)])
def test_upgraded_task_trusts_as_many_hard_labels_as_a_new_one(
    tmp_path, release_python, class_count, deviation
):
    votes = generate_grade_votes(class_count, deviation)
    np.save(tmp_path / "votes.npy", votes)
    subprocess.run([release_python, "-c", RELEASE_CODE], cwd=tmp_path, check=True)
    upgraded, new = create_aggregator(votes), create_aggregator(votes)
    upgraded._state = np.load(tmp_path / "state.npy")
    upgraded.version = upgraded.round_number = RELEASED_ROUND_COUNT

    for _ in range(ROUND_COUNT):
        labels, expected = (each.combine_round(dict(enumerate(votes))) for each in (upgraded, new))

    assert np.isfinite(labels).mean() > np.isfinite(expected).mean() - 0.05
