"""With too little noise for a support test, the checker knows the tier of every cell."""

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, upload_from_sites
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


def test_every_cell_at_the_quorum_is_trusted_although_a_node_crashes_in_each_round(tmp_path):
    async def crash_between_uploads(run):
        Workload(run.sender).start_readers()
        for round_number, node in enumerate(run.nodes, 1):
            await upload_from_sites(run, round_number, run.deployment.site_names[:5])
            kill_nodes([node])
            node.start()
            await upload_from_sites(run, round_number, run.deployment.site_names[5:])
            await run.require_publication(round_number)
            await wait_until_ready(run.sender)

    settings = MANUAL_ROUND_SETTINGS | {"aggregation.noise_sigma_logits": 1.25}
    report = run_scenario(crash_between_uploads, tmp_path, 3, settings)
    assert not report.violations, str(report)
