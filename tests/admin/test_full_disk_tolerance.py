"""A node whose disk is full is ready, says so, and is no reserve against the loss of another."""

import pytest

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import scrape_metrics, wait_until

FULL_DISK_CODE = """
import shutil
measure_disk = shutil.disk_usage
def measure_full_disk(path):
    usage = measure_disk(path)
    return usage._replace(free=0) if "node-2" in str(path) else usage
shutil.disk_usage = measure_full_disk
"""

SWITCHED_DISK_CODE = """
import os, shutil
from petrel.server.health import NodeHealth
measure_disk, measure_periodically = shutil.disk_usage, NodeHealth.measure_disk
def measure_switched_disk(path):
    usage = measure_disk(path)
    return usage._replace(free=0) if os.path.exists(os.environ["FULL_DISK_MARKER"]) else usage
async def measure_once(health):
    if not hasattr(health, "is_measured"):
        health.is_measured = True
        await measure_periodically(health)
shutil.disk_usage, NodeHealth.measure_disk = measure_switched_disk, measure_once
"""


@pytest.mark.slow
def test_status_does_not_depend_on_the_periodic_disk_measurement(tmp_path, monkeypatch):
    marker_path = tmp_path / "full"
    marker_path.touch()
    (tmp_path / "sitecustomize.py").write_text(SWITCHED_DISK_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("FULL_DISK_MARKER", str(marker_path))
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        [node] = cluster.operator.get_status().nodes
        assert node.is_disk_full and node.disk_free_bytes == 0
        marker_path.unlink()
        [node] = cluster.operator.get_status().nodes
        assert not node.is_disk_full and node.disk_free_bytes > 0


@pytest.mark.slow
def test_no_region_may_be_lost_beside_a_full_disk(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FULL_DISK_CODE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with LocalCluster(tmp_path / "cluster", regions="abc") as cluster:

        def list_survivable_regions():
            metrics, regions = scrape_metrics(cluster, 0), cluster.operator.get_status().regions
            in_metrics = [name for name in "abc" if metrics["petrel_region_loss_tolerated", name]]
            return in_metrics, [region.name for region in regions if region.survives_loss]

        wait_until(lambda: list_survivable_regions() == (["c"], ["c"]), timeout=60)
