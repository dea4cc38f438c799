"""Nodes load a restore's plan at once, and their transactions may commit in any order."""

import random

import pytest

from petrel.etcd.client import KeyChange
from petrel.etcd.conditions import StoredConditions, _evaluate_conditions
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.cluster.bootstrap import initialize_cluster
from petrel.metadata.recovery import restoration
from petrel.metadata.rounds import transitions
from petrel.metadata.rounds.queries import list_rounds
from petrel.placement.membership import create_first_membership
from petrel.protocol.recovery.forks import LostHistory
from petrel.protocol.settings import Settings
from petrel.protocol.tasks import DEFAULT_TASK
from tests.admin.test_transactions import NOW, RULE

TASKS, NODE_COUNT, LAST_LOST_ROUND = ["a", "b", DEFAULT_TASK], 3, 5
MEMBERSHIP = create_first_membership(NODE_COUNT)


def commit_writes(snapshot, writes):
    revision = snapshot.revision + 1
    return snapshot.apply_changes(KeyChange(*write, revision) for write in writes.items())


def create_plan():
    transaction = Transaction(Snapshot())
    cluster = records.Cluster(records.FORMAT_VERSION, "cluster", "proxy-set", 2)
    initialize_cluster(transaction, cluster, MEMBERSHIP, Settings(), "0" * 64, RULE, NOW)
    snapshot = commit_writes(Snapshot(), transaction.writes)
    transaction = Transaction(snapshot)
    for view in map(transaction.select_task, TASKS[:-1]):
        view.put(records.SETTINGS, "", Settings())
        transitions.open_round(view, 1, Settings(), RULE, NOW)
    snapshot = commit_writes(snapshot, transaction.writes)
    backup = restoration.ExportedMetadata(records.FORMAT_VERSION, NOW, snapshot.get_values(), [])
    losses = dict.fromkeys(TASKS, LostHistory(1, 5, LAST_LOST_ROUND, None, 0, 0))
    return restoration.plan_restore(backup, Transaction(backup.to_snapshot()), losses, NOW)


@pytest.mark.parametrize("batch_record_count", [3, 100])
def test_delayed_batch_reopens_no_round_of_a_finished_task(monkeypatch, batch_record_count):
    monkeypatch.setattr(restoration, "MAX_BATCH_RECORD_COUNT", batch_record_count)
    plan = create_plan()
    steps = [(DEFAULT_TASK, restoration.load_batch, [b]) for b in restoration.split_batches(plan)]
    for task in TASKS:
        steps.append((task, restoration.finish_restore, ["history", MEMBERSHIP, RULE, NOW]))

    def load_plan():
        """Pause between each transaction's decision and its commit."""
        nonlocal snapshot
        for task, function, arguments in steps:
            while True:
                transaction = Transaction(snapshot)
                function(transaction.select_task(task), plan, *arguments)
                yield True
                conditions = transaction.key_conditions, transaction.prefix_conditions
                if _evaluate_conditions(snapshot, {}, StoredConditions(*conditions, 0)):
                    snapshot = commit_writes(snapshot, transaction.writes)
                    break

    for seed in range(200):
        generator, snapshot = random.Random(seed), Snapshot()
        speeds = {load_plan(): 10 ** generator.random() for _ in range(NODE_COUNT)}
        while speeds:
            [node] = generator.choices(list(speeds), speeds.values())
            if not next(node, False):
                del speeds[node]
        for task in TASKS:
            rounds = list_rounds(snapshot.select_task(task))
            states = [(round_.number, round_.state) for round_ in rounds]
            assert states == [(1, "abandoned"), (LAST_LOST_ROUND + 1, "open")], (seed, task)
