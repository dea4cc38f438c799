"""Versions are compared across updates of the proxy set."""

import pytest

from petrel.protocol.proxy_set import join_image_ids
from tests.admin.operator_support import create_predictions, wait_for_histories
from tests.admin.small_network import SHAPE, start_small_network


@pytest.mark.slow
def test_update_raises_no_alert_and_hides_none(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        operator = network.operator

        def publish_round(**options):
            network.publish_round(**options)
            return {f.finding: f for f in wait_for_histories(network.cluster).findings}[
                "finding-00"
            ]

        def update_proxy_set(image_indices, findings):
            image_ids = join_image_ids(f"image-{index:07d}" for index in image_indices)
            operator.update_proxy_set(operator.prepare_proxy_set_update(image_ids, findings))
            assert publish_round().auroc > 0.9

        operator.set_reference_labels(1.0 * (create_predictions(SHAPE, 999) > 0.3))
        for _ in range(3):
            publish_round()
        findings = ["added", "finding-01", "finding-00"]
        update_proxy_set(range(SHAPE[0] + 20, 30, -1), findings)
        healthy = publish_round()
        # Over 20 cluster secrets, the drift was 0.017 to 0.024, and over 0.2 for reversed rows.
        assert healthy.drift < 0.04 and abs(healthy.auroc_change) < 0.02
        assert operator.get_status().alerts == []

        update_proxy_set(range(40, SHAPE[0] + 30), findings)
        publish_round(change=lambda _, values: values[::-1])
        kinds = {alert.kind for alert in operator.get_status().alerts}
        assert kinds == {"sudden_change", "drift", "falling_score"}
