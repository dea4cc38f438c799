"""A spare holder is dropped for its rate, not for the backlog that all workers have at it."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import StorageFullError
from petrel.server.methods.storage import WriteReply
from petrel.server.round_plans import StoredUpload
from petrel.server.upload import outbox, stripe_writer
from petrel.storage.fragment_store import STANDBY_COPY_OFFSET, AttemptKey
from petrel.storage.layout import get_layout
from tests.metadata.test_log_protocol_model import LAYOUT

LAGGING_NODE = 2


@pytest.mark.parametrize(("worker_count", "expected_drops"), [(1, [LAGGING_NODE]), (10**12, [])])
async def test_lagging_holder_is_dropped_once_its_backlog_is_overdue(
    monkeypatch, worker_count, expected_drops
):
    monkeypatch.setattr(outbox, "LAG_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(stripe_writer, "LAG_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(stripe_writer, "LAG_CHECK_SECONDS", 0.01)
    may_reply, dropped_nodes, checks = asyncio.Event(), [], []

    async def call_holder(node_index, *arguments):
        if node_index == LAGGING_NODE:
            await may_reply.wait()
        return WriteReply(1, 0)

    def is_suspended(node_index):
        checks.append(node_index)
        return False

    peers = SimpleNamespace(call=call_holder, is_suspended=is_suspended)
    upload = StoredUpload(AttemptKey(1, "a"), LAYOUT, None)
    outboxes = outbox.Outboxes(peers, 0, worker_count)
    writer = stripe_writer.StripeWriter(peers, outboxes, upload, dropped_nodes.append)
    fragments = [b"x"] * len(LAYOUT.holders)
    writer.submit_stripes([(stripe, fragments) for stripe in LAYOUT.stripes], lambda size: None)

    assert LAGGING_NODE not in await writer.wait_until_durable()
    while not dropped_nodes and len(checks) < 10:
        await asyncio.sleep(0.01)
    assert dropped_nodes == expected_drops
    may_reply.set()


async def test_slices_of_a_dropped_holder_go_to_their_standbys():
    placement = Placement(create_first_membership(9), shard_count=20)
    layout = get_layout(Geometry(1999, 2, 100, 16), placement, tuple(range(9)), 4)
    written_offsets, released_sizes = defaultdict(list), []

    async def call_holder(node_index, method, runs, payload):
        if node_index == LAGGING_NODE:
            raise StorageFullError("the disk is full")
        written_offsets[node_index] += [offset for _, offset, _ in runs]
        return WriteReply(1, 0)

    peers = SimpleNamespace(call=call_holder, is_suspended=lambda node_index: False)
    upload = StoredUpload(AttemptKey(1, "a"), layout, None)
    writer = stripe_writer.StripeWriter(peers, outbox.Outboxes(peers, 0, 1), upload, lambda _: None)
    batch = [(stripe, [b"x"] * 9) for stripe in layout.stripes]
    writer.submit_stripes(batch[:1], released_sizes.append)
    await writer.wait_until_durable()
    while LAGGING_NODE in writer._pending_writes:
        await asyncio.sleep(0)
    writer.submit_stripes(batch[1:], released_sizes.append)

    assert (await writer.wait_until_durable()).keys() == set(range(9)) - {LAGGING_NODE}
    copies = [
        (n, o) for n in written_offsets for o in written_offsets[n] if o >= STANDBY_COPY_OFFSET
    ]
    standby, extent = layout.locate_standby_copy(LAGGING_NODE + 9)
    assert copies == [(standby, extent.offset)]
    assert standby == placement.get_assignee(LAGGING_NODE + 9, set(range(9)) - {LAGGING_NODE})
    assert sum(released_sizes) == 9 * len(batch)
