"""The remedy for too few sites lowers no more than the close of a round requires."""

import pytest

from tests.admin.small_network import start_small_network
from tests.admin.test_round_quorum import list_commands, run_petrel, wait_for_coverage


@pytest.mark.slow
def test_remedy_for_one_missing_site_keeps_the_noise(tmp_path):
    settings = {"aggregation.min_contributors": 10, "aggregation.noise_sigma_logits": 2}
    with start_small_network(tmp_path, 1, settings) as network:
        remedy = network.operator.get_round(1).remedy
        assert "`petrel config set aggregation.min_contributors=9`" in remedy
        for command in list_commands(remedy)[1:]:
            run_petrel(network, *command)
        assert all(wait_for_coverage(network, network.upload_round(range(9))[0].round))


@pytest.mark.slow
def test_remedy_for_a_much_smaller_network_also_lowers_the_noise(tmp_path):
    settings = {"aggregation.min_contributors": 30, "aggregation.noise_sigma_logits": 16}
    with start_small_network(tmp_path, 1, settings) as network:
        remedy = network.operator.get_round(1).remedy
        assert "accept less privacy" in remedy and "noise_sigma_logits=1.44" in remedy
        for command in list_commands(remedy)[1:]:
            run_petrel(network, *command)
        assert all(wait_for_coverage(network, network.upload_round(range(9))[0].round))
