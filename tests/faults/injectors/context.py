"""One injection: its targets, the phase of the round at which it starts, and its duration."""

import asyncio
import time

from tests.faults.checker.counting import compute_quorum
from tests.faults.history import Fault
from tests.faults.local_run import LocalRun
from tests.faults.recorded_run import print_event

PHASES = ["upload", "close", "aggregation", "download"]
MIN_DURATION_SECONDS = 0.3
MAX_DURATION_SECONDS = 6


class Injection:
    """`targets` is a minority; half of the time it contains the coordinator."""

    def __init__(self, run: LocalRun, name: str, phase: str):
        self.run = run
        self.name = name
        self.phase = phase
        self.random = run.random
        count = self.random.choice(
            [run.fault_tolerance, self.random.randint(1, run.fault_tolerance)]
        )
        self.targets = self.random.sample(run.nodes, count)
        coordinator = get_coordinator(run)
        if self.random.random() < 0.5 and coordinator not in self.targets:
            self.targets[0] = coordinator

    @property
    def other_nodes(self):
        return [node for node in self.run.nodes if node not in self.targets]

    async def wait_for_phase(self):
        run, progress = self.run, self.run.progress
        delay_fraction = self.random.random()
        if self.phase == "download":
            await progress.wait_for_publication(progress.published_round + 1)
            await asyncio.sleep(0.02 * delay_fraction)
        elif self.phase == "upload":
            await self._wait_for_receipts(self.random.randint(1, compute_quorum(run.deployment)))
        elif self.phase == "close":
            run.sender.start_task(self._close_round(await self._wait_for_closable_round()))
            await asyncio.sleep(0.01 * delay_fraction)
        else:
            # One round measures how long aggregation takes; the fault hits the next one.
            round_number = await self._close_round(await self._wait_for_closable_round())
            closed_at = time.monotonic()
            await progress.wait_for_publication(round_number)
            duration = time.monotonic() - closed_at
            await self._close_round(await self._wait_for_closable_round())
            await asyncio.sleep(duration * delay_fraction)
        indices = [node.index for node in self.targets]
        print_event(f"{self.name} {self.phase} nodes={indices} open_round={progress.open_round}")

    async def _wait_for_receipts(self, receipt_count: int) -> int:
        """Return a round whose number of receipts has just reached `receipt_count`."""
        progress = self.run.progress
        number = max(1, progress.open_round)
        while len(progress.saved_sites[number]) >= receipt_count:
            number += 1
        await progress.wait_until(
            lambda: (
                len(progress.saved_sites[number]) >= receipt_count or progress.open_round > number
            ),
            f"{receipt_count} receipts in round {number}",
        )
        return number

    async def _wait_for_closable_round(self) -> int:
        site_count = len(self.run.deployment.site_names)
        quorum = compute_quorum(self.run.deployment)
        return await self._wait_for_receipts(self.random.randint(quorum, site_count - 2))

    async def _close_round(self, round_number: int) -> int:
        await self.run.recorder.close_round(self.run.sender.choose_node(), round_number)
        return round_number

    async def hold(self, requires_progress: bool, is_isolated=False):
        """Keep the fault in force for a random time, or until the others publish a new round."""
        started_at = time.monotonic()
        try:
            if requires_progress:
                await self.run.require_publication(self.run.progress.open_round + 1)
            else:
                await asyncio.sleep(self.random.uniform(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS))
        finally:
            indices = [node.index for node in self.targets]
            self.run.history.append(
                Fault(self.name, self.phase, indices, started_at, time.monotonic(), is_isolated)
            )
            print_event(f"{self.name} ends after {time.monotonic() - started_at:.1f} s")


def get_coordinator(run: LocalRun):
    """The ready node with the lowest index coordinates, and all are ready between faults."""
    return run.nodes[0]
