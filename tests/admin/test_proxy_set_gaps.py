"""Labels and reported gaps while the sites have not accepted the proxy set."""

import numpy as np
import pytest

from petrel.protocol.errors import ApiError
from petrel.protocol.proxy_set import join_image_ids
from tests.admin.small_network import SHAPE, SITE_INDICES, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS

pytestmark = pytest.mark.slow


def update_proxy_set(network, image_count):
    image_ids = join_image_ids(f"image-{index:07d}" for index in range(image_count))
    operator = network.operator
    operator.update_proxy_set(operator.prepare_proxy_set_update(image_ids, OLD_FINDINGS))


def test_growth_that_would_withhold_the_kept_labels_must_come_in_steps(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        with pytest.raises(ApiError, match="of which 9 sites"):
            update_proxy_set(network, 10 * SHAPE[0])
        update_proxy_set(network, 6 * SHAPE[0])
        network.publish_round()
        version = network.publish_round()
        with network.create_client() as client:
            labels = client.get_teacher(version, include_provisional=True).labels
        assert np.isfinite(labels[: SHAPE[0]]).mean() > 0.9

        with pytest.raises(ApiError, match="accepted at most 300; expected at least 1 in 6"):
            update_proxy_set(network, 10 * SHAPE[0])
        for index in SITE_INDICES:
            with network.create_client(index) as client:
                client.accept_proxy_set()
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
