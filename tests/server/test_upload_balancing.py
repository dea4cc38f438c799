"""Which waiting uploads a busy gateway sends to other nodes."""

import asyncio
from types import SimpleNamespace

import pytest

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.rpc.methods import NodeStatus
from petrel.server.resources import ResourceBudget
from petrel.server.upload import balancing
from petrel.server.upload.balancing import UploadBalancer, count_surplus_uploads
from petrel.server.upload.pipeline import PipelineResources
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.server.upload.states import Storing
from tests.server.test_upload_order import create_pipeline

LENGTH = 10**7


@pytest.mark.parametrize(
    ("own_count", "other_counts", "expected"),
    [(67, [60, 67], 0), (3, [0, 0], 0), (60, [], 0), (60, [0, 40], 32)],
)
def test_only_a_much_longer_queue_has_a_surplus(own_count, other_counts, expected):
    assert count_surplus_uploads(own_count, other_counts) == expected


async def test_refused_uploads_are_movable_and_have_barely_begun(tmp_path, monkeypatch):
    statuses = {
        1: NodeStatus(1, True, True, 1),
        2: NodeStatus(2, True, False, 1, waiting_upload_count=99),
    }
    peers = SimpleNamespace(node_index=0, statuses=statuses)
    resources = PipelineResources(peers, ResourceBudget(2, 2**33, 0), tmp_path)
    await resources.input_slots.acquire("other", 2**30, (True, 0))
    sessions, tasks = {}, {}

    async def send_chunk(session):
        async with session.continue_at(session.offset):
            await session.add_chunk(b"1")

    uploads = {"put": 0, "advanced": LENGTH // 2, **{f"new-{index}": index for index in range(3)}}
    uploads |= {f"put-{index}": 0 for index in range(2)}
    for name, offset in uploads.items():
        body = BodyDescription("", LENGTH, None, is_movable=not name.startswith("put"))
        session = sessions[name] = UploadSession(name, None, body, LENGTH)
        session.change_state(Storing(0, create_pipeline(resources, name, None)))
        session.offset = offset
        tasks[name] = asyncio.create_task(send_chunk(session))
    await asyncio.sleep(0)
    balancer = UploadBalancer(peers, resources, sessions)
    await balancer.refuse_surplus_uploads()
    await asyncio.sleep(0)
    assert resources.waiting_count == 7
    monkeypatch.setattr(balancing, "MIN_WAIT_SECONDS", 0)
    await balancer.refuse_surplus_uploads()
    resources.input_slots.release(2**30)
    outcomes = dict(
        zip(tasks, await asyncio.gather(*tasks.values(), return_exceptions=True), strict=True)
    )
    refused = {name: error.code for name, error in outcomes.items() if isinstance(error, ApiError)}
    assert refused == dict.fromkeys(["new-0", "new-1", "new-2"], ErrorCode.ATTEMPT_ABORTED)
    assert [name for name, session in sessions.items() if session.has_ended] == list(refused)
    assert resources.waiting_count == 0


@pytest.mark.parametrize(("counts", "expected"), [([3] * 9, False), ([0] * 8 + [4], True)])
def test_background_work_pauses_until_the_slowest_gateway_has_no_backlog(counts, expected):
    statuses = {
        index: NodeStatus(index, True, True, 1, waiting_upload_count=count)
        for index, count in enumerate(counts)
    }
    assert balancing.has_upload_backlog(SimpleNamespace(statuses=statuses)) is expected


def test_delayed_uploads_count_as_waiting_while_their_senders_are_active(tmp_path):
    resources, sessions = PipelineResources(None, ResourceBudget(2, 2**33, 0), tmp_path), {}
    for name, wait_seconds, active_offset_seconds in [
        ("delayed", 60, 3600),
        ("stalled", 60, -3600),
        ("prompt", 0, 3600),
    ]:
        body = BodyDescription("", LENGTH, None)
        session = sessions[name] = UploadSession(name, None, body, LENGTH)
        session.change_state(Storing(0, create_pipeline(resources, name, None)))
        session.add_wait_seconds(wait_seconds)
        session.active_at += active_offset_seconds
    assert UploadBalancer(None, resources, sessions).count_waiting_uploads() == 1
