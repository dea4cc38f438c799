"""A cluster that an earlier release created, and its sites. It uses only public interfaces."""

import io
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import read_credentials
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.test_proxy_set_update import write_table

NODE_COUNT = 5
SITE_COUNT = 40
MIN_CONTRIBUTORS = 30
SHAPE = (2100, 3)
TIMEOUT_SECONDS = 120
STALLED_ROUND = 5
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "aggregation.shard_cell_count": 600,
    # At the default of 16, a cell with MIN_CONTRIBUTORS votes must pass the noisy support test.
    "aggregation.noise_sigma_logits": 10,
}
TRUTH = np.random.default_rng(0).normal(-2, 2, SHAPE)


def select_formats(*format_versions):
    """Return a mark that limits the `release` fixture. Format N is that of release 0.N.0."""
    return pytest.mark.parametrize("release", format_versions, indirect=True)


def create_predictions(round_number, site_index):
    """Return votes in which a missed upload withholds labels, and a repeated one publishes some.

    Images 0 to 39 have exactly MIN_CONTRIBUTORS votes, and images 40 to 79 have one less.
    """
    logits = TRUTH + np.random.default_rng([round_number, site_index]).normal(0, 1, SHAPE)
    predictions = (1 / (1 + np.exp(-logits))).astype(np.float16)
    distances = (np.arange(SITE_COUNT) - site_index) % SITE_COUNT
    predictions[:SITE_COUNT][distances >= MIN_CONTRIBUTORS] = np.nan
    predictions[SITE_COUNT : 2 * SITE_COUNT][distances >= MIN_CONTRIBUTORS - 1] = np.nan
    return predictions


def check_labels(labels):
    """Check that each site counted exactly once, and that the labels are the sites' consensus."""
    is_withheld = np.isnan(labels)
    assert is_withheld[SITE_COUNT : 2 * SITE_COUNT].all()
    assert is_withheld.sum() == SITE_COUNT * SHAPE[1]
    probabilities = labels[~is_withheld].astype(float)
    logits = np.log(probabilities) - np.log1p(-probabilities)
    assert np.corrcoef(logits, TRUTH[~is_withheld])[0, 1] > 0.85


