"""Shards per second in threads and in processes: the whole rule, and its C kernel alone.

Run it from the repository's root on an idle machine with at least 8 cores.
"""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from petrel.aggregation import Aggregator, aggregator, release
from petrel.server.allocator import configure_allocator

SITE_COUNT, IMAGE_COUNT, FINDING_COUNT = 200, 8192, 20
TASKS_PER_WORKER = 12

configure_allocator()
threadpool_limits(1)
generator = np.random.default_rng(0)
truth = generator.normal(-2, 2, (IMAGE_COUNT, FINDING_COUNT))
predictions = {
    index: (1 / (1 + np.exp(-generator.normal(truth)))).astype(np.float16)
    for index in range(SITE_COUNT)
}
rule = Aggregator(SITE_COUNT, IMAGE_COUNT, FINDING_COUNT, settings={"enable_audit": False})
rule.combine_round(predictions)
with patch.object(aggregator, "combine_shard", wraps=release.combine_shard) as recorder:
    rule.combine_round(predictions)
# Repeating the images of a small proxy set's shard gives a shard of the usual size.
inputs, statistics, key, _, votes, state, levels = recorder.call_args.args
repeat_count = IMAGE_COUNT // len(state)
votes, state = np.tile(votes, repeat_count), np.tile(state, (repeat_count, 1))


def combine_shard(_=None):
    release.combine_shard(inputs, statistics, key, 0, votes, state, levels)


with patch.object(release, "compute_clipped_sums", wraps=release.compute_clipped_sums) as kernel:
    combine_shard()


def run_kernel(_):
    for call in kernel.call_args_list:
        release.compute_clipped_sums(*call.args)


def create_process_pool(worker_count):
    return ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork"))


for task in (combine_shard, run_kernel):
    for name, create_pool in (("threads", ThreadPoolExecutor), ("processes", create_process_pool)):
        rates = {}
        for worker_count in (1, 2, 8):
            with create_pool(worker_count) as pool:
                list(pool.map(task, range(2 * worker_count)))
                started_at, task_count = time.perf_counter(), TASKS_PER_WORKER * worker_count
                list(pool.map(task, range(task_count)))
                rates[worker_count] = round(task_count / (time.perf_counter() - started_at))
        print(task.__name__, name, rates)
