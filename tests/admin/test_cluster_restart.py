"""`petrel cluster restart` with the SDK, and what operators see without a quorum."""

import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from importlib.metadata import version

import numpy as np
import pytest

from petrel.protocol.operator.nodes import RestartRequest
from petrel.protocol.upload_body import build_array_body
from tests.admin.operator_support import (
    create_predictions,
    invoke_command,
    run_command,
    scrape_metrics,
    wait_until,
)
from tests.admin.small_network import SHAPE, SITE_INDICES, start_small_network
from tests.server.raw_http import RawConnection

pytestmark = pytest.mark.slow


def read_start_times(network):
    """Return None unless every node has answered."""
    start_times = [node.started_at for node in network.operator.get_status().nodes]
    return start_times if all(start_times) else None


def test_restart_needs_one_release_and_a_quiet_moment(tmp_path, monkeypatch):
    """Node 1 looks for packages in a directory of its own first."""
    with start_small_network(tmp_path, 2, {"limits.idle_timeout_seconds": 3600}) as network:
        cluster, admin = network.cluster, network.cluster.admin_credentials_path
        package_directory = tmp_path / "packages"
        package_directory.mkdir()
        cluster.kill_node(1)
        cluster.kill_node(0)
        cluster.start_node(0)
        wait_until(lambda: "[1] do not answer" in run_command(admin, "status", exit_code=1))
        metrics = scrape_metrics(cluster, 0)
        assert (metrics["petrel_node_ready",], metrics["petrel_node_awaited", "1"]) == (0, 1)
        result = invoke_command(admin, "status", "--json", exit_code=1)
        states = [node["state"] for node in json.loads(result.stdout)["nodes"]]
        assert states == ["not_ready", "unreachable"]

        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(package_directory))
            cluster.start_node(1)
        run_command(admin, "status", "--wait", 120)
        start_times = wait_until(lambda: read_start_times(network))

        metadata_directory = package_directory / "petrel_distill-9.0.dist-info"
        metadata_directory.mkdir()
        (metadata_directory / "METADATA").write_text("Name: petrel-distill\nVersion: 9.0\n")
        output = run_command(admin, "cluster", "restart", exit_code=1)
        assert f"node 0 has {version('petrel-distill')}, node 1 has 9.0" in output

        shutil.rmtree(metadata_directory)
        (package_directory / "uvloop.py").write_text("raise ImportError('half installed')")
        output = run_command(admin, "cluster", "restart", exit_code=1)
        assert "node 1: the installed release does not load: ImportError: half installed" in output

        (package_directory / "uvloop.py").unlink()
        headers = {"Idempotency-Key": "open", "Petrel-Proxy-Set": network.first_set_id}
        with RawConnection(network.credentials[0]) as connection:
            request = "POST /v1/rounds/1/uploads", headers | {"Upload-Length": 2528}
            assert connection.send_request(*request)[0] == 201
        output = run_command(admin, "cluster", "restart", "--wait", 0, exit_code=1)
        assert "sites are uploading to round 1" in output

        assert wait_until(lambda: read_start_times(network)) == start_times
        assert "cluster.restart" not in network.list_actions()

        run_command(admin, "cluster", "restart", "--now")
        delayed_request = RestartRequest(start_times[0], start_times, is_immediate=True)
        assert network.operator.restart_nodes(delayed_request).activity is None
        assert network.list_actions().count("cluster.restart") == 1


def test_restart_fails_no_upload_of_the_sdk(tmp_path):
    """Sites upload round after round, and wait for each teacher, while all nodes restart."""
    with start_small_network(tmp_path, 3, {"round.min_uploads": 8}) as network:
        network.operator.revoke_sites(["absent"])
        is_stopping, receipts = threading.Event(), []

        def run_site(index):
            with network.create_client(index) as client:
                predictions = create_predictions(SHAPE, len(receipts) + index)
                receipt = client.upload_predictions(predictions)
                client.wait_for_teacher(receipt.round, timeout=300)
                return receipt

        def run_rounds():
            with ThreadPoolExecutor(len(SITE_INDICES)) as pool:
                while not is_stopping.is_set():
                    receipts.extend(list(pool.map(run_site, SITE_INDICES)))

        with ThreadPoolExecutor(1) as pool:
            rounds = pool.submit(run_rounds)
            try:
                wait_until(lambda: receipts or rounds.done())
                run_command(network.cluster.admin_credentials_path, "cluster", "restart")
                expected_count = len(receipts) + 2 * len(SITE_INDICES)
                wait_until(lambda: len(receipts) >= expected_count or rounds.done())
            finally:
                is_stopping.set()
            rounds.result()

        assert network.list_actions().count("cluster.restart") == 1
        for index in SITE_INDICES:
            assert network.cluster.get_log_path(index % 3).read_text().count('"node started"') == 2
            with network.create_client(index) as client:
                for receipt in receipts[index :: len(SITE_INDICES)]:
                    assert client.get_receipt(receipt.round).sha256 == receipt.sha256


def test_restart_does_not_wait_for_a_refused_upload(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        body = build_array_body(np.full(SHAPE, 3, np.float16))
        headers = {"Idempotency-Key": "refused", "Petrel-Proxy-Set": network.first_set_id}
        with RawConnection(network.credentials[0]) as connection:
            assert connection.send_request("PUT /v1/rounds/1/upload", headers, body)[0] == 422

        run_command(network.cluster.admin_credentials_path, "cluster", "restart", "--wait", 60)
