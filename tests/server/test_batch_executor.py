import asyncio
from functools import partial

from petrel.server.batch_executor import MAX_BATCH_STEP_COUNT, BatchExecutor
from petrel.server.concurrency import run_on_cpu


def test_waiting_steps_share_a_batch_and_keep_their_results():
    batch_sizes = []

    async def run_and_count(function):
        outcomes = await run_on_cpu(function)
        batch_sizes.append(len(outcomes))
        return outcomes

    async def submit_steps():
        executor = BatchExecutor(run_and_count, 1)
        indices = range(MAX_BATCH_STEP_COUNT + 2)
        return await asyncio.gather(*(executor.submit_step(partial(str, i)) for i in indices))

    assert asyncio.run(submit_steps()) == [str(i) for i in range(MAX_BATCH_STEP_COUNT + 2)]
    assert batch_sizes == [MAX_BATCH_STEP_COUNT, 2]


def test_a_failed_or_cancelled_step_does_not_affect_its_batch():
    calls = []

    async def submit_steps():
        executor = BatchExecutor(run_on_cpu, 1)
        failing = executor.submit_step(lambda: 1 / 0)
        executor.submit_step(partial(calls.append, "cancelled")).cancel()
        await executor.submit_step(partial(calls.append, "same batch"))
        await executor.submit_step(partial(calls.append, "next batch"))
        return failing.exception()

    assert isinstance(asyncio.run(submit_steps()), ZeroDivisionError)
    assert calls == ["same batch", "next batch"]
