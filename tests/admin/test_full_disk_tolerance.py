"""A node whose disk is full is ready, but is no reserve against the loss of another."""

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
