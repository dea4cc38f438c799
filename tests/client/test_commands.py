"""The site's commands, run as processes."""

import io
import json
import signal
import subprocess
import sys
import threading
from collections import Counter

import msgspec
import numpy as np
import pandas as pd
import pytest

from petrel import Client
from petrel.client.network.transport import order_endpoints
from petrel.protocol.credentials import Credentials
from tests.client.network import SiteShell, create_predictions, wait_for_process

PREDICTIONS = create_predictions(1000)


def test_template_to_teacher(network, shell, tmp_path):
    assert shell.run_petrel("check").stdout.endswith("Ready to take part.\n")
    table = pd.read_csv(io.StringIO(shell.run_petrel("proxy-set", "export").stdout), index_col=0)
    table[:] = PREDICTIONS
    table.rename(columns={"finding-00": "target"}).iloc[::-1, :2].to_csv(tmp_path / "scores.csv.gz")

    refusal = shell.run_petrel("upload", "scores.csv.gz", "--json")
    assert (refusal.returncode, json.loads(refusal.stdout)["outcome"]) == (1, "not_saved")
    assert "--column SOURCE=FINDING" in refusal.stderr
    upload = shell.run_petrel("upload", "scores.csv.gz", "--column", "target=finding-00", "--json")
    assert upload.returncode == 0
    assert "No values for finding-02" in upload.stderr
    assert "(100%)" in upload.stderr

    round_number = json.loads(upload.stdout)["round"]
    download = shell.start_petrel("download", "--output", "t.npy", "--wait-for-round", round_number)
    expected = network.publish_round()
    assert wait_for_process(download).returncode == 0
    assert np.array_equal(np.load(tmp_path / "t.npy"), expected.labels, equal_nan=True)

    arguments = ["--output", "t.npy", "--wait-for-round", round_number + 1, "--timeout", 0]
    assert shell.run_petrel("download", *arguments).returncode == 1
    assert np.array_equal(np.load(tmp_path / "t.npy"), expected.labels, equal_nan=True)


def test_validate_compares_with_the_teacher_also_offline(
    network, credentials, interceptor, tmp_path
):
    network.publish_round()
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    np.save(tmp_path / "good.npy", PREDICTIONS)
    np.save(tmp_path / "swapped.npy", PREDICTIONS[:, [1, 0, 2]])
    report = json.loads(shell.run_petrel("validate", "good.npy", "--json").stdout)
    assert [finding["verdict"] for finding in report["findings"]] == ["agrees"] * 3
    assert {method for method, _, _ in interceptor.requests} == {"GET"}
    interceptor.hook = lambda exchange: None
    result = shell.run_petrel("validate", "swapped.npy", "--strict", "--retry-seconds", 0)
    assert result.returncode == 1
    assert "probably swapped" in result.stdout


def test_upload_warns_of_shuffled_rows_and_its_receipt_verifies(network, shell, tmp_path):
    network.publish_round()
    np.save(tmp_path / "shuffled.npy", np.random.default_rng(0).permutation(PREDICTIONS))
    upload = shell.run_petrel("upload", "shuffled.npy", "--json")
    assert (upload.returncode, "probably shuffled" in upload.stderr) == (0, True)
    (tmp_path / "receipt.json").write_text(upload.stdout)
    assert "signature is valid" in shell.run_petrel("receipt", "verify", "receipt.json").stdout
    (tmp_path / "receipt.json").write_text(json.dumps(json.loads(upload.stdout) | {"round": 999}))
    result = shell.run_petrel("receipt", "verify", "receipt.json", "--json")
    assert (result.returncode, json.loads(result.stdout)["is_valid"]) == (1, False)


def test_site_with_a_slash_in_its_name_gets_a_receipt(network):
    [credentials] = network.cluster.add_sites(["Lake D/B/A Lake Hospital"])
    with Client(credentials) as client:
        receipt = client.upload_predictions(PREDICTIONS)
        network.publish_round()
        assert client.get_receipt(receipt.round).site == "Lake D/B/A Lake Hospital"


def test_download_offers_the_cache_during_an_outage(network, credentials, interceptor, tmp_path):
    expected = network.publish_round()
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    assert shell.run_petrel("download", "--output=first.npy").returncode == 0
    interceptor.hook = lambda exchange: None
    refusal = shell.run_petrel("download", "--output=t.npy", "--retry-seconds=0")
    assert f"--cached writes version {expected.version}" in refusal.stderr
    assert shell.run_petrel("download", "--output=t.npy", "--cached").returncode == 0
    assert np.array_equal(np.load(tmp_path / "t.npy"), expected.labels, equal_nan=True)


