"""Nodes as a container runs them: a small read-only node directory, and a separate volume."""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError
from petrel.provisioning.node_addresses import plan_addresses
from petrel.provisioning.node_processes import stop_node_processes
from petrel.rpc import addresses
from petrel.server.config import NodeDirectory
from petrel.server.reference_directory import create_reference_directory
from petrel.simulation.local_cluster import reserve_ports
from tests.admin.disk_copies import declare_lost
from tests.admin.operator_support import run_command, wait_until
from tests.faults.test_copied_data_directories import (
    copy_directory,
    replace_volume,
    wait_until_copies_are_refused,
)
from tests.shell_blocks import REPOSITORY

IMAGE_IDS = [f"scan-{index:030d}" for index in range(40_000)]
# Root ignores permissions only through these capabilities.
WITHOUT_PRIVILEGES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


class Containers:
    """Three nodes that have only copies of their directories."""

    def __init__(self, directory, cleanup, *options):
        self.directory, self._cleanup, self._processes = directory, cleanup, []
        self.base_port, reservation = reserve_ports(3)
        cleanup.enter_context(reservation)
        self.admin_path = directory / "cluster/admin.toml"
        options = [*options, f"--base-port={self.base_port}"]
        self.output = run_command("", "cluster", "init", directory / "cluster", *options)
        self.operator = cleanup.enter_context(
            OperatorClient.from_credentials(self.admin_path, retry_seconds=120)
        )
        for index in range(3):
            path = shutil.copytree(directory / f"cluster/node-{index}", directory / f"etc-{index}")
            assert sum(file.stat().st_size for file in path.iterdir()) < 2**20
            path.chmod(0o500)
            cleanup.callback(path.chmod, 0o700)
        cleanup.callback(self.stop_nodes)

    def get_node_directory(self, index):
        return self.directory / f"etc-{index}"

    def start_nodes(self):
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory / "reference")}
        for index in range(3):
            command = [*WITHOUT_PRIVILEGES * (os.getuid() == 0), sys.executable, "-m", "petrel"]
            command += ["node", "run", f"etc-{index}", f"--data-directory=volume-{index}"]
            with (self.directory / f"node-{index}.log").open("w") as log:
                process = subprocess.Popen(command, cwd=self.directory, stderr=log, env=environment)
            self._processes.append(process)

    def stop_nodes(self):
        stop_node_processes(self._processes)

    def wait_for_refusal(self, text="The first start'"):
        log_paths = [self.directory / f"node-{index}.log" for index in range(3)]
        wait_until(lambda: all(text in path.read_text() for path in log_paths))

    def permit_first_start(self):
        for index in range(3):
            (self.directory / f"volume-{index}").mkdir(exist_ok=True)
            (self.directory / f"volume-{index}/bootstrap-token").touch()


def test_read_only_nodes_start_one_history_on_equal_ports(tmp_path):
    table_path = tmp_path / "proxy-set.csv"
    table_path.write_text("image_id,edema\n" + "".join(f"{name},\n" for name in IMAGE_IDS))
    with ExitStack() as cleanup:
        options = ["--hosts=127.0.0.1,127.0.0.2,127.0.0.3", f"--proxy-set={table_path}"]
        containers = Containers(tmp_path, cleanup, *options)
        operator = containers.operator
        assert {url.rpartition(":")[2] for url in operator.credentials.endpoints} == {
            str(containers.base_port)
        }
        containers.start_nodes()
        containers.wait_for_refusal()

        containers.permit_first_start()

        run_command(containers.admin_path, "status", "--wait=120")
        assert f"petrel proxy-set update {table_path}" in containers.output
        with operator.transport.override_retry_seconds(0), pytest.raises(PetrelError) as refusal:
            operator.download_proxy_set()
        assert "petrel proxy-set update" in str(refusal.value)
        run_command(containers.admin_path, "proxy-set", "update", table_path)
        assert operator.download_proxy_set().image_ids == IMAGE_IDS
        wait_until(lambda: not list(tmp_path.glob("volume-*/bootstrap-token")))
        containers.stop_nodes()
        for index in range(3):
            (tmp_path / f"volume-{index}").rename(tmp_path / f"unmounted-{index}")
        containers.start_nodes()
        containers.wait_for_refusal()
        assert not list(tmp_path.glob("volume-*/etcd/member"))


