"""A cluster applies the whole default rule, the scan included, exactly as Aggregator does."""

from collections import Counter

import numpy as np
import pytest
from scipy.special import expit

from petrel import Client
from petrel.aggregation import Aggregator
from petrel.protocol.operator.status import LimitedGroupReport
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import upload_predictions, wait_until
from tests.aggregation.synthetic_votes import generate_logits

SITE_COUNT, IMAGE_COUNT, COLLUDER_COUNT = 100, 6000, 15
SETTINGS = {"aggregation.shard_cell_count": 1024}


def generate_uploads():
    """The first sites attack 0.7% of the images; one is inverted, and ten share a defect."""
    _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
    logits[:COLLUDER_COUNT, ::150] += 4
    logits[20] = -logits[20]
    logits[30:40] += np.random.default_rng(1).normal(0, 1, IMAGE_COUNT)
    logits[50:60, :500] = np.nan
    return dict(enumerate(expit(logits[..., None]).astype(np.float16)))


def test_cluster_and_aggregator_limit_the_same_sites_and_publish_the_same_bytes(tmp_path):
    uploads = generate_uploads()
    with LocalCluster(
        tmp_path / "cluster",
        image_count=IMAGE_COUNT,
        finding_count=1,
        settings=SETTINGS | {"round.period_seconds": 0},
    ) as cluster:
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=SETTINGS, secret=secret)
        sites = cluster.add_sites([f"site-{index}" for index in uploads])
        fragment_directories = [cluster.get_data_directory(i) / "fragments/1" for i in range(3)]
        category_counts, exclusions = [], []

        for round_number in (1, 2):
            for index, credentials in enumerate(sites):
                with Client(credentials, state_directory=tmp_path / str(index)) as client:
                    client.upload_predictions(uploads[index])
            with Client(sites[0], state_directory=tmp_path / "0") as client:
                teacher = client.wait_for_teacher(round_number, timeout=300)
            assert teacher.labels.tobytes() == aggregator.combine_round(uploads).tobytes()
            exclusions.append(cluster.operator.get_round(round_number).inputs.exclusions)
            category_counts.append(
                Counter(name for [name] in aggregator.statistics.get_categories())
            )
            # Nodes delete a round's fragments once its scan has finished.
            wait_until(lambda: not any(path.exists() for path in fragment_directories))
        status, categories = cluster.operator.get_status(), cluster.operator.get_site_categories()

    [found, correlated_groups] = status.findings[0].limited_groups
    assert found == LimitedGroupReport(COLLUDER_COUNT, 40, last_round=25)
    assert correlated_groups.site_count >= 10
    assert "limited_groups" in [problem.key for problem in status.problems]
    assert {categories.sites[f"site-{i}"][0] for i in range(COLLUDER_COUNT)} == {"eligible"}
    assert exclusions == [[(index, 0) for index in range(COLLUDER_COUNT)]] * 2
    assert category_counts[0]["uncorrelated"] == 1
    assert category_counts[0]["correlated_group"] >= 10


@pytest.mark.slow
def test_only_a_finding_with_a_first_release_is_scanned_before_a_later_version(tmp_path):
    """Version 1 withholds the targets of finding 1, which are in the last two shards."""
    site_count, colluder_count, targets = 60, 9, slice(5000, None, 20)
    clean = np.repeat(generate_logits(site_count, IMAGE_COUNT)[1][..., None], 2, axis=2)
    attacked = clean.copy()
    attacked[:colluder_count, targets] += 6
    clean[:, targets, 1] = np.nan
    with LocalCluster(
        tmp_path / "cluster",
        image_count=IMAGE_COUNT,
        finding_count=2,
        settings=SETTINGS | {"round.period_seconds": 0},
    ) as cluster:
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(site_count, IMAGE_COUNT, 2, settings=SETTINGS, secret=secret)
        sites = cluster.add_sites([f"site-{index}" for index in range(site_count)])

        for number, logits in enumerate([clean, attacked, attacked], 1):
            uploads = expit(logits).astype(np.float16)
            for credentials, predictions in zip(sites, uploads, strict=True):
                upload_predictions(credentials, predictions)
            with Client(sites[0], state_directory=tmp_path / "state") as client:
                teacher = client.wait_for_teacher(number, timeout=300)
            expected = aggregator.combine_round(dict(enumerate(uploads)))
            assert teacher.labels.tobytes() == expected.tobytes()
            if number == 2:
                exclusions = cluster.operator.get_round(2).inputs.exclusions
            paths = [cluster.get_data_directory(i) / f"fragments/{number}" for i in range(3)]
            wait_until(lambda paths=paths: not any(path.exists() for path in paths))

    assert {(index, 1) for index in range(colluder_count)} <= set(exclusions)
    assert (0, 0) not in exclusions
    assert (0, 0) in aggregator.excluded_until


def test_cluster_and_aggregator_agree_on_many_groups_with_equal_votes(tmp_path):
    """Each site combines 25 blocks from 24 shared variants, so the scan meets many ties."""
    site_count, finding_count, block_size = 150, 4, 512
    variants = [generate_logits(24, block_size, seed)[1] for seed in range(finding_count)]
    variants = expit(np.stack(variants, axis=-1)).astype(np.float16)
    choices = np.random.default_rng(0).integers(24, size=(site_count, 25))
    uploads = {index: np.vstack(variants[row]) for index, row in enumerate(choices)}
    shape, settings = uploads[0].shape, {"aggregation.shard_cell_count": 4 * block_size}
    with LocalCluster(
        tmp_path / "cluster", 3, *shape, settings | {"round.period_seconds": 0}
    ) as cluster:
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        sites = cluster.add_sites([f"site-{index}" for index in uploads])
        for index, credentials in enumerate(sites):
            upload_predictions(credentials, uploads[index])
        with Client(sites[0], state_directory=tmp_path / "state") as client:
            teacher = client.wait_for_teacher(1, timeout=300)
        limited_pairs = cluster.operator.get_round(1).inputs.exclusions

    aggregator = Aggregator(site_count, *shape, settings=settings, secret=secret)
    labels = aggregator.combine_round(uploads)
    assert len(limited_pairs) > 50
    assert limited_pairs == sorted(aggregator.excluded_until)
    assert teacher.labels.tobytes() == labels.tobytes()
