"""A command on a task's page applies to that task."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.dashboard.mock_cluster import MockCluster


@pytest.mark.parametrize(("task", "option"), [("default", ""), ("chest", " --task chest")])
def test_command_for_reference_labels_names_the_task(page, task, option):
    cluster = MockCluster()
    cluster.update_status(task=task)
    for version in cluster.versions:
        version.findings[:] = [replace(each, auroc=None) for each in version.findings]
    cluster.open_dashboard(page)
    expect(page.locator("#trends code")).to_have_text(f"petrel{option} reference-labels set")
