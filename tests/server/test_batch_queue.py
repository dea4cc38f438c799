"""Batch formation, cancellation and failure in the queue that three services share."""

import asyncio
import random
from itertools import islice

import pytest

from petrel.rpc.batch_queue import BatchQueue


def count_up_to_three(items):
    return len(list(islice(items, 3)))


@pytest.mark.parametrize("seed", range(20))
async def test_each_item_is_processed_once_in_order_unless_cancelled_first(seed):
    rng, batches, running_counts = random.Random(seed), [], [0]

    async def process_batch(items):
        batches.append(items)
        running_counts.append(running_counts[-1] + 1)
        for _ in range(rng.randrange(12)):
            await asyncio.sleep(0)
        running_counts.append(running_counts[-1] - 1)
        return [-item for item in items]

    queue, futures, dropped_items = BatchQueue(process_batch, count_up_to_three, 2), [], set()
    for item in range(100):
        futures.append(queue.submit_item(item))
        cancelled_item = rng.randint(max(0, item - 5), item)
        if rng.random() < 0.3 and futures[cancelled_item].cancel():
            dropped_items |= {cancelled_item}.difference(*batches)
        for _ in range(rng.randrange(3)):
            await asyncio.sleep(0)
    _, pending = await asyncio.wait(futures, timeout=30)

    assert not pending
    processed = [item for batch in batches for item in batch]
    assert processed == sorted(set(range(100)) - dropped_items)
    assert all(futures[item].cancelled() or futures[item].result() == -item for item in processed)
    assert max(map(len, batches)) <= 3
    assert max(running_counts) == 2


async def test_failed_batch_fails_only_its_own_items():
    async def process_batch(items):
        return [1 / item for item in items]

    queue = BatchQueue(process_batch, count_up_to_three, 1)
    outcomes = await asyncio.gather(*map(queue.submit_item, range(5)), return_exceptions=True)
    assert [type(outcome) for outcome in outcomes[:3]] == [ZeroDivisionError] * 3
    assert outcomes[3:] == [1 / 3, 1 / 4]
