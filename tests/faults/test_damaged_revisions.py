"""A bit flips in etcd's own revision of a record, on the disk of a running member."""

import asyncio
import math
import os
import re
from contextlib import suppress

import pytest

from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor import member_rules
from petrel.etcd.transaction import Table
from petrel.protocol.errors import ApiError
from tests.metadata.member_cluster import MemberCluster

COUNTERS = Table("counters", int, "cluster")
DAMAGED_INDEX = 2
# The start of a stored record: its key, then the field tags of its two revisions.
MOD_REVISION_PATTERN = re.compile(re.escape(COUNTERS.prefix.encode()) + rb"\x10.\x18(.)", re.DOTALL)


def set_counter(transaction, value):
    if transaction.get(COUNTERS) != value:
        transaction.put(COUNTERS, "", value)


async def retry_call(call):
    while True:
        with suppress(ApiError):
            return await call()
        await asyncio.sleep(0.05)


async def flip_revision_bit(cluster):
    path = cluster.get_etcd_path(DAMAGED_INDEX) / "member" / "snap" / "db"
    await cluster.wait_until(lambda: MOD_REVISION_PATTERN.search(path.read_bytes()))
    # etcd answers from its write buffer until the commit of the file has ended.
    await cluster.clients[DAMAGED_INDEX].call("maintenance/hash", {})
    with path.open("r+b") as file:
        for match in MOD_REVISION_PATTERN.finditer(file.read()):
            os.pwrite(file.fileno(), bytes([match[1][0] ^ 1]), match.start(1))


@pytest.mark.parametrize("is_loaded_after_damage", [False, True])
@pytest.mark.parametrize(("writer_index", "reader_index"), [(0, DAMAGED_INDEX), (DAMAGED_INDEX, 0)])
async def test_confirmed_write_is_read_on_every_node(
    tmp_path, monkeypatch, writer_index, reader_index, is_loaded_after_damage
):
    monkeypatch.setattr(member_rules, "HASH_INTERVAL_SECONDS", math.inf)
    async with MemberCluster(tmp_path, 3) as cluster, asyncio.TaskGroup() as group:
        member_ids = await cluster.get_voter_ids(0)
        stores = {
            index: MetadataStore(cluster.clients[index], cluster.supervisors[index])
            for index in (0, DAMAGED_INDEX)
        }
        tasks = [group.create_task(stores[0].run())]
        await retry_call(lambda: stores[0].run_transaction(set_counter, 1))
        if is_loaded_after_damage:
            await flip_revision_bit(cluster)
        tasks.append(group.create_task(stores[DAMAGED_INDEX].run()))
        if not is_loaded_after_damage:
            await retry_call(stores[DAMAGED_INDEX].read_snapshot)
            await flip_revision_bit(cluster)

        await retry_call(lambda: stores[writer_index].run_transaction(set_counter, 2))

        assert (await retry_call(stores[reader_index].read_snapshot)).get(COUNTERS) == 2
        assert (await cluster.get_voter_ids(0))[DAMAGED_INDEX] != member_ids[DAMAGED_INDEX]
        for task in tasks:
            task.cancel()