@pytest.mark.slow
def test_read_only_nodes_recognize_restored_volume_snapshots(tmp_path):
    with ExitStack() as cleanup:
        containers = Containers(tmp_path, cleanup, "--nodes=3", "--images=10", "--findings=1")
        containers.permit_first_start()
        containers.start_nodes()
        revoked = containers.operator.add_operator("revoked")
        containers.stop_nodes()
        for index in range(3):
            copy_directory(tmp_path / f"volume-{index}", tmp_path / f"snapshot-{index}")
        containers.start_nodes()
        run_command(containers.admin_path, "status", "--wait=120")
        containers.operator.revoke_operator("revoked")
        wait_until(lambda: len(list(tmp_path.glob("reference/*/*/revoked-token-hashes"))) == 3)
        containers.stop_nodes()

        for index in range(3):
            replace_volume(tmp_path / f"volume-{index}", tmp_path / f"snapshot-{index}")
        containers.start_nodes()

        wait_until_copies_are_refused(containers.operator.credentials)
        declare_lost(containers, 0, range(3))
        assert containers.operator.get_status().fork is not None
        with (
            Transport(revoked, retry_seconds=60) as transport,
            pytest.raises(PetrelError, match="invalid_token"),
        ):
            transport.send_request("GET", "/v1/proxy-set")


def test_node_without_a_writable_reference_directory_does_not_start(tmp_path):
    (tmp_path / "reference").mkdir(0o500)
    with ExitStack() as cleanup:
        containers = Containers(tmp_path, cleanup, "--nodes=3", "--images=10", "--findings=1")
        containers.permit_first_start()

        containers.start_nodes()

        containers.wait_for_refusal("Set reference_directory in")
        assert not list(tmp_path.glob("volume-*/etcd/member"))


def test_reference_directory_avoids_the_file_system_of_the_data(tmp_path, monkeypatch):
    run_command("", "cluster", "init", tmp_path / "c", "--nodes=1", "--images=10", "--findings=1")
    node_path = tmp_path / "c/node-0"

    def select_directory(state_path, data_path):
        monkeypatch.setenv("XDG_STATE_HOME", str(state_path))
        return create_reference_directory(NodeDirectory(node_path), data_path)

    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_volume:
        assert select_directory(tmp_path, node_path / "data") == node_path
        assert select_directory(tmp_path, Path(other_volume, "data")) == node_path
        assert select_directory(other_volume, node_path / "data").is_relative_to(other_volume)
    config_path = node_path / "node.toml"
    config_path.write_text(f'reference_directory = "{tmp_path}/own"\n{config_path.read_text()}')
    assert select_directory(tmp_path, node_path / "data").parent == tmp_path / "own"
    with pytest.raises(PetrelError, match="outside its data directory"):
        select_directory(tmp_path, tmp_path / "own")


def test_documented_container_keeps_its_state_directory_on_a_named_volume():
    lines = (REPOSITORY / "deploy/Containerfile").read_text().splitlines()
    [path] = [line.split("=")[1] for line in lines if line.startswith("ENV XDG_STATE_HOME=")]

    assert f"VOLUME {path}" in lines and not Path(path).is_relative_to("/var/lib/petrel")
    assert f"--volume petrel-reference:{path} " in (REPOSITORY / "docs/operations.md").read_text()


@pytest.mark.skipif(not has_ipv6_loopback(), reason="this machine has no IPv6")
def test_nodes_reach_each_other_over_ipv6_and_derive_a_synthetic_set(tmp_path):
    with ExitStack() as cleanup:
        options = ["--hosts=::1,[::1],0:0:0:0:0:0:0:1", "--images=100000", "--findings=1"]
        containers = Containers(tmp_path, cleanup, *options)
        containers.permit_first_start()
        containers.start_nodes()

        run_command(containers.admin_path, "status", "--wait=120")

        assert containers.operator.credentials.endpoints[0].startswith("https://[::1]:")
        assert containers.operator.download_proxy_set().image_ids[-1] == "image-0099999"


@pytest.mark.parametrize("has_ipv6", [False, True])
def test_default_bind_host_accepts_every_family_of_the_machine(monkeypatch, has_ipv6):
    if not has_ipv6:
        monkeypatch.setattr(socket, "has_dualstack_ipv6", lambda: False)
    with addresses.create_listening_socket(addresses.EVERY_ADDRESS, 0, 8) as server:
        for host in ["127.0.0.1", *["::1"] * (has_ipv6 and has_ipv6_loopback())]:
            socket.create_connection((host, server.getsockname()[1]), timeout=30).close()


def test_only_nodes_of_one_machine_get_different_ports():
    hosts = ["a.test", "fd00::1", "A.test", "localhost", "127.0.0.1"]
    assert [each.peer_port for each in plan_addresses(hosts, 0)] == [1, 1, 11, 1, 11]
