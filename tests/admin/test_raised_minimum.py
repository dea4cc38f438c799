"""No version has a label with fewer votes than the `min_contributors` of its manifest."""

import numpy as np
import pytest
from msgspec.structs import replace

from petrel.aggregation import Aggregator
from petrel.protocol.parts import Part
from petrel.server.config import NodeDirectory
from tests.admin.operator_support import upload_predictions, wait_until
from tests.admin.test_partial_rounds import (
    FINDINGS,
    IMAGE_COUNT,
    SETTINGS,
    VOTER_COUNT,
    cleanup,  # noqa: F401
    create_scores,
    start_network,
)

SPARSE_IMAGE_COUNT = 100


@pytest.mark.slow
def test_raised_minimum_withholds_the_other_parts_until_their_turn(tmp_path, cleanup):  # noqa: F811
    network = start_network(tmp_path, cleanup, 1)
    operator, image_ids = network.operator, [f"image-{index}" for index in range(IMAGE_COUNT)]
    secret = NodeDirectory(network.cluster.get_node_directory(0)).secrets.cluster_secret
    aggregator = Aggregator(
        len(network.sites),
        IMAGE_COUNT,
        len(FINDINGS),
        settings={name: value for name, value in SETTINGS.items() if "aggregation" in name},
        secret=bytes.fromhex(secret),
    )

    def publish_round(number):
        """Return whether each image has a label. The first ones lack one site's vote."""
        uploads = {i: create_scores(image_ids, 10 * number + i) for i in range(VOTER_COUNT)}
        uploads = {index: scores.astype(np.float16) for index, scores in uploads.items()}
        uploads[0][:SPARSE_IMAGE_COUNT] = np.nan
        for index, scores in uploads.items():
            upload_predictions(network.sites[index], scores)
        operator.close_round(number)
        teacher = network.read_teacher(
            wait_until(lambda: operator.get_round(number).teacher_version)
        )
        minimum = teacher.manifest.privacy_settings["aggregation.min_contributors"]
        aggregator.settings = replace(aggregator.settings, min_contributors=minimum)
        expected = aggregator.combine_round(uploads, part=Part((number - 1) % 4, 4))
        assert teacher.labels.tobytes() == expected.tobytes()
        return np.isfinite(teacher.labels[:, 0])

    for number in range(1, 4):
        publish_round(number)
    operator.set_settings({"aggregation.min_contributors": VOTER_COUNT})  # From round 5 on.
    assert publish_round(4).all()
    for number in range(5, 9):
        has_label = publish_round(number)
        assert not has_label[:SPARSE_IMAGE_COUNT].any()
        assert has_label[SPARSE_IMAGE_COUNT:].mean() == pytest.approx((number - 4) / 4, abs=0.01)
