"""Which system calls of the disk probe count for which verdict, on a simulated clock."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.etcd.supervisor import slow_disk


async def run_probes(tmp_path, monkeypatch, delays, peer_seconds=0.001):
    """Return a detector that has all its samples. `delays` maps a system call to its seconds."""
    clock, system_calls = Mock(**{"monotonic.return_value": 0.0}), SimpleNamespace(**vars(os))

    def delay_call(name, seconds):
        def call_slowly(*arguments):
            clock.monotonic.return_value += seconds
            return getattr(os, name)(*arguments)

        setattr(system_calls, name, call_slowly)

    for name, seconds in delays.items():
        delay_call(name, seconds)
    sleep = AsyncMock(side_effect=[None] * slow_disk.SAMPLE_COUNT + [asyncio.CancelledError])
    monkeypatch.setattr(slow_disk, "time", clock)
    monkeypatch.setattr(slow_disk, "os", system_calls)
    monkeypatch.setattr(slow_disk, "asyncio", Mock(sleep=sleep, to_thread=asyncio.to_thread))
    statuses = dict.fromkeys([1, 2], Mock(is_serving=True, sync_seconds=peer_seconds))
    peers = Mock(
        node_count=3, other_indices=[1, 2], collect_replies=AsyncMock(return_value=statuses)
    )
    detector = slow_disk.SlowDiskDetector(tmp_path / "probe", peers)
    with pytest.raises(asyncio.CancelledError):
        await detector.run(AsyncMock())
    return detector


@pytest.mark.parametrize("name", ["open", "write", "fdatasync"])
async def test_any_blocked_call_makes_a_disk_slow_but_only_syncs_fail_it(
    tmp_path, monkeypatch, name
):
    detector = await run_probes(tmp_path, monkeypatch, {name: 4})
    assert detector.is_slow
    assert (detector.describe_failure() is not None) == (name == "fdatasync")


async def test_waits_for_the_interpreter_lock_do_not_add_up(tmp_path, monkeypatch):
    delays = dict.fromkeys(["open", "write", "fdatasync"], 0.14)
    assert not (await run_probes(tmp_path, monkeypatch, delays)).is_slow


async def test_writes_that_block_on_every_node_give_no_verdict(tmp_path, monkeypatch):
    detector = await run_probes(tmp_path, monkeypatch, {"write": 4}, peer_seconds=2)
    assert not detector.is_slow and detector.describe_failure() is None
