"""Runs the shell blocks of docs/http-api.md as they are printed."""

import hashlib
import json
import shutil

import numpy as np
import pytest

from tests.admin.operator_support import wait_until
from tests.client.network import SiteShell, create_predictions, wait_for_process
from tests.client.ordered_network import start_ordered_network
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
    receipt = json.loads((tmp_path / "receipt.json").read_text())
    assert receipt["round"] == expected.round
    # Whoever lacks the site's salt cannot confirm the scores.
    scores = (tmp_path / "predictions.npy").read_bytes()
    assert receipt["sha256"] != hashlib.sha256(scores).hexdigest()
    assert np.array_equal(
        np.load(tmp_path / "upload.npy"), create_predictions(1000), equal_nan=True
    )
    assert (tmp_path / "image-ids.txt").read_text().split() == expected.image_ids
    assert np.array_equal(np.load(tmp_path / "labels.npy"), expected.labels, equal_nan=True)


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_curl_site_gets_no_labels_in_the_order_of_another_proxy_set(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        site = ordered.add_site()
        proxy_set = ordered.call_client(site, 0, "get_proxy_set")
        np.save(tmp_path / "predictions.npy", ordered.create_scores(proxy_set, 0).copy())
        process = SiteShell(tmp_path, site).start("sh", "-c", read_shell_blocks("http-api.md"))
        try:
            wait_until((tmp_path / "receipt.json").exists)
            ordered.update_proxy_set()
            ordered.abandon_round()
            ordered.network.publish_round()
            result = wait_for_process(process)
        finally:
            process.kill()
    assert result.returncode == 1 and "another proxy set" in result.stderr
    assert not (tmp_path / "labels.npy").exists()


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_curl_site_moves_to_the_proxy_set_that_it_uploads(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        site = ordered.add_site()
        proxy_set = ordered.call_client(site, 0, "get_proxy_set", ordered.update_proxy_set())
        ordered.abandon_round()
        np.save(tmp_path / "predictions.npy", ordered.create_scores(proxy_set, 0).copy())
        process = SiteShell(tmp_path, site).start("sh", "-c", read_shell_blocks("http-api.md"))
        try:
            wait_until((tmp_path / "receipt.json").exists)
            ordered.network.publish_round()
            assert wait_for_process(process).returncode == 0
        finally:
            process.kill()
        assert ordered.call_client(site, 0, "get_site").proxy_set == proxy_set.id


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_refused_upload_leaves_no_receipt_and_no_labels(shell, tmp_path):
    np.save(tmp_path / "predictions.npy", create_predictions(1000)[:-1])
    (tmp_path / "receipt.json").write_text('{"round": 0}')
    np.save(tmp_path / "labels.npy", create_predictions(1000))
    assert wait_for_process(shell.start("sh", "-c", read_shell_blocks("http-api.md"))).returncode
    assert not (tmp_path / "receipt.json").exists() and not (tmp_path / "labels.npy").exists()
