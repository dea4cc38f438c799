"""This node's verdicts on its own disk, link and CPU, from which `NodeStatus.is_fit` follows."""

import math
import time
from contextlib import suppress

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import MemberSupervisor
from petrel.rpc.peers import Peers
from petrel.server.cpu_meter import CpuMeter
from petrel.server.slow_cpu import SlowCpuDetector
from petrel.server.slow_link import SlowLinkMonitor

ACTIVE_SAMPLE_INTERVAL_SECONDS = 0.45
IDLE_SAMPLE_INTERVAL_SECONDS = 0.95
"""Both are just below a multiple of the interval at which the status is sampled."""
DISK_CONFIRMATION_SECONDS = 5
"""If all disks stall, the node that measures first finds its own slow until the others have."""
DISK_HOLD_SECONDS = 30

logger = structlog.get_logger()


class FitnessMonitor:
    def __init__(self, peers: Peers, supervisor: MemberSupervisor, cpu_meter: CpuMeter) -> None:
        self.cpu_meter = cpu_meter
        self.slow_link = SlowLinkMonitor(peers)
        self.has_slow_disk = False
        self._peers = peers
        self._supervisor = supervisor
        self._slow_cpu = SlowCpuDetector(peers.node_index, cpu_meter.core_count)
        self._sampled_at = -math.inf
        self._disk_slow_since = math.inf
        self._disk_held_until = -math.inf

    @property
    def has_slow_cpu(self) -> bool:
        return self._slow_cpu.is_slow

    @property
    def should_yield_leadership(self) -> bool:
        """The supervisor itself moves the leadership away from a slow disk."""
        return self.slow_link.is_slow or self.has_slow_cpu

    def update_state(self, has_caught_up: bool, is_round_active: bool) -> None:
        self.slow_link.update_state(has_caught_up)
        now = time.monotonic()
        self._update_disk_state(now)
        interval = (
            ACTIVE_SAMPLE_INTERVAL_SECONDS if is_round_active else IDLE_SAMPLE_INTERVAL_SECONDS
        )
        if now >= self._sampled_at + interval:
            self._sampled_at = now
            with suppress(OSError):
                self.cpu_meter.record_sample(now)
                self._update_cpu_state(is_round_active, now)

    def describe_slow_cpu(self) -> str | None:
        if not self.has_slow_cpu:
            return None
        usage = self.cpu_meter.usage
        return (
            f"{usage.available_cores:.1f} of its {self.cpu_meter.core_count} cores are available, "
            f"against {self._slow_cpu.peer_cores:.1f} on a quorum of the nodes. Steal time is "
            f"{usage.steal_fraction:.0%}."
        )

    async def transfer_leadership(self) -> None:
        """No effect unless `should_yield_leadership`, and this node's etcd member leads.

        The target never passes it back: it is fit, or has a slow CPU while this link is slow.
        """
        targets = [
            status
            for status in (self._peers.list_substitutes() if self.should_yield_leadership else ())
            if status.is_fit
            or (self.slow_link.is_slow and not status.has_slow_link and not status.has_slow_disk)
        ]
        if targets:
            best = min(targets, key=lambda status: (not status.is_fit, status.link))
            with suppress(EtcdError):
                await self._supervisor.transfer_leadership(best.node_index)

    def _update_disk_state(self, now: float) -> None:
        is_slow = self._supervisor.has_slow_disk
        self._disk_slow_since = min(self._disk_slow_since, now) if is_slow else math.inf
        if now >= self._disk_slow_since + DISK_CONFIRMATION_SECONDS:
            self._disk_held_until = now + DISK_HOLD_SECONDS
        self.has_slow_disk = now < self._disk_held_until

    def _update_cpu_state(self, is_round_active: bool, now: float) -> None:
        peers, usage, was_slow = self._peers, self.cpu_meter.usage, self.has_slow_cpu
        self._slow_cpu.update_state(
            self.cpu_meter.get_supply(),
            usage,
            peers.list_substitutes(),
            len(peers.registry.node_list.voters),
            is_round_active,
            now,
        )
        if self.has_slow_cpu != was_slow:
            figures = usage._asdict() | {"peer_cores": self._slow_cpu.peer_cores}
            figures = {name: round(value, 2) for name, value in figures.items()}
            if self.has_slow_cpu:
                logger.warning("slow cpu", **figures)
            else:
                logger.info("slow cpu cleared", **figures)
