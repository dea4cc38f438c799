"""Each cause on the page is the true one, and its commands remove the problem. One real node."""

import re
import shlex

import numpy as np
import pytest
from playwright.sync_api import expect
from scipy.special import expit, logit

from petrel.simulation.local_cluster import LocalCluster
from tests.admin import operator_support as support
from tests.dashboard.pages import get_problem, get_row, sign_in

SHAPE = (300, 2)
FINDINGS = ["finding-00", "finding-01"]
NAMES = ["site-`0`", *(f"site-{index}" for index in range(1, 23))]
"""Their fault budget is 4, and their quorum 10. A roster of 8 has a quorum of 8."""

pytestmark = pytest.mark.slow


class Scenario:
    def __init__(self, cluster, page):
        self.cluster, self.operator, self.page = cluster, cluster.operator, page
        self.sites = cluster.add_sites(NAMES)
        page.goto(cluster.admin_credentials.endpoints[0])
        sign_in(page, cluster.admin_credentials.token)
        page.locator("#figures").wait_for()

    def create_uploads(self, site_indices, change=lambda index, values: values):
        """`change` maps a site's index and its scores of the second finding to others."""
        for index in site_indices:
            predictions = support.create_predictions(SHAPE, index)
            predictions[:, 1] = change(index, predictions[:, 1])
            yield self.sites[index], predictions

    def publish_round(self, *arguments):
        support.publish_round(self.operator, list(self.create_uploads(*arguments)))
        support.wait_for_histories(self.cluster)
        return self.operator.list_teachers(1)[0]

    def reload_page(self):
        self.page.reload()
        self.page.locator("#figures").wait_for()

    def read_problem(self, key):
        assert key in self.list_problem_keys()
        self.reload_page()
        return get_problem(self.page, key)

    def list_problem_keys(self):
        return [problem.key for problem in self.operator.get_status().problems]

    def run_command(self, command):
        return support.run_command(self.cluster.admin_credentials_path, *shlex.split(command)[1:])

    def follow_remedy(self, key):
        commands = self.read_problem(key).locator(".command code").all_text_contents()
        assert commands
        return "".join(map(self.run_command, commands))


@pytest.fixture
def scenario(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, *SHAPE, support.SMALL_NETWORK_SETTINGS) as cluster:
        yield Scenario(cluster, page)


def abstain_from(first_index):
    return lambda index, values: values if index < first_index else np.nan


def test_suspension_is_the_cause_only_if_the_suspended_sites_scored_the_finding(scenario):
    scenario.operator.suspend_sites(NAMES[17:21])
    scenario.publish_round(range(19), abstain_from(9))
    expect(scenario.read_problem("withheld:abstentions")).to_contain_text("that scored it: 9")

    scenario.operator.suspend_sites(NAMES[:1])
    scenario.publish_round(range(19), abstain_from(10))
    expect(scenario.read_problem("withheld:suspensions")).to_contain_text("petrel site resume")
    scenario.follow_remedy("suspended_sites")
    assert scenario.publish_round(range(19), abstain_from(10)).coverage == [1, 1]


def test_offered_roster_publishes_the_finding_and_keeps_the_others(scenario):
    assert scenario.publish_round(range(23), abstain_from(8)).coverage == [1, 0]
    problem = scenario.read_problem("withheld:abstentions")
    # Faulty sites select what they score, so the uploads must not select the roster.
    assert NAMES[8] not in problem.text_content()
    [template] = problem.get_by_text("petrel site approve").all_text_contents()
    names = shlex.join(NAMES[8:])
    scenario.run_command(template.replace("FINDING", FINDINGS[1]).replace("NAME...", names))
    assert [report.roster_size for report in scenario.operator.list_findings()] == [23, 8]
    assert scenario.publish_round(range(23), abstain_from(8)).coverage == [1, 1]
    assert scenario.list_problem_keys() == []


def test_roster_is_not_offered_if_it_cannot_lower_the_quorum(scenario):
    scenario.operator.set_settings({"aggregation.min_contributors": 12})
    scenario.operator.abandon_round(1)
    scenario.publish_round(range(13), abstain_from(11))
    text = scenario.read_problem("withheld:abstentions").text_content()
    assert "Ask the missing sites" in text and "site approve" not in text
    assert NAMES[13] in scenario.run_command(re.search(r"petrel round show \d+", text)[0])
    assert scenario.publish_round(range(13, 0, -1)).coverage == [1, 1]


