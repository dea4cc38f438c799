"""Recomputes the teachers of a cluster that was upgraded from an earlier release."""

import copy
import pickle
import subprocess
from datetime import datetime

import msgspec
import numpy as np

from petrel.aggregation import ALGORITHM_VERSION
from petrel.aggregation.state import convert_version_2_state
from tests.faults.checker.oracle import combine_round, create_aggregator
from tests.faults.testbed.commands import COMMAND_TIMEOUT_SECONDS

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


def recompute_after_release_0_1(release_python, last_seen_round: int, deployment, teachers):
    """Use the release's `Aggregator` for its versions, and the current one from their state on.

    The rounds that the release opened have 8-bit votes. They are those up to `last_seen_round`,
    and any that it opened after the clients' last read.
    """
    old_labels, aggregator = _run_release(release_python, deployment, teachers)
    yield from old_labels

    aggregator._state = convert_version_2_state(aggregator._state)
    current_table_version, aggregator.code_table_version = aggregator.code_table_version, 1
    for teacher in teachers[len(old_labels) :]:
        if teacher.manifest.round > last_seen_round:
            candidate = copy.deepcopy(aggregator)
            candidate.code_table_version = current_table_version
            if combine_round(candidate, teacher).tobytes() == teacher.labels.tobytes():
                aggregator.code_table_version = current_table_version
        yield combine_round(aggregator, teacher)


def recompute_after_release_0_2(release_python, stopped_at: datetime, deployment, teachers):
    """The release's nodes, which all ended at `stopped_at`, rounded every upload with phase 0."""
    old_labels, aggregator = _run_release(release_python, deployment, teachers)
    yield from old_labels

    for teacher in teachers[len(old_labels) :]:
        aggregator.rounding_phases = {
            deployment.site_names.index(site): 0
            for site, receipt in teacher.receipts.items()
            if receipt.saved_at < stopped_at
        }
        aggregator.vote_versions = dict.fromkeys(aggregator.rounding_phases, 1)
        yield combine_round(aggregator, teacher)


def _run_release(release_python, deployment, teachers):
    """Return the labels of the release's versions, and an `Aggregator` with their last state."""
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
    return list(map(np.stack, labels)), aggregator
