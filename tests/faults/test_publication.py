"""A publication continues after a failure, and repeats only the work that is lost."""

import pytest

from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round, upload_from_sites
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


def count_log_lines(run, text):
    return [node.log_path.read_text().count(text) for node in run.nodes]


def test_next_coordinator_computes_no_shard_again(tmp_path):
    async def kill_coordinator_before_commit(run):
        async def describe_unsynced_nodes():
            counts = count_log_lines(run, "teacher synced")
            return None if all(counts) else f"the sync counts are {counts}"

        Workload(run.sender).start_readers()
        await upload_from_sites(run, 1, run.deployment.site_names)
        await wait_until_resolved(describe_unsynced_nodes)
        shard_counts = count_log_lines(run, "shard combined")
        kill_nodes(run.nodes[:1])
        await run.require_publication(1)
        assert sum(shard_counts) >= 16
        assert count_log_lines(run, "shard combined") == shard_counts
        run.nodes[0].start()

    report = run_scenario(
        kill_coordinator_before_commit,
        tmp_path,
        3,
        MANUAL_ROUND_SETTINGS,
        patch_name="stall_first_coordinator",
    )
    assert not report.violations, str(report)


@pytest.mark.parametrize(
    "patch_name", ["encode_slice_unequally", "lose_accepted_slice", "fail_first_teacher_syncs"]
)
def test_failed_build_is_repaired(tmp_path, patch_name):
    async def complete_two_rounds(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await complete_round(run, 2)
        assert all(count_log_lines(run, "fault injected"))

    report = run_scenario(
        complete_two_rounds, tmp_path, 3, MANUAL_ROUND_SETTINGS, patch_name=patch_name
    )
    assert not report.violations, str(report)
