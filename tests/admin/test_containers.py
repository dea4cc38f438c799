"""Nodes as a container runs them: a small read-only node directory, and a separate volume."""

import os
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest

from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError
from petrel.provisioning.node_addresses import plan_addresses
from petrel.provisioning.node_processes import stop_node_processes
from petrel.rpc import addresses
from petrel.simulation.local_cluster import reserve_ports
from tests.admin.operator_support import run_command, wait_until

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

    def start_nodes(self):
        for index in range(3):
            command = [*WITHOUT_PRIVILEGES * (os.getuid() == 0), sys.executable, "-m", "petrel"]
            command += ["node", "run", f"etc-{index}", f"--data-directory=volume-{index}"]
            with (self.directory / f"node-{index}.log").open("w") as log:
                self._processes.append(subprocess.Popen(command, cwd=self.directory, stderr=log))

    def stop_nodes(self):
        stop_node_processes(self._processes)

    def wait_for_refusal(self):
        log_paths = [self.directory / f"node-{index}.log" for index in range(3)]
        wait_until(lambda: all("The first start'" in path.read_text() for path in log_paths))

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
