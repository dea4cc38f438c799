"""Each client's allowance of CPU time, and the fair sharing of a fixed rate beyond it.

A site that uploads and downloads once per round stays within its allowance and never waits.
Clients with a deficit together get at most SHARED_CPU_FRACTION of one core, however many they are.
"""

import asyncio
from collections.abc import Callable

from petrel.server.listener.loop_load import LoopLoad
from petrel.server.listener.token_bucket import TokenBucket

# Estimated costs, for work that is spread over several tasks.
REQUEST_SECONDS = 4e-4
READ_SECONDS = 5e-5
SMALL_WRITE_SECONDS = 2e-4
SENT_BYTE_SECONDS = 1e-9
# Decoding the most costly JSON, and encoding it again to verify its signature.
PARSED_BYTE_SECONDS = 2e-7

ALLOWANCE_SECONDS = 50 * REQUEST_SECONDS
ALLOWANCE_REFILL_PER_SECOND = REQUEST_SECONDS
FREE_HANDSHAKE_COUNT = 16
FREE_HANDSHAKES_PER_SECOND = 0.05
SHARED_CPU_FRACTION = 0.1
# This fraction applies while many clients have a deficit and the event loop is busy.
CONTENDED_CPU_FRACTION = 0.01
# One client replenishes at most this much before its share is computed again.
QUANTUM_SECONDS = 1e-3
# uvloop rounds a shorter sleep to none.
MIN_WAIT_SECONDS = 1e-3
CONTENDED_CLIENT_COUNT = 16


class CpuAccount:
    """`free_response_bytes` of files are sent without a charge."""

    def __init__(self, scheduler: "CpuScheduler", free_response_bytes: int) -> None:
        self._scheduler = scheduler
        self._free_response_bytes = free_response_bytes
        self._balance = TokenBucket(ALLOWANCE_SECONDS, ALLOWANCE_REFILL_PER_SECOND)
        self._free_handshakes = TokenBucket(FREE_HANDSHAKE_COUNT, FREE_HANDSHAKES_PER_SECOND)
        self._lock = asyncio.Lock()

    @property
    def has_deficit(self) -> bool:
        return self._balance.get_level() < 0

    def charge(self, cpu_seconds: float) -> None:
        self._balance.charge(cpu_seconds)

    def consume_free_handshake(self) -> bool:
        """Return whether one was left. A token must not buy an unlimited rate of handshakes."""
        if is_left := self._free_handshakes.get_level() >= 1:
            self._free_handshakes.charge(1)
        return is_left

    async def acquire(self, cpu_seconds: float) -> None:
        """Wait until the deficit is replenished, then charge `cpu_seconds`."""
        if self.has_deficit:
            async with self._lock:
                while (deficit_seconds := -self._balance.get_level()) > 0:
                    step_seconds = min(deficit_seconds, QUANTUM_SECONDS)
                    self.charge(-await self._scheduler.wait_for_replenishment(step_seconds))
        self.charge(cpu_seconds)

    async def acquire_response_bytes(self, byte_count: int) -> None:
        self._free_response_bytes -= byte_count
        is_free = self._free_response_bytes >= 0
        await self.acquire(0 if is_free else READ_SECONDS + byte_count * SENT_BYTE_SECONDS)


class CpuScheduler:
    def __init__(
        self,
        has_upload_backlog: Callable[[], bool],
        get_free_response_bytes: Callable[[], int] = lambda: 0,
    ) -> None:
        self.loop_load = LoopLoad(has_upload_backlog)
        self._get_free_response_bytes = get_free_response_bytes
        self._accounts: dict[str, CpuAccount] = {}
        self._round_number = 0
        self._waiting_client_count = 0

    @property
    def is_contended(self) -> bool:
        return self._waiting_client_count >= CONTENDED_CLIENT_COUNT

    def set_round(self, round_number: int) -> None:
        """Every allowance starts full in a new round."""
        if round_number != self._round_number:
            self._round_number, self._accounts = round_number, {}

    def get_account(self, client: str) -> CpuAccount:
        if client not in self._accounts:
            self._accounts[client] = CpuAccount(self, self._get_free_response_bytes())
        return self._accounts[client]

    async def wait_for_replenishment(self, deficit_seconds: float) -> float:
        """Wait until the refill and an equal share cover `deficit_seconds`; return the share.

        There is no queue, so a small deficit is a short wait, whatever other clients do.
        """
        self._waiting_client_count += 1
        try:
            is_overloaded = self.is_contended and self.loop_load.is_busy
            total_fraction = CONTENDED_CPU_FRACTION if is_overloaded else SHARED_CPU_FRACTION
            cpu_fraction = total_fraction / self._waiting_client_count
            wait_seconds = deficit_seconds / (cpu_fraction + ALLOWANCE_REFILL_PER_SECOND)
            wait_seconds = max(MIN_WAIT_SECONDS, wait_seconds)
            await asyncio.sleep(wait_seconds)
            return cpu_fraction * wait_seconds
        finally:
            self._waiting_client_count -= 1
