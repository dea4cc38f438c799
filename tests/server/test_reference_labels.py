"""Reference labels through the command, the operator API and a cluster's rounds."""

import shutil

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.client.errors import ProblemError
from petrel.protocol.errors import InvalidInputError
from petrel.protocol.reference_labels import ReferenceLabels, ReferenceLabelsChange
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, run_json_command, upload_predictions
from tests.stored_files import read_stored_files

SITE_COUNT, SHAPE = 12, (6000, 3)
SETTINGS = {
    "aggregation.min_contributors": 4,
    "aggregation.noise_sigma_logits": 1.6,
    "aggregation.sample_image_count": 500,
    "aggregation.shard_cell_count": 3072,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reference-labels")
    settings = SETTINGS | {"round.period_seconds": 0, "round.window_seconds": 3600}
    with LocalCluster(directory / "cluster", 3, *SHAPE, settings) as cluster:
        cluster.proxy_set = cluster.operator.download_proxy_set()
        cluster.token_path = shutil.copy(cluster.admin_credentials_path, directory)
        yield cluster


def generate_network():
    """Return uploads, of which two oppose a part of the truth, and labels of two findings."""
    rng = np.random.default_rng(0)
    signal, hidden_signal = rng.normal(-1, 1.5, SHAPE), rng.normal(0, 1, SHAPE)
    logits = signal + rng.normal(0, 0.7, (SITE_COUNT, *SHAPE))
    logits[:2] -= hidden_signal
    labels = (rng.random(SHAPE) < expit(signal + 2 * hidden_signal)).astype(float)
    labels[rng.random(SHAPE) < [0.9, 0.95, 1]] = np.nan
    return dict(enumerate(expit(logits).astype(np.float16))), labels


def write_labels(path, proxy_set, labels):
    """Write the labelled rows in reverse, with the findings in reverse and no last line ending."""
    rows = [["image_id", *proxy_set.findings[::-1]]]
    for index in np.flatnonzero(~np.isnan(labels).all(axis=1))[::-1]:
        cells = ["" if np.isnan(value) else f"{value:g}" for value in labels[index, ::-1]]
        rows.append([proxy_set.image_ids[index], *cells])
    path.write_text("\n".join(map(",".join, rows)))
    return path


def test_each_round_uses_the_labels_that_it_opened_with_as_aggregator_does(cluster, tmp_path):
    uploads, labels = generate_network()
    other_labels = np.roll(labels, 1, axis=1)
    secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
    aggregator, unlabelled = (
        Aggregator(SITE_COUNT, *SHAPE, settings=SETTINGS, secret=secret) for _ in range(2)
    )
    sites = cluster.add_sites([f"site-{index}" for index in uploads])
    path = write_labels(tmp_path / "labels.csv", cluster.proxy_set, labels)
    run_command(cluster.token_path, "reference-labels", "set", path, exit_code=1)
    report = run_json_command(cluster.admin_credentials_path, "reference-labels", "set", path)
    assert report["next_round"] == 2
    assert list(report["positive_counts"].values()) == (labels == 1).sum(axis=0).tolist()

    for round_number, round_labels in enumerate([None, labels, other_labels, None], start=1):
        for index, credentials in enumerate(sites):
            upload_predictions(credentials, uploads[index])
            if (round_number, index) == (2, 5):
                refusal = run_command(cluster.token_path, "reference-labels", "clear", exit_code=1)
                assert "a change of the reference labels" in refusal
                run_command(cluster.token_path, "reference-labels", "set", path, exit_code=1)
                run_command(cluster.admin_credentials_path, "reference-labels", "set", path)
                cluster.operator.set_reference_labels(1 - labels)
                cluster.operator.set_reference_labels(other_labels)
                cluster.kill_node(0)
                cluster.start_node(0)
            if (round_number, index) == (3, 5):
                run_command(cluster.admin_credentials_path, "reference-labels", "clear")
        with Client(sites[0], state_directory=tmp_path / "state") as client:
            teacher = client.wait_for_teacher(round_number, timeout=120)

        aggregator.reference_labels = round_labels
        assert teacher.labels.tobytes() == aggregator.combine_round(uploads).tobytes()
        unlabelled.combine_round(uploads)
        is_changed = aggregator.statistics.weights != unlabelled.statistics.weights
        assert is_changed.any() == (round_labels is not None)

    entries = [e for e in cluster.operator.iterate_audit_entries() if "reference" in e.action]
    assert [entry.action[17:] for entry in entries] == ["set", "set", "set", "clear"]
    characters = ReferenceLabels.from_array(labels).characters[0, :40].tobytes()
    contents = read_stored_files(cluster.get_data_directory(1)).values()
    assert not any(characters in content for content in contents)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (["{0},1", "{1},-1"], "the label is not 0 or 1"),
        (["{0},1", "{1},0.5"], "the label is not 0 or 1"),
        (["{0},1", "no-such-image,0"], "unknown image ID"),
        (["{0},1", "{1},0", "{0},0"], "duplicate"),
        (["{0},1", "{1},1"], "has 2 positive and 0 negative labels"),
        (["{0},", "{1},"], "has no label"),
        ([f"{{{index}}},{index % 2}" for index in range(5001)], "expected at most 5000"),
    ],
)
def test_invalid_file_is_refused_and_changes_nothing(cluster, tmp_path, rows, message):
    path, previous = tmp_path / "labels.csv", cluster.operator.count_reference_labels()
    text = "\n".join([f"image_id,{cluster.proxy_set.findings[0]}", *rows])
    path.write_text(text.format(*cluster.proxy_set.image_ids))

    output = run_command(
        cluster.admin_credentials_path, "reference-labels", "set", path, exit_code=1
    )

    assert message in output
    assert cluster.operator.count_reference_labels() == previous


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"proxy_set": "other"}, "proxy_set is not the cluster's"),
        ({"image_indices": [5, 5]}, "not strictly ascending"),
        ({"image_indices": [5, 6000]}, "above 5999"),
        ({"labels": ["01", "01"]}, "2 findings; expected 3"),
        ({"labels": ["01", "01", "0"]}, "must have 2 of the characters"),
        ({"labels": ["01", "01", "0é"]}, "must have 2 of the characters"),
    ],
)
def test_invalid_request_is_refused(cluster, change, message):
    fields = {"proxy_set": cluster.proxy_set.id, "image_indices": [5, 6], "labels": ["01"] * 3}

    with pytest.raises(ProblemError, match=message):
        cluster.operator.transport.send_request(
            "POST", "/v1/admin/reference-labels", json=ReferenceLabelsChange(**fields | change)
        )


@pytest.mark.parametrize("labels", [np.zeros((3, 3)), np.where(np.eye(*SHAPE), 0.5, np.nan)])
def test_client_refuses_an_invalid_array(cluster, labels):
    with pytest.raises(InvalidInputError):
        cluster.operator.set_reference_labels(labels)
