"""The rules that limit a round after an outage of the cluster or of its publications."""

import asyncio
import json
import time
from datetime import UTC, datetime

import pytest

from tests.faults.checker.counting import compute_quorum
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round, upload_from_sites
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated

WINDOW_SECONDS = 5


def test_full_backlog_refuses_uploads_and_is_published_in_order(tmp_path):
    async def fill_backlog(run):
        Workload(run.sender).start_readers()
        for round_number in (1, 2):
            await complete_round(run, round_number)
        for round_number in (3, 4, 5):
            await upload_from_sites(run, round_number, run.deployment.site_names)
        await run.progress.wait_until(lambda: run.progress.open_round == 6, "round 6")
        for node in run.nodes:
            operation = await run.sender.send_hedged(
                lambda _, index=node.index: run.recorder.put_upload(
                    index, 6, run.sender.create_upload("site-0")
                ),
                lambda operation: operation.has_receipt or operation.error_code == "backlog_full",
            )
            assert operation.status == 503, str(operation)
        kill_nodes(run.nodes)
        for node in run.nodes:
            node.patch_name = None
            node.start()
        await complete_round(run, 6)
        assert run.progress.latest_version == 6

    settings = MANUAL_ROUND_SETTINGS | {"round.max_backlog": 3}
    report = run_scenario(fill_backlog, tmp_path, 3, settings, patch_name="stall_third_publication")
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 60


def assert_first_round_was_open_at(run, monotonic_time):
    for operation in run.history.get_operations("read_round"):
        if operation.is_successful and json.loads(operation.response)["round"] > 1:
            assert operation.finished_at > monotonic_time
    assert time.monotonic() > monotonic_time


def test_first_sites_after_an_outage_do_not_own_the_round(tmp_path):
    """A restart of all nodes after the deadline gives the round another window."""

    async def upload_after_deadline(run):
        Workload(run.sender).start_readers()
        site_names, quorum = run.deployment.site_names, compute_quorum(run.deployment)
        await upload_from_sites(run, 1, site_names[: quorum - 1])
        kill_nodes(run.nodes)
        await asyncio.sleep(WINDOW_SECONDS)
        restarted_at = time.monotonic()
        for node in run.nodes:
            node.start()
        await wait_until_ready(run.sender)
        await upload_from_sites(run, 1, [site_names[quorum - 1]])
        await run.require_publication(1)
        # The window starts once the cluster serves, which can be before every node is ready.
        started_at = min(
            operation.started_at
            for operation in run.history.get_operations("read_round", "upload")
            if operation.is_successful and operation.started_at > restarted_at
        )
        assert_first_round_was_open_at(run, started_at + WINDOW_SECONDS)

    settings = {"round.window_seconds": WINDOW_SECONDS}
    report = run_scenario(upload_after_deadline, tmp_path, 3, settings)
    assert not report.violations, str(report)


def test_round_that_reaches_min_uploads_after_its_deadline_gets_another_window(tmp_path):
    async def upload_after_deadline(run):
        async def describe_future_deadline():
            operation = await run.recorder.read_round("site-0", 0)
            if operation.is_successful:
                deadline = datetime.fromisoformat(json.loads(operation.response)["deadline"])
                if (datetime.now(UTC) - deadline).total_seconds() > 1:
                    return None
            return str(operation)

        Workload(run.sender).start_readers()
        site_names, quorum = run.deployment.site_names, compute_quorum(run.deployment)
        await upload_from_sites(run, 1, site_names[: quorum - 1])
        await wait_until_resolved(describe_future_deadline)
        started_at = time.monotonic()
        await upload_from_sites(run, 1, [site_names[quorum - 1]])
        await run.require_publication(1)
        assert_first_round_was_open_at(run, started_at + WINDOW_SECONDS)

    settings = {"round.window_seconds": WINDOW_SECONDS}
    report = run_scenario(upload_after_deadline, tmp_path, 3, settings)
    assert not report.violations, str(report)
