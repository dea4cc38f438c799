"""Spreading a closed round's findings or shards over the nodes that have their votes."""

import asyncio
import time
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

from petrel.placement.placement import Placement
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
CACHED_SHARDS_TIMEOUT_SECONDS = 0.5


async def dispatch_findings(
    fit_nodes: list[int],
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
    nodes = workspace.select_finding_nodes(fit_nodes)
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
    """While sites wait, a node that has cached a shard relieves its owner. Raises ApiError.

    An unfit one of `nodes` gets jobs only if it has cached a shard that its standby lacks.
    """
    number, fit_nodes = workspace.closed.round.number, set(peers.list_fit_nodes()) & set(nodes)
    unfit_nodes = set(nodes) - fit_nodes if fit_nodes else set()
    asked_nodes = nodes if workspace.is_urgent or unfit_nodes else []
    cached = FanOut({i: peers.call(i, LIST_CACHED_SHARDS, number) for i in asked_nodes})
    placement = workspace.plan.placement
    moved_shards = [index for index in shards if placement.get_owner(index) in unfit_nodes]
    unfit_nodes -= await _list_needed_owners(placement, moved_shards, fit_nodes, cached)
    return await dispatch_jobs(
        shards,
        [node for node in nodes if node not in unfit_nodes],
        placement,
        workspace.concurrent_shard_count,
        run_job,
        has_inputs=lambda node, index: index in cached.results.get(node, ()),
        fetch_seconds=_estimate_decoding_seconds(workspace),
    )


async def _list_needed_owners(
    placement: Placement, shards: list[int], fit_nodes: set[int], cached: FanOut[frozenset[int]]
) -> set[int]:
    """Return the owners that have cached one of `shards` that its fit assignee has not."""
    assignees = {index: placement.get_assignee(index, fit_nodes) for index in shards}

    def list_uncached_shards() -> list[int]:
        return [i for i, node in assignees.items() if i not in cached.results.get(node, ())]

    with suppress(TimeoutError):
        async with asyncio.timeout(CACHED_SHARDS_TIMEOUT_SECONDS):
            await cached.wait_until(lambda: not list_uncached_shards())
    owners = {index: placement.get_owner(index) for index in list_uncached_shards()}
    return {node for index, node in owners.items() if index in cached.results.get(node, ())}


def _estimate_decoding_seconds(workspace: RoundWorkspace) -> float:
    """Return how long all nodes together need to decode the shards of one owner.

    Those reads also delay the owner, so an earlier takeover can cost more than it saves.
    """
    geometry, node_count = workspace.plan.geometry, workspace.plan.placement.membership.node_count
    slice_count = sum(upload.data_fragment_count for upload in workspace.closed.uploads)
    read_bytes = slice_count * geometry.max_slice_size * geometry.shard_count / node_count
    return read_bytes / (node_count * LINK_BYTES_PER_SECOND)
