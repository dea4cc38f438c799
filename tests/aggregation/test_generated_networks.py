"""A trusted label is near the raw honest votes of a generated network, after every later step."""

import numpy as np
import pytest
from scipy.special import expit, logit

from tests.aggregation.generated_networks import GeneratedNetwork
from tests.aggregation.vote_histories import MAX_PROBABILITY_ERROR, find_wrong_labels

MAX_NOISY_SHARE, MAX_DISTANCE_LOGITS = 0.01, 4
MIN_COVERAGES = {"complete": 0.4, "interrupted": 0.7, "specialists": 0.7}
"""The other layouts may have no quorum."""


def measure_distances(labels, honest_votes):
    """Return the logits by which `labels` are outside the range of all `honest_votes`."""
    nearest = labels.clip(np.fmin.reduce(honest_votes), np.fmax.reduce(honest_votes))
    distances = np.abs(logit(labels) - logit(nearest))
    return distances[np.abs(labels - nearest) > MAX_PROBABILITY_ERROR]


@pytest.mark.parametrize("seed", [*range(60), 223])
def test_trusted_labels_stay_near_the_raw_honest_votes(seed):
    """Positives, negatives and attacked images each have their own limit."""
    network = GeneratedNetwork.from_seed(seed)
    for labels, votes, is_target in network.combine_cycles():
        labels, is_target = labels.ravel(), is_target.repeat(network.class_count)
        votes = votes.reshape(len(votes), -1).clip(expit(-12), expit(6))
        is_wrong, is_trusted = find_wrong_labels(labels, votes), np.isfinite(labels)
        is_positive = (votes > 0.5).sum(axis=0) > (votes < 0.5).sum(axis=0)
        for mask in (is_positive, ~is_positive, is_target):
            assert is_wrong[mask].sum() <= 1 + MAX_NOISY_SHARE * is_trusted[mask].sum(), network
        assert measure_distances(labels, votes).max(initial=0) <= MAX_DISTANCE_LOGITS, network

    has_soft_votes = network.shape != "one_hot" or network.class_count == 1
    assert not has_soft_votes or is_trusted.mean() >= MIN_COVERAGES.get(network.layout, 0), network
