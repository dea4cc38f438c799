"""A close waits for the labels that late sites can save, but never for ever."""

from contextlib import suppress
from datetime import timedelta

import numpy as np
import pytest
from scipy.special import expit, softmax

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    run_command,
    upload_predictions,
    wait_until,
)
from tests.admin.test_round_quorum import wait_for_coverage, wait_past_deadline
from tests.expected_failures import expect_failure, require_setup

pytestmark = pytest.mark.slow

SITE_COUNT, FAULT_BUDGET, IMAGE_COUNT, WINDOW_SECONDS = 20, 3, 1000, 2


class Network:
    def __init__(self, cluster, site_count=SITE_COUNT, rosters=None):
        self.cluster, self.operator = cluster, cluster.operator
        self.sites = cluster.add_sites([f"site-{index}" for index in range(site_count)], rosters)

    def upload_votes(self, votes, site_indices):
        """The pause keeps the deadline from closing the round between two uploads."""
        self.operator.pause_rounds("")
        for index in site_indices:
            number = upload_predictions(self.sites[index], votes[index].astype(np.float32)).round
        return number

    def publish_votes(self, votes, site_indices):
        number = self.upload_votes(votes, site_indices)
        self.operator.resume_rounds()
        return wait_for_coverage(self, number)

    def check_close_waits(self, votes, number, late_indices):
        self.operator.resume_rounds()
        assert "no trusted label" in wait_past_deadline(self, number).remedy
        output = run_command(self.cluster.admin_credentials_path, "round", "close", exit_code=1)
        assert "--allow-empty" in output
        assert all(self.publish_votes(votes, late_indices))


def start_cluster(directory, finding_count, settings=None, **options):
    settings = SMALL_NETWORK_SETTINGS | {"round.window_seconds": WINDOW_SECONDS} | (settings or {})
    return LocalCluster(directory, 1, IMAGE_COUNT, finding_count, settings, **options)


def generate_class_votes(informed_count):
    generator = np.random.default_rng(0)
    logits = 2 * generator.normal(size=(IMAGE_COUNT, 3)) + [0, 0, -3]
    votes = softmax(generator.normal(logits, 0.4, (SITE_COUNT, IMAGE_COUNT, 3)), axis=-1)
    votes[informed_count:, :, 2] = np.nan
    return votes


def test_round_waits_for_the_sites_that_know_a_class(tmp_path):
    with start_cluster(tmp_path, 3, label_type="categorical") as cluster:
        network, votes = Network(cluster), generate_class_votes(informed_count=12)
        assert all(network.publish_votes(votes, range(SITE_COUNT)))
        number = network.upload_votes(votes, range(6, SITE_COUNT))
        network.check_close_waits(votes, number, range(6))


def test_missing_sites_that_may_be_faulty_get_one_more_window(tmp_path):
    with start_cluster(tmp_path, 3, label_type="categorical") as cluster:
        network, votes = Network(cluster), generate_class_votes(informed_count=10)
        assert all(network.publish_votes(votes, range(SITE_COUNT)))
        deadline = network.operator.get_round(2).deadline
        assert not any(network.publish_votes(votes, range(FAULT_BUDGET, SITE_COUNT)))
        closed_at = network.operator.get_round(2).closed_at
        assert closed_at >= deadline + timedelta(seconds=WINDOW_SECONDS)


def test_round_waits_if_uploads_after_its_screening_cause_a_dispute(tmp_path):
    """Eight sites are 3 logits above the twelve others, of which four are late."""
    generator = np.random.default_rng(0)
    truth = generator.normal(-3, 1.5, (IMAGE_COUNT, 1))
    logits = generator.normal(truth, 0.4, (SITE_COUNT, IMAGE_COUNT, 1))
    logits[:8] += 3
    with start_cluster(tmp_path, 1) as cluster:
        network, votes = Network(cluster), expit(logits)
        assert all(network.publish_votes(votes, range(SITE_COUNT)))
        number = network.upload_votes(votes, range(10))
        wait_until(lambda: not network.operator.get_round(number).awaits_screening)
        network.upload_votes(votes, range(10, 16))
        network.check_close_waits(votes, number, range(16, SITE_COUNT))


@pytest.mark.parametrize("image_fraction", [1, 0.5])
def test_sample_on_which_no_sites_agree_holds_no_round_open(tmp_path, image_fraction):
    """The votes are those of a sample without a positive, and five sites never upload."""
    generator, site_indices = np.random.default_rng(0), range(SITE_COUNT - 5)
    noise = generator.normal(0, 0.3, (SITE_COUNT, IMAGE_COUNT, 1))
    signal = generator.normal(-2, 2, (IMAGE_COUNT, 1))
    with start_cluster(tmp_path, 1, {"round.image_fraction": image_fraction}) as cluster:
        network = Network(cluster)
        [coverage] = network.publish_votes(expit(signal + noise), site_indices)
        assert coverage > 0.9 * image_fraction
        number = network.upload_votes(expit(noise - 7), site_indices)
        is_whole = image_fraction == 1
        assert network.operator.forecast_round(number).loses_all_labels == is_whole
        network.operator.resume_rounds()
        assert wait_for_coverage(network, number) == [0 if is_whole else coverage]
        assert network.publish_votes(expit(signal + noise), site_indices) == [coverage]


@expect_failure("too few failed uploads cannot be told from those of faulty sites")
def test_sample_without_a_positive_closes_a_round_below_the_minimum_plus_the_budget(tmp_path):
    generator, min_uploads = np.random.default_rng(0), 12
    site_indices = range(min_uploads + FAULT_BUDGET - 1)
    noise = generator.normal(0, 0.3, (SITE_COUNT, IMAGE_COUNT, 1))
    signal = generator.normal(-2, 2, (IMAGE_COUNT, 1))
    settings = {"round.image_fraction": 0.5, "round.min_uploads": min_uploads}
    with require_setup(), start_cluster(tmp_path, 1, settings) as cluster:
        network = Network(cluster)
        assert all(network.publish_votes(expit(signal + noise), site_indices))
        number = network.upload_votes(expit(noise - 7), site_indices)
        network.operator.resume_rounds()
        with suppress(AssertionError):  # The wait times out if the round stays open.
            wait_until(
                lambda: network.operator.get_round(number).closed_at, timeout=5 * WINDOW_SECONDS
            )
        state = network.operator.get_round(number).state
    assert state != "open"


def test_counts_of_all_sites_use_the_fault_budget_of_all_sites(tmp_path):
    """Of 40 sites, 6 may be faulty, but only 4 of a roster. Five of 29 uploads are empty."""
    generator, rosters = np.random.default_rng(0), [[f"finding-0{i % 4}"] for i in range(40)]
    signal = generator.normal(-2, 2, (IMAGE_COUNT, 4))
    votes = expit(signal + generator.normal(0, 0.3, (len(rosters), IMAGE_COUNT, 4)))
    votes[:5] = np.nan
    with start_cluster(tmp_path, 4, {"round.min_uploads": 25}) as cluster:
        network = Network(cluster, len(rosters), rosters)
        number = network.upload_votes(votes, range(29))
        network.operator.resume_rounds()
        wait_past_deadline(network, number)
        network.publish_votes(votes, [29])
