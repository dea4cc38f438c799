"""The dashboard in Chromium, in states that are slow to produce on real nodes."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from petrel.protocol.operator.history import CategorySpan, TeacherAlert
from petrel.protocol.operator.rounds import Pause, ResumeBlocker
from petrel.protocol.operator.sites import SiteDetails
from petrel.protocol.operator.status import LimitedGroupReport
from petrel.protocol.recovery.forks import Fork
from petrel.storage.disk_forecast import DiskForecast
from tests.admin.operator_support import wait_until
from tests.dashboard.mock_cluster import FINDINGS, HOUR, NOW, MockCluster
from tests.dashboard.pages import (
    DESKTOP_VIEWPORT,
    PHONE_VIEWPORT,
    get_problem,
    get_row,
    list_clipped_elements,
    trigger_poll,
)


@pytest.fixture
def cluster():
    return MockCluster()


def test_healthy_cluster_needs_no_action_and_a_poll_is_one_request(page, cluster):
    cluster.open_dashboard(page)
    expect(page.locator("#problems")).to_have_text(re.compile("^.Nothing needs action$"))
    assert all(url.startswith("https://node-0.example:8400/") for url in cluster.requested_urls)
    cluster.requested_urls.clear()
    cluster.update_round(upload_count=10)
    trigger_poll(page)
    expect(page.locator("#round")).to_contain_text("10 of 12 sites")
    assert {url.rpartition("/")[2] for url in cluster.requested_urls} == {"status"}


def test_download_only_site_is_neither_missing_nor_counted(page, cluster):
    cluster.sites.append(SiteDetails("reader", 12, "download-only", [], 1, None))
    cluster.open_dashboard(page)
    page.get_by_role("searchbox").fill("reader")
    expect(get_row(page, "sites", "reader")).to_contain_text("Download only")
    expect(get_row(page, "sites", "reader")).not_to_contain_text(re.compile("Missing|Uploaded"))
    expect(page.locator("#problems")).to_contain_text("Nothing needs action")


def test_finding_withheld_in_the_newest_of_24_versions_is_on_a_phones_first_screen(page, cluster):
    cluster.withhold_finding(4, "uploads", "Too few uploaded.", "Run `petrel round show 24`.")
    cluster.open_dashboard(page)
    problem = get_problem(page, "withheld:uploads")
    expect(problem.get_by_text("Withheld in version 24: Hernia")).to_be_in_viewport(ratio=1)
    expect(problem.locator("code")).to_have_text("petrel round show 24")
    expect(get_row(page, "findings", "Hernia")).to_contain_text("Withheld")
    expect(get_row(page, "findings", "Hernia").locator(".withheld")).to_be_visible()
    expect(page.locator('[data-key="coverage"]')).to_contain_text("▼ 16.6% worse")
    assert list_clipped_elements(page) == []


@pytest.mark.parametrize("viewport", [PHONE_VIEWPORT, DESKTOP_VIEWPORT])
def test_long_names_hide_nothing(page, cluster, viewport):
    names = ["W" * 60, "constructor", "W" * 200]
    cluster.sites += [SiteDetails(name, 12, "active", None, 1, None) for name in names]
    cluster.categories |= {name: ["constant"] * 5 + ["eligible"] for name in names[::2]}
    cluster.categories["site-001"][-1] = "uncorrelated"
    cluster.update_round(missing_sites=names)
    page.set_viewport_size(viewport)
    cluster.open_dashboard(page)
    get_problem(page, "ignored_sites").locator("summary").click()
    expect(get_row(page, "sites", "site-001")).to_contain_text("Pneumothorax")
    expect(get_row(page, "sites", names[0])).to_contain_text(", ".join(FINDINGS[:5]))
    assert list_clipped_elements(page) == []


def test_poll_keeps_the_scroll_position_and_the_focus_of_the_missing_sites(page):
    cluster = MockCluster(1000)
    cluster.open_dashboard(page)
    names = page.get_by_label("Missing sites")
    names.focus()
    names.evaluate("list => { list.scrollTop = 400; }")
    cluster.update_round(upload_count=760, missing_sites=cluster.status.round.missing_sites[:-10])
    trigger_poll(page)
    expect(page.locator("#round")).to_contain_text("Missing: 240 sites")
    expect(names).to_be_focused()
    assert names.evaluate("list => list.scrollTop") == 400


@pytest.mark.parametrize(
    ("changes", "state", "expected_text"),
    [
        ({"upload_count": 5}, "Open", "It needs 3 more uploads to close"),
        ({}, "Open", "It closes at the deadline"),
        ({"awaits_screening": True}, "Open", "8 uploads have passed screening"),
        ({"upload_count": 7, "deadline": NOW - HOUR}, "Overdue", "until it has 1 more upload"),
        ({"state": "closed", "closed_at": NOW}, "Closed", "It awaits publication"),
        ({"state": "abandoned"}, "Abandoned", "its uploads are discarded"),
        (
            {"state": "published", "published_at": NOW, "teacher_version": 24},
            "Published",
            "published as version 24",
        ),
    ],
)
def test_each_round_state_has_its_own_text(page, cluster, changes, state, expected_text):
    cluster.update_round(**changes)
    cluster.open_dashboard(page)
    expect(page.locator("#summary .figure").first).to_contain_text(state)
    expect(page.locator("#round")).to_contain_text(expected_text)


def test_shared_models_are_no_problem_and_a_limited_group_names_no_site(page, cluster):
    for name in cluster.names[:6]:
        cluster.categories[name] = ["correlated_group"] * len(FINDINGS)
    groups = [LimitedGroupReport(9, 2000, 45), LimitedGroupReport(6, 10**6, None)]
    cluster.status.findings[2] = replace(cluster.status.findings[2], limited_groups=groups)
    cluster.open_dashboard(page)
    expect(page.locator("#problems .title")).to_have_text(
        ["The joint influence of 1 group of sites is limited"]
    )
    expect(get_problem(page, "limited_groups")).to_contain_text(
        "Edema: 9 sites move together on about 2,000 images"
    )
    expect(get_row(page, "sites", "site-000")).to_contain_text("a shared model; not a fault")


def test_joining_node_does_not_reduce_the_fault_tolerance(page, cluster):
    cluster.update_node(4, state="unreachable", is_joining=True)
    cluster.update_status(fault_tolerance=1, pending_node_steps=["Node 4 joins once it runs."])
    cluster.open_dashboard(page)
    expect(page.locator("#summary")).to_contain_text("Tolerates the loss of 1 node")
    expect(page.locator("#problems .title")).to_have_text(["The nodes are changing"])


def test_problems_are_ordered_by_severity_and_each_has_its_command(page, cluster):
    cluster.update_node(0, pending_repair_count=12)
    cluster.update_node(1, disk_free_bytes=4 * 10**9)
    cluster.update_node(2, certificate_expires_at=NOW + 72 * HOUR)
    cluster.update_node(3, state="not_ready", is_diverged=True)
    cluster.update_status(
        unpublished_rounds=[24], alerts=[TeacherAlert("drift", "Edema", 22, "It drifted.")]
    )
    cluster.oldest_close_time = NOW - HOUR / 6
    cluster.open_dashboard(page)
    expected_patterns = [
        "Critical.*lacks commits of node 3.*mv /var/lib/petrel/data",
        "Critical.*Round 24 is not published.*closed 10 minutes ago.*journalctl",
        "Critical.*since version 22: Edema.*It drifted.*petrel teacher retract 22",
        "Warning.*Low disk space on node 1.*4.0 of 1,000 GB.*petrel teacher prune",
        "Warning.*certificate expires in 3 days.*renew-certificates",
        "Notice.*Repairs are pending on node 0.*12 files.*petrel status --wait",
    ]
    expect(page.locator(".problem")).to_have_text(list(map(re.compile, expected_patterns)))
    expect(page.get_by_role("status")).to_contain_text("5 problems need action")
    expect(get_row(page, "nodes", "Node 3")).to_contain_text("Diverged")
    assert list_clipped_elements(page) == []


def test_change_of_nodes_and_an_empty_roster_need_no_action(page, cluster):
    cluster.update_status(pending_node_steps=["Node 5 joins once it runs."])
    changes = {"roster_size": 0, "gap_reason": "roster", "gap_detail": "", "gap_remedy": ""}
    cluster.next_findings[2] = replace(cluster.next_findings[2], **changes)
    cluster.open_dashboard(page)
    expect(page.get_by_role("status")).to_contain_text("Nothing needs action")
    expect(get_problem(page, "node_change")).to_contain_text("Node 5 joins")
    expect(get_problem(page, "empty_roster:roster")).to_contain_text("no approved site: Edema")


def test_fork_replaces_the_late_publication_that_it_causes(page, cluster):
    fork = Fork(replace(cluster.status.latest_teacher, version=27), "site-002", NOW)
    cluster.update_status(fork=fork, unpublished_rounds=[24])
    cluster.oldest_close_time = NOW - HOUR
    cluster.open_dashboard(page)
    expect(page.locator(".problem")).to_have_text(
        [re.compile("Publication has stopped.*site-002 saw a version 27.*acknowledge-fork")]
    )


def test_keyboard_opens_a_problem_copies_its_command_and_reads_the_charts(page, cluster):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    cluster.sites[0] = replace(cluster.sites[0], name="St Mary's; B", state="suspended")
    cluster.open_dashboard(page)
    page.locator("summary").press("Enter")
    page.keyboard.press("Tab")
    cluster.update_node(1, disk_free_bytes=0)
    trigger_poll(page)
    expect(get_problem(page, "low_disk")).to_be_visible()
    page.keyboard.press("Enter")
    command = wait_until(lambda: page.evaluate("navigator.clipboard.readText()"))
    assert command == """petrel site resume 'St Mary'"'"'s; B'"""

    expect(page.locator('[data-key="auroc"]')).to_contain_text("better")
    page.get_by_label("Finding", exact=True).select_option("Edema")
    page.get_by_role("slider").press("ArrowLeft")
    expect(page.locator("#version-label")).to_contain_text("Version 23")
    auroc = cluster.versions[22].findings[2].auroc
    expect(page.locator('[data-key="auroc"] .value')).to_have_text(f"{auroc:.3f}")


def test_withholding_the_most_difficult_finding_is_no_improvement(page, cluster):
    for version in cluster.versions:
        aurocs = [0.9] * 5 + [0.6]
        version.findings[:] = [
            replace(summary, auroc=auroc)
            for summary, auroc in zip(version.findings, aurocs, strict=True)
        ]
    cluster.withhold_finding(5, "uploads", "", "")
    cluster.open_dashboard(page)
    expect(page.locator('[data-key="auroc"]')).to_contain_text("0.900Steady")


@pytest.mark.parametrize(("change", "expected"), [(0, "Steady"), (-0.02, "▼ 0.020 worse")])
def test_withholding_the_most_difficult_cells_is_no_improvement(page, cluster, change, expected):
    for version in cluster.versions:
        scores = (0.9, change) if version is cluster.versions[-1] else (0.8, 0)
        version.findings[:] = [
            replace(summary, auroc=scores[0], auroc_change=scores[1])
            for summary in version.findings
        ]
    cluster.open_dashboard(page)
    expect(page.locator('[data-key="auroc"]')).to_contain_text(f"0.900{expected}")
    expect(get_row(page, "findings", "Hernia")).to_contain_text(expected)


def test_rounds_that_take_ten_times_as_long_are_not_steady(page, cluster):
    for index, version in enumerate(cluster.versions):
        cluster.versions[index] = replace(version, round_seconds=3 if index < 12 else 30)
    cluster.open_dashboard(page)
    assert "▲ 27 s slower than v4" in page.locator('[data-key="round_seconds"]').text_content()


@pytest.mark.parametrize(
    ("aurocs", "last_change", "expected"),
    [
        ([0.7] * 8 + [0.9] * 15 + [0.8], -0.1, "0.800▼ 0.100 worse than v10"),
        ([0.9] * 23 + [0.8], 0.02, "0.800▲ 0.020 since v4 on shared cells"),
    ],
    ids=["after_a_gain", "with_added_cells"],
)
def test_score_that_fell_is_not_better(page, cluster, aurocs, last_change, expected):
    for version, auroc in zip(cluster.versions, aurocs, strict=True):
        change = last_change if version is cluster.versions[-1] else None
        version.findings[:] = [
            replace(summary, auroc=auroc, auroc_change=change) for summary in version.findings
        ]
    cluster.open_dashboard(page)
    assert expected in page.locator('[data-key="auroc"]').text_content()
    assert expected in get_row(page, "findings", "Hernia").text_content()
    assert list_clipped_elements(page) == []


def test_hung_node_is_named_while_the_status_request_is_pending(page, cluster):
    cluster.open_dashboard(page)
    failed_urls = []
    page.on("requestfailed", lambda request: failed_urls.append(request.url))
    page.route("**/*", lambda route: None)
    trigger_poll(page)
    expect(page.locator("#problems")).to_contain_text(re.compile("are old.*No answer from node 0"))
    assert not [url for url in failed_urls if url.endswith("/status")]


def test_failed_history_hides_no_problem(page, cluster):
    cluster.update_node(1, disk_free_bytes=0)
    cluster.failing_paths = ["history/versions", "history/sites", "sites/categories", "findings"]
    cluster.open_dashboard(page)
    expect(page.locator("#problems .title")).to_have_text(
        ["Some figures below are old or missing", "Low disk space on node 1"]
    )
    cluster.failing_paths = []
    trigger_poll(page)
    expect(page.locator("#problems .title")).to_have_text(["Low disk space on node 1"])


def test_1000_sites_are_listed_in_parts_and_all_are_searchable(page):
    MockCluster(1000).open_dashboard(page)
    expect(page.locator("#sites")).to_contain_text("8 of 1,000 sites")
    page.get_by_role("button", name="Show more").click()
    expect(page.locator("#sites tbody tr")).to_have_count(108)
    page.get_by_label("Find any site").fill("999")
    expect(page.locator("#sites tbody tr")).to_have_text([re.compile("site-999.*Missing")])


def test_table_and_round_use_the_figures_that_the_problems_use(page, cluster):
    cluster.withhold_finding(4, "uploads", "The quorum is 6.", "")
    cluster.status.findings[4] = replace(cluster.status.findings[4], quorum=6)
    cluster.update_round(suspended_upload_count=2)
    cluster.open_dashboard(page)
    expect(get_row(page, "findings", "Hernia")).to_contain_text("12 (needs 6)")
    expect(page.locator("#round")).to_contain_text("It needs 1 more upload to close")


@pytest.mark.parametrize("has_missed", [False, True])
def test_ignored_site_reads_as_in_its_history(page, cluster, has_missed):
    spans = [
        CategorySpan(finding, "constant", "ignored", since_round, NOW)
        for finding, since_round in zip(FINDINGS, [3, 20], strict=False)
    ]
    cluster.site_histories["site-011"].spans.extend(spans)
    row = ["no_upload"] * 6 if has_missed else ["constant"] * 2 + ["eligible"] * 4
    cluster.categories["site-011"] = row
    cluster.open_dashboard(page)
    expect(page.locator("#site-filter")).to_contain_text("Ignored or suspended (1)")
    expect(get_row(page, "sites", "site-011").locator(".remark")).to_have_text(
        [re.compile("since round 3Atelectasis"), re.compile("since round 20Cardiomegaly")]
    )


def test_round_before_its_window_shows_the_deadline_and_the_last_rounds_absentees(page, cluster):
    cluster.update_round(upload_count=0, missing_sites=cluster.names, deadline=NOW + HOUR / 2)
    cluster.update_status(next_round_opens_at=NOW + HOUR / 3)
    history = cluster.site_histories["site-002"]
    cluster.site_histories["site-002"] = replace(history, last_upload_round=23)
    cluster.open_dashboard(page)
    expect(page.locator("#summary .card").first).to_contain_text(re.compile("Deadline in 30"))
    expect(page.locator("#round")).to_contain_text("Missing in round 24: 1 site")
    expect(page.get_by_label("Missing sites")).to_have_text("site-002")
    expect(page.locator("#sites")).not_to_contain_text("Missing")


def test_steady_rise_is_a_trend_and_a_tap_selects_a_version(page, cluster):
    for index, version in enumerate(cluster.versions):
        cluster.versions[index] = replace(version, round_seconds=300 * (1 + 0.6 * index / 23))
    cluster.open_dashboard(page)
    chart = page.locator('[data-key="round_seconds"]')
    expect(chart).to_contain_text("slower")
    touch = {"pointerType": "touch", "clientX": chart.locator(".plot").bounding_box()["x"] + 1}
    chart.locator(".plot").dispatch_event("pointerdown", touch)
    page.locator("#trends").dispatch_event("pointerleave", touch)
    expect(page.locator("#version-label")).to_contain_text("Version 1,")


def test_search_ignores_strokes_and_a_command_names_every_site(page, cluster):
    cluster.sites[:7] = [replace(site, state="suspended") for site in cluster.sites[:7]]
    cluster.sites.append(SiteDetails("Łódź", 12, "active", None, 1, None))
    cluster.open_dashboard(page)
    expect(get_problem(page, "suspended_sites")).to_contain_text(" ".join(cluster.names[:7]))
    expect(page.locator("#summary")).to_contain_text("9 of 12 uploads")
    page.get_by_label("Find any site").fill("lodz")
    expect(get_row(page, "sites", "Łódź")).to_be_visible()


def test_disks_that_fill_up_or_are_slow_are_named(page, cluster):
    forecast = DiskForecast()
    for hour in range(10):
        for upload_bytes in (0, 13 * 10**9):
            forecast.record_space(3600 * hour, (128 - hour) * 10**9 - upload_bytes)
    cluster.update_node(1, disk_days_left=forecast.estimate_days_left())
    cluster.update_node(2, has_slow_disk=True)
    cluster.open_dashboard(page)
    expect(get_problem(page, "low_disk")).to_contain_text("full in 5.0 days")
    expect(get_problem(page, "slow_disk")).to_contain_text("Slow disk on node 2")


def read_chart_value(page, key):
    return page.locator(f'[data-key="{key}"] .value').text_content()


def test_change_of_all_findings_is_the_largest(page, cluster):
    findings = cluster.versions[-1].findings
    findings[0] = replace(findings[0], change=0.136)
    cluster.open_dashboard(page)
    assert read_chart_value(page, "change") == "0.136"


@pytest.mark.parametrize(("key", "expected"), [("auroc", "0.920"), ("coverage", "100%")])
def test_earlier_version_shows_its_own_figures(page, cluster, key, expected):
    for version in cluster.versions:
        auroc = 0.737 if version is cluster.versions[-1] else 0.92
        version.findings[:] = [replace(f, auroc=auroc, auroc_change=0) for f in version.findings]
    newest = cluster.versions[-1].findings
    newest.append(replace(newest[0], finding="Added", coverage=0, auroc=None))
    cluster.open_dashboard(page)
    plot = page.locator(f'[data-key="{key}"] .plot')
    plot.dispatch_event(
        "pointerdown", {"pointerType": "touch", "clientX": plot.bounding_box()["x"] + 1}
    )
    expect(page.locator("#version-label")).to_contain_text("Version 1,")
    assert read_chart_value(page, key) == expected


def test_backtick_in_the_name_of_a_suspended_voter_is_text(page, cluster):
    blocker = ResumeBlocker("suspended-votes", "Round 7 has St Mary`s", "petrel round abandon 7")
    cluster.update_status(pause=Pause("admin", NOW, ""), resume_blockers=[blocker])
    cluster.open_dashboard(page)
    problem = get_problem(page, "pause")
    assert "St Mary`s" in problem.text_content()
    assert all(text.startswith("petrel ") for text in problem.locator("code").all_text_contents())
