"""A request that waits for a lost leader ends once there is a new one. Time is virtual."""

import asyncio

import pytest

from petrel.etcd.errors import EtcdError
from petrel.etcd.term_watcher import TermWatcher
from tests.metadata.simulated_etcd import VirtualTimeLoop


def run_request(request_seconds, elected_at):
    """Return whether the request was aborted, its duration, and the number of polls."""
    poll_times = []

    async def fetch_term():
        poll_times.append(now := asyncio.get_running_loop().time())
        if elected_at - 0.3 < now < elected_at:
            raise EtcdError("no leader")
        return 1 + (now >= elected_at)

    async def send_request():
        watcher, is_aborted = TermWatcher(fetch_term), False
        watcher.record_term(1)
        try:
            async with watcher.abort_after_election("kv/txn"):
                await asyncio.sleep(request_seconds)
        except EtcdError:
            is_aborted = True
        duration_seconds = asyncio.get_running_loop().time()
        await asyncio.sleep(60)
        return is_aborted, duration_seconds, len(poll_times)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(send_request())


def test_request_ends_at_the_first_poll_after_the_election():
    assert run_request(2, elected_at=1.25)[:2] == (True, pytest.approx(1.3))


def test_slow_request_continues_under_its_own_leader_and_polling_ends_with_it():
    assert run_request(1.05, elected_at=100) == (False, pytest.approx(1.05), 4)


def test_fast_request_causes_no_poll():
    assert run_request(0.5, elected_at=0) == (False, pytest.approx(0.5), 0)
