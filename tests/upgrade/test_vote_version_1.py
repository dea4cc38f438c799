"""Stored uploads of vote version 1 count once after an upgrade, and new ones are refused."""

import pickle
import subprocess
import sys

import numpy as np
from scipy.special import expit

from petrel.protocol.vote_version_1 import compute_stored_levels
from petrel.protocol.votes import MAX_POSITION
from tests.aggregation.vote_histories import find_wrong_labels
from tests.upgrade.released_cluster import (
    SHAPE,
    SITE_COUNT,
    STALLED_ROUND,
    TIMEOUT_SECONDS,
    ReleasedCluster,
    create_predictions,
    select_formats,
)

OPEN_ROUND, LAST_ROUND = STALLED_ROUND + 1, STALLED_ROUND + 20
SETTINGS = {"aggregation.min_contributors": 16, "aggregation.noise_sigma_logits": 3}
LEVELS_SCRIPT = """
import pickle, sys
from petrel.protocol.split_rows import compute_row_levels
pickle.dump(compute_row_levels(pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
"""
UPLOAD_SCRIPT = """
import pickle, sys
from petrel import Client
from petrel.protocol.credentials import read_credentials
for path, predictions in pickle.load(sys.stdin.buffer):
    with Client(read_credentials(path), state_directory=path.with_name("state")) as client:
        client.upload_predictions(predictions)
"""


def run_script(python, script, argument):
    command, timeout = [python, "-c", script], 2 * TIMEOUT_SECONDS
    return subprocess.check_output(command, input=pickle.dumps(argument), timeout=timeout)


def upload_with_sdk(cluster, python, site_indices=range(SITE_COUNT)):
    predictions = generate_predictions()
    uploads = [(cluster.get_site_path(index), predictions[index]) for index in site_indices]
    run_script(python, UPLOAD_SCRIPT, uploads)


def count_wrong_labels(labels):
    predictions = generate_predictions()
    return [find_wrong_labels(labels[:, i], predictions[..., i]).sum() for i in range(SHAPE[1])]


def generate_predictions():
    """Return [site, image, finding]: an ordinary finding, a rare one, and one with image types."""
    rng = np.random.default_rng(0)
    truth = rng.normal([-2, -9, -7], [2, 0.5, 1], SHAPE)
    truth[::300, 1] = 5.5
    truth[::2, 2] += 6
    predictions = expit(rng.normal(truth, 0.4, (SITE_COUNT, *SHAPE)))
    predictions[:19, ::2, 2] = predictions[19:, 1::2, 2] = np.nan
    return predictions


@select_formats(4)
def test_decoder_gives_the_levels_of_the_last_release_that_wrote_such_rows(release):
    generator = np.random.default_rng(0)
    headers = generator.integers(MAX_POSITION + 1, size=(3000, 3, 2), dtype=np.uint16)
    fields = np.sort(generator.integers(64, size=(1000, 2, 2))).reshape(-1, 4)
    headers.view("<u4")[::3, 0, 0] = (fields << [0, 6, 12, 18]).sum(axis=1) | 0xFF << 24
    expected = pickle.loads(run_script(release.python, LEVELS_SCRIPT, headers))
    np.testing.assert_array_equal(compute_stored_levels(headers), expected)


def test_released_sdk_uploads_unless_its_votes_would_be_wrong(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=1) as cluster:
        cluster.upgrade_nodes()
        np.save(path := tmp_path / "scores.npy", create_predictions(1, 0))

        def upload_with_release():
            site_path = cluster.get_site_path(0)
            return cluster.run_command(release.python, site_path, "upload", path, check=False)

        result = upload_with_release()
        if release.format_version in (1, 4):
            assert result.returncode == 0, result.stderr
        if release.format_version == 1:
            # That SDK would name the new set for an array in the earlier order.
            cluster.release_python = sys.executable
            cluster.update_proxy_set(reversed(range(SHAPE[0])))
            cluster.end_round(1, "abandon")
            np.save(path, create_predictions(2, 0))
            result = upload_with_release()
        number = cluster.operator.get_current_round().round
        if release.format_version < 4:
            assert result.returncode == 1 and "Upgrade the Petrel SDK" in result.stderr
            assert cluster.operator.get_round(number).upload_count == 0
            cluster.environment["PETREL_PROXY_SET_ID"] = cluster.proxy_set_id
            cluster.upload_with_command(sys.executable, number, 0)
        assert cluster.operator.get_round(number).upload_count == 1


@select_formats(3)
def test_capped_votes_of_an_open_round_give_no_wrong_first_label(tmp_path, release):
    with ReleasedCluster(tmp_path, release, SETTINGS, node_count=1) as cluster:
        upload_with_sdk(cluster, release.python)
        cluster.upgrade_nodes()
        cluster.end_round(1, "close")
        labels = cluster.wait_for_labels(1)
        assert np.isfinite(labels[:, :2]).mean() > 0.99 and not any(count_wrong_labels(labels))

        for number in range(2, LAST_ROUND):
            upload_with_sdk(cluster, sys.executable)
            cluster.end_round(number, "close")
            labels = cluster.wait_for_labels(number)
            assert not any(count_wrong_labels(labels))
            if has_positives := np.isfinite(labels[::300, 1]).all():
                break
        assert has_positives


@select_formats(3)
def test_wrong_labels_of_the_release_recover_after_an_upgrade(tmp_path, release):
    with ReleasedCluster(tmp_path, release, SETTINGS, node_count=1) as cluster:
        for number in range(1, OPEN_ROUND):
            upload_with_sdk(cluster, release.python)
            cluster.end_round(number, "close")
        counts = count_wrong_labels(cluster.wait_for_labels(STALLED_ROUND - 1))
        assert counts[0] == 0 and counts[1] > 0 and counts[2] > 500
        upload_with_sdk(cluster, release.python, range(10))

        cluster.upgrade_nodes()
        upload_with_sdk(cluster, sys.executable, range(10, SITE_COUNT))
        cluster.end_round(OPEN_ROUND, "close")

        for number in range(STALLED_ROUND, LAST_ROUND + 1):
            if number > OPEN_ROUND:
                upload_with_sdk(cluster, sys.executable)
                cluster.end_round(number, "close")
            counts = count_wrong_labels(labels := cluster.wait_for_labels(number))
            assert counts[0] == 0 and np.isfinite(labels[:, 0]).mean() > 0.99
            if has_recovered := not any(counts) and np.isfinite(labels).mean() > 0.99:
                break
        assert has_recovered, counts
