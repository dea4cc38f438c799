"""A page that stays open during a restore shows the restored cluster's figures."""

from datetime import timedelta

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.admin.recovery_support import create_backup, restore_backup
from tests.admin.small_network import start_small_network
from tests.dashboard.mock_cluster import NOW, MockCluster
from tests.dashboard.pages import get_problem, sign_in, trigger_poll


@pytest.mark.slow
def test_privacy_loss_includes_the_lost_versions_without_a_reload(page, tmp_path):
    with start_small_network(tmp_path, 1) as network:
        viewer = network.operator.add_operator("viewer", "read-only")
        network.publish_round()
        create_backup(network)
        page.goto(viewer.endpoints[0])
        sign_in(page, viewer.token)
        expect(page.locator("#summary")).to_contain_text("Version 1")
        earlier_text = page.locator("#privacy").text_content()

        restore_backup(network, should_resume=False)
        expect(get_problem(page, "pause")).to_be_visible()
        text = page.locator("#privacy").text_content()
        page.reload()
        expect(get_problem(page, "pause")).to_be_visible()
        assert text == page.locator("#privacy").text_content() != earlier_text


def test_privacy_loss_is_fetched_again_after_a_minute(page):
    cluster = MockCluster()
    cluster.open_dashboard(page)
    expect(page.locator("#privacy")).to_contain_text("All versions")
    with page.expect_response("**/v1/admin/privacy"):
        cluster.status = replace(cluster.status, server_time=NOW + timedelta(minutes=1))
        trigger_poll(page)
