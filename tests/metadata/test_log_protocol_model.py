"""The protocol simulation, with the real StripeWriter and the holders' real group commit.

Only a holder's log is simulated. It can fail a sync, and lose its runs with or without a restart.
It can also lose those of uploads in progress without noticing, as the real log then does.
"""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.protocol.errors import ErrorCode, UnavailableError
from petrel.rpc.tasks import spawn_task
from petrel.server.fragments.files import FragmentFiles
from petrel.server.methods.storage import WRITE_FRAGMENTS
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.outbox import Outboxes
from petrel.server.upload.stripe_writer import StripeWriter
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import Layout
from tests.metadata.protocol_simulation import COPY_COUNT, NODE_COUNT, Simulation

SEED_COUNT = 25
MAX_DEFECT_SEED_COUNT = 200
PLACEMENT = Placement(create_first_membership(NODE_COUNT))
LAYOUT = Layout(Geometry(4, 1, 2, 1), PLACEMENT, tuple(range(NODE_COUNT)), 1)


class Holder(FragmentFiles):
    def __init__(self, simulation):
        super().__init__(None, None)
        self.simulation = simulation
        self.synced_runs = set()
        self.generation = 0

    def lose_runs(self, runs):
        self.synced_runs -= runs
        self.generation += 1

    async def _find_damaged_extents(self, name, extents):
        self.simulation.counts["verification"] += 1
        damaged = [extent for extent in extents if (name, extent.offset) not in self.synced_runs]
        await self.simulation.pause(0.5)
        return damaged

    async def _commit_writes(self, writes):
        self.simulation.counts["shared sync"] += len(writes) > 1
        await self.simulation.pause(0.3)
        if self.simulation.generator.random() < 0.02:
            raise UnavailableError("the sync failed")
        self.synced_runs |= {(run.name, run.offset) for runs in writes for run in runs}
        generation = self.generation
        await self.simulation.pause(0.5)
        return generation


class LogSimulation(Simulation):
    holder_type, writer_type = Holder, StripeWriter

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.holders = [self.holder_type(self) for _ in range(NODE_COUNT)]
        self.peers = SimpleNamespace(call=self.call_holder, is_suspended=lambda node: False)
        self.outboxes = [Outboxes(self.peers, 200, 1) for _ in range(NODE_COUNT)]

    async def call_holder(self, node_index, method, request, payload=()):
        await self.cross_network()
        content = memoryview(b"".join(payload))
        holder = self.holders[node_index]
        handle = holder.handle_write if method is WRITE_FRAGMENTS else holder.handle_verify
        reply, _ = await handle(request, content)
        await self.cross_network()
        return reply

    async def cross_network(self):
        await self.pause(self.generator.choices([0.1, 5], [50, 1])[0])
        if self.generator.random() < 0.02:
            raise UnavailableError("a message is lost")

    async def store_file(self, name):
        if name[1] not in self.requests:
            return await super().store_file(name)
        upload = StoredUpload(AttemptKey(*name), LAYOUT, None)
        outboxes = self.generator.choice(self.outboxes)
        writer = self.writer_type(self.peers, outboxes, upload, lambda node: None)
        for stripe in LAYOUT.stripes:
            await self.pause(1)
            if self.generator.random() < 0.05:
                holder = self.generator.choice(self.holders)
                holder.lose_runs({run for run in holder.synced_runs if run[0] == upload.name})
            writer.check_holders()
            writer.submit_stripes([(stripe, [b"x"] * NODE_COUNT)], lambda size: None)
        return await writer.wait_until_durable()

    async def lose_disk(self, node):
        """A loss without a restart leaves the epoch current until the node's next increment."""
        self.holders[node.index].lose_runs(self.holders[node.index].synced_runs)
        if self.generator.random() < 0.5:
            await self.holders[node.index].set_epoch(0)
        await super().lose_disk(node)

    async def increment_epoch(self, node):
        await super().increment_epoch(node)
        if epoch := node.epoch:
            await self.pause(0.1)  # The node's message to its worker.
            await self.holders[node.index].set_epoch(epoch)

    def check_copies(self, name):
        if name[1] not in self.requests:
            return super().check_copies(name)
        runs = {(AttemptKey(*name), stripe.extent.offset) for stripe in LAYOUT.stripes}
        copy_count = sum(
            runs <= self.holders[node.index].synced_runs or node.is_increment_due
            for node in self.nodes
        )
        return self.require(copy_count >= COPY_COUNT, "an upload has too few synced copies")


def test_no_seed_breaks_an_invariant():
    counts = Counter()
    for seed in range(SEED_COUNT):
        simulation = LogSimulation(seed).run()
        assert not simulation.violations, f"seed {seed}"
        counts += simulation.counts
    assert {
        "receipt",
        "version",
        "shared sync",
        "verification",
        ErrorCode.NOT_DURABLE,
    } <= counts.keys()


class RepliesBeforeTheSync(Holder):
    async def append_runs(self, runs):
        spawn_task(super().append_runs(runs))
        return self.generation


class ReadsTheEpochAfterTheSync(Holder):
    async def handle_write(self, request, payload):
        reply, _ = await super().handle_write(request, payload)
        await self.simulation.pause(5)
        return reply._replace(epoch=self._epoch), ()


class IgnoresTheGeneration(Holder):
    async def append_runs(self, runs):
        await super().append_runs(runs)
        return 0


class CountsTheLastEpoch(StripeWriter):
    def _record_outcome(self, batch, node, write):
        self._replies.pop(node, None)
        super()._record_outcome(batch, node, write)


class CountsTheFirstReply(StripeWriter):
    async def wait_until_durable(self):
        while len(self._replies) < COPY_COUNT:
            self.check_holders()
            await asyncio.sleep(0.1)
        return {node: min(replies).epoch for node, replies in self._replies.items()}


def seed_defect(**types):
    return type("DefectiveSimulation", (LogSimulation,), types)


@pytest.mark.parametrize(
    "create_simulation",
    [
        seed_defect(holder_type=RepliesBeforeTheSync),
        seed_defect(holder_type=ReadsTheEpochAfterTheSync),
        seed_defect(holder_type=IgnoresTheGeneration),
        seed_defect(writer_type=CountsTheLastEpoch),
        seed_defect(writer_type=CountsTheFirstReply),
    ],
)
def test_simulation_catches_seeded_defect(create_simulation):
    violations = (create_simulation(seed).run().violations for seed in range(MAX_DEFECT_SEED_COUNT))
    assert any("an upload has too few synced copies" in each for each in violations)
