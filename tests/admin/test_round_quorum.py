"""A round closes once the sites that will vote are a quorum, and its remedies do no harm."""

import re
import shlex
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from petrel.aggregation import compute_fault_budgets
from petrel.aggregation.inputs import get_trusted_vote_count
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.server.round_plans import RoundPlanner
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    run_command,
    upload_predictions,
    wait_until,
)
from tests.admin.small_network import NAMES, start_small_network
from tests.expected_failures import expect_failure, require_setup

QUORUM = 6
"""Of the nine sites of a SmallNetwork."""
WINDOW_SECONDS = 3


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("quorum"), 1) as network:
        network.publish_round()
        yield network


@pytest.fixture
def network(shared_network):
    operator = shared_network.operator
    operator.resume_sites(NAMES)
    operator.resume_rounds()
    if not all(operator.list_teachers(1)[0].coverage):
        begin_round(shared_network, {"round.window_seconds": 3600})
        shared_network.publish_round()
    return shared_network


def begin_round(network, settings=None):
    defaults = {
        "round.min_uploads": None,
        "round.window_seconds": WINDOW_SECONDS,
        "aggregation.enable_screening": True,
    }
    network.operator.set_settings(SMALL_NETWORK_SETTINGS | defaults | (settings or {}))
    network.operator.abandon_round(network.operator.get_current_round().round)
    return network.operator.get_current_round().round


def run_petrel(network, *arguments, **options):
    return run_command(network.cluster.admin_credentials_path, *arguments, **options)


def list_commands(remedy):
    return [shlex.split(command) for command in re.findall("`petrel (.*?)`", remedy)]


def wait_past_deadline(network, number):
    """Return the report of a round that is still open after its deadline."""

    def get_overdue_report():
        now, report = datetime.now(UTC), network.operator.get_round(number)
        assert report.state == "open"
        is_overdue = now > report.deadline + timedelta(seconds=2)
        return is_overdue and "not finished screening" not in (report.remedy or "") and report

    return wait_until(get_overdue_report)


def wait_for_coverage(network, number):
    wait_until(lambda: network.operator.get_round(number).teacher_version, timeout=60)
    return network.operator.list_teachers(1)[0].coverage


def make_constant(index, values):
    return np.full_like(values, 0.3)


@pytest.mark.parametrize("site_count", [30, 100, 200, 300, 600, 1000, 5000])
def test_default_min_uploads_is_the_smallest_quorum(site_count):
    settings = AggregationSettings()
    [budget] = compute_fault_budgets(np.ones((site_count, 1), bool), settings)
    count = RoundPlanner(None, None, None).rule.compute_default_min_uploads(site_count, settings)
    assert count >= get_trusted_vote_count(count, budget, settings)
    assert count - 1 < get_trusted_vote_count(count - 1, budget, settings)


def test_cluster_init_refuses_a_network_that_cannot_close_a_round(tmp_path):
    command = ["cluster", "init", tmp_path / "cluster", "--nodes=1", "--images=100"]
    assert "fewer than 4 uploads" in run_command("", *command, "--sites=3", exit_code=2)
    run_command("", *command, "--sites=4")


@pytest.mark.slow
def test_uploads_that_are_a_quorum_on_no_finding_close_no_round(network):
    def abstain_on_one_finding(index, values):
        values[:, index % 2] = np.nan
        return values

    number = begin_round(network)
    network.upload_round(range(2), abstain_on_one_finding)
    network.upload_round(range(2, QUORUM))
    assert "no trusted label" in wait_past_deadline(network, number).remedy
    network.upload_round([QUORUM])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_most_findings_without_a_quorum_leave_late_sites_one_more_window(tmp_path):
    """Three uploads exceed the fault budget, so the round cannot wait for the findings."""
    shape = (300, 4)
    with LocalCluster(tmp_path, 1, *shape, SMALL_NETWORK_SETTINGS) as cluster:
        operator, sites = cluster.operator, cluster.add_sites([*NAMES, "absent"])
        uploads = [(site, create_predictions(shape, i)) for i, site in enumerate(sites[:QUORUM])]
        operator.set_settings({"round.window_seconds": 8})
        publish_round(operator, uploads)
        deadline = operator.get_round(2).deadline
        for _, predictions in uploads[:3]:
            predictions[:, 1:] = np.nan
        for upload in uploads:
            upload_predictions(*upload)
        closed_at = wait_until(lambda: operator.get_round(2).closed_at)
        assert closed_at >= deadline + timedelta(seconds=8)


