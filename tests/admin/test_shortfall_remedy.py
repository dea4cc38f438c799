"""The remedy for too few sites lowers no more than the close of a round requires."""

import pytest

from tests.admin.small_network import start_small_network


@pytest.mark.slow
def test_remedy_for_one_missing_site_keeps_the_noise(tmp_path):
    settings = {"aggregation.min_contributors": 10, "aggregation.noise_sigma_logits": 2}
    with start_small_network(tmp_path, 1, settings) as network:
        remedy = network.operator.get_round(1).remedy
    assert "`petrel config set aggregation.min_contributors=9`" in remedy
