"""A node's jobs in a collusion scan: a finding's model, a shard's images, a finding's search."""

import asyncio
import io
from contextlib import AsyncExitStack
from functools import partial
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.collusion_scan import (
    FindingScan,
    ScanModel,
    Selection,
    plan_scans,
)
from petrel.aggregation.collusion_scan.selection import (
    ImageScores,
    find_kept_images,
    join_scores,
    select_votes,
)
from petrel.etcd.store import MetadataStore
from petrel.protocol.codes import Codes
from petrel.protocol.errors import ApiError, ConflictError
from petrel.protocol.messages import RoundState
from petrel.protocol.votes import Rows
from petrel.rpc.connection import Payload
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.methods.collusion_scan import (
    FIT_SCAN_MODEL,
    READ_SELECTION,
    ScanJob,
    ScanKey,
    SearchJob,
    SearchOutcome,
    SelectionJob,
    SelectionRequest,
)
from petrel.server.node_load import NodeLoad
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.closed_round import (
    get_statistics_purpose,
    read_statistics,
    read_statistics_blob,
    require_algorithm_version,
)
from petrel.server.publishing.shared_selections import SharedSelections, add_shard
from petrel.server.publishing.workspace import RoundWorkspace, ScanProgress, Workspaces
from petrel.storage.encryption import Keyring

Value = TypeVar("Value")


class _SelectionReadError(Exception):
    """Its argument is the index of the node that did not send its selection."""


