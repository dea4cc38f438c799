import numpy as np
import pytest

from petrel.aggregation.secret_weights import DOWNWEIGHTED_FACTOR, draw_secret_factors
from tests.aggregation.synthetic_votes import SECRET


def draw_factors(round_number, site_count=600, secret=SECRET):
    return draw_secret_factors(secret, round_number, list(range(site_count)))


@pytest.mark.parametrize(
    ("site_count", "expected_count"), [(1, 0), (5, 0), (12, 2), (40, 20), (200, 33), (600, 75)]
)
def test_a_fixed_number_of_sites_is_downweighted(site_count, expected_count):
    expected = [DOWNWEIGHTED_FACTOR] * expected_count + [1] * (site_count - expected_count)
    assert all(sorted(draw_factors(number, site_count)) == expected for number in range(20))


def test_downweighted_sites_depend_on_the_secret():
    assert abs(np.corrcoef(draw_factors(7), draw_factors(7, secret=bytes(32)))[0, 1]) < 0.15


def test_smaller_roster_downweights_its_members_that_a_larger_one_downweights():
    is_downweighted = draw_factors(7)[::5] < 1
    assert is_downweighted.any()
    assert (draw_secret_factors(SECRET, 7, list(range(0, 600, 5)))[is_downweighted] < 1).all()


def test_every_site_has_a_similar_weight_in_the_long_run():
    means = np.mean([draw_factors(number, 40) for number in range(0, 600_000, 3000)], axis=0)
    assert 0.35 < means.min() <= means.max() < 0.65


@pytest.mark.parametrize("site_count", [100, 600])
@pytest.mark.parametrize("window", [1, 5, 24, 168, 720])
def test_other_sites_change_more_between_any_two_windows_than_one_absence(site_count, window):
    rounds = np.arange(1000, 1000 + 2 * window)
    before, after = (
        np.mean(
            [draw_factors(int(number), site_count) for number in part[:: -(-window // 168)]], axis=0
        )
        for part in np.split(rounds, 2)
    )

    assert np.square(after - before).sum() / np.square(before).mean() > 4
