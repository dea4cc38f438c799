"""benchmarks/round.py against real nodes. No test asserts a speed."""

import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from load_suite.bodies import Population, RoundPredictions
from load_suite.check import check_teachers
from load_suite.check_rounds import GeneratedUploads
from load_suite.load_site import describe_request
from load_suite.summary import WorkerReport, parse_records

from petrel import Client
from petrel.client.network.endpoint import Endpoint
from petrel.client.teachers import history
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import SiteStatus
from petrel.server.config import SECRETS_FILE, NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.seeded_secrets import SEEDED_COMMANDS_CODE
from tests.stored_files import copy_without_data

BENCHMARK = [sys.executable, Path(__file__).parents[2] / "benchmarks" / "round.py"]
WORKLOAD = ["--sites=50", "--processes=1", "--timeout-seconds=240", "--pause-seconds=0"]
# Otherwise timing decides whether a site presents its receipt, and screening its report.
FORCE_CHECKS = """
import sys
if "load_suite.site_group" in sys.orig_argv:
    import gevent.monkey
    gevent.monkey.patch_all()
    from petrel.client.teachers import history
    from petrel.protocol.messages import SiteStatus
    history.RECENT_RECEIPT_SECONDS, SiteStatus.may_have_problems = 0, True
"""


def summarize_output(output):
    result = subprocess.run(
        [*BENCHMARK, "summarize", "--json", "-"], input=output, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


@pytest.mark.usefixtures("seeded_commands")
def test_local_round_survives_a_kill_with_uneven_traffic():
    options = ["--images=3000", "--findings=2", "--rounds=1", "--download=plain", "--json"]
    options += ["--kill-at=close", "--stalled-fraction=0.1", "--busy-fraction=0.04"]
    result = subprocess.run(
        [*BENCHMARK, "local", *WORKLOAD, *options], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    [summary] = summarize_output(result.stdout)
    assert (summary["receipt_count"], summary["missing_receipt_count"]) == (45, 0)
    assert summary["checked_cell_count"] >= 4000
    assert summary["server_cpu_seconds"] > 0


@pytest.fixture(scope="module")
def national_output(tmp_path_factory):
    directory = tmp_path_factory.mktemp("patches")
    (directory / "sitecustomize.py").write_text(FORCE_CHECKS + SEEDED_COMMANDS_CODE)
    python_path = os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))
    options = ["--images=3000", "--findings=3", "--rounds=2", "--nodes=1", "--json", "--national"]
    options += ["--stalled-fraction=0.1", "--round-trip-ms=20", "--set=round.window_seconds=25"]
    result = subprocess.run(
        [*BENCHMARK, "local", *WORKLOAD, *options],
        capture_output=True,
        text=True,
        env=os.environ | {"PYTHONPATH": python_path},
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_national_rounds_have_rosters_and_close_at_their_deadlines(national_output):
    summaries = summarize_output(national_output)
    assert [summary["receipt_count"] for summary in summaries] == [45, 45]
    for summary in summaries:
        assert summary["deadline_to_close_seconds"] >= 0
        # The last finding has a roster of 5 sites, which is too small for a label.
        assert 1 / 3 <= summary["withheld_checked_cell_count"] / summary["checked_cell_count"] < 0.6


def test_load_sites_send_the_kinds_of_request_that_the_sdk_sends(
    national_output, tmp_path, monkeypatch
):
    requests, has_requested = set(), threading.Condition()
    open_response = Endpoint.open_response

    def record_request(endpoint, method, path, **options):
        if endpoint._token == credentials.token:
            with has_requested:
                requests.add(describe_request(method, path))
                has_requested.notify()
        return open_response(endpoint, method, path, **options)

    settings = {"round.period_seconds": 0, "round.min_uploads": 1}
    with LocalCluster(tmp_path / "cluster", 1, 3000, 2, settings) as cluster:
        credentials, _ = cluster.add_sites(["uploading", "idle"])
        monkeypatch.setattr(Endpoint, "open_response", record_request)
        monkeypatch.setattr(history, "RECENT_RECEIPT_SECONDS", 0)
        monkeypatch.setattr(SiteStatus, "may_have_problems", True)
        with Client(credentials, state_directory=tmp_path) as client, ThreadPoolExecutor() as pool:
            for number in (1, 2):
                requests.clear()
                array = RoundPredictions(Population(1, 3000, 2), number).build_array(0)
                wait = pool.submit(
                    client.wait_for_teacher, client.upload_predictions(array).round, 120
                )
                with has_requested:
                    assert has_requested.wait_for(lambda: any("wait=" in r for r in requests), 60)
                cluster.operator.close_round(number)
                wait.result()

    def select_required_requests(descriptions):
        """Probes, a second poll and a separate patch depend on timing."""
        optional = ("/healthz", "GET /v1/rounds/*/uploads/*", "&wait=*", "/patch?base=*")
        return {each for each in descriptions if not each.endswith(optional)}

    records = parse_records(national_output.splitlines())
    report = [record for record in records if isinstance(record, WorkerReport)][-1]
    assert select_required_requests(report.request_counts) == select_required_requests(requests)


def test_two_workers_share_remote_rounds_and_the_check_can_fail(tmp_path):
    settings = {"round.period_seconds": 0}
    with LocalCluster(tmp_path / "cluster", 1, 3000, 2, settings) as cluster:
        options = [f"--credentials={cluster.admin_credentials_path}", "--worker-count=2"]
        options += [f"--start-at={time.time()}", "--rounds=2"]
        options += ["--body=float16", "--body=votes"]
        workers = [
            subprocess.Popen(
                [*BENCHMARK, "remote", *WORKLOAD, *options, f"--worker-index={index}"],
                stdout=subprocess.PIPE,
                text=True,
            )
            for index in range(2)
        ]
        output = "".join(worker.communicate()[0] for worker in workers)
        assert [worker.returncode for worker in workers] == [0, 0]
        summaries = summarize_output(output)
        assert [summary["teacher_file"] for summary in summaries] == ["codes", "patch"]
        for summary in summaries:
            assert summary["receipt_count"] == 50
            assert summary["checked_cell_count"] >= 4000
            assert summary["withheld_checked_cell_count"] < 500
            assert summary["node_peak_memory_max_mib"] > 0

        # Another secret gives other noise, so the recomputed cells must differ.
        node_path = tmp_path / "other-node"
        copy_without_data(cluster.get_node_directory(0), node_path)
        secrets_path = node_path / SECRETS_FILE
        secret = NodeDirectory(node_path).secrets.cluster_secret
        secrets_path.write_text(secrets_path.read_text().replace(secret, "00" * 32))
        [check_directory] = cluster.directory.glob("check-*")
        (check_directory / "cells.npz").unlink()
        with (
            ThreadPoolExecutor(1) as executor,
            pytest.raises(VerificationError, match="version 1 differs from the reference"),
        ):
            get_uploads = partial(GeneratedUploads, check_directory)
            node = NodeDirectory(node_path)
            check_teachers(cluster.operator, node, check_directory, executor, get_uploads)
