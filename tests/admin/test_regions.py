"""The regions of the nodes in the commands, the status, the metrics and the endpoint list."""

import pytest
from msgspec.structs import replace

from petrel import Client
from petrel.client.errors import ProblemError, TeacherTimeoutError
from petrel.placement.regions import describe_regions
from petrel.protocol.operator.nodes import EndpointList, RegionReport
from petrel.provisioning import node_changes
from petrel.provisioning.node_addresses import plan_addresses
from petrel.server.config import ConfigError, NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, wait_until


def test_loss_of_a_region_counts_the_failed_nodes_of_the_others():
    regions = dict(enumerate(["a", "a", "b", "", "c"]))
    assert describe_regions(regions, [3, 7], 2) == [
        RegionReport("a", [0, 1], False),
        RegionReport("b", [2], True),
        RegionReport("c", [4], True),
    ]


@pytest.mark.parametrize("regions", [["a"], ["a", ""], ["a", "b c"], ["a", "b\n"], ["a", "=b"]])
def test_invalid_regions_are_refused(regions):
    with pytest.raises(ConfigError, match="region"):
        plan_addresses(["first", "second"], 8400, regions=regions)


def test_regions_are_reported_and_can_be_changed(tmp_path, monkeypatch):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "state"))
    with LocalCluster(tmp_path / "cluster", spare_node_count=1, regions="abc") as cluster:
        admin, operator = cluster.admin_credentials_path, cluster.operator

        def fetch_body(path):
            return operator.transport.send_request("GET", path).body

        def fetch_endpoint_regions():
            verifier = operator.transport.verifier
            return verifier.verify_document(fetch_body("/v1/endpoints"), EndpointList, 0).regions

        expected = [RegionReport(name, [index], True) for index, name in enumerate("abc")]
        wait_until(lambda: operator.get_status().regions == expected)
        assert "no node 3" in run_command(admin, "node", "set-region", "a", 3, exit_code=1)
        assert "0, 1" in run_command(admin, "node", "set-region", "a", 1)
        wait_until(lambda: "does not survive the loss of a" in run_command(admin, "status"))
        wait_until(lambda: b'region_loss_tolerated{region="a"} 0' in fetch_body("/metrics"))
        urls = cluster.admin_credentials.endpoints
        wait_until(lambda: fetch_endpoint_regions() == {"a": urls[:2], "c": urls[2:]})

        add_command = (admin, "node", "add", cluster.directory)
        assert "--region is missing" in run_command(*add_command, exit_code=2)
        run_command(*add_command, "--region", "d")
        nodes = operator.get_membership().nodes
        assert [node.region for node in nodes] == list("aacd")
    # A restore founds its history on these configurations.
    addresses = node_changes.read_node_addresses(cluster.directory)
    node_changes.reset_node_list(cluster.directory, addresses)
    nodes = NodeDirectory(cluster.get_node_directory(0)).config.nodes
    assert [node.region for node in nodes] == list("aacd")


def test_waiting_client_learns_the_regions_of_the_first_nodes_and_adds_no_endpoint(tmp_path):
    with LocalCluster(tmp_path / "cluster", regions="aab") as cluster:
        urls = cluster.admin_credentials.endpoints
        credentials = replace(cluster.admin_credentials, endpoints=urls[:2])
        with Client(credentials, state_directory=tmp_path / "state") as client:
            # An answer without the header must not cancel the announcement of an earlier one.
            endpoint = client.transport.endpoints[0]
            with pytest.raises(ProblemError, match="no_teacher"):
                client.transport.send_once(endpoint, "GET", "/v1/teachers/latest")
            endpoint.probe_liveness(30)
            assert endpoint.has_announced_regions
            endpoint.has_announced_regions = False

            with pytest.raises(TeacherTimeoutError):
                client.wait_for_teacher(1, timeout=0)
            store = client.transport.endpoint_store
            assert store.list_region_endpoints(urls[0]) == urls[:2]
            assert store.list_endpoints() == urls[:2]
