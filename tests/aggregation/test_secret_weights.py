import numpy as np
import pytest

from petrel.aggregation.secret_weights import MIN_FACTOR, draw_secret_factors
from tests.aggregation.synthetic_votes import SECRET


def draw_factors(round_number, site_count=600, secret=SECRET):
    return draw_secret_factors(secret, round_number, list(range(site_count)), site_count)


def test_factor_depends_on_the_secret_and_the_round_but_not_on_who_else_uploaded():
    factors = draw_factors(7)

    assert np.array_equal(draw_secret_factors(SECRET, 7, [3, 41], 600), factors[[3, 41]])
    assert abs(np.corrcoef(factors, draw_factors(7, secret=bytes(32)))[0, 1]) < 0.15
    assert MIN_FACTOR - 1e-9 <= draw_factors(7, 12).min() <= factors.max() <= 1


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
