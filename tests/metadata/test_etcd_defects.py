"""The known defects of accepted etcd releases do not reach the store's callers."""

import asyncio
import ssl
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from petrel.etcd.client import EtcdClient, EtcdError
from petrel.etcd.store import MetadataStore
from petrel.etcd.supervisor.etcd_binary import EtcdBinaryError, find_etcd_binary
from petrel.etcd.transaction import Table
from tests.metadata.simulated_etcd import (
    IntactMember,
    SimulatedEtcd,
    UnreliableClient,
    VirtualTimeLoop,
)

NUMBERS = Table("numbers", int, "cluster")


def create_number(transaction, number):
    if transaction.get(NUMBERS, number) is None:
        transaction.put(NUMBERS, number, number)


class DefectiveClient(UnreliableClient):
    """Has a reliable network. Its watch omits the events of `lost_revisions`."""

    def __init__(self, lost_revisions=()):
        super().__init__(SimulatedEtcd(lambda changes: None), None)
        self._lost_revisions = lost_revisions

    async def call(self, method, request):
        return self._etcd.apply_transaction(request)

    async def watch_prefix(self, prefix, revision):
        async for changes in super().watch_prefix(prefix, revision):
            if kept := [c for c in changes if c.revision not in self._lost_revisions]:
                yield kept

    async def _cross_network(self):
        await asyncio.sleep(0.001)


def run_with_stores(scenario, *clients):
    async def run_scenario():
        stores = [MetadataStore(client, IntactMember()) for client in clients]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(store.run()) for store in stores]
            await scenario(*stores)
            for task in tasks:
                task.cancel()

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_scenario())


@pytest.mark.parametrize("lost_revision", [1, 2, 3], ids=["first", "middle", "last"])
def test_mirror_reloads_when_the_watch_omits_a_revision(lost_revision):
    reader_client, writer_client = DefectiveClient({lost_revision}), DefectiveClient()
    reader_client._etcd = writer_client._etcd

    async def write_and_read(reader, writer):
        await asyncio.sleep(1)
        for number in range(3):
            await writer.run_transaction(create_number, number)
        assert sorted((await reader.read_snapshot()).get_all(NUMBERS).values()) == [0, 1, 2]

    run_with_stores(write_and_read, reader_client, writer_client)


@asynccontextmanager
async def serve_responses(responses, **options):
    """Yield a client of a gateway that answers each method from `responses`."""

    async def send_response(request):
        return web.json_response(responses[request.path.removeprefix("/v3/")])

    async with RawTestServer(send_response) as server:
        client = EtcdClient(str(server.make_url("")), ssl.create_default_context(), **options)
        try:
            yield client
        finally:
            await client.close()


@pytest.mark.parametrize("version", ["3.4.17", "3.4.23", "3.5.24", "3.5.27"])
async def test_release_whose_read_index_can_be_stale_is_read_through_the_log(version):
    responses = {
        "maintenance/status": {"version": version},
        "kv/range": {"header": {"revision": "7"}},
        "kv/deleterange": {"header": {"revision": "8"}},
    }
    async with serve_responses(responses) as client:
        assert await client.get_revision() == 8


async def test_single_voter_that_restarts_before_the_sync_confirms_nothing():
    before, after = ({"header": {"revision": "7", "raft_term": term}} for term in "23")
    event = {"kv": {"key": "Lw==", "mod_revision": "7"}}
    responses = {
        "kv/txn": {**before, "succeeded": True},
        "watch": {"result": {**before, "events": [event]}},
        "kv/range": after,
    }
    async with serve_responses(responses, is_single_voter=lambda: True) as client:
        with pytest.raises(EtcdError, match="restarted"):
            await client.call("kv/txn", {})
        with pytest.raises(EtcdError, match="restarted"):
            await anext(client.watch_prefix("/", 6))


def create_executable(directory, output):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho '{output}'\necho 'Go Version: go3.4.16'\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize(
    "version",
    ["3.3.25", "3.4.15", "3.4.30", "3.5.16", "3.5.19", "3.5.23", "3.5.38", "3.6.4", "3.7.0"],
)
def test_unchecked_release_on_the_path_yields_to_the_default(tmp_path, monkeypatch, version):
    path = create_executable(tmp_path, f"etcd Version: {version}")
    monkeypatch.setenv("PATH", str(tmp_path))
    assert find_etcd_binary(None).parts[-3:] == ("etcd-3.4.16", "bin", "etcd")
    with pytest.raises(EtcdBinaryError, match=f"is etcd {version}; expected"):
        find_etcd_binary(str(path))


def test_executable_without_a_version_is_refused(tmp_path):
    with pytest.raises(EtcdBinaryError, match="expected a version number"):
        find_etcd_binary(str(create_executable(tmp_path, "usage: other")))


@pytest.mark.parametrize("version", ["3.4.16", "3.4.23", "3.5.24", "3.5.30", "3.5.37"])
def test_checked_release_is_accepted(tmp_path, version):
    path = create_executable(tmp_path, f"etcd Version: {version}")
    assert find_etcd_binary(str(path)) == path
