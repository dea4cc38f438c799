"""Paging and compaction against a real etcd."""

import ssl
from base64 import b64encode
from contextlib import aclosing

import pytest

from petrel.etcd import compaction
from petrel.etcd.client import EtcdClient, EtcdError, encode_key
from tests.metadata.member_cluster import (
    RECEIPT_PREFIX,
    TIMEOUT_SECONDS,
    MemberCluster,
    retry_request,
)


async def test_prefix_larger_than_one_response_is_read_whole(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        await cluster.write_receipts(0, 40, size=200_000)
        await cluster.check_receipts()


async def test_watch_that_lags_by_ten_megabytes_yields_whole_revisions(tmp_path):
    keys = [f"{RECEIPT_PREFIX}{index}" for index in range(7)]
    value = b64encode(bytes(100_000)).decode()
    puts = [{"request_put": {"key": encode_key(key), "value": value}} for key in keys]
    async with MemberCluster(tmp_path, 1) as cluster:
        client = cluster.clients[0]
        revision = await retry_request(client.get_revision)
        for _ in range(15):
            await client.call("kv/txn", {"success": puts}, TIMEOUT_SECONDS)
        events = []
        async with aclosing(client.watch_prefix("/", revision)) as watch:
            while len(events) < 15 * len(keys):
                events += [
                    (change.revision - revision, change.key) for change in await anext(watch)
                ]
                assert len(events) % len(keys) == 0
    assert events == [(offset, key) for offset in range(1, 16) for key in keys]


async def test_compaction_discards_old_revisions_and_keeps_recent_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "RETAINED_REVISION_COUNT", 10)
    async with MemberCluster(tmp_path, 1) as cluster:
        client = cluster.clients[0]
        for _ in range(8):
            await retry_request(lambda: compaction.compact_history(client))
            await cluster.write_receipts(0, 5)
        revision = await retry_request(client.get_revision)
        assert await retry_request(lambda: client.read_prefix(RECEIPT_PREFIX, revision - 10))
        with pytest.raises(EtcdError, match="has been compacted"):
            await client.read_prefix(RECEIPT_PREFIX, 5)
        await cluster.kill(0)
        cluster.start(0)
        await cluster.check_receipts()


async def test_closed_client_raises_an_etcd_error():
    client = EtcdClient("https://localhost:1", ssl.create_default_context())
    await client.close()
    with pytest.raises(EtcdError, match="the client is closed"):
        await client.get_revision()
