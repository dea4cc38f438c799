"""Prints how long members take to serve again. The arguments are node counts."""

import asyncio
import logging
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import structlog

from petrel.placement.membership import get_fault_tolerance
from tests.metadata.member_cluster import MemberCluster

RUN_COUNT = 3
ELECTION_SECONDS = 2.5


async def time_restarts(node_count):
    seconds = defaultdict(list)
    minority = range(get_fault_tolerance(node_count))
    for _ in range(RUN_COUNT):
        started_at = time.monotonic()
        async with MemberCluster(Path(tempfile.mkdtemp()), node_count) as cluster:
            seconds["first start"].append(time.monotonic() - started_at)
            await cluster.write_receipts(0)
            for event, indices, erased_indices in [
                ("one node restarts", [0], []),
                ("all nodes restart", cluster.indices, []),
                ("f nodes return empty", minority, minority),
            ]:
                await cluster.kill(*indices)
                cluster.erase_disk(*erased_indices)
                await asyncio.sleep(ELECTION_SECONDS)
                started_at = time.monotonic()
                cluster.start(*indices)
                await cluster.wait_until_serving()
                seconds[event].append(time.monotonic() - started_at)
            await cluster.check_receipts()
    for event, values in seconds.items():
        print(f"{node_count} nodes, {event}: {min(values):.1f} to {max(values):.1f} s")


if __name__ == "__main__":
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    for argument in sys.argv[1:]:
        asyncio.run(time_restarts(int(argument)))
