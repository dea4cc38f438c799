"""A host name that no resolver accepts is refused, and ends no node if it is already stored."""

import asyncio
import ssl

import pytest
from msgspec.structs import asdict, replace

from petrel.client.errors import ProblemError
from petrel.etcd.client import EtcdClient
from petrel.etcd.conditions import send_transactions
from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.protocol.operator.nodes import NewNode
from petrel.server.config import NodeDirectory
from tests.admin.operator_support import run_command, wait_until
from tests.admin.small_network import start_small_network

INVALID_HOSTS = ["127.0.0..1", f"{'a' * 64}.localhost"]


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1, spare_node_count=2) as network:
        yield network


def test_command_and_api_refuse_an_invalid_host(network):
    cluster, address = network.cluster, network.cluster.addresses[1]
    command = [cluster.admin_credentials_path, "node", "add", cluster.directory]
    for host in INVALID_HOSTS:
        for name, value in (("host", host), ("endpoint", f"https://{host}:443")):
            assert "is invalid" in run_command(*command, f"--{name}", value, exit_code=1)
            with pytest.raises(ProblemError, match="DNS label"):
                network.operator.add_node(NewNode(1, **asdict(address) | {name: value}))

    assert len(network.operator.get_membership().nodes) == 1


async def store_node_address(cluster, address):
    """Append to the node list without validation, as release 0.3.0 did."""
    certificates = NodeDirectory(cluster.get_node_directory(0)).peer_certificates
    context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
    client, is_committed = EtcdClient(cluster.addresses[0].etcd_client_url, context), False
    while not is_committed:
        entries = await client.read_prefix(NODE_LIST.prefix, await client.get_revision())
        transaction = Transaction(Snapshot().apply_changes(entries))
        transaction.put(NODE_LIST, "", transaction.get(NODE_LIST).add_node(address))
        [(is_committed, _)] = await send_transactions(client, [transaction])
    await client.close()


@pytest.mark.slow
def test_cluster_with_a_stored_invalid_host_restarts_and_removes_the_node(network):
    cluster, operator = network.cluster, network.operator
    network.upload_round()
    operator.add_node(NewNode(1, **asdict(cluster.addresses[1])))
    asyncio.run(store_node_address(cluster, replace(cluster.addresses[2], host=INVALID_HOSTS[0])))
    wait_until(lambda: not cluster.is_running(0) or len(operator.get_membership().nodes) == 3)

    cluster.kill_node(0)
    cluster.start_node(0)
    cluster.wait_until_ready()

    assert network.close_round(1) == 1
    assert "is removed" in run_command(cluster.admin_credentials_path, "node", "remove", 2)
    assert "Traceback" not in cluster.get_log_path(0).read_text()
