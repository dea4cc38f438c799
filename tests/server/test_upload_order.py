"""The order of uploads under overload, and the memory that waiting uploads hold."""

import asyncio
import io
from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from petrel.aggregation import select_sample_indices
from petrel.metadata.records import Attempt, ProxySet, Round
from petrel.placement.membership import create_first_membership
from petrel.protocol.settings import Settings
from petrel.protocol.votes import get_block_image_count
from petrel.server.methods.storage import WRITE_FRAGMENTS, WriteReply
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlanner
from petrel.server.upload import priority
from petrel.server.upload.messages import BodyDescription, StoragePlan
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.pipeline import Pipeline, PipelineResources
from petrel.server.upload.priority import PrioritySemaphore, get_priority
from petrel.storage.encryption import Keyring

IMAGE_COUNT, FINDINGS, CHUNK_BYTES = 200_000, [str(index) for index in range(10)], 2**18
BLOCK_BYTES = 2 * len(FINDINGS) * get_block_image_count(IMAGE_COUNT, len(FINDINGS))
PROXY_SET = ProxySet(0, "id", IMAGE_COUNT, FINDINGS, list(range(10)), IMAGE_COUNT, 1)
PLANNER = RoundPlanner(
    SimpleNamespace(get_set=lambda _: PROXY_SET), Keyring("id", lambda: {1: bytes(32)}), {}.get
)
SAMPLE_INDICES = select_sample_indices(bytes(32), 1, IMAGE_COUNT, Settings().aggregation)
ROUND = Round(1, None, Settings(), 2, 3, None, membership=create_first_membership(5))


class RecordingPeers:
    def __init__(self, yield_count=1):
        self._yield_count = yield_count
        self.runs = defaultdict(dict)

    async def call(self, node_index, method, request, payload=()):
        for _ in range(self._yield_count):
            await asyncio.sleep(0)
        if method is WRITE_FRAGMENTS:
            content = io.BytesIO(b"".join(payload))
            for name, offset, size in request:
                self.runs[name.attempt_id][node_index, offset] = content.read(size)
        return WriteReply(1, 1)

    def is_suspended(self, node_index):
        return False


@pytest.fixture(scope="module")
def body():
    buffer, shape = io.BytesIO(), (IMAGE_COUNT, len(FINDINGS))
    np.save(buffer, np.random.default_rng(0).random(shape).astype(np.float16))
    return buffer.getvalue()


def create_pipeline(resources, attempt_id, length):
    plan = PLANNER.get_plan(ROUND)
    upload = PLANNER.describe_attempt(ROUND, 0, Attempt(attempt_id, 0, (0, 1, 2, 3, 4)))
    storage = StoragePlan(upload, bytes(32), SAMPLE_INDICES, None, plan.geometry)
    return Pipeline(resources, storage, BodyDescription("application/octet-stream", length, None))


def create_resources(peers, budget, directory):
    return PipelineResources(peers, budget, directory, lambda node_index: None)


@pytest.fixture
def send_body(body):
    async def send(resources, attempt_id, on_chunk=lambda: None, stop_offset=None):
        pipeline = create_pipeline(resources, attempt_id, len(body))
        for offset in range(0, stop_offset or len(body), CHUNK_BYTES):
            rank = get_priority(offset, offset, len(body) - offset)
            await pipeline.add_chunk(body[offset : offset + CHUNK_BYTES], rank)
            on_chunk()
        if stop_offset is None:
            await pipeline.finish_body(rank)
            pipeline.close()

    return send


async def test_simultaneous_uploads_finish_one_after_another(tmp_path, body, send_body):
    resources = create_resources(RecordingPeers(), ResourceBudget(2, 2**33, 0), tmp_path)
    chunks, finished_at = [], []

    async def upload(index):
        await send_body(resources, str(index), lambda: chunks.append(index))
        finished_at.append(len(chunks))

    await asyncio.gather(*map(upload, range(32)))
    assert np.median(finished_at) <= 0.65 * len(chunks)


