"""Labels and reported gaps while the sites have not accepted the proxy set."""

import numpy as np
import pytest

from petrel.aggregation import Aggregator
from petrel.protocol.errors import ApiError
from petrel.protocol.proxy_set import join_image_ids
from petrel.server.config import read_secrets
from tests.admin.operator_support import create_predictions, publish_round, wait_until
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import SHAPE, SITE_INDICES, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS, write_table

pytestmark = pytest.mark.slow


def update_proxy_set(network, image_count):
    image_ids = join_image_ids(f"image-{index:07d}" for index in range(image_count))
    operator = network.operator
    return operator.update_proxy_set(operator.prepare_proxy_set_update(image_ids, OLD_FINDINGS)).id


def test_growth_that_would_withhold_the_kept_labels_must_come_in_steps(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        with pytest.raises(ApiError, match="of which 9 sites"):
            update_proxy_set(network, 10 * SHAPE[0])
        update_proxy_set(network, 6 * SHAPE[0])
        network.publish_round()
        version = network.publish_round()
        with network.create_client() as client:
            labels = client.get_teacher(version, include_provisional=True).confirm_order().labels
        assert np.isfinite(labels[: SHAPE[0]]).mean() > 0.9

        with pytest.raises(ApiError, match="scored at most 300; expected at least 1 in 6"):
            update_proxy_set(network, 10 * SHAPE[0])
        upload_on_newest_set(network)
        update_proxy_set(network, 10 * SHAPE[0])
        assert network.operator.get_proxy_set().image_count == 10 * SHAPE[0]


@pytest.mark.parametrize(
    ("image_counts", "gap_reason"),
    [
        ([310, 300], "abstentions"),
        ([290], "abstentions"),
        ([400], "proxy_set"),
        ([6000], "proxy_set"),
    ],
)
def test_gap_is_due_to_an_earlier_set_only_if_that_lacks_images(tmp_path, image_counts, gap_reason):
    def omit_images(_, values):
        values[:30] = np.nan
        return values

    with start_small_network(tmp_path, 1) as network:
        for image_count in image_counts:
            update_proxy_set(network, image_count)
        for _ in range(2):
            network.publish_round(change=omit_images)
        findings = network.operator.get_status().findings
        assert {finding.gap_reason for finding in findings} == {gap_reason}


def upload_on_newest_set(network):
    newest = network.operator.get_proxy_set()
    shape = newest.image_count, len(newest.findings)
    network.upload_round(SITE_INDICES, lambda seed, _: create_predictions(shape, seed), newest.id)


def download_labels(network, version):
    with network.create_client() as client:
        return client.get_teacher(version).confirm_order().labels


def test_large_growth_in_the_first_round_keeps_the_labels(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        update_proxy_set(network, 20 * SHAPE[0])
        network.publish_round()
        labels = download_labels(network, network.publish_round())
        assert np.isfinite(labels[: SHAPE[0]]).mean() > 0.9


def test_growth_in_the_first_round_must_leave_kept_images_in_the_sample(tmp_path):
    with (
        start_small_network(tmp_path, 1) as network,
        pytest.raises(ApiError, match="expected at least 1 in 48"),
    ):
        update_proxy_set(network, 200 * SHAPE[0])


def test_growth_keeps_the_labels_of_a_finding_that_is_scored_on_half_of_the_images(tmp_path):
    def omit_odd_images(_, values):
        values[1::2, 1] = np.nan
        return values

    with start_small_network(tmp_path, 1) as network:
        network.publish_round(change=omit_odd_images)
        update_proxy_set(network, 6 * SHAPE[0])
        network.publish_round(change=omit_odd_images)
        labels = download_labels(network, network.publish_round(change=omit_odd_images))
        assert np.isfinite(labels[: SHAPE[0] : 2, 1]).mean() > 0.9


def publish_after_scored_withdrawal(network, kept_count):
    network.publish_round()
    set_id = update_proxy_set(network, kept_count)
    version = network.publish_round(change=lambda _, v: v[:kept_count], proxy_set_id=set_id)
    return download_labels(network, version)


def test_withdrawal_that_sites_score_early_keeps_the_labels(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        labels = publish_after_scored_withdrawal(network, 30)
        assert np.isfinite(labels[:30]).mean() > 0.8


def test_withdrawal_of_nearly_all_images_names_the_step_that_keeps_the_labels(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        update_proxy_set(network, 40 * SHAPE[0])
        network.operator.abandon_round(1)
        network.publish_round()

        path = write_table(tmp_path, OLD_IDS[:90], OLD_FINDINGS)
        output = run_operator_command(network, "proxy-set", "update", path)
        set_id = network.operator.get_proxy_set().id
        [early_receipt] = network.upload_round([0], lambda _, v: v[:90], set_id)

        assert list(early_receipt.sparse_findings) == OLD_FINDINGS
        assert "`petrel round abandon 3`" in output
        network.operator.abandon_round(3)
        version = network.publish_round(change=lambda _, v: v[:90], proxy_set_id=set_id)
        assert np.isfinite(download_labels(network, version)).all()


@pytest.mark.parametrize("kept_count", [2, 30, 200])
def test_gap_of_a_withdrawal_that_sites_score_early_is_due_to_the_proxy_set(tmp_path, kept_count):
    with start_small_network(tmp_path, 1) as network:
        publish_after_scored_withdrawal(network, kept_count)
        assert {f.gap_reason for f in network.operator.get_status().findings} == {"proxy_set"}


def test_gap_reason_is_unchanged_by_a_later_upload(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        update_proxy_set(network, 400)
        for _ in range(2):
            network.publish_round()
        upload_on_newest_set(network)
        network.cluster.add_sites(["late"])  # Invalidates the cached report.
        assert {f.gap_reason for f in network.operator.get_status().findings} == {"proxy_set"}


def test_uploads_on_a_small_earlier_set_pass_the_screening_before_the_close(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        update_proxy_set(network, 20 * SHAPE[0])
        network.publish_round()
        number = network.upload_round()[0].round
        wait_until(lambda: not network.operator.get_round(number).awaits_screening, timeout=60)


def test_replay_with_the_recorded_image_shares_equals_the_teacher(tmp_path):
    predictions = {index: create_predictions(SHAPE, index) for index in SITE_INDICES}
    for values in predictions.values():
        values[30:] = np.nan
    with start_small_network(tmp_path, 1) as network:
        set_id = update_proxy_set(network, 30)
        uploads = [
            (network.credentials[index], values, None, set_id if index else None)
            for index, values in predictions.items()
        ]
        expected = download_labels(network, publish_round(network.operator, uploads))
        inputs = network.operator.get_round(1).inputs
        assert network.operator.get_site_categories().sites["site-0"] == ["sparse"] * 2
        secret = bytes.fromhex(read_secrets(network.cluster.get_node_directory(0)).cluster_secret)

    aggregator = Aggregator(9, *SHAPE, settings=inputs.settings, secret=secret)
    with pytest.raises(ValueError, match="image_shares must have 8 numbers"):
        aggregator.combine_round(predictions, image_shares=[0.1])
    labels = aggregator.combine_round(predictions, image_shares=inputs.image_shares)
    assert inputs.image_shares == [1] + [0.1] * 7
    assert np.isfinite(expected[:30]).any()
    np.testing.assert_array_equal(labels, expected)
