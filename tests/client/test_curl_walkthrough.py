"""Runs the shell blocks of docs/http-api.md as they are printed."""

import json
import shutil

import numpy as np
import pytest

from tests.client.network import create_predictions, wait_for_process
from tests.shell_blocks import read_shell_blocks


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_site_takes_part_with_curl_alone(network, credentials, shell, tmp_path):
    script = read_shell_blocks("http-api.md")
    np.save(tmp_path / "predictions.npy", create_predictions(1000))
    process = shell.start("sh", "-eu", "-c", script)
    network.wait_for_receipt(credentials, process)
    expected = network.publish_round()
    result = wait_for_process(process)
    assert (result.returncode, result.stdout) == (0, "labels.npy: OK\n"), result.stderr
    assert json.loads((tmp_path / "receipt.json").read_text())["round"] == expected.round
    assert (tmp_path / "image-ids.txt").read_text().split() == expected.image_ids
    assert np.array_equal(np.load(tmp_path / "labels.npy"), expected.labels, equal_nan=True)
