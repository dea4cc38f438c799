"""`petrel node add` and `petrel node remove`, with real nodes and the SDK."""

import shutil

import pytest

from petrel.protocol.credentials import write_credentials
from petrel.provisioning.cluster_directory import list_node_paths
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.admin.small_network import start_small_network
from tests.shell_blocks import read_shell_blocks, start_five_node_script


@pytest.fixture(autouse=True)
def isolate_state(tmp_path, monkeypatch):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "operator-state"))


def add_node(cluster):
    document = run_json_command(cluster.admin_credentials_path, "node", "add", cluster.directory)
    cluster.start_node(document["node_id"])
    cluster.wait_until_ready([document["node_id"]])
    return document


def test_clients_follow_a_move_with_their_credentials_and_a_restore_keeps_it(tmp_path):
    with start_small_network(tmp_path, 1, spare_node_count=2) as network:
        cluster, admin = network.cluster, network.cluster.admin_credentials_path
        network.publish_round()
        run_command(admin, "cluster", "rotate-keys", cluster.directory)
        assert "last node" in run_command(admin, "node", "remove", 0, exit_code=1)
        [receipt] = network.upload_round([0])
        assert add_node(cluster)["endpoint"] == cluster.addresses[1].endpoint
        add_node(cluster)
        assert "Until that is complete, 0 may fail.\n  Round 2" in run_command(admin, "status")
        network.publish_round(range(1, 8))
        wait_until(lambda: run_json_command(admin, "status")["fault_tolerance"] == 1)
        with network.create_client(0) as client:
            labels = client.get_latest_teacher().labels

        assert "Node 0 is removed" in run_command(admin, "node", "remove", 0)
        assert "Node 0 is removed" in run_command(admin, "node", "remove", 0)
        with network.create_client(8) as absent_site:
            # The only endpoint that this site knows is the removed node's.
            assert absent_site.get_latest_teacher().version == 2
        cluster.kill_node(0)
        with network.create_client(0) as client:
            assert client.get_latest_teacher().labels.tobytes() == labels.tobytes()
            assert client.get_receipt(2).signature == receipt.signature
        assert network.publish_round() == 3
        assert [node["index"] for node in run_json_command(admin, "status")["nodes"]] == [1, 2]
        assert [path.name for path in list_node_paths(cluster.directory)] == ["node-1", "node-2"]
        [new_site] = network.operator.add_sites(["new"])
        assert new_site.endpoints == [address.endpoint for address in cluster.addresses[1:]]
        actions = network.list_actions()
        assert (actions.count("node.add"), actions.count("node.remove")) == (2, 1)

        run_command(admin, "backup", "create", tmp_path / "backup")
        for index in (1, 2):
            cluster.kill_node(index)
            shutil.rmtree(cluster.get_data_directory(index))
        run_command(admin, "backup", "restore", tmp_path / "backup", cluster.directory)
        for index in (1, 2):
            cluster.start_node(index)
        status = run_json_command(admin, "status", "--wait", 120)
        assert ([node["index"] for node in status["nodes"]], status["latest_version"]) == (
            [1, 2],
            3,
        )


def test_commands_resume_and_refuse(tmp_path):
    with start_small_network(tmp_path, 3, spare_node_count=2) as network:
        cluster, admin = network.cluster, network.cluster.admin_credentials_path
        network.publish_round()
        write_credentials(tmp_path / "token-only.toml", cluster.admin_credentials)
        output = run_command(tmp_path / "token-only.toml", "node", "remove", 0, exit_code=1)
        assert "needs the cluster key" in output
        assert "no node 7" in run_command(admin, "node", "remove", 7, exit_code=1)
        arguments = ["node", "add", cluster.directory]
        assert "is invalid" in run_command(admin, *arguments, "--host", "a b", exit_code=1)

        # As after an interruption between the registration and the creation of the directory.
        assert run_json_command(admin, *arguments)["node_id"] == 3
        shutil.rmtree(cluster.get_node_directory(3))
        assert run_json_command(admin, *arguments)["node_id"] == 3
        output = run_command(admin, "status")
        assert "Until that is complete, 1 may fail.\n  Node 3 joins once it runs" in output
        assert "Critical" not in output and "No further node may fail" not in output
        run_command(admin, "node", "remove", 3)
        assert run_json_command(admin, *arguments)["node_id"] == 4
        assert network.list_actions().count("node.add") == 2

        cluster.kill_node(2)
        wait_until(lambda: network.operator.get_status().nodes[2].state == "unreachable")
        assert "[2] do not serve" in run_command(admin, "node", "remove", 1, exit_code=1)
        run_command(admin, "node", "remove", 2)
        assert network.publish_round() == 2


def test_runbook_adds_moves_and_removes_nodes(tmp_path):
    with start_five_node_script(read_shell_blocks("changes.md#Nodes"), tmp_path) as shell:
        assert shell.wait(600) == 0, (tmp_path / "output.txt").read_text()
        status = run_json_command(tmp_path / "cluster/admin.toml", "status")
        assert [(node["index"], node["state"]) for node in status["nodes"]] == [
            (index, "ready") for index in (1, 3, 4)
        ]
