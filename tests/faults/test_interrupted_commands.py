"""Nodes die in the middle of an operator's command, which is then repeated."""

import json
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Lock

import numpy as np
import pytest
from click.testing import CliRunner

from petrel.cli.main import main
from petrel.client.errors import TransportError
from petrel.client.network.download import download_file
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient, backup_directory
from petrel.protocol.operator.request_ids import ACTION_COUNT_HEADER, REQUEST_ID_HEADER
from petrel.server.config import read_secrets
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.admin.small_network import NAMES, start_small_network
from tests.admin.test_backup import lose_every_disk, start_restored_nodes
from tests.admin.test_proxy_set_update import OLD_FINDINGS, write_table

NODE_INDICES = range(3)
COORDINATOR_INDEX = 0
"""The ready node with the lowest index coordinates."""

KILL_BEFORE_RENAME_SCRIPT = """
import os, signal, sys
from petrel.cli.main import main
def kill_before_rename(event, arguments):
    if event == "os.rename" and sys.argv[1] in str(arguments[1]):
        os.kill(os.getpid(), signal.SIGKILL)
sys.addaudithook(kill_before_rename)
main(sys.argv[2:])
"""
STOP_BEFORE_LAST_COMMIT_SCRIPT = """
import os, pathlib, signal
from petrel.metadata.recovery import restoration
def stop_process(*arguments):
    pathlib.Path(__file__).with_name("stopped").touch()
    os.kill(os.getpid(), signal.SIGSTOP)
restoration.finish_restore = stop_process
"""


def kill_nodes(cluster, indices):
    for index in indices:
        cluster.kill_node(index)


def start_nodes(cluster, indices):
    for index in indices:
        cluster.start_node(index)


class Interrupter:
    """Kills nodes during one request of a command, loses its response, and restarts them.

    In the phase `in_flight`, the coordinator and the request's node die while it is being sent, so
    either outcome is possible. In the phase `committed`, every node dies after it has succeeded.
    """

    def __init__(self, network, phase):
        self.network, self.cluster, self.phase = network, network.cluster, phase

    def interrupt_and_repeat(self, path_pattern, *arguments):
        """Return the repeated command's document. `path_pattern` selects the request."""
        admin_path = self.cluster.admin_credentials_path
        send_once, first_request_lock = Transport.send_once, Lock()

        def intercept_request(request_line, url, send_request):
            if not (re.fullmatch(path_pattern, request_line) and first_request_lock.acquire(False)):
                return send_request()
            self._kill_during_request(url, send_request)
            raise TransportError("the test dropped the response")

        def intercept_send(transport, endpoint, method, path, **options):
            send_request = partial(send_once, transport, endpoint, method, path, **options)
            headers = options.get("headers") or {}
            cannot_commit = REQUEST_ID_HEADER in headers and ACTION_COUNT_HEADER not in headers
            if cannot_commit or b'"is_preview":true' in (options.get("body") or b""):
                return send_request()
            return intercept_request(f"{method} {path}", endpoint.url, send_request)

        def intercept_download(transport, path, max_bytes):
            url = self.cluster.addresses[COORDINATOR_INDEX].endpoint
            send_request = partial(download_file, transport, path, max_bytes)
            return intercept_request(f"GET {path}", url, send_request)

        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(Transport, "send_once", intercept_send)
            monkeypatch.setattr(backup_directory, "download_file", intercept_download)
            environment = {"PETREL_CREDENTIALS": str(admin_path)}
            command = [*map(str, arguments), "--json"]
            result = CliRunner().invoke(main, command, env=environment, catch_exceptions=False)
        assert first_request_lock.locked(), f"no request matches {path_pattern}: {result.output}"
        self.cluster.wait_until_ready()
        if "rotate-keys" in arguments and result.exit_code == 0:
            # After a reported success, a repetition asks for another rotation.
            assert "no keys were generated" in run_command(admin_path, *arguments, exit_code=1)
            return json.loads(result.stdout)
        return run_json_command(admin_path, *arguments)

    def _kill_during_request(self, url, send_request):
        if self.phase == "committed":
            send_request()
            indices = NODE_INDICES
            kill_nodes(self.cluster, indices)
        else:
            endpoints = [address.endpoint for address in self.cluster.addresses]
            indices = {COORDINATOR_INDEX, endpoints.index(url)}
            with ThreadPoolExecutor(1) as pool:
                pool.submit(send_request)
                kill_nodes(self.cluster, indices)
        start_nodes(self.cluster, indices)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commands")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(directory / "operator-state"))
        with start_small_network(directory, len(NODE_INDICES)) as network:
            network.publish_round()
            yield network
            network.operator.close()


@pytest.fixture(params=["in_flight", "committed"])
def interrupter(network, request):
    network.cluster.wait_until_ready()
    return Interrupter(network, request.param)


def check_single_effect(interrupter, action, path_pattern, *arguments):
    """Interrupt and repeat the command; it must add exactly one `action` to the audit log."""
    count = interrupter.network.list_actions().count(action)
    document = interrupter.interrupt_and_repeat(path_pattern, *arguments)
    assert interrupter.network.list_actions().count(action) == count + 1
    return document


def check_next_round(network):
    latest_version = network.operator.get_status().latest_version
    assert network.publish_round() == latest_version + 1
    with network.create_client() as client:
        assert client.get_latest_teacher().version == latest_version + 1


def test_pause_and_resume(network, interrupter):
    check_single_effect(interrupter, "round.pause", "POST .*/pause", "round", "pause")
    assert network.operator.get_status().pause is not None
    check_single_effect(interrupter, "round.resume", "POST .*/resume", "round", "resume")
    assert network.operator.get_status().pause is None
    check_next_round(network)


