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
import os, shutil, sys, time
from pathlib import Path

if "node" in sys.orig_argv:
    from petrel import aggregation
    from petrel.aggregation.collusion_scan import FindingScan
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

    FindingScan.select_images = add_gate(FindingScan.select_images, "scan")
    aggregation.combine_shard = add_gate(aggregation.combine_shard, "publication")

    from petrel.server.publishing import scan_coordinator
    scan_coordinator.is_overdue = lambda *_: Path(__file__).with_name("overdue").exists()

    measure_disk = shutil.disk_usage

    def measure_small_disk(path):
        limit_path = Path(__file__).with_name("max_file_count")
        if not limit_path.exists():
            return measure_disk(path)
        [data_path] = (parent for parent in Path(path, "x").parents if parent.name == "data")
        file_count = sum(len(names) for *_, names in os.walk(data_path / "fragments"))
        total = int(limit_path.read_text())
        return measure_disk(path)._replace(total=total, free=total - file_count)

    shutil.disk_usage = measure_small_disk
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
    for credentials, predictions in zip(sites, generate_uploads(shift)[-len(sites) :], strict=True):
        upload_predictions(credentials, predictions)


def block_first_scan(gate_directory, cluster, sites):
    """Return the number of the round whose scan waits."""
    (gate_directory / "scan").touch()
    upload_round(sites, shift=6)
    wait_until((gate_directory / "scan.reached").exists)
    return 1


def block_later_scan(gate_directory, cluster, sites):
    upload_round(sites, shift=0)
    wait_until(lambda: count_outcomes(cluster)["completed"])
    return 1 + block_first_scan(gate_directory, cluster, sites)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(GATES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(
        tmp_path / "cluster", image_count=IMAGE_COUNT, finding_count=1, settings=SETTINGS
    ) as cluster:
        yield cluster


@pytest.fixture
def sites(cluster):
    return cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])


def test_version_1_is_published_although_its_scan_keeps_failing(tmp_path, cluster, sites):
    (tmp_path / "scan.fails").touch()
    block_first_scan(tmp_path, cluster, sites)

    with Client(sites[0], state_directory=tmp_path / "state") as client:
        client.wait_for_teacher(1, timeout=120)

    assert count_outcomes(cluster)["failed"] >= MAX_FAILURE_COUNT
    assert cluster.operator.get_round(1).inputs.exclusions == []


def test_scan_resumes_after_a_publication_and_counts_its_failures(tmp_path, cluster, sites):
    scan_gate, publication_gate = tmp_path / "scan", tmp_path / "publication"
    block_later_scan(tmp_path, cluster, sites)
    publication_gate.touch()
    upload_round(sites, shift=0)
    wait_until(publication_gate.with_suffix(".reached").exists)

    scan_gate.unlink()
    wait_until(lambda: count_outcomes(cluster) == {"postponed": 1, "completed": 1})
    publication_gate.unlink()
    wait_until(lambda: count_outcomes(cluster)["completed"] == 3)

    scan_gate.with_suffix(".fails").touch()
    scan_gate.touch()
    upload_round(sites, shift=0)
    wait_until(lambda: count_outcomes(cluster)["skipped"])
    expected = {"postponed": 1, "completed": 3, "failed": MAX_FAILURE_COUNT, "skipped": 1}
    assert count_outcomes(cluster) == expected
    exclusions = cluster.operator.get_round(4).inputs.exclusions
    assert sorted(exclusions) == [(index, 0) for index in range(COLLUDER_COUNT)]


def test_scan_that_stays_postponed_is_skipped_and_frees_its_uploads(tmp_path, cluster, sites):
    number = block_later_scan(tmp_path, cluster, sites)
    (tmp_path / "publication").touch()
    upload_round(sites, shift=0)
    wait_until((tmp_path / "publication.reached").exists)
    (tmp_path / "scan").unlink()
    wait_until(lambda: count_outcomes(cluster)["postponed"])

    (tmp_path / "overdue").touch()

    wait_until(lambda: count_outcomes(cluster)["skipped"])
    directories = [cluster.get_data_directory(i) / f"fragments/{number}" for i in range(3)]
    wait_until(lambda: not any(path.exists() for path in directories))
    (tmp_path / "publication").unlink()


def test_waiting_scan_gives_up_its_uploads_before_a_new_one_is_refused(tmp_path, cluster, sites):
    """Each disk has room for one round and a half."""
    number = block_later_scan(tmp_path, cluster, sites)
    (tmp_path / "max_file_count").write_text(str(SITE_COUNT * 3 // 2))

    upload_round(sites[:5], shift=0)
    directories = [cluster.get_data_directory(i) / f"fragments/{number}" for i in range(3)]
    wait_until(lambda: not any(path.exists() for path in directories), timeout=30)
    upload_round(sites[5:], shift=0)

    (tmp_path / "scan").unlink()
    wait_until(lambda: cluster.operator.get_round(number + 1).teacher_version)
    assert not any("stored data lost" in cluster.get_log_path(i).read_text() for i in range(3))


@pytest.mark.parametrize("block_scan", [block_first_scan, block_later_scan])
@pytest.mark.parametrize("victim_index", [0, 2], ids=["coordinator", "worker"])
def test_scan_finds_the_colluders_although_a_node_dies_during_it(
    tmp_path, cluster, sites, victim_index, block_scan
):
    """The survivors decode the dead node's shards, and the next teacher equals Aggregator's."""
    secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
    number, survivors = block_scan(tmp_path, cluster, sites), {0, 1, 2} - {victim_index}
    completed_count = count_outcomes(cluster, survivors)["completed"]

    cluster.kill_node(victim_index)
    (tmp_path / "scan").unlink()
    wait_until(lambda: count_outcomes(cluster, survivors)["completed"] > completed_count)
    upload_round(sites, shift=6)
    with Client(sites[0], state_directory=tmp_path / "state") as client:
        teacher = client.wait_for_teacher(number + 1, timeout=120)

    exclusions = cluster.operator.get_round(number + 1).inputs.exclusions
    assert sorted(exclusions) == [(index, 0) for index in range(COLLUDER_COUNT)]
    aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=RULE_SETTINGS, secret=secret)
    for shift in [0, 6, 6][-number - 1 :]:
        expected = aggregator.combine_round(dict(enumerate(generate_uploads(shift))))
    assert teacher.labels.tobytes() == expected.tobytes()
