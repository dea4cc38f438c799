"""What lasts for a count of rounds is not shortened when a restore or a fork skips numbers."""

from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from petrel.client.site_report import fetch_report
from petrel.metadata.teachers.retention import find_first_kept_version
from petrel.protocol.settings import RoundSettings
from petrel.server.history.quality import assess_version, create_baseline
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import publish_round, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network
from tests.aggregation.synthetic_votes import generate_logits
from tests.metadata.test_forks import create_manifest

SITE_COUNT, IMAGE_COUNT, COLLUDER_COUNT = 100, 6000, 15


@pytest.mark.slow
def test_group_stays_limited_for_its_round_count_across_a_restore_and_a_fork(tmp_path):
    settings = {"round.period_seconds": 0, "aggregation.exclusion_round_count": 4}
    with LocalCluster(tmp_path / "cluster", 1, IMAGE_COUNT, 1, settings) as cluster:
        network = SimpleNamespace(directory=tmp_path, cluster=cluster, operator=cluster.operator)
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT + 1)])

        def publish_and_list_limited_sites(attack_logits=0):
            _, logits = generate_logits(SITE_COUNT, IMAGE_COUNT)
            logits[:COLLUDER_COUNT, ::150] += attack_logits
            number = network.operator.get_current_round().round
            uploads = expit(logits[..., None]).astype(np.float16)
            publish_round(network.operator, zip(sites, uploads, strict=False))
            return [index for index, _ in network.operator.get_round(number).inputs.exclusions]

        def list_last_rounds():
            groups = network.operator.get_status().findings[0].limited_groups
            return [group.last_round for group in groups if group.last_round]

        colluders = list(range(COLLUDER_COUNT))
        assert publish_and_list_limited_sites(attack_logits=4) == colluders
        assert wait_until(list_last_rounds) == [5]
        create_backup(network)

        # Each recovery abandons the open round, which counts as one of the four.
        first_round = restore_backup(network)["next_round"]
        assert publish_and_list_limited_sites() == colluders
        assert list_last_rounds() == [first_round + 2]
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
        assert publish_and_list_limited_sites() == colluders
        assert publish_and_list_limited_sites() == []


def test_retention_counts_no_skipped_round():
    settings, retention = RoundSettings(period_seconds=30 * 86400), timedelta(days=365)
    manifests = [create_manifest(1), replace(create_manifest(2, hour=24 * 400), round=63_000_000)]

    assert find_first_kept_version(manifests, retention, settings) == 2
    ordinals = {1: 1, 63_000_000: 3}
    assert find_first_kept_version(manifests, retention, settings, ordinals.get) == 1


@pytest.mark.slow
def test_site_report_has_the_receipts_from_before_a_restore(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        create_backup(network)
        first_round = restore_backup(network)["next_round"]
        network.upload_round([0])

        with network.create_client() as client:
            for round_count, expected in ((2, []), (3, [1]), (100, [1])):
                receipts = fetch_report(client.transport, round_count).receipts
                assert [receipt.round for receipt in receipts] == [*expected, first_round]


def test_drift_limit_counts_no_skipped_version():
    def list_drift_alerts(skipped_count):
        generator, baseline, parent, alerts = np.random.default_rng(0), None, None, []
        values = generator.normal(120, 20, (2000, 1))
        for index in range(1, 50):
            manifest = replace(
                create_manifest(index),
                version=index + skipped_count * (index > 20),
                parent_version=parent,
                image_count=len(values),
                findings=["finding"],
                coverage=[1.0],
            )
            values += generator.normal(0, 3, values.shape)
            baseline, parent = baseline or create_baseline(manifest, b"seed"), manifest.version
            codes = values.clip(0, 250).astype(np.uint8)
            baseline, _, found = assess_version(baseline, manifest, codes, None)
            alerts.append(any(alert.kind == "drift" for alert in found))
        return alerts

    assert any(expected := list_drift_alerts(0))
    assert list_drift_alerts(63_000_000) == expected
