"""Every fault on every cluster size and redundancy, under load and hostile traffic.

The phase rotates with the cluster, so each fault also meets each phase of a round.
"""

from functools import partial

import pytest

from tests.faults.injectors import INJECTORS, inject_faults
from tests.faults.injectors.context import PHASES
from tests.faults.local_run import run_scenario

pytestmark = pytest.mark.isolated

CLUSTERS = [(count, redundancy) for count in (9, 5, 3) for redundancy in ("coded", "replicated")]
PART_COUNT = 3


@pytest.mark.parametrize("part_index", range(PART_COUNT))
@pytest.mark.parametrize(("node_count", "redundancy"), CLUSTERS)
def test_promises_hold_under_faults(tmp_path, node_count, redundancy, part_index):
    cluster_index = CLUSTERS.index((node_count, redundancy))
    schedule = [
        (name, PHASES[(fault_index + cluster_index) % len(PHASES)])
        for fault_index, name in enumerate(INJECTORS)
    ][part_index::PART_COUNT]
    report = run_scenario(
        partial(inject_faults, schedule=schedule),
        tmp_path,
        node_count,
        {"storage.redundancy": redundancy},
        seed=cluster_index * PART_COUNT + part_index,
    )
    assert not report.violations, str(report)
    assert report.counts["faults"] >= len(schedule)
