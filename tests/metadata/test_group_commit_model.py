"""The protocol simulation, with every small transaction and read sent through real committers.

The nodes disagree about which node is the committer. A committer can die at any point of a call,
answer after the caller's timeout, or receive a request that another committer also receives.
"""

import asyncio
import os
from collections import Counter
from contextlib import suppress
from dataclasses import replace

import msgspec
import pytest

from petrel.etcd import committer
from petrel.etcd.client import EtcdError
from petrel.etcd.committer import Committer
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.protocol.errors import ApiError, ErrorCode, UnavailableError
from tests.metadata.protocol_simulation import NODE_COUNT, Simulation
from tests.metadata.simulated_committers import CommitterNetwork
from tests.metadata.simulated_etcd import IntactMember, UnreliableClient

SEED_COUNT = int(os.environ.get("PETREL_SIMULATION_SEED_COUNT", "15"))
MAX_DEFECT_SEED_COUNT = 400


@pytest.fixture(autouse=True)
def forward_all_transactions(monkeypatch):
    """The long interval puts conflicting transactions of several nodes into one batch."""
    monkeypatch.setattr(committer, "MIN_TRANSACTIONS_PER_SECOND", 1)
    monkeypatch.setattr(committer, "BYPASS_SECONDS", 0.1)
    monkeypatch.setattr(committer, "MIN_INTERVAL_SECONDS", 0.2)


class FaultyNetwork(CommitterNetwork):
    def __init__(self, simulation):
        super().__init__(NODE_COUNT)
        self.simulation, self.generator = simulation, simulation.generator
        self.deliver_request = self.deliver_reply = self.deliver_message

    async def deliver_message(self):
        await self.simulation.pause(10 if self.generator.random() < 0.02 else 0.02)

    async def call(self, node_index, method, request):
        counts, etcd = self.simulation.counts, self.simulation.etcd
        if any(map(has_receipt, request.transactions)) and self.generator.random() < 0.3:
            write = self.simulation.start_task(self.simulation.commit_conflicting_write())
            await asyncio.wait([write], timeout=3)
        other_index = self.generator.randrange(NODE_COUNT)
        match self.generator.choices(["none", "election", "duplicate", "death"], [85, 3, 8, 4])[0]:
            case "election":
                etcd.leadership = msgspec.structs.replace(etcd.leadership, node_index=other_index)
            case "duplicate":
                counts["duplicate"] += 1
                self.simulation.start_task(self.repeat_call(other_index, method, request))
            case "death":
                counts["death"] += 1
                call = self.simulation.start_task(self.run_handler(node_index, request))
                await self.simulation.pause(0.6)
                call.cancel()
                raise UnavailableError("the committer has died")
        return await super().call(node_index, method, request)

    async def repeat_call(self, node_index, method, request):
        await self.simulation.pause(2)
        await super().call(node_index, method, request)

    async def run_handler(self, node_index, request):
        await self.committers[node_index].commit_transactions(request)


class GroupCommitSimulation(Simulation):
    committer_type, store_type = Committer, MetadataStore

    def __init__(self, seed):
        super().__init__(seed)
        self.network = FaultyNetwork(self)
        self.tasks = []

    def create_store(self):
        client = UnreliableClient(self.etcd, self.generator)
        self.network.committers.append(self.committer_type(client, self.network, lambda: True))
        return self.store_type(client, IntactMember(), self.network.committers[-1])

    async def commit_conflicting_write(self):
        """Close or abandon the round, rotate a token, or lose a disk and increment its epoch."""
        self.counts["race"] += 1
        with suppress(ApiError):
            if self.generator.random() < 0.5:
                await self.run_operator(None)
            else:
                await self.lose_disk(node := self.generator.choice(self.nodes))
                await self.increment_epoch(node)

    def start_task(self, coroutine):
        self.tasks.append(task := asyncio.create_task(coroutine))
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task


def test_no_seed_breaks_an_invariant():
    counts = Counter()
    for seed in range(SEED_COUNT):
        simulation = GroupCommitSimulation(seed).run()
        assert not simulation.violations, f"seed {seed}"
        counts += simulation.counts + Counter(batch=simulation.etcd.batch_count)
    expected_events = {"receipt", "retry", "version", "race", "batch", "duplicate", "death"} | {
        ErrorCode.OUTCOME_UNKNOWN,
        ErrorCode.ATTEMPT_ABORTED,
        ErrorCode.ROUND_CLOSED,
        ErrorCode.NOT_DURABLE,
        ErrorCode.INVALID_TOKEN,
    }
    assert expected_events <= counts.keys()


def drop_conditions(*tables):
    """The committer's copy of a receipt's transaction lacks the conditions on `tables`."""
    prefixes = tuple(table.prefix for table in tables)

    class DropsConditions(Committer):
        async def forward_transaction(self, transaction):
            if has_receipt(transaction):
                conditions = transaction.key_conditions.items()
                kept = {
                    key: revision for key, revision in conditions if not key.startswith(prefixes)
                }
                transaction = replace(transaction, key_conditions=kept)
            return await super().forward_transaction(transaction)

    return DropsConditions


def has_receipt(transaction):
    return any(key.startswith(records.UPLOADS.prefix) for key in transaction.writes)


class ForwardsPrefixConditions(MetadataStore):
    """A forwarded transaction has no conditions on prefixes."""

    async def _send_transaction(self, transaction):
        return await super()._send_transaction(replace(transaction, prefix_conditions={}))


class TrustsTheReply(MetadataStore):
    async def _commit_transaction(self, transaction):
        await self._wait_for_revision(await self._send_transaction(transaction))
        return True


class FailedCallMeansNotSaved(MetadataStore):
    async def _send_transaction(self, transaction):
        try:
            return await super()._send_transaction(transaction)
        except EtcdError:
            if not self._committer.is_active:
                self._outcomes[transaction.id] = False
                return 0
            raise


class ReadsTheLastReply(MetadataStore):
    """While it forwards, a read takes the revision of the last reply instead of a request."""

    async def _read_revision(self):
        if self._committer.is_active:
            return self._expected_revision
        return await super()._read_revision()


@pytest.mark.parametrize(
    ("types", "violation"),
    [
        (
            {"committer_type": drop_conditions(records.ROUNDS, records.ATTEMPTS)},
            "a finished round got a receipt",
        ),
        ({"committer_type": drop_conditions(records.ATTEMPTS)}, "an aborted attempt was saved"),
        ({"committer_type": drop_conditions(records.EPOCHS)}, "a commit has too few copies"),
        (
            {"committer_type": drop_conditions(records.SITES, records.TOKENS, records.ATTEMPTS)},
            "an old token saved an upload",
        ),
        ({"store_type": ForwardsPrefixConditions}, "an audit record was lost"),
        ({"store_type": TrustsTheReply}, "a receipt was returned for an upload that is not saved"),
        ({"store_type": FailedCallMeansNotSaved}, "a refused upload was saved"),
        ({"store_type": ReadsTheLastReply}, "a reader saw an older version"),
    ],
)
def test_simulation_catches_seeded_defect(types, violation):
    create_simulation = type("DefectiveSimulation", (GroupCommitSimulation,), types)
    seeds = range(MAX_DEFECT_SEED_COUNT)
    assert any(violation in create_simulation(seed).run().violations for seed in seeds)
