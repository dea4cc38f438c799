"""Stores whose committers call each other in one process."""

import asyncio
from types import SimpleNamespace

import msgspec

from petrel.etcd.committer import Committer
from petrel.etcd.store import MetadataStore
from petrel.protocol.errors import UnavailableError
from tests.metadata.simulated_etcd import IntactMember


class CommitterNetwork:
    """Stands in for each node's Peers. A test may replace the delivery of requests and replies."""

    def __init__(self, node_count):
        self.registry = SimpleNamespace(node_list=SimpleNamespace(present_nodes=range(node_count)))
        self.committers = []
        self.call_count = 0
        self.deliver_request = self.deliver_reply = lambda: asyncio.sleep(0.001)

    def create_store(self, client):
        self.committers.append(Committer(client, self, lambda: True))
        return MetadataStore(client, IntactMember(), self.committers[-1])

    async def call(self, node_index, method, request):
        async def run_handler():
            await self.deliver_request()
            copy = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=method.request_type)
            revision = await self.committers[node_index].commit_transactions(copy)
            await self.deliver_reply()
            return revision

        self.call_count += 1
        handler = asyncio.create_task(run_handler())
        handler.add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            return await asyncio.wait_for(asyncio.shield(handler), method.timeout_seconds)
        except TimeoutError:
            raise UnavailableError("the call timed out") from None
