"""Seeded simulations of the attempt, commit, close, publish, archive and delete protocol."""

import copy
import os
import random
from collections import Counter

import pytest

from petrel.metadata import records
from petrel.protocol.errors import ErrorCode
from petrel.protocol.settings import override_settings
from tests.metadata.protocol_simulation import SETTINGS, Simulation

SEED_COUNT = int(os.environ.get("PETREL_SIMULATION_SEED_COUNT", "40"))
MAX_DEFECT_SEED_COUNT = 200


class PeriodicSimulation(Simulation):
    settings = override_settings(SETTINGS, {"round.period_seconds": 6})


@pytest.mark.parametrize("create_simulation", [Simulation, PeriodicSimulation])
def test_no_seed_breaks_an_invariant(create_simulation):
    counts = Counter()
    for seed in range(SEED_COUNT):
        simulation = create_simulation(seed).run()
        assert not simulation.violations, f"seed {seed}"
        counts += simulation.counts + Counter(batch=simulation.etcd.batch_count)
    expected_events = {"receipt", "retry", "version", "archived", "deletion", "batch"} | {
        "deadline",
        ErrorCode.OUTCOME_UNKNOWN,
        ErrorCode.ATTEMPT_ABORTED,
        ErrorCode.ALREADY_UPLOADED,
        ErrorCode.ROUND_CLOSED,
        ErrorCode.NOT_DURABLE,
        ErrorCode.INVALID_TOKEN,
    }
    assert expected_events <= counts.keys()


def test_seed_determines_the_history(monkeypatch):
    monkeypatch.setattr("secrets.randbits", random.getrandbits)
    assert Simulation(0).run().etcd.history == Simulation(0).run().etcd.history


class TimeoutMeansNotSaved(Simulation):
    def is_final_error(self, error):
        return True


class ReadBeforeListing(Simulation):
    async def list_files_and_read(self, node):
        snapshot = await node.store.read_snapshot()
        await self.pause(1)
        return sorted(node.files), snapshot


class ReadsFromTheMirror(Simulation):
    async def read_latest_version(self, node):
        async def return_mirror():
            return node.store.snapshot

        stale_node = copy.copy(node)
        stale_node.store = copy.copy(node.store)
        stale_node.store.read_snapshot = return_mirror
        await super().read_latest_version(stale_node)


class TrustsOneClock(Simulation):
    read_agreed_clock = Simulation.read_clock


class CountsEveryUpload(Simulation):
    def passes_screening(self, site_name):
        return True


def ignore_conditions(table):
    return lambda seed: Simulation(seed, ignored_table=table)


@pytest.mark.parametrize(
    ("create_simulation", "violation"),
    [
        (TimeoutMeansNotSaved, "a refused upload was saved"),
        (ReadBeforeListing, "a needed fragment was deleted"),
        (ReadsFromTheMirror, "a reader saw an older version"),
        (TrustsOneClock, "a round closed before its deadline"),
        (CountsEveryUpload, "a bad site's upload closed a round"),
        (ignore_conditions(records.ROUNDS), "a round moved backwards"),
        (ignore_conditions(records.ATTEMPTS), "an aborted attempt was saved"),
        (ignore_conditions(records.EPOCHS), "a commit has too few copies"),
        (ignore_conditions(records.AUDIT_LOG), "an audit record was lost"),
    ],
)
def test_simulation_catches_seeded_defect(create_simulation, violation):
    seeds = range(MAX_DEFECT_SEED_COUNT)
    assert any(violation in create_simulation(seed).run().violations for seed in seeds)
