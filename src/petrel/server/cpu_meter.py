"""Measuring how many cores this node can get: those that it uses, and those that are idle.

That figure falls if other processes, the hypervisor or a quota take CPU time, but not if the
node's own processes wait for each other (journal/slow-cpus.md).
"""

import os
import socket
import zlib
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from petrel.rpc.methods import CpuSupply
from petrel.server.resources import read_core_limit

WINDOW_SECONDS = 3.0
STEAL_PRIOR_FRACTION = 0.05
"""Of the elapsed core-seconds. At idle, most steal time is the latency of wakeups."""
STAT_PATH = Path("/proc/stat")
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class CpuSample(NamedTuple):
    """Cumulative seconds: of the node's processes, and of the CPUs on which they may run."""

    measured_at: float
    own_seconds: float
    busy_seconds: float
    """It includes nice time: a nice value has no effect between control groups."""
    idle_seconds: float
    steal_seconds: float


class CpuUsage(NamedTuple):
    available_cores: float
    used_cores: float = 0
    steal_fraction: float = 0
    """Of the time for which the machine requested a CPU."""


def compute_usage(first: CpuSample, last: CpuSample, max_cores: float) -> CpuUsage:
    # The kernel's idle and steal counters can decrease.
    elapsed, own, busy, idle, steal = (max(0, b - a) for a, b in zip(first, last, strict=True))
    total = busy + idle + steal
    if min(elapsed, total) == 0:  # Some sandboxes count nothing.
        return CpuUsage(max_cores)
    steal_fraction = steal / (steal + busy + STEAL_PRIOR_FRACTION * total)
    # Without the kernel's accounting of steal time, a process's CPU time includes it.
    available = min(own, busy) + idle * (1 - steal_fraction)
    return CpuUsage(min(available / elapsed, max_cores), own / elapsed, steal_fraction)


class CpuMeter:
    def __init__(self, core_count: int, list_process_ids: Callable[[], Iterable[int]]) -> None:
        """`list_process_ids` returns those of the node's other processes."""
        self.core_count = core_count
        self.usage = CpuUsage(core_count)
        self._list_process_ids = list_process_ids
        self._machine_id = socket.gethostname()
        with suppress(OSError):
            self._machine_id += BOOT_ID_PATH.read_text()
        self._pool_id = 0
        self._samples = deque[CpuSample]()
        self._own_seconds = 0.0
        self._processes: dict[int, tuple[psutil.Process, float]] = {}
        """By ID, each with its CPU time at the last sample."""

    def get_supply(self) -> CpuSupply:
        return CpuSupply(self.usage.available_cores, self._pool_id, self.core_count)

    def record_sample(self, now: float) -> None:
        """Update `usage` to that of the last WINDOW_SECONDS. Raises OSError."""
        cpus, core_limit = sorted(os.sched_getaffinity(0)), read_core_limit()
        pool_id = zlib.crc32(repr((self._machine_id, cpus, core_limit)).encode())
        samples = self._samples
        if pool_id != self._pool_id:
            samples.clear()
        samples.append(CpuSample(now, self._measure_own_seconds(), *_read_cpu_seconds(cpus)))
        while len(samples) > 2 and samples[1].measured_at <= now - WINDOW_SECONDS:
            samples.popleft()
        self._pool_id = pool_id
        self.usage = compute_usage(samples[0], samples[-1], min(self.core_count, core_limit))

    def _measure_own_seconds(self) -> float:
        previous, self._processes = self._processes, {}
        for process_id in {os.getpid(), *self._list_process_ids()}:
            with suppress(psutil.Error):
                process, counted = previous.get(process_id) or (psutil.Process(process_id), 0)
                seconds = sum(process.cpu_times()[:2])
                self._processes[process_id] = process, seconds
                self._own_seconds += max(0, seconds - counted)
        return self._own_seconds


def _read_cpu_seconds(cpus: Iterable[int]) -> tuple[float, float, float]:
    """Return the busy, idle and steal time. psutil does not name the CPUs, which may have gaps."""
    names, busy, idle, steal = {f"cpu{index}" for index in cpus}, 0, 0, 0
    for line in STAT_PATH.read_text().splitlines():
        name, _, values = line.partition(" ")
        if name in names:
            user, nice, system, unused, iowait, irq, softirq, stolen = map(int, values.split()[:8])
            busy += user + nice + system + irq + softirq
            idle += unused + iowait
            steal += stolen
    tick_rate = os.sysconf("SC_CLK_TCK")
    return busy / tick_rate, idle / tick_rate, steal / tick_rate
