"""The loss of a region, and the nodes that the SDK chooses."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import PROGRESS_TIMEOUT_SECONDS, wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.local_run import run_scenario
from tests.faults.regional_cluster import RegionalCluster
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, upload_from_sites
from tests.faults.testbed.delays import enter_host, limit_uplink
from tests.faults.testbed.network import get_host
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


@contextmanager
def kill_region(nodes, other_nodes):
    kill_nodes(nodes)
    yield
    for node in nodes:
        node.start()


def test_region_is_killed_or_partitioned_at_the_peak_or_at_the_close(tmp_path):
    """The coordinator's region is lost each time. Every site's upload is in every round."""

    async def lose_region(run):
        lost_nodes, survivors, sites = run.nodes[:2], run.nodes[2:], run.deployment.site_names

        async def check_storage():
            paths = [path for node in survivors for path in node.disk.list_files("fragments")]
            return f"the survivors keep {paths}" if paths else None

        Workload(run.sender).start_readers()
        cases = itertools.product([kill_region, isolate_nodes], [len(sites) // 3, len(sites)])
        for number, (inject_fault, count) in enumerate(cases, start=1):
            uploads = run.sender.start_task(upload_from_sites(run, number, sites))
            await run.progress.wait_until(
                lambda n=number, count=count: len(run.progress.saved_sites[n]) >= count, "receipts"
            )
            with inject_fault(lost_nodes, survivors):
                await uploads
                await run.require_publication(number)
                await wait_until_resolved(check_storage)
            await wait_until_ready(run.sender)

    report = run_scenario(lose_region, tmp_path, 6, MANUAL_ROUND_SETTINGS, regions="aabbcc")
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 40


def list_preferred_hosts(cluster):
    def find_host(host_index, client):
        enter_host(host_index)
        return client.transport.call_with_retries(lambda endpoint: endpoint.host)

    cluster.create_clients()
    with ThreadPoolExecutor(1) as pool:
        return list(pool.map(find_host, cluster.site_hosts, cluster.clients))


def test_sdk_uses_the_nearest_node_unless_it_is_slow_or_lost(tmp_path):
    cluster = RegionalCluster(tmp_path, "abc", 6, (200_000, 20))
    with cluster.delay_regions(70):
        # A site counts a node as silent if its own thread stalls during the measurement.
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while list_preferred_hosts(cluster) != [get_host(index // 2) for index in range(6)]:
            assert time.monotonic() < deadline
        # Node 0 would need two minutes to store its two sites' uploads.
        assert 0 not in cluster.run_round(fault=limit_uplink(0, 0.5)).gateways
        cluster.wait_for_nodes()
        cluster.create_clients()
        cluster.run_round(2, cluster.power_off_nodes(cluster.list_nodes("b")), receipt_count=1)
