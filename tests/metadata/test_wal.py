"""The log reader and writer, against logs that a real etcd wrote and reads."""

import ssl

import google_crc32c
import pytest

from petrel.etcd.client import EtcdClient
from petrel.etcd.supervisor import wal
from petrel.etcd.supervisor.cluster_ids import draw_cluster_id, write_cluster_id
from tests.metadata.member_cluster import TIMEOUT_SECONDS, GrowingCluster, MemberCluster


async def test_log_tail_matches_etcd_and_tells_torn_writes_from_damage(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        wal_directory = cluster.get_etcd_path(0) / "member" / "wal"
        await cluster.write_receipts(0, 5, size=3000)
        status = await cluster.clients[0].call("maintenance/status", {}, TIMEOUT_SECONDS)
        await cluster.kill(0)
        tail = wal.read_log_tail(wal_directory)
        term, index = int(status["raftTerm"]), int(status["raftIndex"])
        assert tail.state == (term, index, term)

        with tail.path.open("rb") as file:
            content = file.read(tail.end_offset)
        last_value_offset = content.rindex(b"value of")
        sector_offset = last_value_offset + 1024 - last_value_offset % 512

        tail.path.write_bytes(content[:last_value_offset] + b"w" + content[last_value_offset + 1 :])
        with pytest.raises(wal.CorruptLogError, match="damaged record"):
            wal.read_log_tail(wal_directory)

        # A hole before later synced writes is no interrupted write, wherever in a frame it begins.
        first_offset = content.index(b"value of")
        frame_offset = next(r[2] for r in wal.read_records(tail.path) if r[2] > first_offset)
        for offset in (first_offset + 1024 - first_offset % 512, frame_offset):
            tail.path.write_bytes(content[:offset] + bytes(512) + content[offset + 512 :])
            with pytest.raises(wal.CorruptLogError, match="damaged record"):
                wal.read_log_tail(wal_directory)

        torn_content = content[:sector_offset] + bytes(512) + content[sector_offset + 512 :]
        for interrupted_content in (content[:sector_offset], torn_content):
            tail.path.write_bytes(interrupted_content)
            assert wal.read_log_tail(wal_directory).state == (term, index - 1, term)

        cluster.receipts.popitem()
        wal.raise_term(wal.read_log_tail(wal_directory), 1000)
        assert wal.read_log_tail(wal_directory).state == (term, index - 1, 1000)
        cluster.start(0)
        await cluster.check_receipts()
        status = await cluster.clients[0].call("maintenance/status", {}, TIMEOUT_SECONDS)
        assert int(status["raftTerm"]) > 1000


async def test_recovery_overwrites_the_cluster_id_that_etcd_reads(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        wal_directory = cluster.get_etcd_path(0) / "member" / "wal"
        await cluster.write_receipts(0, 70, size=10**6)
        await cluster.kill(0)
        assert len(wal.list_segments(wal_directory)) == 2
        old_id = wal.read_log_tail(wal_directory).cluster_id
        with pytest.raises(wal.CorruptLogError, match="another etcd cluster"):
            write_cluster_id(wal_directory, old_id ^ 1)
        cluster.start(0)
        await cluster.wait_until_serving()
        status = await cluster.clients[0].call("maintenance/status", {}, TIMEOUT_SECONDS)
        await cluster.kill(0)
        new_id = wal.read_log_tail(wal_directory).cluster_id
        assert int(status["header"]["cluster_id"]) == new_id != old_id


@pytest.mark.parametrize("bit_count", [1, 29, 49, 50, 56, 57, 63, 64])
def test_drawn_cluster_id_keeps_the_length_and_the_crc(bit_count):
    cluster_id = 2 ** (bit_count - 1)
    new_ids = [draw_cluster_id(cluster_id, str(seed)) for seed in range(20)]
    encodings = [wal.encode_varint(each) for each in (cluster_id, *new_ids)]
    assert len({(len(each), google_crc32c.value(each)) for each in encodings}) == 1
    assert bit_count < 49 or len({cluster_id, *new_ids}) == 21


@pytest.mark.slow
@pytest.mark.parametrize("lost_bytes", [2048, 12_000])
async def test_new_member_gets_the_writes_that_only_the_database_has(tmp_path, lost_bytes):
    async with GrowingCluster(tmp_path) as cluster:
        await cluster.write_receipts(0, 5, size=3000)
        # A hash commits the database.
        await cluster.clients[0].call("maintenance/hash", {}, TIMEOUT_SECONDS)
        await cluster.kill(0)
        tail = wal.read_log_tail(cluster.get_etcd_path(0) / "member" / "wal")
        with tail.path.open("r+b") as file:
            file.seek(tail.end_offset - lost_bytes)
            file.write(bytes(lost_bytes))
        cluster.start(0)
        await cluster.check_receipts()

        await cluster.add_second_node()

        await cluster.write_receipts(1)
        await cluster.check_receipts()


async def test_single_voter_keeps_a_receipt_whose_log_write_is_zeroed(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        await cluster.clients[0].close()
        context = cluster.certificates.create_context(ssl.Purpose.SERVER_AUTH)
        cluster.clients[0] = EtcdClient(cluster.nodes[0].etcd_client_url, context, lambda: True)
        for _ in range(3):
            process = cluster.find_etcd_process(0)
            await cluster.write_receipts(0, 5, size=3000)
            process.kill()  # etcd would commit its database by itself within 100 ms.
            await cluster.kill(0)
            tail = wal.read_log_tail(cluster.get_etcd_path(0) / "member" / "wal")
            with tail.path.open("r+b") as file:
                file.seek(tail.end_offset - 2048)
                file.write(bytes(2048))
            cluster.start(0)
            await cluster.check_receipts()
