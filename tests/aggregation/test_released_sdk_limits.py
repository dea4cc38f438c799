"""The collusion scan, with honest sites that send vote version 1."""

import numpy as np
from scipy.special import expit

from petrel.aggregation import Aggregator
from tests.aggregation.synthetic_votes import SECRET
from tests.expected_failures import expect_failure


@expect_failure("saturated votes deviate together on a rare finding's positives")
def test_scan_limits_no_honest_site_for_its_saturated_votes():
    rng = np.random.default_rng(0)
    truth = rng.normal(np.where(rng.random(10_000) < 0.01, 4, -6), 0.7)
    votes = expit(rng.normal(truth, 0.5, (100, 10_000)))
    aggregator = Aggregator(*votes.shape, 1, secret=SECRET)
    aggregator.vote_versions = dict.fromkeys(range(15), 1)

    aggregator.combine_round(dict(enumerate(votes[..., None])))

    assert not aggregator.excluded_until
