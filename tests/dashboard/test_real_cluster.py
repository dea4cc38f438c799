"""The dashboard in Chromium, on five real nodes. Each test continues from the one before."""

import re

import pytest
from playwright.sync_api import expect

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    publish_round,
    run_command,
    upload_predictions,
)
from tests.dashboard.pages import get_problem, get_row, list_clipped_elements, sign_in, trigger_poll

FINDINGS = ["Common", '<img src="x">']
SHAPE = (300, len(FINDINGS))
NAMES = [f"site-{index}" for index in range(8)]
MARKUP = "A <b>&amp; B"


@pytest.fixture(scope="module")
def cluster(browser, tmp_path_factory):
    directory = tmp_path_factory.mktemp("dashboard")
    image_ids = "".join(f"{index}\n" for index in range(SHAPE[0]))
    (directory / "proxy.csv").write_text(f"image_id,{','.join(FINDINGS)}\n{image_ids}")
    options = {"settings": SMALL_NETWORK_SETTINGS, "proxy_set_path": directory / "proxy.csv"}
    with LocalCluster(directory, 5, **options) as cluster:
        cluster.viewer = cluster.operator.add_operator("viewer", "read-only")
        yield cluster


@pytest.fixture
def dashboard(page, cluster):
    page.goto(f"{cluster.viewer.endpoints[0]}/dashboard/")
    sign_in(page, cluster.viewer.token)
    expect(page.locator("#figures")).to_be_visible()
    return page


def test_new_cluster_fills_in_as_versions_are_published(dashboard, cluster):
    expect(dashboard.locator("#round")).to_contain_text("No site is enrolled")
    *cluster.sites, _ = cluster.add_sites([*NAMES, MARKUP])
    cluster.uploads = [(site, create_predictions(SHAPE, i)) for i, site in enumerate(cluster.sites)]
    cluster.uploads[0][1][:, 0] = 1 - cluster.uploads[0][1][:, 0]
    assert [publish_round(cluster.operator, cluster.uploads) for _ in range(2)] == [1, 2]
    trigger_poll(dashboard)
    expect(dashboard.locator("#summary")).to_contain_text("Version 2")
    expect(dashboard.locator('[data-key="upload_count"]')).to_contain_text("Uploads8Steady")
    expect(get_row(dashboard, "sites", "site-0")).to_contain_text("Ignored since round 1Common")
    expect(dashboard.locator("#round")).to_contain_text(MARKUP)
    expect(get_row(dashboard, "findings", FINDINGS[1])).to_contain_text("Published")
    expect(dashboard.locator("main b, main img")).to_have_count(0)
    assert list_clipped_elements(dashboard) == []


def test_selector_shows_another_task_and_its_remedies_name_it(dashboard, cluster):
    expect(dashboard.get_by_label("Task", exact=True)).to_be_hidden()
    path = cluster.admin_credentials_path
    run_command(path, "task", "add", "chest", "--images=100", "--findings=3")
    run_command(path, "round", "pause", "--task=chest")
    trigger_poll(dashboard)
    dashboard.get_by_label("Task", exact=True).select_option(label="chest (paused)")
    expect(dashboard.locator("#round")).to_contain_text("No site is enrolled")
    expect(dashboard.locator("#findings tbody tr")).to_have_count(3)
    expect(dashboard.locator("#problems")).to_contain_text("petrel --task chest round resume")
    assert list_clipped_elements(dashboard) == []
    dashboard.get_by_label("Task", exact=True).select_option("default")
    expect(dashboard.locator("#summary")).to_contain_text("Version 2")


def test_root_path_is_the_dashboard_and_sign_in_errors_blame_the_token(page, cluster):
    page.goto(cluster.viewer.endpoints[1])
    credentials = cluster.operator.add_operator("temporary", "read-only")
    for token, expected_error in [
        (f'"{credentials.token}"', "without quotes"),
        (cluster.sites[0].token, "the role site"),
        (f"“{credentials.token}”", "without quotes"),
    ]:
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text(expected_error)
    sign_in(page, credentials.token)
    expect(page.locator("#summary")).to_contain_text("5 of 5 ready")
    page.locator(".plot").first.hover()
    cluster.operator.revoke_operator("temporary")
    trigger_poll(page)
    expect(page.get_by_role("alert")).to_contain_text("revoked")
    expect(page.locator("main")).to_be_hidden()
    page.get_by_label("Operator token").hover()


