"""Metrics of the CPU, memory, disk and network that a node and its etcd member use."""

import resource
from collections.abc import Iterator
from contextlib import suppress

import psutil
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector


class ResourceCollector(Collector):
    """etcd is the node's only child process. Linux adds an exited child's counters to ours."""

    def collect(self) -> Iterator[Metric]:
        node = psutil.Process()
        node_times = node.cpu_times()
        etcd_cpu_seconds = node_times.children_user + node_times.children_system
        written_bytes = node.io_counters().write_bytes
        resident_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        for child in node.children():
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                child_times = child.cpu_times()
                etcd_cpu_seconds += child_times.user + child_times.system
                written_bytes += child.io_counters().write_bytes
                resident_bytes += child.memory_info().rss
        yield GaugeMetricFamily(
            "petrel_peak_resident_bytes",
            "Peak resident memory of the node, plus the current one of its etcd member.",
            resident_bytes,
        )
        interfaces = [
            counters
            for name, counters in psutil.net_io_counters(pernic=True).items()
            if name != "lo"
        ]
        for name, description, value in (
            ("etcd_cpu_seconds", "CPU time of the etcd member.", etcd_cpu_seconds),
            ("disk_written_bytes", "Written by the node and its etcd member.", written_bytes),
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
