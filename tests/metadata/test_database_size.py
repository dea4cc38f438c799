"""A real etcd's database stays writable and bounded without a defragmentation."""

import asyncio
from base64 import b64encode

import pytest

from petrel.etcd import compaction
from petrel.etcd.client import EtcdError, encode_key
from petrel.etcd.database_size import DatabaseMonitor
from petrel.etcd.supervisor.etcd_process import EtcdOptions
from tests.metadata.member_cluster import TIMEOUT_SECONDS, MemberCluster, retry_request


async def measure_database_bytes(client):
    monitor = DatabaseMonitor(client)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while monitor.size_bytes is None:
            await monitor.check_database()
    return monitor.size_bytes


async def test_database_that_exceeded_an_earlier_quota_accepts_writes_again(tmp_path, monkeypatch):
    format_arguments = EtcdOptions.format_arguments
    monkeypatch.setattr(
        EtcdOptions,
        "format_arguments",
        lambda *arguments: [*format_arguments(*arguments), f"--quota-backend-bytes={2**22}"],
    )
    async with MemberCluster(tmp_path, 1) as cluster:
        with pytest.raises(EtcdError, match="database space exceeded"):
            for _ in range(1000):
                await cluster.try_write_receipt(0, 100_000, timeout_seconds=TIMEOUT_SECONDS)
        await cluster.kill(0)
        database_path = cluster.get_etcd_path(0) / "member" / "snap" / "db"
        (tmp_path / "first-database").hardlink_to(database_path)
        monkeypatch.undo()
        cluster.start(0)
        await cluster.wait_until_serving()

        await measure_database_bytes(cluster.clients[0])
        await cluster.write_receipts(0, count=40, size=100_000)
        await cluster.check_receipts()
        assert database_path.samefile(tmp_path / "first-database")


async def test_compaction_alone_bounds_the_database_file(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "RETAINED_REVISION_COUNT", 10)
    request = {"key": encode_key("/large"), "value": b64encode(bytes(100_000)).decode()}
    async with MemberCluster(tmp_path, 1) as cluster:
        client = cluster.clients[0]
        for _ in range(600):
            await retry_request(lambda: client.call("kv/put", request))
            await retry_request(lambda: compaction.compact_history(client))
        assert 100_000 < await measure_database_bytes(client) < 600 * 100_000 / 3
