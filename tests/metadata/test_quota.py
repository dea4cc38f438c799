"""A real etcd that runs out of its quota."""

import asyncio

import pytest

from petrel.etcd import quota
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Table
from petrel.protocol.errors import ApiError, ErrorCode
from tests.metadata.member_cluster import MemberCluster
from tests.metadata.simulated_etcd import IntactMember

TEXTS = Table("texts", str)


def write_text(transaction, name, text):
    if transaction.get(TEXTS, name) != text:
        transaction.put(TEXTS, name, text)


async def test_full_database_refuses_writes_until_the_node_frees_it(tmp_path, monkeypatch):
    monkeypatch.setattr(quota, "BACKEND_QUOTA_BYTES", 2**22)
    async with MemberCluster(tmp_path, 1) as cluster:
        store = MetadataStore(cluster.clients[0], IntactMember())
        task = asyncio.create_task(store.run())
        with pytest.raises(ApiError) as error:
            for index in range(1000):
                text = str(index).ljust(100_000)
                await store.run_transaction(write_text, "large", text)
                saved_text = text
        assert error.value.code is ErrorCode.INSUFFICIENT_STORAGE
        await cluster.kill(0)
        cluster.start(0)
        await cluster.wait_until_serving()

        keeper = quota.QuotaMonitor(cluster.clients[0])
        await keeper.check_quota()
        assert "NOSPACE" in keeper.alarm_reason
        async with asyncio.timeout(60):
            while keeper.alarm_reason:
                await asyncio.sleep(0.05)
                await keeper.check_quota()
        assert keeper.alarm_count == 1
        await store.run_transaction(write_text, "small", "text")
        texts = (await store.read_snapshot()).get_all(TEXTS)
        assert texts == {"large": saved_text, "small": "text"}
        task.cancel()
