"""The status describes the labels that a retraction has restored."""

import numpy as np
import pytest
from scipy.special import expit, logit

from petrel.protocol.proxy_set import join_image_ids
from tests.admin.operator_support import create_predictions, wait_for_histories
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS
from tests.admin.test_remedy_commands import find_problem, follow_remedy

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def set_inverted_reference_labels(network, source_column=1, image_count=150):
    scores = create_predictions(SHAPE, 0)[:, source_column]
    labels = np.column_stack([np.full(len(scores), np.nan), scores < np.median(scores)])
    labels[image_count:] = np.nan
    network.operator.set_reference_labels(labels)


def list_inversion_onsets(network):
    wait_for_histories(network.cluster)
    alerts = network.operator.get_status().alerts
    return [alert.version for alert in alerts if alert.kind == "falling_score"]


@pytest.mark.parametrize("onset_version", [1, 3])
def test_inversion_is_dated_before_the_reference_labels_and_outlasts_a_later_retraction(
    network, onset_version
):
    for _ in range(1, onset_version):
        network.publish_round(change=omit_second_finding)
    for _ in range(onset_version, 6):
        network.publish_round()
    set_inverted_reference_labels(network)
    assert network.publish_round() == 6
    assert list_inversion_onsets(network) == [onset_version]

    network.operator.accept_teacher(6)
    network.operator.retract_teachers(6, "test")
    assert list_inversion_onsets(network) == [onset_version]

    follow_remedy(network, "teacher_alert", "teacher retract", "test")
    assert list_inversion_onsets(network) == []
    coverage = network.operator.list_teachers(1)[0].coverage
    assert [share > 0 for share in coverage] == [onset_version > 1, False]


def test_status_lists_an_added_finding_that_a_replacement_withholds(network):
    operator, findings = network.operator, [*OLD_FINDINGS, "added"]
    network.publish_round()
    operator.update_proxy_set(operator.prepare_proxy_set_update(join_image_ids(OLD_IDS), findings))
    replacement = operator.retract_teachers(network.publish_round(), "test")
    assert replacement.findings == findings

    reports = operator.get_status().findings
    assert [report.coverage for report in reports] == replacement.coverage
    assert "added" in find_problem(network, "withheld:retraction").title


def omit_second_finding(_, values):
    return values * [1, np.nan]


def invert_last_finding(_, values):
    return np.column_stack([values[:, :-1], 1 - values[:, -1]])


def list_alerts(network):
    wait_for_histories(network.cluster)
    return {(alert.kind, alert.finding) for alert in network.operator.get_status().alerts}


@pytest.mark.parametrize("is_pruned", [False, True])
def test_inversion_is_dated_before_a_version_that_withholds_its_finding(network, is_pruned):
    for _ in range(3):
        network.publish_round()
    network.publish_round(change=omit_second_finding)
    if is_pruned:
        wait_for_histories(network.cluster)
        run_operator_command(network, "teacher", "prune", "--keep=1")
    set_inverted_reference_labels(network)
    network.publish_round()
    assert list_inversion_onsets(network) == [1]


@pytest.mark.parametrize("early_count", [0, 2])
def test_retracted_first_labels_of_a_finding_are_no_baseline(network, early_count):
    for _ in range(early_count):
        network.publish_round()
    for _ in range(early_count, 4):
        network.publish_round(change=omit_second_finding)
    version = network.publish_round(change=invert_last_finding)
    wait_for_histories(network.cluster)
    network.operator.retract_teachers(version, "test")
    network.publish_round()
    assert list_alerts(network) == set()
    assert wait_for_histories(network.cluster).findings[1].drift < 0.05


@pytest.mark.parametrize("is_reordered", [False, True])
def test_version_after_a_replacement_is_compared_with_the_last_unretracted_labels(
    network, is_reordered
):
    operator = network.operator
    for _ in range(4):
        network.publish_round()
    if is_reordered:
        image_ids = join_image_ids(OLD_IDS[::-1])
        operator.update_proxy_set(operator.prepare_proxy_set_update(image_ids, OLD_FINDINGS[::-1]))
    network.publish_round(change=omit_second_finding)
    for _ in range(2):
        version = network.publish_round(change=invert_last_finding)
        assert ("sudden_change", "finding-01") in list_alerts(network)
        operator.retract_teachers(version, "test")
    network.publish_round()
    assert list_alerts(network) == set()


def test_corrected_reference_labels_report_an_inversion_once(network):
    set_inverted_reference_labels(network, source_column=0)
    for _ in range(4):
        network.publish_round()
    assert list_inversion_onsets(network) == []
    set_inverted_reference_labels(network)
    version = network.publish_round()
    assert list_inversion_onsets(network) == [1]

    network.operator.accept_teacher(version)
    set_inverted_reference_labels(network, image_count=160)
    network.publish_round()
    assert list_inversion_onsets(network) == []


@pytest.mark.parametrize("is_accepted", [False, True])
def test_inversion_is_not_dated_before_a_pruned_version_with_a_correct_score(network, is_accepted):
    set_inverted_reference_labels(network)
    for _ in range(3):
        network.publish_round(
            change=lambda *upload: invert_last_finding(*upload) / [1, 10] + [0, 0.45]
        )
    network.publish_round(change=omit_second_finding)
    assert list_inversion_onsets(network) == []
    if is_accepted:
        network.operator.accept_teacher(4)
    run_operator_command(network, "teacher", "prune", "--keep=1")
    version = network.publish_round()
    assert list_inversion_onsets(network) == [version]


def test_gradual_flattening_raises_an_alert_that_an_acceptance_ends(network):
    def publish_lower_scores(offset):
        network.publish_round(change=lambda _, values: expit(0.6 * logit(values) - offset))

    for offset in [0] * 5 + [0.3, 0.6] + [1] * 6:
        publish_lower_scores(offset)
    wait_for_histories(network.cluster)

    alerts = network.operator.get_status().alerts
    assert alerts and all("labels above 0.5" in a.detail and 5 <= a.version <= 8 for a in alerts)
    follow_remedy(network, "teacher_alert", "teacher accept")
    publish_lower_scores(1)
    assert list_alerts(network) == set()