@pytest.mark.parametrize("core_count", [2, 8])
async def test_stalled_uploads_stay_within_the_budget_and_change_no_other(
    tmp_path, send_body, core_count
):
    alone = create_resources(RecordingPeers(), ResourceBudget(2, 2**33, 0), tmp_path)
    await send_body(alone, "complete")
    resources = create_resources(RecordingPeers(), ResourceBudget(core_count, 0, 0), tmp_path)
    resources.free_buffer_bytes = 2**20
    for index in range(8):
        await send_body(resources, str(index), stop_offset=10 * CHUNK_BYTES)
    # Only the incomplete block of each upload cannot move to disk.
    assert -8 * BLOCK_BYTES <= resources.free_buffer_bytes < 0
    await send_body(resources, "complete")
    assert resources.peers.runs["complete"] == alone.peers.runs["complete"] != {}


async def test_finished_upload_returns_exactly_its_transfer_slots(tmp_path, send_body):
    resources = create_resources(RecordingPeers(), ResourceBudget(2, 2**33, 0), tmp_path)
    sizes = []

    async def acquire(size, _):
        sizes.append(size)

    def release(size):
        sizes.append(-size)

    resources.transfer_slots = SimpleNamespace(acquire=acquire, release=release)
    await send_body(resources, "complete")
    while sum(sizes) > 0:  # The spare holder's write continues.
        await asyncio.sleep(0)
    assert sum(sizes) == 0 < sizes[0]


async def list_grants(semaphore, priorities, before_release=lambda: None):
    grants = []

    async def request(name):
        await semaphore.acquire(1, priorities[name])
        grants.append(name)
        semaphore.release(1)

    await semaphore.acquire(5, (True, 0))
    tasks = {}
    for name in priorities:
        tasks[name] = asyncio.create_task(request(name))
        await asyncio.sleep(0)
    before_release()
    tasks.pop("cancelled").cancel()
    semaphore.release(5)
    await asyncio.gather(*tasks.values())
    return grants


PRIORITIES = {
    "long": get_priority(100, 90, 9000),
    "cancelled": get_priority(100, 90, 1),
    "short": get_priority(100, 90, 10),
    "slow": get_priority(100, 40, 10**7),
}


async def test_slow_senders_precede_short_remainders():
    assert await list_grants(PrioritySemaphore(1), PRIORITIES) == ["slow", "short", "long"]


async def test_request_that_has_waited_too_long_goes_first():
    times = [0]
    semaphore = PrioritySemaphore(1, lambda: times[-1])
    grants = await list_grants(
        semaphore, PRIORITIES, lambda: times.append(priority.MAX_WAIT_SECONDS)
    )
    assert grants == ["long", "slow", "short"]


async def test_overdue_requests_get_a_bounded_share_and_the_oldest_goes_first():
    times = [0]
    semaphore = PrioritySemaphore(1, lambda: times[-1])
    priorities = {index: get_priority(1, 1, 1000 - index) for index in range(80)}
    grants = await list_grants(
        semaphore, priorities | {"cancelled": (True, 0)}, lambda: times.append(10**6)
    )
    assert grants[::8] == list(range(10))
    assert [index for index in grants if index >= 10] == list(range(79, 9, -1))


async def test_slow_holders_stop_the_input(tmp_path, send_body):
    resources = create_resources(RecordingPeers(yield_count=200), ResourceBudget(2, 0, 0), tmp_path)
    resources.transfer_slots = PrioritySemaphore(1)
    resources.outboxes = Outboxes(resources.peers, max_deferred_bytes=0, worker_count=1)
    waiting_counts = []

    def record_waiting_count():
        waiting_counts.append(resources.transfer_slots.waiting_count)

    await asyncio.gather(*(send_body(resources, str(i), record_waiting_count) for i in range(48)))
    assert 0 < max(waiting_counts) <= 16  # So many last chunks fit into the input slots.