class ScanWorker:
    """Every method raises ApiError, and every result is encrypted.

    Models, selections and groups stay in memory, and none depends on the coordinator that asked
    for it. So neither a later attempt nor a concurrent one repeats or discards finished work. Each
    finding's selections are read by the node that searches it, so no node holds those of all nodes.
    """

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        workspaces: Workspaces,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
        load: NodeLoad,
    ) -> None:
        self._peers = peers
        self._store = store
        self._workspaces = workspaces
        self._blobs = blobs
        self._keyring = keyring
        self._load = load
        self._starts = SingleFlight[tuple[ScanKey, frozenset[int]], ScanProgress]()
        self._searches = SingleFlight[ScanJob, SearchOutcome]()
        self._background_lock = asyncio.Lock()

    async def load_scans(self, key: ScanKey) -> tuple[RoundWorkspace, dict[int, FindingScan]]:
        """Return the scans by finding index."""
        workspace = await self._open_workspace(key)
        return workspace, await workspace.scans.run(key, partial(self._plan_scans, workspace, key))

    async def fit_model(self, job: ScanJob) -> bytes:
        workspace, scans = await self.load_scans(job.key)

        async def fit_and_seal_model() -> bytes:
            index = job.finding_index
            model = await workspace.run_on_sample(index, _fit_model, scans[index])
            return self._seal_value(job.key, model)

        return await workspace.scan_models.run(job, fit_and_seal_model)

    async def select_images(self, request: tuple[SelectionJob, int]) -> Empty:
        job, shard_index = request
        workspace, _ = await self.load_scans(job.key)
        progress = workspace.scan_progress
        if progress is None or not progress.has_findings(job.key, job.model_nodes):
            batch = job.key, frozenset(job.model_nodes)
            progress = await self._starts.run(batch, partial(self._start_selection, job))
        await progress.shard_runs.run(shard_index, partial(self._scan_shard, progress, shard_index))
        return Empty()

    async def read_selection(
        self, request: SelectionRequest, _: memoryview
    ) -> tuple[Empty, Payload]:
        """Reply from this node's selection of the finding, which may have further shards."""
        key = request.key
        workspace, _scans = await self.load_scans(key)
        progress = workspace.scan_progress
        replacement_error = ConflictError(
            f"the selection of round {key.round_number} on node {self._peers.node_index} has been "
            "replaced"
        )
        if (
            not progress
            or not progress.has_findings(key, [request.finding_index])
            or not request.shard_indices <= progress.shard_indices
        ):
            raise replacement_error
        if not request.shard_indices <= progress.served[0]:
            progress.served = progress.shard_indices, progress.selections
        parts = progress.served[1][request.finding_index]

        def build_reply() -> bytes:
            scores = join_scores(parts)
            if request.sealed_images is None:
                return self._seal_value(key, scores)
            images = self.unseal_value(key, request.sealed_images, np.ndarray)
            if not np.isin(images, scores.image_indices).all():
                raise replacement_error
            return self._seal_value(key, select_votes(parts, images))

        return Empty(), [await run_on_cpu(build_reply)]

    async def search_groups(self, job: SearchJob) -> SearchOutcome:
        workspace, scans = await self.load_scans(job.key)
        index, finding = job.finding_index, ScanJob(job.key, job.finding_index)

        async def search_and_keep_groups() -> SearchOutcome:
            if finding not in workspace.found_groups:
                scan = scans[index]
                try:
                    selection, (model, votes) = await asyncio.gather(
                        self._fetch_selection(job, len(scan.rows)),
                        workspace.run_on_sample(index, _fit_search_model, scan),
                    )
                except _SelectionReadError as error:
                    return SearchOutcome(failed_node=error.args[0])
                thread_count = min(job.thread_count, workspace.budget.core_count)
                groups = await workspace.tiles.pool.run_job(
                    scan.search_with_model, model, votes, selection, thread_count
                )
                workspace.found_groups[finding] = self._seal_value(job.key, groups)
            return SearchOutcome(workspace.found_groups[finding])

        return await self._searches.run(finding, search_and_keep_groups)

    async def list_found_groups(self, key: ScanKey) -> dict[int, bytes]:
        found_groups = (await self._open_workspace(key)).found_groups
        return {job.finding_index: found_groups[job] for job in found_groups if job.key == key}

    async def _open_workspace(self, key: ScanKey) -> RoundWorkspace:
        require_algorithm_version(key.algorithm_version)
        state: RoundState = "closed" if key.precedes_publication else "published"
        return await self._workspaces.open_workspace(key.round_number, state)

    async def _fetch_selection(self, job: SearchJob, site_count: int) -> Selection:
        """Merge the nodes' scores first, so that only the votes of the kept images are sent."""

        async def read_part(
            node_index: int, type_: type[Value], images: NDArray[np.intp] | None = None
        ) -> Value:
            sealed = None if images is None else self._seal_value(job.key, images)
            request = SelectionRequest(
                job.key, job.finding_index, job.shards_by_node[node_index], sealed
            )
            try:
                _, payload = await self._peers.exchange(node_index, READ_SELECTION, request)
            except ConflictError:
                raise  # The node has answered, so the next attempt may use it again.
            except ApiError as error:
                raise _SelectionReadError(node_index) from error
            return await run_on_cpu(self.unseal_value, job.key, payload, type_)

        parts = await asyncio.gather(*(read_part(i, ImageScores) for i in job.shards_by_node))
        joined = join_scores(parts)
        kept = await run_on_cpu(find_kept_images, joined.image_indices, joined.scores, site_count)
        images, votes = joined.image_indices[kept], np.empty((len(kept), site_count), np.uint8)

        async def read_votes(node_index: int, part: ImageScores) -> None:
            is_in_part = np.isin(images, part.image_indices)
            votes[is_in_part] = await read_part(node_index, np.ndarray, images[is_in_part])

        await asyncio.gather(*map(read_votes, job.shards_by_node, parts))
        return Selection(images, joined.scores[:, kept], votes)

    def unseal_value(self, key: ScanKey, sealed: bytes | memoryview, type_: type[Value]) -> Value:
        content = self._keyring.unseal(get_statistics_purpose(key.round_number), sealed)
        return msgspec.msgpack.decode(content, type=type_, dec_hook=_decode_array)

    def _seal_value(self, key: ScanKey, value: object) -> bytes:
        content = msgspec.msgpack.encode(value, enc_hook=_encode_array)
        return self._keyring.seal(get_statistics_purpose(key.round_number), content)

    async def _plan_scans(self, workspace: RoundWorkspace, key: ScanKey) -> dict[int, FindingScan]:
        number, sources = key.round_number, (self._blobs, self._keyring)
        if key.statistics_sha256 is None:
            statistics = await read_statistics(self._store.snapshot, number, *sources)
        else:
            statistics = await read_statistics_blob(number, key.statistics_sha256, *sources)
        secret, inputs = self._keyring.get_secret(number), workspace.closed.inputs
        geometry = workspace.plan.geometry
        return await run_on_cpu(
            plan_scans, secret, inputs, statistics, geometry.vote_format, geometry.image_count
        )

    async def _start_selection(self, job: SelectionJob) -> ScanProgress:
        """Each model comes from the node that fitted it, so no node sends all to every other."""
        workspace, scans = await self.load_scans(job.key)

        async def load_step(index: int) -> tuple[int, tuple[FindingScan, ScanModel]]:
            request = ScanJob(job.key, index)
            try:
                sealed = await self._peers.call(job.model_nodes[index], FIT_SCAN_MODEL, request)
            except ApiError:
                sealed = await self._peers.call(job.coordinator_index, FIT_SCAN_MODEL, request)
            return index, (scans[index], self.unseal_value(job.key, sealed, ScanModel))

        steps = dict(await asyncio.gather(*map(load_step, job.model_nodes)))
        progress = ScanProgress(job.key, frozenset(steps), await run_on_cpu(SharedValue, steps))
        workspace.scan_progress = progress
        return progress

    async def _scan_shard(self, progress: ScanProgress, shard_index: int) -> None:
        """Shards take turns until the scan is urgent."""

        async with AsyncExitStack() as stack:
            if not self._load.is_scan_urgent:
                await stack.enter_async_context(self._background_lock)
                if self._load.is_scan_urgent:
                    await stack.aclose()
            workspace, _ = await self.load_scans(progress.key)  # It raises after the scan.
            images = workspace.plan.geometry.get_image_range(shard_index)
            parts = await workspace.run_on_tile(shard_index, _select_images, images, progress.steps)
        async with progress.merge_lock:
            progress.selections = await run_on_cpu(add_shard, progress.selections, parts)
            progress.shard_indices |= {shard_index}


def _fit_model(sample: Rows, _: Rows, scan: FindingScan) -> ScanModel:
    return scan.fit_panel_model(sample)


def _select_images(
    tile: Rows,
    findings: range,
    images: range,
    shared: SharedValue[dict[int, tuple[FindingScan, ScanModel]]],
) -> SharedSelections:
    return SharedSelections(
        (index, scan.select_images(model, images, tile[:, findings.index(index)]))
        for index, (scan, model) in shared.load_value().items()
        if index in findings
    )


def _fit_search_model(sample: Rows, _: Rows, scan: FindingScan) -> tuple[ScanModel, Codes]:
    return scan.fit_search_model(sample)


def _encode_array(array: Any) -> bytes:
    np.save(buffer := io.BytesIO(), array, allow_pickle=False)
    return buffer.getvalue()


def _decode_array(_: type, content: bytes) -> Any:
    return np.load(io.BytesIO(content))
