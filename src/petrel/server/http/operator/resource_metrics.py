"""Metrics of the CPU, memory, disk and network that a node and its etcd member use."""

import resource
from collections.abc import Iterator
from contextlib import suppress

import psutil
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from petrel.server.processes.launcher import NAME_PREFIX


class ResourceCollector(Collector):
    """The node's children are etcd and the launcher, whose children are the workers.

    Linux adds the counters of a child that has ended to those of its parent.
    """

    def collect(self) -> Iterator[Metric]:
        node = psutil.Process()
        node_times = node.cpu_times()
        etcd_cpu_seconds = node_times.children_user + node_times.children_system
        worker_cpu_seconds = 0.0
        written_bytes = node.io_counters().write_bytes
        resident_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        for child in node.children(recursive=True):
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                cpu_seconds = sum(child.cpu_times()[:4])
                written_bytes += child.io_counters().write_bytes
                if child.name().startswith(NAME_PREFIX):
                    worker_cpu_seconds += cpu_seconds
                    # The workers share most of their pages with the node and with each other.
                    resident_bytes += child.memory_full_info().pss
                else:
                    etcd_cpu_seconds += cpu_seconds
                    resident_bytes += child.memory_info().rss
        yield GaugeMetricFamily(
            "petrel_peak_resident_bytes",
            "Peak resident memory of the node, plus the current one of its workers and etcd.",
            resident_bytes,
        )
        interfaces = [
            counters
            for name, counters in psutil.net_io_counters(pernic=True).items()
            if name != "lo"
        ]
        for name, description, value in (
            ("etcd_cpu_seconds", "CPU time of the etcd member.", etcd_cpu_seconds),
            ("worker_cpu_seconds", "CPU time of the worker processes.", worker_cpu_seconds),
            ("disk_written_bytes", "Written by the node, its workers and etcd.", written_bytes),
            (
                "host_network_received_bytes",
                "Received on all of the host's interfaces but loopback.",
                sum(counters.bytes_recv for counters in interfaces),
            ),
            (
                "host_network_sent_bytes",
                "Sent on all of the host's interfaces but loopback.",
                sum(counters.bytes_sent for counters in interfaces),
            ),
        ):
            yield CounterMetricFamily(f"petrel_{name}", description, value)
