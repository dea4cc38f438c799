"""The checker catches defects that are seeded into real nodes, and only defects."""

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import (
    MANUAL_ROUND_SETTINGS,
    close_round,
    complete_round,
    upload_from_sites,
)
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


async def complete_two_rounds(run):
    Workload(run.sender).start_readers()
    await complete_round(run, 1)
    await complete_round(run, 2)


async def retry_in_next_round(run):
    Workload(run.sender).start_readers()
    upload = run.sender.create_upload("site-0")
    await run.sender.send_upload(1, upload)
    await upload_from_sites(run, 1, run.deployment.site_names[1:])
    await run.require_publication(1)
    await run.sender.send_upload(2, upload)


async def read_from_isolated_node(run):
    Workload(run.sender).start_readers()
    await complete_round(run, 1)
    await run.recorder.read_latest("site-0", 2)
    with isolate_nodes(run.nodes[2:], run.nodes[:2]):
        await complete_round(run, 2)
        await run.recorder.read_latest("site-0", 2)
    await wait_until_ready(run.sender)


async def cut_power_after_receipts(run, publication_timeout):
    Workload(run.sender).start_readers()
    await upload_from_sites(run, 1, run.deployment.site_names[1:])
    kill_nodes(run.nodes)
    for node in run.nodes:
        node.disk.drop_unsynced_writes()
        node.start()
    await close_round(run, 1)
    await run.require_publication(1, publication_timeout)


SEEDED_DEFECTS = {
    "skip_fsync": (lambda run: cut_power_after_receipts(run, 20), {"unpublished_receipts"}),
    "ignore_idempotency_keys": (retry_in_next_round, {"two_receipts_for_key"}),
    "count_upload_twice": (complete_two_rounds, {"published_below_quorum", "wrong_teacher"}),
    "skip_upload": (complete_two_rounds, {"withheld_at_quorum", "wrong_teacher"}),
    "keep_parent_shard": (complete_two_rounds, {"wrong_teacher"}),
    "read_mirror_without_quorum": (read_from_isolated_node, {"stale_latest"}),
}


@pytest.mark.parametrize("patch_name", SEEDED_DEFECTS)
def test_seeded_defect_is_caught(tmp_path, patch_name):
    scenario, expected_names = SEEDED_DEFECTS[patch_name]
    report = run_scenario(scenario, tmp_path, 3, MANUAL_ROUND_SETTINGS, patch_name=patch_name)
    assert report.violation_names >= expected_names, str(report)


@pytest.mark.parametrize(
    "scenario",
    [
        pytest.param(lambda run: cut_power_after_receipts(run, 120), id="cut_power"),
        retry_in_next_round,
        read_from_isolated_node,
    ],
)
def test_scenario_passes_without_defect(tmp_path, scenario):
    report = run_scenario(scenario, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)


@pytest.mark.parametrize("patch_name", ["coordinate_on_every_node", "lose_transaction_replies"])
def test_promises_hold_with_patch(tmp_path, patch_name):
    async def run_rounds(run):
        Workload(run.sender).start()
        for round_number in range(1, 31):
            await run.require_publication(round_number)

    settings = {"storage.redundancy": "coded"}
    report = run_scenario(run_rounds, tmp_path, 5, settings, patch_name=patch_name)
    assert not report.violations, str(report)


def test_failed_passes_leave_no_queue_of_shard_jobs(tmp_path):
    async def publish_after_failed_passes(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        counts = [node.log_path.read_text().count("shard combined") for node in run.nodes]
        # The first and the last pass may each give one node all 16 shards.
        assert sum(counts) >= 16 and max(counts) <= 2 * 16, counts

    report = run_scenario(
        publish_after_failed_passes,
        tmp_path,
        3,
        MANUAL_ROUND_SETTINGS,
        patch_name="fail_statistics_writes",
    )
    assert not report.violations, str(report)
