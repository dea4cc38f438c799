"""A scan's timeout applies to a period without a finished job, not to the whole scan."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.protocol.errors import UnavailableError
from petrel.server.methods.collusion_scan import ScanKey
from petrel.server.publishing import scan_coordinator

ITERATIONS_PER_TIMEOUT = 5


async def run_scan(monkeypatch, finished_jobs_per_iteration):
    """The scan takes ten timeouts, measured in iterations of the event loop."""

    async def wait_for_timeout(*arguments):
        for _ in range(ITERATIONS_PER_TIMEOUT):
            await asyncio.sleep(0)

    async def scan_findings(progress, findings):
        for _ in range(10 * ITERATIONS_PER_TIMEOUT):
            progress.finished_job_count += finished_jobs_per_iteration
            await asyncio.sleep(0)
        progress.groups[0] = []

    monkeypatch.setattr(scan_coordinator, "collusion_scans", Mock())
    monkeypatch.setattr(scan_coordinator, "RETRY_DELAY_SECONDS", 0)
    store = Mock(wait_until=wait_for_timeout, read_snapshot=AsyncMock())
    coordinator = scan_coordinator.ScanCoordinator(Mock(), store, Mock(), Mock(), Mock(), Mock())
    coordinator._scan_findings = scan_findings
    return await coordinator._attempt_scan(ScanKey(1, 6), {0})


async def test_slow_scan_completes_in_one_attempt(monkeypatch):
    assert await run_scan(monkeypatch, 1) == {0: []}


async def test_stalled_scan_times_out(monkeypatch):
    with pytest.raises(UnavailableError, match="no result in"):
        await run_scan(monkeypatch, 0)
