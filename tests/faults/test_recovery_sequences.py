"""Seeded sequences of rollbacks, restores, rotations, retractions and node changes under load."""

import os
import random

import pytest

from tests.faults.lifetime.checker import check_record, format_violations
from tests.faults.lifetime.operations import Operations, run_operations

SEEDS = range(*map(int, os.environ.get("PETREL_SEQUENCE_SEEDS", "0:8").split(":")))
STEP_NAMES = [
    *2 * ["roll_back_disks", "restore_backup", "rotate_keys", "retract_versions", "change_nodes"],
    "copy_disks",
    "create_backup",
]
SETTINGS = {"round.period_seconds": 1, "round.window_seconds": 1}


class Sequence:
    """Each recovery draws among all earlier copies, so some return twice to the same one."""

    def __init__(self, operations: Operations, generator: random.Random):
        self.operations, self.generator = operations, generator
        self.backups, self.copies = [operations.create_backup()], [operations.copy_disks()]

    def copy_disks(self):
        self.copies.append(self.operations.copy_disks())

    def create_backup(self):
        self.backups.append(self.operations.create_backup())

    def roll_back_disks(self):
        self.operations.roll_back_disks(self.generator.choice(self.copies))

    def restore_backup(self):
        """A node refuses disks from before a restore, so those copies are replaced."""
        while_paused = self.generator.choice([self._retract_recent_versions, lambda: None])
        self.operations.restore_backup(self.generator.choice(self.backups), while_paused)
        self.copies = [self.operations.copy_disks()]

    def rotate_keys(self):
        self.operations.rotate_keys()

    def retract_versions(self):
        self._retract_recent_versions()
        self.operations.wait_for_rounds()

    def change_nodes(self):
        indices = self.operations.node_indices
        is_growth, position = self.generator.random() < 0.5, self.generator.random()
        if is_growth or len(indices) < 3:
            self.operations.add_nodes()
        else:
            self.operations.remove_nodes(indices[int(position * len(indices))])

    def _retract_recent_versions(self):
        count = self.generator.randint(1, 3)
        self.operations.retract_versions(self.operations.operator.list_teachers(count)[0].version)


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_sequence_keeps_every_promise(tmp_path, monkeypatch, seed):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "operator-state"))
    generator = random.Random(seed)
    with run_operations(tmp_path, 3, SETTINGS, spare_node_count=2) as operations:
        sequence = Sequence(operations, generator)
        for name in generator.sample(STEP_NAMES, len(STEP_NAMES)):
            getattr(sequence, name)()

    violations = check_record(operations.record)
    assert not violations, format_violations(violations)
