"""A cluster finishes a round that was opened under an earlier version of the combining rule."""

import sys

import numpy as np
from scipy.special import expit

from petrel import Client
from petrel.aggregation import ALGORITHM_VERSION, Aggregator
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.aggregation.synthetic_votes import generate_logits

SITE_COUNT, IMAGE_COUNT = 10, 500
SETTINGS = {"aggregation.min_contributors": 4, "aggregation.noise_sigma_logits": 1.6}
LAUNCHER = """#!{python}
import sys
from petrel import aggregation
from petrel.cli.main import main
aggregation.ALGORITHM_VERSION = {version}
main(sys.argv[3:])
"""


def install_release(path, algorithm_version):
    """Write a substitute for `python -m petrel` that opens rounds with `algorithm_version`."""
    path.write_text(LAUNCHER.format(python=sys.executable, version=algorithm_version))
    path.chmod(0o755)


def test_open_round_and_smoothing_state_survive_an_upgrade_from_version_1(tmp_path):
    uploads = expit(generate_logits(SITE_COUNT, IMAGE_COUNT)[1][..., None]).astype(np.float16)
    launcher = tmp_path / "launcher"
    install_release(launcher, 1)
    settings = SETTINGS | {"round.period_seconds": 0}
    with LocalCluster(
        tmp_path / "cluster", 1, IMAGE_COUNT, 1, settings=settings, python=launcher
    ) as cluster:
        secret = bytes.fromhex(NodeDirectory(cluster.get_node_directory(0)).secrets.cluster_secret)
        aggregator = Aggregator(SITE_COUNT, IMAGE_COUNT, 1, settings=SETTINGS, secret=secret)
        sites = cluster.add_sites([f"site-{index}" for index in range(SITE_COUNT)])

        for round_number in (1, 2, 3):
            for index, credentials in enumerate(sites):
                if (round_number, index) == (2, SITE_COUNT // 2):
                    cluster.kill_node(0)
                    install_release(launcher, ALGORITHM_VERSION)
                    cluster.start_node(0)
                    cluster.wait_until_ready()
                with Client(credentials, state_directory=tmp_path / str(index)) as client:
                    client.upload_predictions(uploads[index])
            with Client(sites[0], state_directory=tmp_path / "0") as client:
                teacher = client.wait_for_teacher(round_number, timeout=120)

            expected = aggregator.combine_round(dict(enumerate(uploads)))
            assert teacher.labels.tobytes() == expected.tobytes()
