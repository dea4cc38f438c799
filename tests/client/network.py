"""A three-node cluster on which each test enrols its own site and publishes its own rounds."""

import itertools
import os
import subprocess
import sys
import time

import numpy as np

from petrel import Client
from petrel.protocol.credentials import write_credentials

IMAGE_COUNT = 2000
FINDING_COUNT = 3
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "round.min_uploads": 1,
    "aggregation.max_faulty_fraction": 0,
    "aggregation.min_contributors": 2,
    "aggregation.quorum_margin": 2,
    "aggregation.noise_sigma_logits": 0.05,
    "aggregation.enable_screening": "false",
    "aggregation.enable_collusion_filter": "false",
    "aggregation.enable_calibration": "false",
    "aggregation.enable_audit": "false",
}


def create_predictions(seed, image_count=IMAGE_COUNT):
    """Return one model's noisy view of a fixed truth. Every model abstains on row 0."""
    shape = (image_count, FINDING_COUNT)
    logits = np.random.default_rng(0).normal(-2, 2, shape)
    logits += np.random.default_rng([1, seed]).normal(0, 0.3, shape)
    logits[0] = np.nan
    return (1 / (1 + np.exp(-logits))).astype(np.float32)


class Network:
    """One enrolled site never uploads, so a round closes only by command."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.directory = directory
        self._counter = itertools.count()
        self.add_site()
        self.proxy_set_id = cluster.operator.get_proxy_set().id
        options = {"state_directory": directory / "voters", "proxy_set_id": self.proxy_set_id}
        self._voters = [Client(self.add_site(), **options) for _ in "ab"]

    def add_site(self):
        return self.cluster.add_sites([f"site-{next(self._counter)}"])[0]

    def get_round_number(self):
        return self.cluster.operator.get_current_round().round

    def close_round(self):
        round_number = self.get_round_number()
        image_count = self._voters[0].get_proxy_set().image_count
        for voter in self._voters:
            predictions = create_predictions(next(self._counter), image_count)
            voter.upload_predictions(predictions, round_number=round_number)
        self.cluster.operator.close_round(round_number)
        return round_number

    def wait_for_receipt(self, credentials, process):
        """Return once the site has a receipt in the open round, or `process` has exited."""
        with Client(credentials) as client:
            while process.poll() is None and client.get_receipt(self.get_round_number()) is None:
                time.sleep(0.1)

    def publish_round(self):
        return self._voters[0].wait_for_teacher(self.close_round(), timeout=120)


class SiteShell:
    """Runs commands in a site's working directory, with its credentials and state directory."""

    def __init__(self, directory, credentials):
        self.directory = directory
        write_credentials(directory / "site.toml", credentials)
        self.environment = {
            **os.environ,
            "PETREL_CREDENTIALS": str(directory / "site.toml"),
            "PETREL_STATE_DIRECTORY": str(directory / "state"),
        }

    def start(self, *command):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, cwd=self.directory, env=self.environment, **pipes)

    def start_petrel(self, *arguments):
        return self.start(sys.executable, "-m", "petrel", *map(str, arguments))

    def run_petrel(self, *arguments):
        return wait_for_process(self.start_petrel(*arguments))


def wait_for_process(process):
    try:
        stdout, stderr = process.communicate(timeout=240)
    finally:
        process.kill()
    assert "Traceback" not in stderr, stderr
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)