def test_roster_below_the_quorum_is_withheld_until_the_remedy(dashboard, cluster):
    row = get_row(dashboard, "findings", FINDINGS[1])
    cluster.operator.approve_findings(NAMES[2:], FINDINGS[:1])
    publish_round(cluster.operator, cluster.uploads)
    trigger_poll(dashboard)
    expect(row).to_contain_text(re.compile(r"Withheld.*3 \(needs"))
    expect(get_problem(dashboard, "roster:roster")).to_contain_text("petrel site approve")
    assert "petrel site approve" in run_command(cluster.admin_credentials_path, "status")
    cluster.operator.approve_findings(NAMES[2:], None)
    trigger_poll(dashboard)
    expect(row).to_contain_text("9 (needs")
    expect(get_problem(dashboard, "roster_restored")).to_contain_text("until the next version")
    expect(get_problem(dashboard, "roster:roster")).to_have_count(0)


def test_search_finds_new_and_revoked_sites_without_their_accents(dashboard, cluster):
    rows = dashboard.locator("#sites tbody tr")
    dashboard.get_by_label("Find any site").fill("hopital")
    [site] = cluster.add_sites(["Hôpital Nord"])
    trigger_poll(dashboard)
    expect(rows).to_have_text([re.compile("Hôpital NordActive.Missing")])
    upload_predictions(site, create_predictions(SHAPE, 20))
    cluster.operator.revoke_sites(["site-7"])
    trigger_poll(dashboard)
    expect(rows).to_have_text([re.compile("Hôpital NordActive.Uploaded")])
    dashboard.get_by_label("Find any site").fill("SITE-7")
    expect(rows).to_contain_text("Revoked")
    expect(rows).not_to_contain_text("Counted")


def test_incident_shows_the_pause_the_suspension_and_the_retraction(dashboard, cluster):
    cluster.operator.pause_rounds(MARKUP)
    cluster.operator.suspend_sites(["site-0"])
    cluster.operator.retract_teachers(3, MARKUP)
    trigger_poll(dashboard)
    expect(get_problem(dashboard, "pause")).to_contain_text(re.compile(f"{MARKUP}.*round resume"))
    expect(get_problem(dashboard, "suspended_sites")).to_contain_text("petrel site resume site-0")
    expect(get_problem(dashboard, "retraction")).to_contain_text(f"3 is retractedReason: {MARKUP}")
    expect(dashboard.locator("#trends")).to_contain_text("Shaded versions are retracted")
    expect(dashboard.locator("main b")).to_have_count(0)
    cluster.operator.resume_rounds()
    trigger_poll(dashboard)
    expect(get_problem(dashboard, "pause")).to_have_count(0)


def test_new_proxy_set_shows_its_finding_and_the_sites_without_it(dashboard, cluster, tmp_path):
    image_ids = "".join(f"{index}\n" for index in range(SHAPE[0])).encode()
    operator = cluster.operator
    change = operator.update_proxy_set(
        operator.prepare_proxy_set_update(image_ids, ["Added", *FINDINGS])
    )
    operator.abandon_round(change.first_round - 1)
    trigger_poll(dashboard)
    expect(get_problem(dashboard, "outdated_sites")).to_contain_text("not scored by 8 sites")
    expect(get_row(dashboard, "findings", "Added")).to_contain_text("Not yet published")
    expect(get_row(dashboard, "findings", "Common")).to_contain_text("Published")
    upload_predictions(cluster.sites[1], create_predictions((SHAPE[0], 3), 1))
    trigger_poll(dashboard)
    expect(get_problem(dashboard, "outdated_sites")).to_contain_text("not scored by 7 sites")


def test_outage_names_the_nodes_to_start_and_marks_the_figures_as_old(dashboard, cluster):
    problems = dashboard.locator("#problems")
    cluster.kill_node(4)
    expect(get_problem(dashboard, "unreachable")).to_contain_text("Start node 4")
    cluster.kill_node(3)
    cluster.kill_node(2)
    expect(problems).to_contain_text(re.compile("Down.*are old.*Start nodes 2, 3 and 4"))
    expect(dashboard.locator("#summary")).not_to_contain_text("ready")
    expect(dashboard.locator("#nodes")).not_to_contain_text("Ready")
    dashboard.reload()
    expect(problems).to_contain_text(re.compile("Down.*Start nodes 2, 3 and 4"))
    for node_index in (2, 3, 4):
        cluster.start_node(node_index)
    expect(dashboard.locator("#summary")).to_contain_text("5 of 5 ready")

    cluster.kill_node(0)
    expect(problems).to_contain_text(re.compile("Down.*are old.*Start node 0"))
    problems.get_by_role("link").first.click()
    expect(dashboard).to_have_url(f"{cluster.viewer.endpoints[1]}/dashboard")
