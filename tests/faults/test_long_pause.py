"""A node resumes to find hundreds of connections that their clients have given up."""

import asyncio

import pytest

from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario

pytestmark = pytest.mark.isolated

PAUSE_SECONDS = 70
"""Longer than the timeouts of requests, idle bodies and TLS handshakes."""


def test_node_resumes_after_its_clients_timed_out(tmp_path):
    async def pause_node(run):
        Workload(run.sender).start()
        await run.require_recovery()
        node = run.nodes[0]
        with node.pause(includes_etcd=False):
            await asyncio.sleep(PAUSE_SECONDS)
        await asyncio.sleep(3)
        assert node.is_running, f"the node exited with status {node.process.returncode}"
        await run.require_recovery()

    report = run_scenario(pause_node, tmp_path)
    assert not report.violations, str(report)
