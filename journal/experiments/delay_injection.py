"""Random delays that expose races in tests (journal/delay-injection.md).

Link this file into a virtual environment's site-packages, and add a `.pth` file there with the line
`import delay_injection`. Every process of a test then loads it, also beside a `sitecustomize.py`.
INJECTED_DELAYS selects the kinds, for example `loops,mirror,peers,pools,client,stall`.
"""

import asyncio
import dataclasses
import functools
import os
import random
import sys
import time
from importlib.machinery import PathFinder

KINDS = os.environ.get("INJECTED_DELAYS", "").split(",")
FREQUENT_STEPS = {
    "advance_schedule",
    "check_quorum",
    "publish_backlog",
    "screen_uploads",
    "start_own_jobs",
}
generator = random.SystemRandom()


def delay_coroutine(function, probability, max_seconds):
    @functools.wraps(function)
    async def call_later(*arguments, **options):
        if generator.random() < probability:
            await asyncio.sleep(generator.uniform(0, max_seconds))
        return await function(*arguments, **options)

    return call_later


def delay_function(function, probability, min_seconds, max_seconds):
    def call_later(*arguments, **options):
        if generator.random() < probability:
            time.sleep(generator.uniform(min_seconds, max_seconds))
        return function(*arguments, **options)

    return call_later


def patch_loops(module):
    run_loop = module.run_loop

    async def run_delayed_loop(loop, *arguments):
        probability, max_seconds = (0.15, 1) if loop.step.__name__ in FREQUENT_STEPS else (0.5, 3)
        if generator.random() < probability:
            loop = dataclasses.replace(loop, step=delay_coroutine(loop.step, 1, max_seconds))
        await run_loop(loop, *arguments)

    module.run_loop = run_delayed_loop


def patch_mirror(module):
    if generator.random() < 0.4:
        module._verify_checksums = delay_coroutine(module._verify_checksums, 0.3, 0.15)


def patch_peers(module):
    sample_status = module.Peers._sample_status

    def sample_stale_status(peers, get_status, get_interval_seconds):
        expires_at, status = 0.0, None

        def get_stale_status():
            nonlocal expires_at, status
            current_status = get_status()
            if time.monotonic() > expires_at:
                expires_at, status = time.monotonic() + generator.uniform(0, 1.5), current_status
            return status

        return sample_status(peers, get_stale_status, get_interval_seconds)

    if generator.random() < 0.5:
        module.Peers._sample_status = sample_stale_status
    module.Peers.call = delay_coroutine(module.Peers.call, 0.03, 0.4)


def patch_pools(module):
    def submit_delayed_job(submit, function, *arguments):
        return submit(delay_function(function, 0.04, 0, 0.4), *arguments)

    for pool in (module._disk_pool, module._sync_pool):
        pool.submit = functools.partial(submit_delayed_job, pool.submit)


def patch_client(module):
    module.Transport.send_once = delay_function(module.Transport.send_once, 0.02, 0.3, 2.5)


def stall_event_loops():
    """The probability falls with the iteration count, so that short tests stall too."""
    run_once, current_test, iteration_count = asyncio.BaseEventLoop._run_once, "", 0

    def run_once_after_stall(loop):
        nonlocal current_test, iteration_count
        test = os.environ.get("PYTEST_CURRENT_TEST", "")
        current_test, iteration_count = test, iteration_count + 1 if test == current_test else 1
        probability = 1.5 / (iteration_count + 3) * test.endswith("(call)")
        delay_function(run_once, probability, 0.1, 0.6)(loop)

    asyncio.BaseEventLoop._run_once = run_once_after_stall


PATCHES = {
    "petrel.server.loops": ("loops", patch_loops),
    "petrel.etcd.store": ("mirror", patch_mirror),
    "petrel.rpc.peers": ("peers", patch_peers),
    "petrel.server.concurrency": ("pools", patch_pools),
    "petrel.client.network.transport": ("client", patch_client),
}


class PatchingFinder:
    def find_spec(self, name, path, target=None):
        kind, patch_module = PATCHES.get(name, (None, None))
        if kind not in KINDS:
            return None
        spec = PathFinder.find_spec(name, path)
        execute_module = spec.loader.exec_module

        def execute_and_patch_module(module):
            execute_module(module)
            patch_module(module)

        spec.loader.exec_module = execute_and_patch_module
        return spec


sys.meta_path.insert(0, PatchingFinder())
if "stall" in KINDS and any(argument.endswith("pytest") for argument in sys.orig_argv[:2]):
    stall_event_loops()
