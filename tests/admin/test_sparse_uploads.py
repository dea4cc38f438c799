"""A site and its operator are told when an upload scores too few images to count."""

import numpy as np
import pytest

from tests.admin import operator_support as support
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_remedy_commands import find_problem
from tests.admin.test_round_quorum import wait_past_deadline

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"aggregation.shard_cell_count": 128, "aggregation.sample_image_count": 200}
    with start_small_network(tmp_path_factory.mktemp("sparse"), 1, settings) as network:
        yield network


def keep_last_scores(values, count):
    values[: len(values) - count, 1] = np.nan
    return values


def run_site_command(network, *arguments, exit_code=0):
    option = f"--state-directory={network.directory / 'state-0'}"
    path = network.directory / "site-0.toml"
    return support.run_command(path, *arguments, option, exit_code=exit_code)


def test_every_command_tells_of_a_sparse_upload_at_once(network, tmp_path, caplog):
    np.save(path := tmp_path / "a.npy", keep_last_scores(support.create_predictions(SHAPE, 0), 15))
    warning = "Too few scores for finding-01."

    assert warning in run_site_command(network, "validate", path, "--strict", exit_code=1)
    assert warning in run_site_command(network, "upload", path) and warning in caplog.text
    assert "on finding-01. Under 15% of the images" in run_site_command(network, "report")

    network.publish_round(range(1, 8))
    support.wait_for_histories(network.cluster)
    assert network.operator.get_site_categories().sites["site-0"] == ["eligible", "sparse"]
    assert find_problem(network, "sparse_sites").details[0] == "site-0"
    assert "(sparse): finding-01" in run_operator_command(network, "site", "history")
    network.publish_round()
    assert "No lasting problem" in run_site_command(network, "report")
    assert not find_problem(network, "sparse_sites")


def test_receipt_of_a_plain_request_depends_only_on_the_share_of_all_images(network):
    generator = np.random.default_rng(0)
    for index, count in enumerate([0, 1, 44, 44, 45, 45, 299, 300]):
        values = support.create_predictions(SHAPE, index)
        values[generator.permutation(SHAPE[0])[count:], 1] = np.nan

        receipt = support.upload_predictions(network.credentials[index], values)

        assert list(receipt.sparse_findings) == (["finding-01"] if 0 < count < 45 else [])
        assert ("do not count" in (receipt.warning or "")) == (0 < count < 45)
        assert support.upload_predictions(network.credentials[index], values) == receipt
    network.close_round(receipt.round)


def test_status_gives_the_cause_for_a_finding_of_few_images_and_its_remedy_works(network):
    network.publish_round(change=lambda _, values: keep_last_scores(values, 20))

    problem = find_problem(network, "withheld:sparse_votes")
    assert "8 sites scored it, but on under 15% of the images" in problem.details[0]
    assert "separate cluster" in problem.remedy and not find_problem(network, "sparse_sites")
    network.publish_round(change=lambda _, values: keep_last_scores(values, 75))
    assert network.operator.list_teachers(1)[0].coverage[1] == pytest.approx(75 / SHAPE[0])


def test_overdue_round_names_its_sparse_uploads(network):
    """An eighth upload would exceed the minimum by the fault budget, which ends the wait."""
    operator = network.operator
    operator.set_settings({"round.window_seconds": 1})
    operator.abandon_round(operator.get_current_round().round)
    is_scored = np.arange(SHAPE[0])[:, None] < 15

    number = network.upload_round(range(7), lambda _, v: np.where(is_scored, v, np.nan))[0].round

    support.wait_until(lambda: "7 of the uploads score" in str(operator.get_round(number).remedy))
    assert "7 of the uploads score" in wait_past_deadline(network, number).remedy
