"""The status describes the labels that a retraction has restored."""

import numpy as np
import pytest

from petrel.protocol.proxy_set import join_image_ids
from tests.admin.operator_support import create_predictions, wait_for_histories
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS
from tests.admin.test_remedy_commands import find_problem, follow_remedy

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def list_inversion_onsets(network):
    wait_for_histories(network.cluster)
    alerts = network.operator.get_status().alerts
    return [alert.version for alert in alerts if alert.kind == "falling_score"]


@pytest.mark.parametrize("onset_version", [1, 3])
def test_inversion_is_dated_before_the_reference_labels_and_outlasts_a_later_retraction(
    network, onset_version
):
    for _ in range(1, onset_version):
        network.publish_round(change=lambda _, values: values * [1, np.nan])
    for _ in range(onset_version, 6):
        network.publish_round()
    scores = create_predictions(SHAPE, 0)[:, 1]
    labels = np.column_stack([np.full(len(scores), np.nan), scores < np.median(scores)])
    labels[150:] = np.nan
    network.operator.set_reference_labels(labels)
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
