"""Labels and unresolved uploads across the upgrade from the votes and the rule of release 0.3.0."""

import hashlib
import json
import pickle
import subprocess
import sys

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.protocol.upload_body import build_votes_body
from petrel.protocol.votes import get_rounding_phase
from tests.aggregation.vote_histories import find_wrong_labels
from tests.release import RELEASE_0_3, build_publication_stall, install_release
from tests.upgrade.released_cluster import SHAPE, SITE_COUNT, TIMEOUT_SECONDS, ReleasedCluster
from tests.upgrade.test_upgrade import download_with_command

STALLED_ROUND, OPEN_ROUND, LAST_ROUND = 4, 5, 24
UPLOAD_SCRIPT = """
import os, pickle, sys
from petrel import Client
from petrel.protocol.credentials import read_credentials
uploads, state_directory, is_interrupted = pickle.load(sys.stdin.buffer)
for path, predictions in uploads:
    with Client(read_credentials(path), state_directory=state_directory) as client:
        if is_interrupted:
            from petrel.client.upload import Uploader
            Uploader._is_own_receipt = lambda *_: os._exit(0)
        client.upload_predictions(predictions)
"""


def generate_predictions():
    """Return [site, image, finding]: an ordinary finding, a rare one, and one with image types."""
    rng = np.random.default_rng(0)
    truth = rng.normal([-2, -9, -7], [2, 0.5, 1], SHAPE)
    truth[::300, 1] = 5.5
    truth[::2, 2] += 6
    predictions = expit(rng.normal(truth, 0.4, (SITE_COUNT, *SHAPE)))
    predictions[:19, ::2, 2] = predictions[19:, 1::2, 2] = np.nan
    return predictions


@pytest.mark.slow
def test_wrong_labels_of_the_release_recover_after_an_upgrade_with_an_open_round(tmp_path):
    release_python = install_release(tmp_path, build_publication_stall(STALLED_ROUND), RELEASE_0_3)
    settings = {"aggregation.min_contributors": 16, "aggregation.noise_sigma_logits": 3}
    predictions, state_directory = generate_predictions(), tmp_path / "state"
    with ReleasedCluster(tmp_path / "cluster", release_python, settings, node_count=3) as cluster:

        def upload_sites(python, site_indices=range(SITE_COUNT), is_interrupted=False):
            uploads = [(cluster.get_site_path(index), predictions[index]) for index in site_indices]
            arguments = pickle.dumps((uploads, state_directory, is_interrupted))
            command = [python, "-c", UPLOAD_SCRIPT]
            subprocess.run(command, input=arguments, check=True, timeout=2 * TIMEOUT_SECONDS)

        def count_wrong_labels(labels):
            assert np.isfinite(labels).mean() > 0.99
            return [find_wrong_labels(labels[:, i], predictions[..., i]).sum() for i in range(3)]

        cluster.enrol_sites()
        for number in range(1, OPEN_ROUND):
            upload_sites(release_python)
            cluster.end_round(number, "close")
        counts = count_wrong_labels(
            download_with_command(cluster, release_python, STALLED_ROUND - 1)
        )
        assert counts[0] == 0 and counts[1] > 0 and counts[2] > 500
        upload_sites(release_python, range(2, 10))
        upload_sites(release_python, [1], is_interrupted=True)

        cluster.stop_nodes()
        cluster.start_nodes(sys.executable)
        cluster.wait_until_ready()
        upload_sites(sys.executable, [0, *range(10, SITE_COUNT - 2)])
        upload_sites(release_python, range(SITE_COUNT - 2, SITE_COUNT))
        cluster.end_round(OPEN_ROUND, "close")

        with Client(cluster.sites[1], state_directory=state_directory) as client:
            receipt = client.upload_predictions(predictions[1])
        body = build_votes_body(predictions[1].astype(np.float16).T, get_rounding_phase(1), 1)
        assert (receipt.round, receipt.sha256) == (OPEN_ROUND, hashlib.sha256(body).hexdigest())

        for number in range(STALLED_ROUND, LAST_ROUND + 1):
            if number > OPEN_ROUND:
                upload_sites(sys.executable)
                cluster.end_round(number, "close")
            counts = count_wrong_labels(labels := cluster.wait_for_labels(number))
            print(f"round {number}: wrong labels by finding {json.dumps(list(map(int, counts)))}")
            assert counts[0] == 0
            if not any(counts):
                break
        assert not any(counts)
        for python in (release_python, sys.executable):
            np.testing.assert_array_equal(download_with_command(cluster, python, number), labels)