class ReleasedCluster(LocalCluster):
    """One more site is enrolled than uploads, so a round closes only by command."""

    def __init__(self, directory, release, settings=(), node_count=NODE_COUNT, **options):
        settings, options["python"] = SETTINGS | dict(settings), release.python
        super().__init__(directory / "cluster", node_count, *SHAPE, settings, **options)
        self.release_python = release.python
        self.environment = {"XDG_STATE_HOME": str(directory / "state")}

    def __enter__(self):
        super().__enter__()
        with ExitStack() as cleanup:
            cleanup.push(self)
            self._enrol_sites()
            cleanup.pop_all()
        return self

    def _enrol_sites(self):
        names = [f"site-{index}" for index in range(SITE_COUNT + 1)]
        self.run_command(
            self.release_python,
            self.admin_credentials_path,
            *("site", "add", *names, "--output-directory", self.directory / "sites"),
        )
        self.sites = [read_credentials(self.get_site_path(index)) for index in range(SITE_COUNT)]
        self.proxy_set_id = json.loads(self.get_body(0, "/v1/proxy-set"))["id"]

    def get_site_path(self, site_index):
        return self.directory / "sites" / f"site-{site_index}.toml"

    def upgrade_node(self, node_index):
        self.python = sys.executable
        self.start_node(node_index)

    def upgrade_nodes(self):
        self.stop_nodes()
        self.start_nodes(sys.executable)
        self.wait_until_ready()

    def stop_nodes(self):
        for node_index in range(self.node_count):
            self.kill_node(node_index)

    def start_nodes(self, python):
        self.python = str(python)
        for node_index in range(self.node_count):
            self.start_node(node_index)

    def run_command(self, python, credentials_path, *arguments, check=True):
        command = [python, "-m", "petrel", *arguments]
        if credentials_path is not None:
            command += ["--credentials", credentials_path]
        result = subprocess.run(
            list(map(str, command)),
            capture_output=True,
            text=True,
            env=os.environ | self.environment,
            timeout=2 * TIMEOUT_SECONDS,
        )
        assert not check or result.returncode == 0, result.stderr
        return result

    def run_operator_command(self, python, *arguments):
        result = self.run_command(python, self.admin_credentials_path, *arguments, "--json")
        return json.loads(result.stdout)

    def upload_with_command(self, python, round_number, site_index):
        np.save(path := self.directory / "upload.npy", create_predictions(round_number, site_index))
        result = self.run_command(python, self.get_site_path(site_index), "upload", path, "--json")
        assert json.loads(result.stdout)["round"] == round_number

    def download_with_command(self, python, round_number):
        """Every call shares one state directory, and so the cached teacher of the call before."""
        path = self.directory / "teacher.npy"
        options = ["--output", path, "--wait-for-round", round_number]
        self.run_command(python, self.get_site_path(0), "download", *options)
        return np.load(path)

    def publish_with_commands(self, round_number, first_site_index=0):
        self.upload_sites(round_number, range(first_site_index, SITE_COUNT - 1))
        self.upload_with_command(sys.executable, round_number, SITE_COUNT - 1)
        self.end_round(round_number, "close")
        check_labels(labels := self.download_with_command(sys.executable, round_number))
        version = json.loads(self.get_body(0, "/v1/teachers/latest"))["version"]
        np.testing.assert_array_equal(labels, self.wait_for_labels(version))

    def check_receipts(self, receipts):
        for (round_number, site_index), original in receipts.items():
            served = self.get_body(site_index, f"/v1/rounds/{round_number}/receipt")
            assert served.startswith(original.removesuffix(b"}") + b',"round_state"')

    def read_document(self, path):
        return json.loads(
            self.send_request(self.admin_credentials, "GET", f"/v1/admin/{path}").body
        )

    def read_upload_counts(self):
        """Return those of the version history, by version."""
        versions = self.read_document("history/versions")["versions"]
        return {each["version"]: each["upload_count"] for each in versions}

    def update_proxy_set(self, image_indices):
        """Run the release's command. An index from SHAPE[0] on adds an image."""
        image_ids = [f"image-{index:07d}" for index in image_indices]
        findings = [f"finding-{index:02d}" for index in range(SHAPE[1])]
        path = write_table(self.directory.parent, image_ids, findings)
        self.run_operator_command(self.release_python, "proxy-set", "update", path)

    def send_request(self, credentials, method, path, **options):
        with Transport(credentials, retry_seconds=TIMEOUT_SECONDS) as transport:
            return transport.call_with_retries(
                lambda endpoint: transport.send_once(endpoint, method, path, **options)
            )

    def get_body(self, site_index, path):
        return self.send_request(self.sites[site_index], "GET", path).body

    def end_round(self, round_number, action):
        """Close or abandon a round, and wait for the next one to open."""
        path = f"/v1/admin/rounds/{round_number}/{action}"
        with OperatorClient.from_credentials(
            self.admin_credentials_path, retry_seconds=TIMEOUT_SECONDS
        ) as operator:
            operator._send_signed(path, None, object)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while json.loads(self.get_body(0, "/v1/rounds/current"))["state"] != "open":
            assert time.monotonic() < deadline, f"round {round_number + 1} did not open"
            time.sleep(0.01)

    def send_upload(self, round_number, site_index, key_round=None):
        """Upload the predictions of `key_round`, by default `round_number`, under their key."""
        key_round, body = key_round or round_number, io.BytesIO()
        np.save(body, create_predictions(key_round, site_index))
        headers = {"Idempotency-Key": f"key-{key_round}", "Petrel-Proxy-Set": self.proxy_set_id}
        path = f"/v1/rounds/{round_number}/upload"
        return self.send_request(
            self.sites[site_index], "PUT", path, headers=headers, body=body.getvalue()
        )

    def upload_sites(self, round_number, site_indices=range(SITE_COUNT)):
        """Return the receipts by (round, site index)."""
        with ThreadPoolExecutor(8) as executor:
            responses = executor.map(lambda i: self.send_upload(round_number, i), site_indices)
            return {(round_number, i): r.body for i, r in zip(site_indices, responses, strict=True)}

    def wait_for_labels(self, version):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return np.load(io.BytesIO(self.get_body(0, f"/v1/teachers/{version}/labels.npy")))
            except ProblemError:
                assert time.monotonic() < deadline, f"version {version} was not published"
                time.sleep(0.1)
