"""A collusion scan that cannot finish is postponed or counted, and never passes as clean."""

from collections import Counter

import pytest
from scipy.special import expit

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.server.config import NodeDirectory
from petrel.server.publishing.scan_coordinator import MAX_FAILURE_COUNT, list_skipped_rounds
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import scrape_metrics, upload_predictions, wait_until
from tests.aggregation.synthetic_votes import generate_logits

SITE_COUNT, IMAGE_COUNT, COLLUDER_COUNT = 40, 4000, 6
RULE_SETTINGS = {"aggregation.shard_cell_count": 500}
SETTINGS = RULE_SETTINGS | {"round.period_seconds": 0}
GATES = """
import sys, time
from pathlib import Path

if "node" in sys.orig_argv:
    from petrel import aggregation
    from petrel.aggregation.collusion_scan import ImageSelector
    from petrel.protocol.errors import UnavailableError

    def add_gate(function, name):
        def call(*arguments):
            path = Path(__file__).with_name(name)
            while path.exists():
                path.with_suffix(".reached").touch()
                if path.with_suffix(".fails").exists():
                    raise UnavailableError("the gate fails")
                time.sleep(0.02)
            return function(*arguments)
        return call

    ImageSelector.add_tile = add_gate(ImageSelector.add_tile, "scan")
    aggregation.combine_shard = add_gate(aggregation.combine_shard, "publication")
"""


@pytest.mark.parametrize(
    ("pending", "expected"),
    [([], []), ([4], []), ([4, 5], []), ([4, 6, 7, 12], [6, 7]), ([4, 12, 13], [4, 12])],
)
def test_only_the_oldest_and_the_newest_round_keep_their_uploads(pending, expected):
    assert list_skipped_rounds(pending) == expected


def count_outcomes(cluster, node_indices=range(3)):
    counts = Counter()
    for node_index in node_indices:
        for (name, *labels), value in scrape_metrics(cluster, node_index).items():
            if name == "petrel_collusion_scans_total":
                counts[labels[0]] += value
    return +counts


def generate_uploads(shift):
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:COLLUDER_COUNT, ::80] += shift
    return expit(logits[..., None]).astype("f2")


def upload_round(sites, shift):
    """A round closes once every site has uploaded."""
    for credentials, predictions in zip(sites, generate_uploads(shift), strict=True):
        upload_predictions(credentials, predictions)


def block_scan_after_version_1(gate_directory, sites):
    scan_gate, publication_gate = gate_directory / "scan", gate_directory / "publication"
    publication_gate.touch()
    upload_round(sites, shift=6)
    wait_until(publication_gate.with_suffix(".reached").exists)
    scan_gate.touch()
    publication_gate.unlink()
    wait_until(scan_gate.with_suffix(".reached").exists)


def block_scan_before_version_1(gate_directory, sites):
    (gate_directory / "scan").touch()
    upload_round(sites, shift=6)
    wait_until((gate_directory / "scan.reached").exists)


def test_version_1_is_published_although_its_scan_keeps_failing(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(GATES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(
        tmp_path / "cluster", image_count=IMAGE_COUNT, finding_count=1, settings=SETTINGS
    ) as cluster:
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        (tmp_path / "scan.fails").touch()
        block_scan_before_version_1(tmp_path, sites)

        with Client(sites[0], state_directory=tmp_path / "state") as client:
            client.wait_for_teacher(1, timeout=120)

        assert count_outcomes(cluster)["failed"] >= MAX_FAILURE_COUNT
        assert cluster.operator.get_round(1).inputs.exclusions == []


def test_scan_resumes_after_a_publication_and_counts_its_failures(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(GATES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    scan_gate, publication_gate = tmp_path / "scan", tmp_path / "publication"
    with LocalCluster(
        tmp_path / "cluster", image_count=IMAGE_COUNT, finding_count=1, settings=SETTINGS
    ) as cluster:
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        block_scan_after_version_1(tmp_path, sites)
        publication_gate.with_suffix(".reached").unlink()
        publication_gate.touch()
        upload_round(sites, shift=0)
        wait_until(publication_gate.with_suffix(".reached").exists)

        scan_gate.unlink()
        assert wait_until(lambda: count_outcomes(cluster)) == {"postponed": 1}
        publication_gate.unlink()
        wait_until(lambda: count_outcomes(cluster)["completed"] == 2)

        scan_gate.with_suffix(".fails").touch()
        scan_gate.touch()
        upload_round(sites, shift=0)
        wait_until(lambda: count_outcomes(cluster)["skipped"])
        expected = {"postponed": 1, "completed": 2, "failed": MAX_FAILURE_COUNT, "skipped": 1}
        assert count_outcomes(cluster) == expected
        exclusions = cluster.operator.get_round(3).inputs.exclusions

    assert sorted(exclusions) == [(index, 0) for index in range(COLLUDER_COUNT)]


@pytest.mark.parametrize("block_scan", [block_scan_before_version_1, block_scan_after_version_1])
@pytest.mark.parametrize("victim_index", [0, 2], ids=["coordinator", "worker"])
def test_scan_finds_the_colluders_although_a_node_dies_during_it(
    tmp_path, monkeypatch, victim_index, block_scan
):
    """The survivors decode the dead node's shards, and the next teacher equals Aggregator's."""
    (tmp_path / "sitecustomize.py").write_text(GATES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    scan_gate, uploads = tmp_path / "scan", generate_uploads(shift=6)
    with LocalCluster(
        tmp_path / "cluster", image_count=IMAGE_COUNT, finding_count=1, settings=SETTINGS
    ) as cluster:
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])
        block_scan(tmp_path, sites)

        cluster.kill_node(victim_index)
        scan_gate.unlink()
        wait_until(lambda: count_outcomes(cluster, {0, 1, 2} - {victim_index})["completed"])
        upload_round(sites, shift=6)
        with Client(sites[0], state_directory=tmp_path / "state") as client:
            teacher = client.wait_for_teacher(2, timeout=120)
        exclusions = cluster.operator.get_round(2).inputs.exclusions

    assert sorted(exclusions) == [(index, 0) for index in range(COLLUDER_COUNT)]
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=RULE_SETTINGS, secret=secret)
    *_, expected = (aggregator.combine_round(dict(enumerate(uploads))) for _ in range(2))
    assert teacher.labels.tobytes() == expected.tobytes()
