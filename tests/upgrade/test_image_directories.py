"""The image and state directories that the SDK of release 0.5.0 wrote open whole."""

import json
import shutil
from contextlib import closing

import numpy as np
import pytest

from tests.admin.operator_support import create_predictions
from tests.admin.small_network import SHAPE
from tests.client.interceptor import Exchange, Interceptor
from tests.client.network import SiteShell, wait_for_process
from tests.client.ordered_network import drop_receipt
from tests.images.published_set import publish_set
from tests.release import RELEASE_0_5, install_release


@pytest.mark.slow
def test_images_cached_teacher_and_unresolved_upload_open_whole(tmp_path):
    for name in ("release", "site"):
        (tmp_path / name).mkdir()
    python = install_release(tmp_path / "release", commit=RELEASE_0_5)
    with (
        publish_set(tmp_path) as published,
        closing(Interceptor((network := published.network).cluster)) as interceptor,
    ):
        [site] = network.cluster.add_sites(["upgraded"])
        shell = SiteShell(tmp_path / "site", interceptor.route(site))

        def run_release(*arguments):
            return wait_for_process(shell.start(python, "-m", "petrel", *arguments)).returncode

        published.sign_images()
        network.publish_round()
        assert run_release("proxy-set", "fetch", "images") == 0
        assert run_release("download", "--output=old.npy") == 0
        np.save(shell.directory / "scores.npy", create_predictions(SHAPE, 100))
        interceptor.hook = drop_receipt
        assert run_release("upload", "scores.npy", "--retry-seconds=0") == 75
        assert shell.run_petrel("download", "--cached", "--output=new.npy").returncode == 0
        old, new = (np.load(shell.directory / f"{name}.npy") for name in ("old", "new"))
        np.testing.assert_array_equal(new, old)

        interceptor.hook = Exchange.relay
        network.publish_round()
        assert json.loads(shell.run_petrel("upload", "scores.npy", "--json").stdout)["round"] == 2
        shutil.rmtree(published.output)  # The site needs nothing from the static server.
        assert "all 300 are present" in shell.run_petrel("check").stdout
        assert (shell.directory / "images" / ".petrel" / "tasks" / "default.json").exists()
        report = json.loads(shell.run_petrel("proxy-set", "fetch", "images", "--json").stdout)
        assert (report["downloaded_count"], report["failures"]) == (0, {})
