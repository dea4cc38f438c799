"""Serves `rules.start_version_2` over pipes, under an interpreter that has commit 039d992."""

import pickle
import sys

from petrel.aggregation import ALGORITHM_VERSION, Aggregator

if ALGORITHM_VERSION != 2:
    sys.exit(f"{sys.executable} has version {ALGORITHM_VERSION} of the rule; expected 2")
aggregator = Aggregator(**pickle.load(sys.stdin.buffer))
while sys.stdin.buffer.peek(1):
    votes = pickle.load(sys.stdin.buffer)
    labels = aggregator.combine_codes(list(range(len(votes))), votes)
    reply = (labels, aggregator.statistics.is_eligible, list(aggregator.excluded_until))
    pickle.dump(reply, sys.stdout.buffer)
    sys.stdout.buffer.flush()