def test_site_suspension(network, interrupter):
    arguments = "site", "suspend", NAMES[0]
    check_single_effect(interrupter, "site.suspend", "POST .*/suspend", *arguments)
    check_next_round(network)
    categories = network.operator.get_site_categories().sites
    assert [name for name in NAMES if "suspended" in categories[name]] == NAMES[:1]
    network.operator.resume_sites(NAMES[:1])


def test_retraction(network, interrupter):
    good = network.operator.get_status().latest_teacher
    bad_version = network.publish_round(change=lambda _, values: 1 - values)
    arguments = "teacher", "retract", bad_version, "--reason", "Inverted votes"
    check_single_effect(interrupter, "teacher.retract", "POST .*retract.*", *arguments)
    with network.create_client() as client:
        latest = client.get_latest_teacher().manifest
    assert (latest.version, latest.sha256) == (bad_version + 1, good.sha256)
    assert latest.retractions[:-1] == good.retractions
    check_next_round(network)


def test_proxy_set_update(network, interrupter, tmp_path):
    previous_number = network.operator.get_proxy_set().number
    image_ids = list(network.operator.download_proxy_set().image_ids[1:])
    image_ids.insert(100, interrupter.phase)  # In the last row, it would look like a footer.
    arguments = "proxy-set", "update", write_table(tmp_path, image_ids, OLD_FINDINGS)
    check_single_effect(interrupter, "proxy-set.update", "POST .*/proxy-set", *arguments)
    check_next_round(network)
    check_next_round(network)
    assert network.operator.get_proxy_set().number == previous_number + 1
    with network.create_client() as client:
        assert client.get_teacher(client.get_latest_teacher().version).image_ids == image_ids


def test_key_rotation(network, interrupter):
    cluster, count = network.cluster, len(network.operator.list_key_generations())
    arguments = "cluster", "rotate-keys", cluster.directory
    check_single_effect(interrupter, "cluster.rotate-keys", "POST .*/rotate", *arguments)
    fingerprints = [key.fingerprint for key in network.operator.list_key_generations()]
    assert len(fingerprints) == count + 1
    for index in NODE_INDICES:
        pairs = read_secrets(cluster.get_node_directory(index)).pairs
        assert [pair.fingerprint for pair in pairs] == fingerprints
    check_next_round(network)
    check_next_round(network)


def test_operator_recovery(network, interrupter):
    """Each run issues another token, so the single effect is that only the last one is valid."""
    network.operator.add_operator("thief")
    arguments = "operator", "recover", network.cluster.directory
    interrupter.interrupt_and_repeat("POST .*/operator-recovery/.*", *arguments)
    network.operator.close()
    admin_path = network.cluster.admin_credentials_path
    network.operator = OperatorClient.from_credentials(admin_path, retry_seconds=60)
    assert [operator.name for operator in network.operator.list_operators()] == ["admin"]
    check_next_round(network)


@pytest.mark.parametrize("path_pattern", ["POST /v1/backup", "GET .*/files/codes-1-.*"])
def test_backup_creation(network, interrupter, tmp_path, path_pattern):
    index = interrupter.interrupt_and_repeat(path_pattern, "backup", "create", tmp_path / "backup")
    assert index["latest_version"] == network.operator.get_status().latest_version
    admin_path = network.cluster.admin_credentials_path
    verified = run_json_command(admin_path, "backup", "verify", tmp_path / "backup")
    assert verified["file_count"] == index["file_count"]
    check_next_round(network)


def interrupt_first_starts(cluster, patch_path):
    """Kill every node while etcd initializes, and again before the restore's last transaction."""
    patch_path.mkdir()
    (patch_path / "sitecustomize.py").write_text(STOP_BEFORE_LAST_COMMIT_SCRIPT)
    etcd_path, marker_path = cluster.get_data_directory(0) / "etcd", patch_path / "stopped"

    def has_etcd_files():
        return any(names for _, _, names in os.walk(etcd_path))

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(patch_path), prepend=os.pathsep)
        for is_kill_time in (has_etcd_files, marker_path.exists):
            start_nodes(cluster, NODE_INDICES)
            try:
                wait_until(is_kill_time)
            finally:
                kill_nodes(cluster, NODE_INDICES)
            marker_path.unlink(missing_ok=True)


def test_restore_and_its_first_start(tmp_path):
    with start_small_network(tmp_path, len(NODE_INDICES)) as network:
        cluster, admin_path = network.cluster, network.cluster.admin_credentials_path
        network.publish_round()
        with network.create_client() as client:
            saved, receipt = client.get_latest_teacher(), client.get_receipt(1)
        run_json_command(admin_path, "backup", "create", tmp_path / "backup")
        lose_every_disk(network)
        arguments = ["backup", "restore", tmp_path / "backup", cluster.directory]
        for name in ("data/blobs/", "data/restore-plan", "peer.key", "node.toml", "bootstrap-"):
            command = [sys.executable, "-c", KILL_BEFORE_RENAME_SCRIPT, f"node-1/{name}"]
            result = subprocess.run([*command, *arguments, "--yes"], timeout=120)
            assert result.returncode == -signal.SIGKILL, name
        restore = run_json_command(admin_path, *arguments)

        interrupt_first_starts(cluster, tmp_path / "patch")
        start_restored_nodes(network)

        with network.operator as operator, network.create_client(1) as client:
            assert network.list_actions().count("backup.restore") == 1
            assert np.array_equal(client.get_teacher(1).codes, saved.codes)
            with network.create_client() as first_site:
                assert first_site.get_receipt(1) == receipt
            operator.confirm_recovery()
            assert network.publish_round() == restore["next_version"]
            privacy = client.get_latest_teacher().manifest.privacy
            assert privacy.lost_history_rho == restore["lost_history"]["rho"]
