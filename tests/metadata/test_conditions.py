"""A mirror's evaluation of conditions, against that of the simulated etcd."""

import random
from dataclasses import replace

import pytest

from petrel.etcd.conditions import MisjudgedRevisionError, send_transactions, verify_outcomes
from petrel.etcd.transaction import Snapshot, Table, Transaction
from tests.metadata.simulated_etcd import ReliableClient, SimulatedEtcd

NUMBERS = Table("numbers", int, "cluster")


async def send_stale_transactions(etcd, seed):
    """Return the outcomes of transactions that were decided on recent snapshots."""
    generator, snapshots, outcomes = random.Random(seed), [Snapshot()], []
    for value in range(200):
        transaction = Transaction(generator.choice(snapshots[-4:]))
        table = NUMBERS.select_round(generator.randrange(2))
        if generator.random() < 0.3:
            transaction.require_no_puts(generator.choice([NUMBERS, table]))
        transaction.require_unchanged(table, generator.randrange(2))
        if generator.random() < 0.3:
            transaction.delete(table, generator.randrange(2))
        else:
            transaction.put(table, generator.randrange(2), value)
        outcomes += await send_transactions(ReliableClient(etcd), [transaction])
        snapshots.append(etcd.snapshot)
    return outcomes


def list_changes(history):
    return [change for changes in history for change in changes]


@pytest.mark.parametrize("seed", range(3))
async def test_correct_outcomes_pass_however_the_watch_batches_them(seed):
    etcd = SimulatedEtcd(lambda changes: None)
    outcomes = await send_stale_transactions(etcd, seed)
    assert {outcome.is_committed for outcome in outcomes} == {False, True}
    for start in range(0, len(etcd.history), 7):
        snapshot = Snapshot().apply_changes(list_changes(etcd.history[:start]))
        verified = verify_outcomes(snapshot, list_changes(etcd.history[start:]))
        assert [each[1] for each in verified] == [each.is_committed for each in outcomes[start:]]


async def test_first_outcome_that_ignores_a_condition_is_found():
    correct, defective = (SimulatedEtcd(lambda changes: None, p) for p in (None, NUMBERS.prefix))
    refusal = next(o for o in await send_stale_transactions(correct, 0) if not o.is_committed)
    await send_stale_transactions(defective, 0)
    with pytest.raises(MisjudgedRevisionError, match=f"revision {refusal.revision}$"):
        verify_outcomes(Snapshot(), list_changes(defective.history))


async def test_event_with_a_damaged_revision_is_found():
    etcd, transaction = SimulatedEtcd(lambda changes: None), Transaction(Snapshot())
    transaction.put(NUMBERS, "", 1)
    await send_transactions(ReliableClient(etcd), [transaction])
    conditions, write = etcd.history[0]
    with pytest.raises(MisjudgedRevisionError, match=r"revision 2$"):
        verify_outcomes(Snapshot(), [conditions, replace(write, revision=2)])
