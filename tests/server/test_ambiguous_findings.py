"""What a cluster publishes and reports for findings that the sample alone cannot settle."""

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.aggregation import Aggregator, select_pool_indices
from petrel.aggregation.keys import draw_subset
from petrel.protocol.errors import ApiError
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.aggregation.test_level_conflicts import generate_opposed_logits
from tests.aggregation.test_raw_predictions import generate_votes_by_image_type

SETTINGS = {"aggregation.sample_image_count": 500, "aggregation.pool_fraction": 0.8}


@pytest.mark.slow
def test_cluster_reports_level_conflicts_and_publishes_a_very_rare_finding(tmp_path):
    settings, rng = SETTINGS | {"round.period_seconds": 0}, np.random.default_rng(0)
    with LocalCluster(tmp_path / "cluster", 1, 2000, 3, settings=settings) as cluster:
        with pytest.raises(ApiError, match="lower the noise"):
            cluster.operator.set_settings({"aggregation.min_contributors": 5})
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(100, 2000, 3, settings=SETTINGS, secret=secret)
        pool = select_pool_indices(secret, 2000, aggregator.settings)
        positives = np.delete(pool, draw_subset(secret, 1, len(pool), 500))[::600]
        votes = np.zeros((100, 2000, 3), np.float16)
        votes[..., 0] = expit(generate_opposed_logits(rng, 50))
        votes[..., 1] = generate_votes_by_image_type(rng)[0][:, :2000]
        votes[:, positives, 2] = 0.99
        sites = cluster.add_sites([f"site-{index}" for index in range(100)])

        for index, credentials in enumerate(sites):
            with Client(credentials, state_directory=tmp_path / str(index)) as client:
                client.upload_predictions(votes[index])
        with Client(sites[0], state_directory=tmp_path / "0") as client:
            labels = client.wait_for_teacher(1, timeout=300).labels
        status, categories = cluster.operator.get_status(), cluster.operator.get_site_categories()
        cluster.operator.set_settings({"aggregation.min_contributors": 5})

    assert labels.tobytes() == aggregator.combine_round(dict(enumerate(votes))).tobytes()
    assert np.isnan(labels[:, 0]).all() and categories.sites["site-0"][0] == "disputed"
    [notice] = [problem for problem in status.problems if problem.key == "image_type_bias"]
    assert notice.details == [status.findings[1].finding]
    assert np.flatnonzero(~(labels[:, 2] < 0.5)).tolist() == positives.tolist()
    assert (labels[positives, 2] > 0.9).all()