def test_revocations_below_the_quorum_are_reported_before_and_after_the_round(scenario):
    scenario.operator.approve_findings(NAMES[8:], FINDINGS[:1])
    scenario.operator.revoke_sites(NAMES[:1])
    expect(scenario.read_problem("roster:roster")).to_contain_text("approved sites: 7")
    assert scenario.publish_round(range(1, 21)).coverage == [1, 0]
    assert scenario.operator.get_status().findings[1].gap_reason == "roster"

    [template] = (
        scenario.read_problem("roster:roster")
        .get_by_text("petrel site approve")
        .all_text_contents()
    )
    scenario.run_command(template.replace("FINDING", FINDINGS[1]).replace("NAME...", NAMES[9]))
    assert [report.roster_size for report in scenario.operator.list_findings()] == [22, 8]
    assert scenario.publish_round(range(1, 21)).coverage == [1, 1]


def test_suspensions_below_the_quorum_of_a_roster_are_reported_before_the_round(scenario):
    scenario.operator.approve_findings(NAMES[8:], FINDINGS[:1])
    scenario.operator.suspend_sites(NAMES[:2])
    expect(scenario.read_problem("roster:suspensions")).to_contain_text(FINDINGS[1])
    scenario.follow_remedy("suspended_sites")
    assert scenario.list_problem_keys() == []


def test_each_reason_to_ignore_a_site_has_its_own_first_round(scenario):
    scenario.operator.suspend_sites([NAMES[1]])
    scenario.publish_round(range(12))
    scenario.follow_remedy("suspended_sites")
    scenario.publish_round(range(12), lambda index, values: 0.3 if index == 1 else values)
    assert re.search("site-1 +constant +finding-01", scenario.follow_remedy("ignored_sites"))
    assert "Ignored since round 2" in get_row(scenario.page, "sites", NAMES[1]).text_content()
    assert "since round 2 (constant)" in scenario.run_command("petrel site history site-1")


def test_offered_retraction_undoes_a_gradual_change(scenario):
    errors, healthy_count = np.random.default_rng(99).normal(0, 0.25, SHAPE[0]), 7
    for _ in range(healthy_count):
        scenario.publish_round(range(10))
    for step in range(1, 20):
        scenario.publish_round(range(10), lambda _, v, step=step: expit(logit(v) + step * errors))
        if alerts := scenario.operator.get_status().alerts:
            break
    assert step > 3 and {alert.kind for alert in alerts} == {"drift"}

    scenario.follow_remedy("teacher_alert")
    [retraction] = scenario.operator.list_teachers(1)[0].retractions
    assert retraction.restored_version >= 3
    drift = support.wait_for_histories(scenario.cluster).findings[1].drift
    assert drift < scenario.operator.get_version_history(2).versions[0].findings[1].drift / 4
    scenario.follow_remedy("pause")
    assert "yes: REASON" in scenario.follow_remedy("retraction")
    assert scenario.list_problem_keys() == ["retraction"]


def test_round_that_suspensions_block_is_offered_only_their_resumption(scenario):
    scenario.operator.suspend_sites(NAMES[:15])
    for upload in scenario.create_uploads(range(23)):
        support.upload_predictions(*upload)
    problem = scenario.read_problem("stalled_round")
    pause, resumption, end = problem.locator(".remedy p code").all_text_contents()
    for command in (pause, f"{resumption} {shlex.join(NAMES[:15])}", end):
        scenario.run_command(command)
    support.wait_until(lambda: scenario.operator.get_round(1).teacher_version)
    assert scenario.operator.list_teachers(1)[0].coverage == [1, 1]


def test_overdue_round_without_a_quorum_is_not_offered_a_close(scenario):
    operator = scenario.operator
    operator.set_settings({"round.window_seconds": 3})
    scenario.publish_round(range(10))
    for index, (site, predictions) in enumerate(scenario.create_uploads(range(10))):
        support.upload_predictions(site, predictions if index > 3 else np.full(SHAPE, 0.3, "f4"))
    support.wait_until(lambda: "no trusted label" in (operator.get_round(2).remedy or ""))
    problem = scenario.read_problem("stalled_round")
    expect(problem).to_contain_text("no trusted label")
    assert "round close" not in problem.text_content()
    assert NAMES[10] in scenario.follow_remedy("stalled_round")
    for upload in scenario.create_uploads(range(10, 14)):
        support.upload_predictions(*upload)
    support.wait_until(lambda: operator.get_round(2).teacher_version)
    assert all(operator.list_teachers(1)[0].coverage)
