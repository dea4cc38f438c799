"""The rules of deploy/alerts.yml on the metrics of real nodes."""

import json
import os
import shutil
import subprocess

import pytest

from tests.admin.operator_support import scrape_metrics, wait_until
from tests.admin.small_network import start_small_network
from tests.admin.test_remedy_commands import find_problem
from tests.shell_blocks import REPOSITORY

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool on PATH"),
]


def check_firing_alerts(cluster, node_indices, expected_names):
    """Evaluate the rules as if the nodes' unlabelled metrics were constant for 10 minutes."""
    series = [
        {"series": f'{name}{{instance="{index}"}}', "values": f"{value:f}x10"}
        for index in node_indices
        for (name, *labels), value in scrape_metrics(cluster, index).items()
        if not labels
    ]
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "10m",
        "exp_samples": [{"labels": f'{{alertname="{n}"}}', "value": 1} for n in expected_names],
    }
    document = {
        "rule_files": [str(REPOSITORY / "deploy/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}],
    }
    path = cluster.directory.parent / "rules_test.json"
    path.write_text(json.dumps(document))
    subprocess.run(["promtool", "test", "rules", path], check=True)


@pytest.mark.parametrize("node_count", [3, 4])
def test_redundancy_alert_fires_while_a_dead_node_is_being_removed(tmp_path, node_count):
    with start_small_network(tmp_path, node_count) as network:
        cluster, dead_index = network.cluster, node_count - 1
        # The removal waits for the publication of this round.
        network.upload_round()
        check_firing_alerts(cluster, range(node_count), [])
        cluster.kill_node(dead_index)
        network.operator.remove_node(dead_index)
        indices = range(dead_index)
        wait_until(lambda: all(scrape_metrics(cluster, i)["petrel_node_ready",] for i in indices))
        assert find_problem(network, "node_change")
        check_firing_alerts(cluster, indices, ["PetrelRedundancyLost"])


@pytest.mark.isolated
def test_disk_alert_fires_for_a_disk_that_filled_at_once(tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "none", tmp_path], check=True)
    with start_small_network(tmp_path, 1) as network:
        check_firing_alerts(network.cluster, [0], [])
        usage = shutil.disk_usage(tmp_path)
        with (tmp_path / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, usage.free - usage.total // 11)
        wait_until(lambda: find_problem(network, "full_disk"))
        check_firing_alerts(network.cluster, [0], ["PetrelDiskFull"])
