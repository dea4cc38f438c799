"""Count the history's alerts on the runs of flattening_runs.py. See journal/flattening-alert.md.

Usage, from the repository: PYTHONPATH=. python journal/experiments/flattening_alert.py RUN.npz...
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from petrel.protocol.codes import NAN_CODE, decode_codes
from tests.history.test_quality import assess_versions

CRITERIA = {"The share": "share", "The spread": "spread", "Some labels": "jump"}


def classify_finding(codes, truth):
    """Compare the sensitivity at 0.5 of the last five versions with that of the baseline."""
    is_scored = (codes[2:] != NAN_CODE).all(axis=0) & np.isfinite(truth)
    if is_scored.sum() < 100 or not truth[is_scored].any():
        return None
    hits = (decode_codes(codes[:, is_scored]) > 0.5) @ truth[is_scored] / truth[is_scored].sum()
    first, last = hits[2], hits[-5:].mean()
    if first < 0.1:
        return "insensitive"
    return "halved" if last < first / 2 else "kept" if last > 0.75 * first else "reduced"


def count_alerts(paths):
    counts = defaultdict(Counter)
    for path in paths:
        run, criteria = dict(np.load(path)), defaultdict(set)
        for assessment in assess_versions(run["codes"]):
            for alert in assessment.alerts:
                prefix = " ".join(alert.detail.split()[:2])
                criteria[alert.finding].add(CRITERIA.get(prefix, "earlier"))
        for index, truth in enumerate(run["truth"].T):
            if outcome := classify_finding(run["codes"][..., index], truth):
                group = path.stem.split("-")[0] if path.stem.count("-") == 3 else "simulated"
                counts[group, outcome].update(["findings", *criteria[index]])
    return counts


if __name__ == "__main__":
    for key, counter in sorted(count_alerts(map(Path, sys.argv[1:])).items()):
        print(*key, dict(counter))
