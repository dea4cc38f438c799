"""The dashboard with several tasks or regions, and between two windows."""

from datetime import timedelta

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from petrel.protocol.operator.nodes import RegionReport
from petrel.protocol.operator.tasks import TaskDetails
from tests.dashboard.mock_cluster import HOUR, NOW, MockCluster
from tests.dashboard.pages import list_clipped_elements

TASK_NAMES = ["default", "mammography-screening", "skin"]


@pytest.fixture
def cluster():
    cluster = MockCluster()
    tasks = [TaskDetails(name, None, False, False, True, 1, 12, 0, 1, 0, []) for name in TASK_NAMES]
    cluster.update_status(tasks=tasks)
    return cluster


def test_closed_task_has_no_open_round(page, cluster):
    cluster.status.tasks[2] = replace(cluster.status.tasks[2], closed_at=NOW - timedelta(hours=2))
    cluster.update_status(task="skin")
    cluster.open_dashboard(page)
    assert "Task closed" in page.locator("#summary").inner_text()
    assert "Deadline" not in page.locator("#summary").inner_text()
    expect(page.locator("#round")).to_have_text("The task is closed, so it has no further rounds.")
    assert not {"Missing", "Uploaded"} & set(page.locator("#sites").inner_text().splitlines())


def test_revoked_site_is_not_missing_between_windows(page, cluster):
    for name in cluster.names[:2]:
        cluster.site_histories[name] = replace(cluster.site_histories[name], last_upload_round=1)
    cluster.sites[0] = replace(cluster.sites[0], state="revoked")
    cluster.update_status(next_round_opens_at=NOW + HOUR)
    cluster.open_dashboard(page)
    assert page.locator("#round li").all_inner_texts() == [cluster.names[1]]


def test_unknown_task_links_to_the_default_one(page, cluster):
    cluster.open_dashboard(page)
    page.goto(f"{page.url}?task=absent")
    assert "Unknown task" in page.get_by_role("status").inner_text()
    page.get_by_role("link", name="Open the default task").click()
    expect(page.locator("#figures")).to_be_visible()


def test_lost_region_is_named(page, cluster):
    regions = [("a", [0, 1], False), ("b", [2], True), ("c", [3, 4], False)]
    cluster.update_status(regions=[RegionReport(*region) for region in regions])
    cluster.update_node(2, state="unreachable")
    cluster.open_dashboard(page)
    assert "region b is down; needs a, c" in page.locator("#summary").inner_text()


def test_selector_shows_a_whole_name_on_a_phone(page, cluster):
    cluster.open_dashboard(page)
    assert page.locator("#task").bounding_box()["width"] > 300
    assert list_clipped_elements(page) == []


def test_arrow_keys_change_the_task_and_keep_the_focus(page, cluster):
    cluster.open_dashboard(page)
    page.locator("#task").focus()
    for name in TASK_NAMES[1:]:
        with page.expect_response(f"**/v1/tasks/{name}/admin/history/sites"):
            page.keyboard.press("ArrowDown")
        page.locator("#figures").wait_for()
        assert page.evaluate("document.activeElement.id") == "task"
        assert page.url.endswith(f"?task={name}")
    page.go_back()
    expect(page.locator("#task")).to_have_value(TASK_NAMES[1])
