"""Node selection, hedging and background requests, shared by all client behaviours."""

import asyncio
import itertools
import json
import random

from tests.faults.clients.recorder import Recorder
from tests.faults.predictions import BODY_FORMATS, Upload, choose_body_format

FINAL_UPLOAD_ERRORS = {"already_uploaded", "idempotency_key_reused", "round_closed"}
MAX_HEDGE_DELAY_SECONDS = 16


class Sender:
    def __init__(self, recorder: Recorder, seed: int):
        self.recorder = recorder
        self.progress = recorder.progress
        self.deployment = recorder.deployment
        self.random = random.Random(seed)
        self.body_formats = BODY_FORMATS
        self._key_counter = itertools.count()
        self._tasks = set()
        self._errors = []

    def choose_node(self) -> int:
        return self.random.choice(self.deployment.node_indices)

    def choose_site(self) -> str:
        return self.random.choice(self.deployment.site_names)

    def create_upload(self, site: str, key: str | None = None) -> Upload:
        """Return new predictions, under `key` or a new idempotency key."""
        body_ids = (f"{site}-{number}" for number in self._key_counter)
        body_id = next(id_ for id_ in body_ids if choose_body_format(id_) in self.body_formats)
        site_index = self.deployment.site_names.index(site)
        return Upload(site, key or body_id, body_id, self.deployment.shape, site_index)

    def start_task(self, coroutine) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._remove_task)
        return task

    def _remove_task(self, task):
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            self._errors.append(task.exception())

    async def cancel_tasks(self):
        """End all background tasks, and raise the first exception that any of them raised."""
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            # asyncio.wait_for drops a cancellation that coincides with its result.
            await asyncio.wait(self._tasks, timeout=0.1)
        if self._errors:
            raise self._errors[0]

    async def wait_for_tasks(self, coroutines, timeout: float):
        """Run `coroutines`; those still pending at `timeout` continue in the background."""
        await asyncio.wait([self.start_task(c) for c in coroutines], timeout=timeout)

    async def send_hedged(self, send, is_final, delay=1):
        """Call `send(node_index)` on successive nodes until a result satisfies `is_final`.

        A request that is slower than `delay` stays in flight, and the delay doubles. Only the
        newest request starts a successor, because each new attempt aborts an older one.
        """
        node_indices = list(self.deployment.node_indices)
        self.random.shuffle(node_indices)
        pending = set()
        for node_index in itertools.cycle(node_indices):
            pending.add(newest := self.start_task(send(node_index)))
            try:
                async with asyncio.timeout(delay):
                    while newest in pending:
                        done, pending = await asyncio.wait(pending, return_when="FIRST_COMPLETED")
                        for task in done:
                            if is_final(task.result()):
                                return task.result()
                await asyncio.sleep(0.1)
            except TimeoutError:
                delay = min(2 * delay, MAX_HEDGE_DELAY_SECONDS)
        raise AssertionError("node_indices is empty")

    async def send_upload(self, round_number: int, upload: Upload, delay=1):
        """Retry `upload` until it gets a receipt or a final refusal."""
        return await self.send_hedged(
            lambda node_index: self.recorder.put_upload(node_index, round_number, upload),
            is_upload_final,
            delay,
        )

    async def send_resumable_upload(self, round_number: int, upload: Upload):
        """Send `upload` in three parts, each to any node, and start again after any failure."""

        async def send_parts(node_index):
            operation = await self.recorder.create_upload(node_index, round_number, upload)
            if operation.status != 201:
                return operation
            upload_id = json.loads(operation.response)["upload_id"]
            offsets = sorted(self.random.sample(range(1, len(upload.body)), 2))
            for start, stop in itertools.pairwise([0, *offsets, len(upload.body)]):
                node_index = self.random.choice([node_index, self.choose_node()])
                operation = await self.recorder.patch_upload(
                    node_index, round_number, upload, upload_id, start, stop
                )
                if operation.status != 202:
                    break
            return operation

        return await self.send_hedged(send_parts, is_upload_final)


def is_upload_final(operation) -> bool:
    return operation.has_receipt or operation.error_code in FINAL_UPLOAD_ERRORS
