"""The gateway names the true cause of a refusal."""

from datetime import timedelta
from unittest.mock import AsyncMock, Mock

import pytest

from petrel.etcd.transaction import Snapshot
from petrel.metadata.records import AwaitedRetries
from petrel.metadata.rounds.schedule import RETRY_TIME
from petrel.placement.membership import create_first_membership
from petrel.protocol.errors import ErrorCode, NotDurableError, StorageFullError
from petrel.protocol.settings import MAX_DURATION_SECONDS
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.methods import NodeStatus
from petrel.rpc.node_list import create_node_list
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.server.upload import gateway, lost_attempts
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
    ("has_hung_disk", "sites_with_receipt", "expected_seconds"),
    [
        (False, "", MAX_DURATION_SECONDS),
        (False, "a", MAX_DURATION_SECONDS),
        (False, "ab", 70),
        (True, "", 0),
    ],
)
async def test_awaited_retry_holds_the_close_until_its_receipt_or_the_death_of_the_gateway(
    monkeypatch, has_hung_disk, sites_with_receipt, expected_seconds
):
    """The gateway's mirror is stale, so only the coordinator's has `sites_with_receipt`."""
    monkeypatch.setattr(gateway.migrations, "is_current", lambda _: True)
    status = NodeStatus(0, True, True, 1, has_hung_disk=has_hung_disk)
    peers = Mock(node_index=0, statuses={0: status}, refusing_nodes=set())
    peers.registry.node_list = create_node_list(plan_addresses(["localhost"], 20000))
    instance = gateway.Gateway(peers, *(Mock() for _ in range(7)))
    instance._poll_writers = AsyncMock(return_value=UploadActivity(1, 70, 5))
    instance._record_orphans = instance._lost_attempts = Mock()
    instance._lost_attempts.find_awaited_retries.return_value = AwaitedRetries(3, ["a", "b"])
    monitor = ScheduleMonitor(peers, instance.measure_activity, lambda: True)
    monitor._is_upload_finished = lambda name, number: number == 3 and name in sites_with_receipt
    peers.call = lambda _index, _method, request: monitor.create_report(request)

    observation = await monitor.observe_cluster()

    assert observation.upload_delay == timedelta(seconds=expected_seconds)
    assert (observation.oldest_body_at is None) == has_hung_disk


async def test_orphan_in_a_stale_mirror_is_awaited_only_for_the_retry_time(monkeypatch):
    monkeypatch.setattr(gateway.migrations, "is_current", lambda _: True)
    monkeypatch.setattr(gateway, "time", clock := Mock())
    for module in (gateway, lost_attempts):
        monkeypatch.setattr(module, "get_newest_round", lambda _: Mock(number=3))
    peers = Mock(node_index=0, statuses={})
    instance = gateway.Gateway(peers, Mock(snapshot=Snapshot()), *(Mock() for _ in range(6)))
    instance._list_live_attempts = lambda _: {"attempt-of-an-earlier-process": "a"}
    retries = []
    for now in (0, RETRY_TIME.total_seconds() - 1, RETRY_TIME.total_seconds() + 1):
        clock.monotonic.return_value = now
        retries.append((await instance.measure_activity()).awaited_retries)
    assert retries == [AwaitedRetries(3, ["a"]), AwaitedRetries(3, ["a"]), None]


def test_no_upload_is_finished_in_the_empty_mirror_of_a_starting_node():
    instance = Mock(**{"_store.snapshot": Snapshot()})
    assert not gateway.Gateway.is_upload_finished(instance, "site", 3)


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
