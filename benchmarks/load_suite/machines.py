"""Sampling what a node's cores do, and taking part of their time away as another tenant does."""

import multiprocessing
import os
import time
from collections.abc import Collection, Iterator
from contextlib import ExitStack, contextmanager

import msgspec
import psutil

from petrel.protocol.errors import PetrelError

SAMPLE_INTERVAL_SECONDS = 0.25
CPU_STATES = ("Computing", "Network", "Disk wait", "Other tenants", "Idle")
CONTENTION_PERIOD_SECONDS = 0.03


class MachineSample(msgspec.Struct, frozen=True, tag="sample"):
    """Counters since the machine's start. `cpu_seconds` has one entry for each of CPU_STATES."""

    node: int
    time: float
    cpu_seconds: list[float]
    link_bytes: tuple[int, int] | None
    """Received and sent. The nodes of a local cluster have no interface of their own."""


class MachineSampler:
    def __init__(
        self,
        node_index: int,
        cores: Collection[int],
        interface_name: str | None = None,
        tunnel_name: str | None = None,
    ) -> None:
        """The CPU time of the processes named `tunnel_name` counts as the network's."""
        self._node_index = node_index
        self._cores = cores
        self._interface_name = interface_name
        self._tunnels = [
            each for each in psutil.process_iter(["name"]) if each.info["name"] == tunnel_name
        ]

    def read_sample(self) -> MachineSample:
        all_times = psutil.cpu_times(percpu=True)
        columns = zip(*(all_times[core] for core in self._cores), strict=True)
        times = type(all_times[0])(*map(sum, columns))
        tunnel_seconds = sum(sum(each.cpu_times()[:2]) for each in self._tunnels)
        cpu_seconds = (
            times.user + times.system - tunnel_seconds,
            times.irq + times.softirq + tunnel_seconds,
            times.iowait,
            times.steal + times.nice,  # Of a node's machine, only `limit_cpu` has nice time.
            times.idle,
        )
        link_bytes = None
        if self._interface_name:
            counters = psutil.net_io_counters(pernic=True)[self._interface_name]
            link_bytes = counters.bytes_recv, counters.bytes_sent
        return MachineSample(
            self._node_index,
            round(time.time(), 2),
            [round(seconds, 2) for seconds in cpu_seconds],
            link_bytes,
        )


@contextmanager
def limit_cpu(cores: Collection[int], cpu_fraction: float) -> Iterator[None]:
    """Leave other processes `cpu_fraction` of each core. Raises PetrelError without root.

    A cgroup quota would not do: it leaves a node with few busy threads its full speed.
    """
    with ExitStack() as cleanup:
        for core in cores:
            process = multiprocessing.get_context("spawn").Process(
                target=_occupy_core, args=(1 - cpu_fraction,), daemon=True
            )
            process.start()
            cleanup.callback(process.join)
            cleanup.callback(process.kill)
            os.sched_setaffinity(process.pid, {core})
            os.setpriority(os.PRIO_PROCESS, process.pid, 1)
            try:
                os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(1))
            except PermissionError:
                raise PetrelError("slowing a node needs CAP_SYS_NICE, which root has") from None
        yield


def _occupy_core(busy_fraction: float) -> None:
    while multiprocessing.parent_process().is_alive():
        busy_until = time.monotonic() + busy_fraction * CONTENTION_PERIOD_SECONDS
        while time.monotonic() < busy_until:
            pass
        time.sleep((1 - busy_fraction) * CONTENTION_PERIOD_SECONDS)
