import asyncio

from petrel.server.processes.fair_slots import FairSlots


async def test_short_jobs_precede_another_task_until_the_usage_is_equal(monkeypatch):
    monkeypatch.setattr("petrel.server.processes.fair_slots.USAGE_DECAY_SECONDS", 1e9)
    slots, order = FairSlots(1), []

    async def run_job(task, index, seconds):
        await slots.acquire(task)
        order.append(f"{task}{index}")
        await asyncio.sleep(0)
        slots.release(task, seconds)

    large_jobs = [run_job("large", index, 2.5) for index in range(3)]
    await asyncio.gather(*large_jobs, *(run_job("small", index, 1) for index in range(4)))
    assert order == ["large0", "small0", "small1", "small2", "large1", "small3", "large2"]


async def test_cancelled_waiters_lose_no_slot():
    slots = FairSlots(1)
    await slots.acquire("a")
    waiting, granted, last = (asyncio.create_task(slots.acquire("a")) for _ in range(3))
    await asyncio.sleep(0)
    waiting.cancel()
    slots.release("a", 0)
    granted.cancel()
    await last
    assert waiting.cancelled() and granted.cancelled()
