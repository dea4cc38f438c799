"""What a node costs while no site is active."""

import ssl
import time

import urllib3
from prometheus_client.parser import text_string_to_metric_families

from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until


def count_etcd_reads(cluster):
    """Return the number of range requests, linearizable or not, that node 0's member served."""
    certificates = NodeDirectory(cluster.get_node_directory(0)).peer_certificates
    context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
    with urllib3.PoolManager(ssl_context=context, server_hostname="localhost") as pool:
        text = pool.request("GET", f"{cluster.addresses[0].etcd_client_url}/metrics").data.decode()
    return sum(
        sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == "grpc_server_started_total" and sample.labels["grpc_method"] == "Range"
    )


def count_reads_in_two_seconds(cluster):
    initial_count = count_etcd_reads(cluster)
    time.sleep(2)
    return count_etcd_reads(cluster) - initial_count


def test_idle_node_sends_etcd_little_besides_the_leader_probe(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        # A new cluster is not idle until it has stored and confirmed its image IDs.
        cluster.operator.download_proxy_set()
        wait_until(lambda: count_reads_in_two_seconds(cluster) <= 2, timeout=60)
        started_at, initial_count = time.monotonic(), count_etcd_reads(cluster)
        time.sleep(5)
        read_count = count_etcd_reads(cluster) - initial_count
        # Per second: 0.67 leader probes and 0.12 quorum and compaction checks. A slow machine
        # only lowers these rates, and the constant allows for each loop's first pass.
        assert 0 < read_count <= 0.8 * (time.monotonic() - started_at) + 8