def test_waiting_upload_reports_and_outlasts_an_outage(credentials, interceptor, tmp_path):
    interceptor.hook = lambda exchange: None
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    upload = shell.start_petrel("upload", "predictions.npy", "--wait", "--retry-seconds=0")
    try:
        first_line = upload.stderr.readline()
    finally:
        interceptor.hook = lambda exchange: exchange.relay()
        result = wait_for_process(upload)
    assert (first_line.startswith("Still retrying"), result.returncode) == (True, 0)


def test_unknown_outcome_exits_with_75(credentials, interceptor, tmp_path):
    interceptor.hook = lambda exchange: None if exchange.command == "PATCH" else exchange.relay()
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    result = shell.run_petrel("upload", "predictions.npy", "--retry-seconds", 5)
    assert (result.returncode, result.stderr.count("Outcome unknown")) == (75, 1)


def test_upload_behind_a_stopped_one_names_the_holder(credentials, interceptor, tmp_path):
    has_lock, is_finished = threading.Event(), threading.Event()

    def hold_upload(exchange):
        if exchange.path.endswith("/uploads"):
            has_lock.set()
            is_finished.wait(120)
        exchange.relay()

    interceptor.hook = hold_upload
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    shell = SiteShell(tmp_path, interceptor.route(credentials))
    holder = shell.start_petrel("upload", "predictions.npy")
    try:
        assert has_lock.wait(120)
        holder.send_signal(signal.SIGSTOP)
        result = shell.run_petrel("upload", "predictions.npy", "--retry-seconds", 1)
    finally:
        holder.kill()
        holder.communicate()
        is_finished.set()
    assert result.returncode == 1
    assert f"Not saved: process {holder.pid} on" in result.stderr


@pytest.mark.parametrize("redirection", [">/dev/full", "2>/dev/full", ">/dev/full 2>&1"])
def test_saved_upload_exits_with_0_when_its_log_cannot_be_written(
    network, credentials, shell, tmp_path, redirection
):
    np.save(tmp_path / "predictions.npy", PREDICTIONS)
    script = f"{sys.executable} -m petrel upload predictions.npy {redirection}"
    assert wait_for_process(shell.start("sh", "-c", script)).returncode == 0
    with Client(credentials) as client:
        assert client.get_receipt(network.get_round_number()) is not None


def test_missing_credentials_file_is_an_outcome_in_json(shell):
    result = shell.run_petrel("upload", "predictions.npy", "--credentials=missing.toml", "--json")
    assert (result.returncode, json.loads(result.stdout)["outcome"]) == (1, "not_saved")


@pytest.mark.parametrize(
    ("changes", "failed_check"),
    [
        ({"token": "petrel_wrong"}, "credentials"),
        ({"ca_certificate": ""}, "TLS"),
        ({"signing_public_keys": ["11" * 32]}, "round"),
    ],
)
def test_check_names_the_failing_layer(network, credentials, tmp_path, changes, failed_check):
    network.publish_round()
    shell = SiteShell(tmp_path, msgspec.structs.replace(credentials, **changes))
    result = shell.run_petrel("check", "--json")
    checks = json.loads(result.stdout)["checks"]
    assert result.returncode == 1
    assert {check["name"] for check in checks if check["status"] == "failed"} == {failed_check}


def test_check_fails_on_an_altered_manifest(network, credentials, interceptor, tmp_path):
    network.publish_round()

    def alter_manifest(exchange):
        response = exchange.forward()
        body = response.data
        if exchange.path == "/v1/teachers/latest":
            body = body.replace(b'"round":', b'"round":1')
        exchange.reply(response.status, body, response.headers)

    interceptor.hook = alter_manifest
    result = SiteShell(tmp_path, interceptor.route(credentials)).run_petrel("check", "--json")
    [failure] = [check for check in json.loads(result.stdout)["checks"] if check["status"] != "ok"]
    assert (result.returncode, failure["name"], failure["status"]) == (1, "teacher", "failed")
    assert "signature" in failure["detail"]


def test_help_imports_no_heavy_library():
    command = [sys.executable, "-X", "importtime", "-m", "petrel", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "upload" in result.stdout
    assert not any(name in result.stderr for name in ("numpy", "urllib3", "pyarrow", "aiohttp"))


def test_sites_spread_over_the_nodes_and_fail_over_to_all_others():
    urls = [f"https://node-{index}.invalid" for index in range(9)]
    orders = [
        order_endpoints(Credentials(urls, f"token-{index}", "", [], preferred_endpoint_index=index))
        for index in range(603)
    ]
    assert set(Counter(order[0] for order in orders).values()) == {67}
    assert len({order[1] for order in orders if order[0] == urls[0]}) == 8