@pytest.mark.slow
def test_site_that_is_suspended_after_screening_does_not_count(network):
    operator, number = network.operator, begin_round(network)
    operator.pause_rounds("")
    network.upload_round([7], make_constant)
    network.upload_round(range(QUORUM))
    wait_until(lambda: not operator.get_round(number).awaits_screening)
    operator.suspend_sites(NAMES[:1])
    operator.resume_rounds()
    assert ["site", "resume"] in list_commands(wait_past_deadline(network, number).remedy)
    run_petrel(network, "site", "resume", NAMES[0])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_upload_passes_screening_only_on_an_approved_finding(network):
    operator, number = network.operator, begin_round(network, {"round.min_uploads": 8})
    operator.approve_findings(NAMES[7:], ["finding-01"])
    network.upload_round([7], lambda _, values: values * np.float32([1, np.nan]))
    network.upload_round(range(7))
    wait_past_deadline(network, number)
    operator.approve_findings(NAMES[7:], None)
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_repeated_screening_after_the_deadline_adds_no_window(network):
    operator, number = network.operator, begin_round(network)
    operator.pause_rounds("")
    network.upload_round()
    wait_until(lambda: not operator.get_round(number).awaits_screening)
    deadline = wait_past_deadline(network, number).deadline
    operator.suspend_sites(NAMES[:1])
    operator.resume_rounds()
    assert all(wait_for_coverage(network, number))
    assert operator.get_round(number).deadline == deadline


@pytest.mark.slow
def test_failed_screening_is_repeated_for_other_uploads_of_the_same_number(network):
    number = begin_round(network)
    network.upload_round([7], make_constant)
    network.upload_round(range(QUORUM - 1))
    wait_past_deadline(network, number)
    network.operator.suspend_sites([NAMES[7]])
    network.upload_round([QUORUM - 1])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_close_that_would_lose_every_label_is_neither_offered_nor_done_unawares(network):
    number = begin_round(network)
    network.upload_round(range(4))
    network.upload_round(range(4, QUORUM), make_constant)
    assert "round close" not in wait_past_deadline(network, number).remedy
    assert "--allow-empty" in run_petrel(network, "round", "close", exit_code=1)
    assert network.operator.get_round(number).state == "open"
    run_petrel(network, "round", "close", "--allow-empty")
    assert not any(wait_for_coverage(network, number))


@pytest.mark.slow
def test_close_is_allowed_for_weak_models_that_only_the_combining_rule_counts(tmp_path):
    generator, shape = np.random.default_rng(0), (2000, 1)
    with LocalCluster(tmp_path, 1, *shape, SMALL_NETWORK_SETTINGS) as cluster:
        sites = cluster.add_sites([f"site-{index}" for index in range(81)])[1:]
        logits = generator.normal(-2, 0.25, shape) + generator.normal(0, 1, (len(sites), *shape))
        uploads = list(zip(sites, (1 / (1 + np.exp(-logits))).astype(np.float32), strict=True))
        publish_round(cluster.operator, uploads)
        assert any(cluster.operator.list_teachers(1)[0].coverage)
        for upload in uploads:
            upload_predictions(*upload)
        run_command(cluster.admin_credentials_path, "round", "close")


@pytest.mark.slow
def test_offered_close_publishes_trusted_labels(network):
    number = begin_round(network, {"round.min_uploads": 8})
    network.upload_round(range(7))
    network.upload_round([7], make_constant)
    close, categories = list_commands(wait_past_deadline(network, number).remedy)
    run_petrel(network, *close)
    assert all(wait_for_coverage(network, number))
    assert re.search("site-7 +constant", run_petrel(network, *categories))


@pytest.mark.slow
@pytest.mark.parametrize(("min_uploads", "suspended_count"), [(None, 5), (8, 2)])
def test_round_that_suspensions_block_is_remedied_by_resuming(
    network, min_uploads, suspended_count
):
    operator, number = network.operator, begin_round(network, {"round.min_uploads": min_uploads})
    operator.suspend_sites(NAMES[:suspended_count])
    honest_count = min_uploads or 7
    network.upload_round(range(honest_count))
    network.upload_round(range(honest_count, 8), make_constant)
    problems = {problem.key: problem for problem in operator.get_status().problems}
    commands = list_commands(problems["stalled_round"].remedy)
    assert commands == [["round", "pause"], ["site", "resume"], ["round", "resume"]]
    commands[1] = shlex.split(problems["suspended_sites"].commands[0])[1:]
    for command in commands:
        run_petrel(network, *command)
    assert all(wait_for_coverage(network, number))
    assert operator.get_round(number).upload_count == 8


