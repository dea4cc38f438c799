"""The status counts only votes that count, names the true cause, and follows the operator."""

import numpy as np
import pytest

from tests.admin import operator_support as support
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import NAMES, start_small_network
from tests.admin.test_remedy_commands import find_problem, follow_remedy

pytestmark = pytest.mark.slow


def make_first_site_constant(index, values):
    values[:, 1] = values[:, 1] if index else 0.3
    return values


def list_problem_keys(network):
    return {problem.key for problem in network.operator.get_status().problems}


def test_roster_remedies_count_only_the_sites_whose_votes_count(tmp_path):
    with start_small_network(tmp_path, 1, {"aggregation.min_contributors": 8}) as network:
        operator = network.operator
        operator.approve_findings(["site-7", "absent"], ["finding-00"])
        network.publish_round(change=make_first_site_constant)

        problem = find_problem(network, "roster:roster")
        assert "min_contributors=6`" in problem.remedy
        assert "approved sites: 7, of which the votes of 6 count" in problem.details[0]
        operator.approve_findings(["site-7"], None)
        assert list_problem_keys(network) == {"withheld:screening", "ignored_sites"}
        assert "eligible sites: 7" in find_problem(network, "withheld:screening").details[0]

        operator.approve_findings(["site-0", "site-7"], ["finding-00"])
        assert list_problem_keys(network) == {"roster:roster"}
        follow_remedy(network, "roster:roster", "config set")
        for _ in range(2):
            network.publish_round(change=make_first_site_constant)
        assert operator.list_teachers(1)[0].coverage == [1, 1]

        operator.approve_findings(["site-0"], None)
        operator.approve_findings(["site-1"], ["finding-00"])
        network.publish_round(change=make_first_site_constant)
        assert find_problem(network, "withheld:screening")
        operator.approve_findings(["site-1"], None)
        assert list_problem_keys(network) == {"roster_restored", "ignored_sites"}
        network.publish_round(change=make_first_site_constant)
        operator.approve_findings(["site-1"], ["finding-00"])
        assert find_problem(network, "at_risk:screening")


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("causes"), 1) as network:
        yield network


def abstain_on_own_images(index, values):
    values[index::30] = np.nan
    return values


def test_partial_gap_blames_the_suspensions_until_the_sites_are_resumed(network):
    network.publish_round(change=abstain_on_own_images)
    assert list_problem_keys(network) == set()
    network.operator.suspend_sites(NAMES[:2])
    network.publish_round(change=abstain_on_own_images)

    assert list_problem_keys(network) == {"partial:suspensions", "suspended_sites"}
    assert "suspended sites: 2" in find_problem(network, "partial:suspensions").details[0]
    network.operator.resume_sites(NAMES[:2])
    assert list_problem_keys(network) == {"roster_restored"}
    network.publish_round(change=abstain_on_own_images)
    assert list_problem_keys(network) == set()


def test_alert_names_the_counted_majority_and_does_not_blame_the_ignored_minority(network):
    version = network.publish_round(change=lambda index, values: 1 - values if index else values)
    support.wait_for_histories(network.cluster)

    assert list_problem_keys(network) - {"partial:abstentions"} == {
        "teacher_alert",
        "disagreeing_sites",
    }
    detail = find_problem(network, "disagreeing_sites").details[0]
    assert "from 7 sites (site-1, " in detail and "ignored (site-0)" in detail
    follow_remedy(network, "teacher_alert", "round pause")
    assert "pause" not in str(find_problem(network, "teacher_alert"))
    network.operator.retract_teachers(version, "test")
    assert "ignored_sites" not in list_problem_keys(network)
    network.operator.resume_rounds()


def test_round_keeps_its_inputs_and_missing_sites_in_the_archive_and_in_a_backup(network):
    number = network.upload_round(range(7))[0].round
    network.close_round(number)
    expected = network.operator.get_round(number)
    assert expected.inputs.site_indices == list(range(7))
    network.publish_round()
    support.wait_until(lambda: network.operator.get_round(number).enrolled_count is None)

    create_backup(network)
    restore_backup(network)

    assert network.operator.get_round(number).inputs == expected.inputs
    assert "Missing    absent, site-7" in run_operator_command(network, "round", "show", number)


def test_round_counts_a_revoked_site_only_if_it_has_uploaded(network):
    network.upload_round(range(2))
    network.operator.revoke_sites(NAMES[1:4])
    assert "2 of 7 sites" in run_operator_command(network, "round", "show")
