"""The nodes' use of CPU, memory, network and disk during one round."""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Protocol

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

from petrel.client.network.endpoint import Endpoint
from petrel.client.network.transport import Transport
from petrel.protocol.errors import PetrelError
from petrel.simulation.local_cluster import LocalCluster

SAMPLE_PERIOD_SECONDS = 0.1
SAMPLES_PER_PROCESS_SCAN = 10
WORKER_NAME_PREFIX = "petrel-"
PEAK_MEMORY_METRIC = "petrel_peak_resident_bytes"


class ResourceUsage(msgspec.Struct, frozen=True):
    """Totals over all processes of the nodes; `peak_resident_mib` has one entry per node."""

    cpu_seconds: float
    etcd_cpu_seconds: float
    peak_resident_mib: list[int]
    network_received_bytes: int
    network_sent_bytes: int
    disk_written_bytes: int


class ResourceMonitor(Protocol):
    def start_measurement(self) -> None: ...

    def read_usage(self) -> ResourceUsage: ...

    def finish_measurement(self) -> ResourceUsage: ...


def list_node_processes(process_id: int) -> list[psutil.Process]:
    """Return a node's process, and then its descendants: etcd and the workers."""
    node = psutil.Process(process_id)
    return [node, *node.children(recursive=True)]


def measure_worker_memory(processes: list[psutil.Process]) -> dict[int, int]:
    """Return each worker's proportional set size, because the workers share most of their pages."""
    sizes = {}
    for process in processes:
        with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
            if process.name().startswith(WORKER_NAME_PREFIX):
                sizes[process.pid] = process.memory_full_info().pss
    return sizes


class ProcessMonitor:
    """Samples a local cluster's processes. Network bytes are all of the loopback interface's."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster

    def start_measurement(self) -> None:
        self._peak_resident_bytes = [0] * self._cluster.node_count
        self._counters: dict[int, tuple[float, int]] = {}
        self._etcd_process_ids: set[int] = set()
        self._scan_processes()
        self._sample_processes()
        self._initial_counters = dict(self._counters)
        self._initial_network_bytes = _read_loopback_bytes()
        self._is_finished = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_finished, daemon=True)
        self._thread.start()

    def finish_measurement(self) -> ResourceUsage:
        self._is_finished.set()
        self._thread.join()
        return self.read_usage()

    def read_usage(self) -> ResourceUsage:
        self._sample_processes()
        cpu_seconds, written_bytes = {}, 0
        for process_id, (final_cpu_seconds, final_written_bytes) in dict(self._counters).items():
            initial_cpu_seconds, initial_bytes = self._initial_counters.get(process_id, (0, 0))
            cpu_seconds[process_id] = final_cpu_seconds - initial_cpu_seconds
            written_bytes += final_written_bytes - initial_bytes
        network_bytes = _read_loopback_bytes() - self._initial_network_bytes
        return ResourceUsage(
            round(sum(cpu_seconds.values()), 1),
            round(sum(cpu_seconds.get(process_id, 0) for process_id in self._etcd_process_ids), 1),
            [size // 2**20 for size in self._peak_resident_bytes],
            network_bytes,
            network_bytes,
            written_bytes,
        )

    def _sample_until_finished(self) -> None:
        sample_count = 0
        while not self._is_finished.wait(SAMPLE_PERIOD_SECONDS):
            if (sample_count := sample_count + 1) % SAMPLES_PER_PROCESS_SCAN == 0:
                self._scan_processes()
            self._sample_processes()

    def _scan_processes(self) -> None:
        self._processes: dict[int, list[psutil.Process]] = {}
        self._worker_bytes: dict[int, int] = {}
        for node_index in range(self._cluster.node_count):
            with suppress(psutil.NoSuchProcess):
                processes = list_node_processes(self._cluster.get_process_id(node_index))
                self._processes[node_index] = processes
                self._worker_bytes |= measure_worker_memory(processes)
                self._etcd_process_ids |= {each.pid for each in processes if each.name() == "etcd"}

    def _sample_processes(self) -> None:
        for node_index, processes in dict(self._processes).items():
            resident_bytes = 0
            for process in processes:
                with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                    times = process.cpu_times()
                    written_bytes = process.io_counters().write_bytes
                    self._counters[process.pid] = times.user + times.system, written_bytes
                    resident_bytes += (
                        self._worker_bytes.get(process.pid) or process.memory_info().rss
                    )
            peak_bytes = max(self._peak_resident_bytes[node_index], resident_bytes)
            self._peak_resident_bytes[node_index] = peak_bytes


class MetricsMonitor:
    """Reads `/metrics` of the nodes that answer. Peak memory counts from each node's start."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def start_measurement(self) -> None:
        self._initial_metrics = self._scrape_nodes()

    def finish_measurement(self) -> ResourceUsage:
        return self.read_usage()

    def read_usage(self) -> ResourceUsage:
        final_metrics = self._scrape_nodes()

        def sum_increases(name: str) -> float:
            total = 0.0
            for url, metrics in final_metrics.items():
                initial = self._initial_metrics.get(url, {}).get(name, 0)
                has_restarted = metrics[name] < initial
                total += metrics[name] if has_restarted else metrics[name] - initial
            return total

        etcd_cpu_seconds = sum_increases("petrel_etcd_cpu_seconds_total")
        worker_cpu_seconds = sum_increases("petrel_worker_cpu_seconds_total")
        return ResourceUsage(
            round(
                sum_increases("process_cpu_seconds_total") + worker_cpu_seconds + etcd_cpu_seconds,
                1,
            ),
            round(etcd_cpu_seconds, 1),
            [int(node[PEAK_MEMORY_METRIC]) // 2**20 for node in final_metrics.values()],
            int(sum_increases("petrel_host_network_received_bytes_total")),
            int(sum_increases("petrel_host_network_sent_bytes_total")),
            int(sum_increases("petrel_disk_written_bytes_total")),
        )

    def _scrape_nodes(self) -> dict[str, dict[str, float]]:
        urls = self._transport.endpoint_store.list_endpoints()
        endpoints = [each for url in urls for each in self._transport.endpoints if each.url == url]
        with ThreadPoolExecutor(len(endpoints)) as executor:
            results = zip(urls, executor.map(self._scrape_node, endpoints), strict=True)
        return {url: metrics for url, metrics in results if PEAK_MEMORY_METRIC in metrics}

    def _scrape_node(self, endpoint: Endpoint) -> dict[str, float]:
        metrics: dict[str, float] = defaultdict(float)
        with suppress(PetrelError):
            text = self._transport.send_once(endpoint, "GET", "/metrics").body.decode()
            for family in text_string_to_metric_families(text):
                for sample in family.samples:
                    metrics[sample.name] += sample.value
        return metrics


def _read_loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_recv
