"""Spreading a closed round's findings or shards over the nodes that have their votes."""

import asyncio
import time
from collections.abc import Callable, Collection, Coroutine
from typing import Any, TypeVar

from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server.methods.publishing import LIST_CACHED_SHARDS
from petrel.server.publishing.job_scheduler import dispatch_jobs
from petrel.server.publishing.workspace import RoundWorkspace

Result = TypeVar("Result")
Job = Callable[[int, int], Coroutine[Any, Any, Result]]
"""Takes a node index, and the index of a finding or a shard."""

STANDBY_DELAY_SECONDS = 0.3
"""From the start of a stage. A result that exists already arrives within it from any region."""
LINK_BYTES_PER_SECOND = 2e8


async def dispatch_findings(
    nodes: list[int],
    workspace: RoundWorkspace,
    findings: Collection[int],
    jobs_per_node: int,
    run_job: Job[Result],
) -> dict[int, Result]:
    """While sites wait, a standby takes waiting findings, and once idle, repeats a running one.

    Raises ApiError.
    """
    placement, standbys_start_at = (
        workspace.finding_placement,
        time.monotonic() + STANDBY_DELAY_SECONDS,
    )
    results: dict[int, Result] = {}

    def has_inputs(node_index: int, index: int) -> bool:
        return workspace.is_urgent and placement.is_owner_or_standby(node_index, index)

    async def run_unfinished_job(node_index: int, index: int) -> Result:
        if node_index != placement.get_assignee(index, nodes):
            await asyncio.sleep(standbys_start_at - time.monotonic())
        if index not in results:
            results.setdefault(index, await run_job(node_index, index))
        return results[index]

    return await dispatch_jobs(
        findings, nodes, placement, jobs_per_node, run_unfinished_job, has_inputs
    )


async def dispatch_shards(
    peers: Peers,
    nodes: list[int],
    workspace: RoundWorkspace,
    shards: Collection[int],
    run_job: Job[Result],
) -> dict[int, Result]:
    """While sites wait, a node that has cached a shard relieves its owner. Raises ApiError."""
    number, asked_nodes = workspace.closed.round.number, nodes if workspace.is_urgent else []
    cached = FanOut({i: peers.call(i, LIST_CACHED_SHARDS, number) for i in asked_nodes})
    return await dispatch_jobs(
        shards,
        nodes,
        workspace.plan.placement,
        workspace.concurrent_shard_count,
        run_job,
        has_inputs=lambda node, index: index in cached.results.get(node, ()),
        fetch_seconds=_estimate_decoding_seconds(workspace),
    )


def _estimate_decoding_seconds(workspace: RoundWorkspace) -> float:
    """Return how long all nodes together need to decode the shards of one owner.

    Those reads also delay the owner, so an earlier takeover can cost more than it saves.
    """
    geometry, node_count = workspace.plan.geometry, workspace.plan.placement.membership.node_count
    slice_count = sum(upload.data_fragment_count for upload in workspace.closed.uploads)
    read_bytes = slice_count * geometry.max_slice_size * geometry.shard_count / node_count
    return read_bytes / (node_count * LINK_BYTES_PER_SECOND)
