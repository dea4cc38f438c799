"""The gateway names the true cause of a refusal."""

import math
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import ErrorCode, NotDurableError, StorageFullError
from petrel.rpc.methods import NodeStatus
from petrel.server.upload import gateway
from petrel.server.upload.messages import UploadActivity


@pytest.mark.parametrize(
    ("operational_nodes", "expected_error"), [([0], NotDurableError), ([0, 1], StorageFullError)]
)
async def test_peers_that_return_during_the_registration_are_not_full(
    monkeypatch, operational_nodes, expected_error
):
    round_ = Mock(membership=create_first_membership(3))
    monkeypatch.setattr(gateway, "get_newest_round", lambda _: round_)
    peers = Mock(statuses={0: NodeStatus(0, True, True, 1)}, list_writable_nodes=lambda: [0])
    peers.list_operational_nodes.return_value = operational_nodes

    async def register_attempt(*_):
        peers.list_operational_nodes.return_value = [0, 1, 2]
        return round_, Mock()

    saver = Mock(
        decide_unless_saved=register_attempt, find_archived_upload=AsyncMock(return_value=None)
    )
    instance = gateway.Gateway(peers, *(Mock() for _ in range(6)), saver)
    with pytest.raises(expected_error):
        await instance._register_attempt(Mock(body=Mock(sha256=None)), None)


@pytest.mark.parametrize(
    ("has_hung_disk", "expected"),
    [(False, UploadActivity(1, math.inf, 5)), (True, UploadActivity())],
)
async def test_awaited_retry_holds_the_close_unless_the_gateway_counts_as_dead(
    monkeypatch, has_hung_disk, expected
):
    """A delay counts from the deadline, so only an infinite one lasts until the retry's timeout."""
    monkeypatch.setattr(gateway.migrations, "is_current", lambda _: True)
    status = NodeStatus(0, True, True, 1, has_hung_disk=has_hung_disk)
    instance = gateway.Gateway(
        Mock(node_index=0, statuses={0: status}), *(Mock() for _ in range(7))
    )
    instance._poll_writers = AsyncMock(return_value=UploadActivity(1, 70, 5))
    instance._record_orphans = instance._lost_attempts = Mock()
    assert await instance.measure_activity() == expected


@pytest.mark.parametrize(("writable_count", "is_awaited"), [(3, True), (2, False)])
async def test_close_waits_for_the_retry_after_a_full_disk_only_if_other_disks_suffice(
    monkeypatch, writable_count, is_awaited
):
    round_ = Mock(membership=create_first_membership(5))
    monkeypatch.setattr(gateway, "get_newest_round", lambda _: round_)
    statuses = {index: NodeStatus(index, True, True, 1) for index in range(writable_count)}
    peers = Mock(statuses=statuses, list_writable_nodes=lambda: list(statuses))
    instance = gateway.Gateway(peers, *(Mock() for _ in range(7)))
    instance._attempts["a"], instance._lost_attempts = Mock(), Mock()
    await instance.record_end("a", ErrorCode.INSUFFICIENT_STORAGE)
    assert instance._lost_attempts.record_loss.called == is_awaited
