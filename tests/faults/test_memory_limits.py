"""A node with 2 cores stays within its memory for many sites, many findings and many images."""

import io
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pytest
import urllib3

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until

pytestmark = pytest.mark.timeout(1200)

GIBIBYTE = 2**30
TWO_SITES = {
    "aggregation.min_contributors": 2,
    "aggregation.noise_sigma_logits": 0.48,
    "aggregation.max_faulty_fraction": 0,
}
MEMORY_LIMIT = """
import os, psutil
os.cpu_count = lambda: 2
memory = psutil.virtual_memory()._replace(total={})
psutil.virtual_memory = lambda: memory
"""


@contextmanager
def start_node(directory, monkeypatch, memory_bytes, shape, **settings):
    """Yield a cluster of one node, and a function that returns the peak of all its processes."""
    (directory / "sitecustomize.py").write_text(MEMORY_LIMIT.format(memory_bytes))
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
    settings, sizes = {"round.period_seconds": 0, "round.window_seconds": 3600} | settings, []

    def measure_memory(node):
        while node.is_running():
            with suppress(psutil.Error):
                processes = [node, *node.children(recursive=True)]
                for _ in range(20):
                    sizes.append(sum(process.memory_full_info().pss for process in processes))
                    time.sleep(0.05)

    with (
        ThreadPoolExecutor() as pool,
        LocalCluster(directory / "cluster", 1, *shape, settings) as cluster,
    ):
        pool.submit(measure_memory, psutil.Process(cluster.get_process_id(0)))
        yield cluster, lambda: max(sizes)


def publish_round(cluster, sites, shape, number):
    """Return once the round's scan has finished and its uploads are deleted."""
    signal = np.random.default_rng(0).normal(-2, 2, shape).astype(np.float32)
    context = ssl.create_default_context(cadata=sites[0].ca_certificate)
    url = f"{sites[0].endpoints[0]}/v1"
    retries = urllib3.Retry(100, status_forcelist=[429, 503])
    http = urllib3.PoolManager(ssl_context=context, maxsize=4, retries=retries)
    authorization = {"Authorization": f"Bearer {sites[0].token}"}
    proxy_set_id = http.request("GET", f"{url}/proxy-set", headers=authorization).json()["id"]

    def upload_predictions(index):
        logits = signal + np.random.default_rng([index, number]).standard_normal(shape, np.float32)
        np.save(body := io.BytesIO(), (1 / (1 + np.exp(-logits))).astype(np.float16))
        headers = {"Authorization": f"Bearer {sites[index].token}", "Idempotency-Key": str(number)}
        headers["Petrel-Proxy-Set"] = proxy_set_id
        response = http.request(
            "PUT", f"{url}/rounds/{number}/upload", headers=headers, body=body.getvalue()
        )
        assert response.status < 300, response.data

    with http, ThreadPoolExecutor(4) as pool:
        list(pool.map(upload_predictions, range(len(sites))))
    wait_until(lambda: cluster.operator.get_round(number).teacher_version, 900)
    wait_until(lambda: not (cluster.get_data_directory(0) / f"fragments/{number}").exists(), 900)


@pytest.mark.parametrize(("site_count", "finding_count"), [(6000, 20), (600, 200)])
def test_scan_stays_within_the_memory_limit(tmp_path, monkeypatch, site_count, finding_count):
    shape = 4000, finding_count
    with start_node(tmp_path, monkeypatch, GIBIBYTE, shape) as (cluster, get_peak_bytes):
        sites = cluster.add_sites([f"site-{index}" for index in range(site_count)])
        publish_round(cluster, sites, shape, 1)

    print(f"peak: {get_peak_bytes() >> 20} MiB")
    assert "collusion scan" not in cluster.get_log_path(0).read_text()
    assert get_peak_bytes() < GIBIBYTE


def test_retraction_stays_within_its_minimum(tmp_path, monkeypatch):
    shape, memory_bytes = (4_000_000, 10), 629 * 2**20
    with start_node(tmp_path, monkeypatch, memory_bytes, shape, **TWO_SITES) as (
        cluster,
        get_peak_bytes,
    ):
        sites = cluster.add_sites(["first", "second"])
        for number in (1, 2):
            publish_round(cluster, sites, shape, number)
        assert cluster.operator.retract_teachers(2, "test").version == 3

    print(f"peak: {get_peak_bytes() >> 20} MiB")
    assert get_peak_bytes() < memory_bytes


def test_node_with_little_memory_restores_a_version(tmp_path, monkeypatch):
    shape, memory_bytes = (100_000, 10), 404 * 2**20
    with start_node(tmp_path, monkeypatch, memory_bytes, shape, **TWO_SITES) as (
        cluster,
        get_peak_bytes,
    ):
        sites = cluster.add_sites(["first", "second"])
        for number in (1, 2):
            publish_round(cluster, sites, shape, number)

        replacement = cluster.operator.retract_teachers(2, "test")
        assert replacement.find_retraction(2).restored_version == 1
        assert cluster.operator.retract_teachers(1, "test").version == 4

    print(f"peak: {get_peak_bytes() >> 20} MiB")
    assert get_peak_bytes() < memory_bytes
