"""Spreading a closed round's findings or shards over the nodes that have their votes."""

import asyncio
import time
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

from petrel.rpc.peers import Peers
from petrel.rpc.tasks import FanOut
from petrel.server.methods.publishing import COUNT_MISSING_ROWS
from petrel.server.publishing.job_scheduler import dispatch_jobs
from petrel.server.publishing.workspace import RoundWorkspace

Result = TypeVar("Result")
Job = Callable[[int, int], Coroutine[Any, Any, Result]]
"""Takes a node index, and the index of a finding or a shard."""

STANDBY_DELAY_SECONDS = 0.3
"""From the start of a stage. A result that exists already arrives within it from any region."""
LINK_BYTES_PER_SECOND = 2e8
ROW_COUNTS_TIMEOUT_SECONDS = 0.5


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
    assignees = {index: placement.get_assignee(index, nodes) for index in findings if nodes}
    results: dict[int, Result] = {}

    def has_inputs(node_index: int, index: int) -> bool:
        is_prepared = node_index in nodes and placement.is_owner_or_standby(node_index, index)
        return workspace.is_urgent and is_prepared

    async def run_unfinished_job(node_index: int, index: int) -> Result:
        if node_index != assignees[index]:
            await asyncio.sleep(standbys_start_at - time.monotonic())
        if index not in results:
            results.setdefault(index, await run_job(node_index, index))
        return results[index]

    return await dispatch_jobs(
        findings,
        fit_nodes,
        placement,
        jobs_per_node,
        run_unfinished_job,
        has_inputs,
        assignees=assignees,
    )


async def dispatch_shards(
    peers: Peers,
    nodes: list[int],
    workspace: RoundWorkspace,
    shards: Collection[int],
    run_job: Job[Result],
) -> dict[int, Result]:
    """Give each shard to its owner or standby, unless another node has many more of its rows.

    A node whose shards have all gone to others still takes over late ones. Raises ApiError.
    """
    round_, placement = workspace.closed.round, workspace.plan.placement
    fit_nodes = set(peers.list_fit_nodes()).intersection(nodes) or set(nodes)
    complete_nodes = fit_nodes & workspace.complete_holders
    defaults = {
        index: placement.get_assignee(index, fit_nodes)
        for index in shards
        if fit_nodes and placement.get_owner(index) not in complete_nodes
    }
    asked_nodes = nodes if workspace.is_urgent or defaults else []
    request = round_.number, round_.state
    counts = FanOut({i: peers.call(i, COUNT_MISSING_ROWS, request) for i in asked_nodes})

    def count_missing_rows(node_index: int, index: int) -> int:
        replies = counts.results
        return (
            replies[node_index][index] if node_index in replies else len(workspace.closed.uploads)
        )

    def has_inputs(node_index: int, index: int) -> bool:
        return count_missing_rows(node_index, index) <= workspace.max_missing_row_count

    def select_assignee(index: int) -> int:
        row_counts = {node: count_missing_rows(node, index) for node in nodes}
        max_count = min(row_counts.values()) + workspace.max_missing_row_count
        best_nodes = {node for node in nodes if row_counts[node] <= max_count}
        if defaults[index] in best_nodes:
            return defaults[index]
        return placement.get_assignee(index, best_nodes & fit_nodes or best_nodes)

    with suppress(TimeoutError):
        async with asyncio.timeout(ROW_COUNTS_TIMEOUT_SECONDS):
            await counts.wait_until(lambda: all(map(has_inputs, defaults.values(), defaults)))
    assignees = {index: select_assignee(index) for index in defaults}
    return await dispatch_jobs(
        shards,
        sorted(fit_nodes.union(assignees.values())),
        placement,
        workspace.concurrent_shard_count,
        run_job,
        has_inputs,
        _estimate_decoding_seconds(workspace),
        assignees,
    )


def _estimate_decoding_seconds(workspace: RoundWorkspace) -> float:
    """Return how long all nodes together need to decode the shards of one owner.

    Those reads also delay the owner, so an earlier takeover can cost more than it saves.
    """
    geometry, node_count = workspace.plan.geometry, workspace.plan.placement.membership.node_count
    slice_count = sum(upload.data_fragment_count for upload in workspace.closed.uploads)
    read_bytes = slice_count * geometry.max_slice_size * geometry.shard_count / node_count
    return read_bytes / (node_count * LINK_BYTES_PER_SECOND)
