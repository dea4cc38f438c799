"""A spare holder is dropped for its rate, not for the backlog that all workers have at it."""

import asyncio
from types import SimpleNamespace

import pytest

from petrel.server.methods.storage import WriteReply
from petrel.server.round_plans import StoredUpload
from petrel.server.upload import outbox, stripe_writer
from petrel.storage.fragment_store import AttemptKey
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
