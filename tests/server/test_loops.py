"""When a background loop runs, and what it logs when its step keeps failing."""

import asyncio

import pytest
from structlog.testing import capture_logs

from petrel.etcd.transaction import Transaction
from petrel.metadata.records import ATTEMPTS, EPOCHS, LATEST_VERSION
from petrel.protocol.errors import IncompatibleError, UnavailableError
from petrel.server import loops
from petrel.server.loops import Loop, run_loop
from tests.metadata.simulated_etcd import VirtualTimeLoop
from tests.server.isolated_node import create_isolated_peers, run_metadata_store


def run_in_virtual_time(coroutine):
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(coroutine)


def list_run_times(directory, writes, step_seconds=0, is_dormant=False, **options):
    """Return when the step began in 20 s. `writes` has the time of each write, and its table."""
    peers, run_times = create_isolated_peers(directory, 1), []

    async def record_run():
        run_times.append(asyncio.get_running_loop().time())
        await asyncio.sleep(step_seconds)

    async def write_later(store, delay_seconds, table):
        await asyncio.sleep(delay_seconds)
        await store.run_transaction(Transaction.put, table, "name", delay_seconds)

    async def run_node():
        async with run_metadata_store() as store:
            loop = Loop(record_run, needs_cluster=False, **options)
            await store.read_snapshot()
            task = asyncio.create_task(run_loop(loop, store, peers, lambda: is_dormant))
            await asyncio.gather(asyncio.sleep(19.5), *(write_later(store, *w) for w in writes))
            task.cancel()

    run_in_virtual_time(run_node())
    return [round(time) for time in run_times]


def test_step_follows_only_its_own_tables_in_any_round(tmp_path):
    writes = [(2, EPOCHS), (3, LATEST_VERSION), (4, ATTEMPTS.select_round(7))]
    assert list_run_times(tmp_path, writes, tables=[EPOCHS, ATTEMPTS]) == [0, 2, 4, 19]


def test_changes_during_a_step_and_its_pause_cause_one_more_run(tmp_path):
    writes = [(1, EPOCHS), (2, EPOCHS), (4, EPOCHS)]
    assert list_run_times(tmp_path, writes, 3, tables=[EPOCHS], pause_seconds=2) == [0, 5]


def test_pending_step_is_polled(tmp_path):
    assert list_run_times(tmp_path, [], is_pending=lambda: True, poll_seconds=8) == [0, 8, 16]


@pytest.mark.parametrize(("is_pending", "expected_times"), [(True, [0, 10]), (False, [0])])
def test_dormancy_delays_only_a_step_that_is_not_pending(tmp_path, is_pending, expected_times):
    options = {"is_pending": lambda: is_pending, "poll_seconds": 10, "idle_seconds": 10}
    assert list_run_times(tmp_path, [], is_dormant=True, **options) == expected_times


@pytest.mark.parametrize(
    ("error", "expected_levels"),
    [(UnavailableError("no quorum"), ["warning"]), (IncompatibleError("rule 9"), ["error"] * 3)],
)
def test_failed_step_is_retried_and_only_an_incompatible_one_is_logged_repeatedly(
    tmp_path, monkeypatch, error, expected_levels
):
    monkeypatch.setattr(loops, "INCOMPATIBILITY_LOG_INTERVAL_SECONDS", 0)
    errors = iter([error, error, error, KeyError("a defect ends the loop")])

    async def raise_next_error():
        raise next(errors)

    async def run_node():
        async with run_metadata_store() as store, asyncio.timeout(1):
            loop = Loop(raise_next_error, needs_cluster=False)
            await run_loop(loop, store, create_isolated_peers(tmp_path, 1))

    with capture_logs() as events, pytest.raises(KeyError):
        run_in_virtual_time(run_node())
    assert [event["log_level"] for event in events] == expected_levels
    assert {event["reason"] for event in events} == {error.detail}


def test_defect_in_an_optional_step_is_logged_and_the_step_repeated(tmp_path):
    async def raise_defect():
        raise MemoryError

    async def run_node():
        async with run_metadata_store() as store, asyncio.timeout(100):
            loop = Loop(raise_defect, needs_cluster=False, is_optional=True)
            await run_loop(loop, store, create_isolated_peers(tmp_path, 1))

    with capture_logs() as events, pytest.raises(TimeoutError):
        run_in_virtual_time(run_node())
    assert [event["event"] for event in events] == ["optional step failed"] * 2