@pytest.mark.slow
@pytest.mark.parametrize("setting", ["round.min_uploads", "aggregation.min_contributors"])
def test_remedy_for_too_few_sites_changes_only_the_setting_that_blocks(network, setting):
    number = begin_round(network, {setting: 20})
    _, change, abandon = list_commands(network.operator.get_round(number).remedy)
    assert [assignment.partition("=")[0] for assignment in change[2:]] == [setting]
    run_petrel(network, *change)
    assert list_commands(network.operator.get_round(number).remedy)[1:] == [abandon]
    run_petrel(network, *abandon)
    network.upload_round(range(QUORUM))
    assert all(wait_for_coverage(network, number + 1))


def score_first_finding(index, values):
    return values * np.float32([1, np.nan])


@pytest.mark.slow
@pytest.mark.parametrize("min_uploads", [None, QUORUM])
def test_uploads_with_one_plausible_finding_close_no_round(network, min_uploads):
    operator, number = network.operator, begin_round(network, {"round.min_uploads": min_uploads})
    network.upload_round(range(2), score_first_finding)
    network.upload_round(range(2, QUORUM))
    assert "usable votes on finding-01" in wait_past_deadline(network, number).remedy
    operator.pause_rounds("")
    network.upload_round([QUORUM, QUORUM + 1])
    operator.resume_rounds()
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_offered_close_publishes_the_findings_that_have_a_quorum(network):
    number = begin_round(network)
    network.upload_round(range(2), score_first_finding)
    network.upload_round(range(2, QUORUM))
    for command in list_commands(wait_past_deadline(network, number).remedy):
        run_petrel(network, *command)
    assert list(map(bool, wait_for_coverage(network, number))) == [True, False]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("partial_count", "upload_count"),
    [
        pytest.param(3, QUORUM, id="an honest site omits it"),
        pytest.param(2, QUORUM + 1, id="every missing site may be faulty"),
    ],
)
def test_finding_without_a_quorum_lets_no_faulty_site_hold_the_round_open(
    network, partial_count, upload_count
):
    number = begin_round(network)
    network.operator.pause_rounds("")
    network.upload_round(range(partial_count), score_first_finding)
    network.upload_round(range(partial_count, upload_count))
    network.operator.resume_rounds()
    assert list(map(bool, wait_for_coverage(network, number))) == [True, False]


@pytest.mark.slow
def test_round_is_screened_again_after_a_retraction_has_restored_a_finding(network):
    operator = network.operator
    begin_round(network, {"round.window_seconds": 3600})
    version = network.publish_round(change=score_first_finding)
    number = begin_round(network)
    operator.pause_rounds("")
    network.upload_round([0], score_first_finding)
    network.upload_round(range(1, QUORUM))
    wait_past_deadline(network, number)
    assert all(operator.retract_teachers(version, "test").coverage)
    operator.resume_rounds()
    assert "usable votes on finding-01" in wait_past_deadline(network, number).remedy
    network.upload_round([QUORUM])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_omitted_finding_closes_no_round_without_screening(network):
    number = begin_round(network, {"aggregation.enable_screening": False})
    network.upload_round([0], score_first_finding)
    network.upload_round(range(1, QUORUM))
    assert "usable votes on finding-01" in wait_past_deadline(network, number).remedy
    network.upload_round([QUORUM])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("min_uploads", "partial_count", "upload_count"), [(4, 1, 4), (QUORUM - 1, 2, QUORUM)]
)
def test_omitted_finding_does_not_delay_a_round_with_a_lowered_minimum(
    network, min_uploads, partial_count, upload_count
):
    number = begin_round(network, {"round.min_uploads": min_uploads})
    network.operator.pause_rounds("")
    network.upload_round(range(partial_count), score_first_finding)
    network.upload_round(range(partial_count, upload_count))
    network.operator.resume_rounds()
    assert not wait_for_coverage(network, number)[1]


@pytest.mark.slow
def test_omitted_vote_that_would_complete_no_quorum_does_not_delay_the_round(tmp_path):
    """Three of the six sites on the roster of finding-01 upload, and one of them omits it."""
    shape = (300, 2)
    with LocalCluster(tmp_path, 1, *shape, SMALL_NETWORK_SETTINGS) as cluster:
        operator = cluster.operator
        sites = cluster.add_sites([*NAMES, "ninth"], [["finding-00"]] * 3 + [None] * 6)
        uploads = [(site, create_predictions(shape, seed)) for seed, site in enumerate(sites)]
        for _, predictions in uploads[:3]:
            predictions[:, 1] = np.nan
        operator.set_settings({"round.window_seconds": WINDOW_SECONDS})
        operator.pause_rounds("")
        for upload in uploads:
            upload_predictions(*upload)
        operator.resume_rounds()
        wait_until(lambda: operator.get_round(1).teacher_version, timeout=60)
        assert all(operator.list_teachers(1)[0].coverage)
        uploads[3][1][:, 1] = np.nan
        for upload in uploads[:QUORUM]:
            upload_predictions(*upload)
        wait_until(lambda: operator.get_round(2).teacher_version, timeout=60)
        assert list(map(bool, operator.list_teachers(1)[0].coverage)) == [True, False]


