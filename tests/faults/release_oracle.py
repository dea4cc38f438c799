"""Recomputes the teachers of a cluster that was upgraded from an earlier release."""

import copy
import pickle
import runpy
import subprocess
from dataclasses import replace
from datetime import datetime

import msgspec
import numpy as np

from petrel.aggregation import ALGORITHM_VERSION, Aggregator
from petrel.aggregation.state import convert_16_bit_state, convert_version_2_state
from petrel.protocol.vote_formats import MigratedFourBitFormat
from petrel.server.publishing.capped_votes import withhold_capped_cells
from tests.faults.checker.oracle import ExpectedTeacher, combine_round, create_aggregator
from tests.faults.testbed.commands import COMMAND_TIMEOUT_SECONDS

RELEASE_PHASE = 99
RELEASE_SCRIPT = """
import pickle, sys
from petrel.aggregation import Aggregator
from petrel.protocol.aggregation_settings import AggregationSettings
dimensions, settings, secret, rounds = pickle.load(sys.stdin.buffer)
fields = {name: settings[name] for name in AggregationSettings.__struct_fields__ & settings.keys()}
aggregator = Aggregator(*dimensions, settings=AggregationSettings(**fields), secret=secret)
labels = []
for number, uploads in rounds.items():
    trusted = aggregator.combine_round(uploads, round_number=number)
    # Release 0.1.0 has no provisional labels.
    has_tiers = hasattr(aggregator, "get_labels")
    labels.append([trusted, aggregator.get_labels(True) if has_tiers else trusted])
pickle.dump((labels, aggregator._state), sys.stdout.buffer)
"""


class MixedEncoder(MigratedFourBitFormat):
    """Encodes each row whose phase is RELEASE_PHASE with the code of release 0.2.0."""

    def __init__(self, release_python):
        path = release_python.with_name("src") / "petrel/protocol/votes.py"
        self._release_votes = runpy.run_path(path)

    def encode_block(self, values, phases):
        rows, is_released = super().encode_block(values, phases), phases == RELEASE_PHASE
        return np.where(is_released[:, None], self._release_votes["encode_block"](values), rows)


class MixedAggregator(Aggregator):
    """Combines like a node in a round with both vote versions."""

    _format = None
    is_capped = None
    """[image, finding]: the cells that `withhold_capped_cells` changed in the last round."""

    def _combine_slices(self, inputs, slices, is_replay):
        parent, step = self._state, self._shard_image_count
        super()._combine_slices(inputs, slices, is_replay)
        combined = self._state.copy()
        for index, tile in enumerate(slices):
            shard = slice(index * step, (index + 1) * step)
            self._state[shard] = withhold_capped_cells(
                inputs,
                self.statistics,
                *self._format.read_tile(tile),
                parent[shard],
                self._state[shard],
            )
        self.is_capped = self._state != combined


def recompute_after_release_0_1(release_python, last_seen_round: int, deployment, teachers):
    """Use the release's `Aggregator` for its versions, and the current one from their state on.

    The rounds that the release opened have 8-bit votes. They are those up to `last_seen_round`,
    and any that it opened after the clients' last read.
    """
    old_teachers, aggregator = _run_release(release_python, deployment, teachers)
    yield from old_teachers

    aggregator._state = convert_version_2_state(aggregator._state)
    current_table_version, aggregator.code_table_version = aggregator.code_table_version, 1
    for teacher in teachers[len(old_teachers) :]:
        if teacher.manifest.round > last_seen_round:
            candidate = copy.deepcopy(aggregator)
            candidate.code_table_version = current_table_version
            if combine_round(candidate, teacher).labels.tobytes() == teacher.labels.tobytes():
                aggregator.code_table_version = current_table_version
        yield combine_round(aggregator, teacher)


def recompute_after_release_0_2(release_python, stopped_at: datetime, deployment, teachers):
    """The release's nodes, which all ended at `stopped_at`, stored vote version 1."""
    old_teachers, aggregator = _run_release(release_python, deployment, teachers)
    yield from old_teachers

    aggregator._state = convert_16_bit_state(aggregator._state)
    aggregator.__class__ = MixedAggregator
    aggregator._format = MixedEncoder(release_python)
    for teacher in teachers[len(old_teachers) :]:
        aggregator.rounding_phases = {
            deployment.site_names.index(site): RELEASE_PHASE
            for site, receipt in teacher.receipts.items()
            if receipt.saved_at < stopped_at
        }
        expected = combine_round(aggregator, teacher)
        yield replace(expected, is_capped=aggregator.is_capped)


def _run_release(release_python, deployment, teachers):
    """Return the release's teachers, and an `Aggregator` with their last state."""
    teachers = [t for t in teachers if t.manifest.algorithm_version < ALGORITHM_VERSION]
    arguments = (
        (len(deployment.site_names), *deployment.shape),
        msgspec.to_builtins(deployment.settings.aggregation),
        deployment.cluster_secret,
        {teacher.manifest.round: teacher.predictions for teacher in teachers},
    )
    output = subprocess.check_output(
        [release_python, "-c", RELEASE_SCRIPT],
        input=pickle.dumps(arguments),
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    aggregator = create_aggregator(deployment)
    labels, aggregator._state = pickle.loads(output)
    aggregator.version, aggregator.round_number = len(teachers), teachers[-1].manifest.round
    return [ExpectedTeacher(np.stack(tiers)) for tiers in labels], aggregator
