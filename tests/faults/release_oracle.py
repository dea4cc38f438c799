"""Recomputes the teachers of a cluster that was upgraded from the last release."""

import copy
import pickle
import subprocess

import msgspec
import numpy as np

from petrel.aggregation import ALGORITHM_VERSION, convert_version_2_state
from tests.faults.checker.oracle import combine_round, create_aggregator
from tests.faults.testbed.commands import COMMAND_TIMEOUT_SECONDS

RELEASE_SCRIPT = """
import pickle, sys
from petrel.aggregation import Aggregator
from petrel.protocol.aggregation_settings import AggregationSettings
dimensions, settings, secret, rounds = pickle.load(sys.stdin.buffer)
fields = {name: settings[name] for name in AggregationSettings.__struct_fields__ & settings.keys()}
aggregator = Aggregator(*dimensions, settings=AggregationSettings(**fields), secret=secret)
labels = [aggregator.combine_round(uploads, round_number=n) for n, uploads in rounds.items()]
pickle.dump((labels, aggregator._state), sys.stdout.buffer)
"""


def recompute_upgraded_teachers(release_python, last_seen_round: int, deployment, teachers):
    """Use the release's `Aggregator` for its versions, and the current one from their state on.

    The rounds that the release opened have 8-bit votes. They are those up to `last_seen_round`,
    and any that it opened after the clients' last read.
    """
    old_teachers = [t for t in teachers if t.manifest.algorithm_version < ALGORITHM_VERSION]
    old_labels, state = _run_release(release_python, deployment, old_teachers)
    yield from (np.stack([labels, labels]) for labels in old_labels)

    aggregator = create_aggregator(deployment)
    aggregator._state = convert_version_2_state(state)
    aggregator.version = len(old_teachers)
    aggregator.round_number = old_teachers[-1].manifest.round
    current_table_version, aggregator.code_table_version = aggregator.code_table_version, 1
    for teacher in teachers[len(old_teachers) :]:
        if teacher.manifest.round > last_seen_round:
            candidate = copy.deepcopy(aggregator)
            candidate.code_table_version = current_table_version
            if combine_round(candidate, teacher).tobytes() == teacher.labels.tobytes():
                aggregator.code_table_version = current_table_version
        yield combine_round(aggregator, teacher)


def _run_release(release_python, deployment, teachers):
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
    return pickle.loads(output)