def abstain_on_disjoint_images(index, values):
    values[(np.arange(len(values)) + index) % QUORUM == 0] = np.nan
    return values


@pytest.mark.slow
def test_close_is_refused_if_abstentions_leave_no_cell_a_quorum(network):
    number = begin_round(network, {"round.window_seconds": 3600})
    network.upload_round(range(QUORUM), abstain_on_disjoint_images)
    assert "--allow-empty" in run_petrel(network, "round", "close", exit_code=1)
    assert network.operator.get_round(number).state == "open"


@pytest.mark.slow
@pytest.mark.parametrize(
    "settings", [{}, {"round.min_uploads": QUORUM}, {"aggregation.enable_screening": False}]
)
def test_deadline_closes_a_round_with_abstentions_once_a_cell_has_a_quorum(network, settings):
    number = begin_round(network, settings)
    network.upload_round(range(QUORUM), abstain_on_disjoint_images)
    assert "no trusted label" in wait_past_deadline(network, number).remedy
    network.upload_round([QUORUM, QUORUM + 1])
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
@pytest.mark.parametrize("action", ["resume", "abandon", "close", "revoke"])
def test_resuming_the_fewest_sites_publishes_no_empty_version(tmp_path, action):
    with start_small_network(tmp_path, 1) as network:
        operator = network.operator
        network.publish_round()
        operator.suspend_sites([*NAMES[:3], "absent"])
        network.upload_round(range(7))
        network.upload_round([7], make_constant)
        operator.resume_sites(NAMES[:1])

        report = wait_until(lambda: ((r := operator.get_round(2)).remedy or r.closed_at) and r)

        assert report.state == "open"
        resumption, abandonment, close = list_commands(report.remedy)
        if action == "resume":
            run_petrel(network, *resumption, NAMES[1])
            assert all(wait_for_coverage(network, 2))
        elif action == "abandon":
            run_petrel(network, *abandonment)
            assert all(operator.list_teachers(1)[0].coverage)
        elif action == "close":
            run_petrel(network, *close)
            assert not any(wait_for_coverage(network, 2))
        else:
            # With no resumable upload left, the round must close.
            operator.revoke_sites(NAMES[1:3])
            wait_for_coverage(network, 2)


@pytest.mark.slow
def test_complete_round_with_a_quorum_closes_despite_suspended_and_faulty_uploads(network):
    number = begin_round(network, {"round.min_uploads": 8, "round.window_seconds": 3600})
    network.operator.suspend_sites(NAMES[:1])
    network.upload_round(range(8))
    network.upload_round([8], make_constant)
    assert all(wait_for_coverage(network, number))


@pytest.mark.slow
def test_suspended_upload_does_not_keep_the_first_round_open(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.operator.suspend_sites([*NAMES[:2], "absent"])
        network.upload_round(range(7))
        network.upload_round([7], make_constant)
        wait_until(lambda: network.operator.get_round(1).closed_at)


@pytest.mark.slow
@expect_failure("a complete round must close, and its version must withhold cells without a quorum")
def test_complete_round_without_a_quorum_keeps_the_trusted_labels(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        number = begin_round(network, {"round.min_uploads": QUORUM, "round.window_seconds": 3600})
        network.operator.suspend_sites([*NAMES[QUORUM:], "absent"])
        network.upload_round(range(QUORUM - 1))
        network.upload_round([QUORUM - 1], make_constant)
        with suppress(AssertionError):  # The wait times out if the round stays open.
            wait_for_coverage(network, number)
        assert all(network.operator.list_teachers(1)[0].coverage)


@pytest.mark.slow
@expect_failure("an explicit round.min_uploads below the quorum lets the deadline close the round")
def test_deadline_keeps_the_trusted_labels_if_the_minimum_is_below_the_quorum(network):
    with require_setup():
        number = begin_round(network, {"round.min_uploads": QUORUM - 2})
        network.upload_round(range(QUORUM - 2))
    with suppress(AssertionError):  # The wait times out if the round stays open.
        wait_until(lambda: network.operator.get_round(number).teacher_version)

    assert all(network.operator.list_teachers(1)[0].coverage)
