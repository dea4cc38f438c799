"""Rounds and `--wait` of the last release continue under windows that follow the UTC clock."""

import sys
import time
from datetime import UTC, datetime

import msgspec
import numpy as np

from petrel.protocol.messages import Receipt
from tests.release import install_release
from tests.upgrade.released_cluster import (
    NODE_COUNT,
    ReleasedCluster,
    check_labels,
    create_predictions,
)

PERIOD_SECONDS = 15
YEAR_SECONDS = 365 * 86400


def test_cluster_between_two_rounds_continues_and_both_clients_wait(tmp_path):
    release_python = install_release(tmp_path)
    settings = {"round.period_seconds": YEAR_SECONDS}
    with ReleasedCluster(tmp_path / "cluster", release_python, settings) as cluster:
        cluster.enrol_sites()
        cluster.upload_sites(1)
        cluster.operator.close_round(1)
        check_labels(cluster.wait_for_labels(1))
        cluster.operator.set_settings({"round.window_seconds": 1})
        for node_index in range(NODE_COUNT):
            cluster.kill_node(node_index)
        for node_index in range(NODE_COUNT):
            cluster.upgrade_node(node_index)

        current = cluster.operator.get_current_round()
        assert (current.round, current.state) == (2, "scheduled")
        assert current.opens_at.timestamp() % YEAR_SECONDS == 0
        cluster.upload_sites(2)
        assert cluster.operator.get_current_round().state == "scheduled"
        arguments = ("config", "set", f"round.period_seconds={PERIOD_SECONDS}")
        cluster.run_command(sys.executable, cluster.admin_credentials_path, *arguments)
        cluster.run_command(sys.executable, cluster.admin_credentials_path, "round", "close")
        check_labels(cluster.wait_for_labels(2))

        for python in (release_python, sys.executable):
            time.sleep(PERIOD_SECONDS + 1 - time.time() % PERIOD_SECONDS)
            cluster.operator.abandon_round(cluster.operator.get_current_round().round)
            current = cluster.operator.get_current_round()
            assert current.state == "scheduled" and current.opens_at > datetime.now(UTC)
            np.save(tmp_path / "predictions.npy", create_predictions(current.round, 0))
            arguments = ("upload", tmp_path / "predictions.npy", "--wait", "--json")
            result = cluster.run_command(python, cluster.get_site_path(0), *arguments)
            receipt = msgspec.json.decode(result.stdout, type=Receipt)
            assert receipt.round == current.round and receipt.saved_at >= current.opens_at
