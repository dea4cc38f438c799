"""The remedy of each coverage gap restores the labels, or names the cause."""

import numpy as np
import pytest

from petrel.protocol.proxy_set import join_image_ids
from tests.admin import operator_support as support
from tests.admin.small_network import NAMES, SHAPE, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS
from tests.admin.test_remedy_commands import find_problem, follow_remedy, follow_site_remedy

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1, {"aggregation.min_contributors": 7}) as network:
        yield network


def get_coverage(network):
    return network.operator.list_teachers(1)[0].coverage


def test_lower_min_contributors_is_offered_only_if_it_gives_the_roster_a_quorum(network):
    # The fault budget is 2, so no setting lowers the quorum below 6.
    network.operator.approve_findings([*NAMES[5:], "absent"], ["finding-00"])
    assert "min_contributors" not in find_problem(network, "roster:roster").remedy

    network.operator.approve_findings([NAMES[5]], None)
    follow_remedy(network, "roster:roster", "config set")
    for _ in range(2):
        network.publish_round()
    assert get_coverage(network) == [1, 1]
    assert not find_problem(network, "roster:roster")


def test_every_site_command_of_the_screening_remedy_names_the_cause(network, tmp_path):
    predictions = support.create_predictions(SHAPE, 99)
    predictions[:, 1] = 0.3
    np.save(path := tmp_path / "predictions.npy", predictions)
    for _ in range(3):
        network.publish_round(change=lambda index, values: values if index > 1 else predictions)
        support.wait_for_histories(network.cluster)

    key = "withheld:screening"
    assert "constant" in follow_remedy(network, key, "site categories")
    # The report compares uploads with published labels, of which this finding has none.
    assert "petrel report" not in find_problem(network, key).remedy
    assert "not checked" in follow_site_remedy(network, 0, "ignored_sites", "report")
    assert "'finding-01' is constant" in follow_site_remedy(network, 0, key, "validate", path)
    network.publish_round()
    assert not find_problem(network, key)


def test_resumption_ends_the_gap_of_suspended_sites(network):
    network.operator.approve_findings([NAMES[7], "absent"], ["finding-00"])
    network.operator.suspend_sites(NAMES[:1])
    network.publish_round()
    follow_remedy(network, "withheld:suspensions", "site resume", NAMES[0])
    network.publish_round()
    assert get_coverage(network) == [1, 1]


def test_scores_on_the_newest_set_end_the_gap_of_an_earlier_proxy_set(network):
    operator, findings = network.operator, [*OLD_FINDINGS, "added"]
    network.publish_round()
    operator.update_proxy_set(operator.prepare_proxy_set_update(join_image_ids(OLD_IDS), findings))
    for _ in range(2):
        network.publish_round()
    assert ",added\n" in follow_site_remedy(network, 0, "withheld:proxy_set", "proxy-set export")
    sites = enumerate(network.credentials[:-1])
    uploads = [(site, support.create_predictions((SHAPE[0], 3), seed)) for seed, site in sites]
    support.publish_round(operator, uploads)
    assert get_coverage(network) == [1, 1, 1]


def test_offered_min_contributors_leaves_a_margin_for_abstentions(tmp_path):
    settings = {"aggregation.min_contributors": 10}
    with start_small_network(tmp_path, 1, settings) as network:
        follow_remedy(network, "roster:roster", "config set")
        network.operator.abandon_round(1)

        def omit_images(index, values):
            values[index::8] = np.nan
            return values

        network.publish_round(change=omit_images)
        assert get_coverage(network) == [1, 1]
