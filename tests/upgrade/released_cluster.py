"""A cluster that an earlier release created, and its sites. It uses only public interfaces."""

import io
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.client.transport import Transport
from petrel.protocol.credentials import read_credentials
from petrel.simulation.local_cluster import LocalCluster

NODE_COUNT = 5
SITE_COUNT = 40
MIN_CONTRIBUTORS = 30
SHAPE = (2100, 3)
TIMEOUT_SECONDS = 120
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "aggregation.shard_cell_count": 600,
    # At the default of 16, a cell with MIN_CONTRIBUTORS votes must pass the noisy support test.
    "aggregation.noise_sigma_logits": 10,
}
TRUTH = np.random.default_rng(0).normal(-2, 2, SHAPE)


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

    def __init__(self, directory, release_python, settings, node_count=NODE_COUNT, **options):
        super().__init__(
            directory, node_count, *SHAPE, SETTINGS | settings, python=release_python, **options
        )
        self.release_python = release_python

    def enrol_sites(self):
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
        environment = os.environ | {"XDG_STATE_HOME": str(self.directory / "state")}
        result = subprocess.run(
            list(map(str, command)),
            capture_output=True,
            text=True,
            env=environment,
            timeout=2 * TIMEOUT_SECONDS,
        )
        assert not check or result.returncode == 0, result.stderr
        return result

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
