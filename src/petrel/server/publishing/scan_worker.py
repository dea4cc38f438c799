"""A node's tasks in a collusion scan: a finding's model, an owner's images, a finding's search."""

import asyncio
import io
from functools import partial
from typing import Any, TypeVar

import msgspec
import numpy as np

from petrel.aggregation.collusion_scan import (
    FindingScan,
    FoundGroup,
    ScanModel,
    Selection,
    merge_selections,
    plan_scans,
)
from petrel.aggregation.collusion_scan.selection import add_selection
from petrel.etcd.store import MetadataStore
from petrel.protocol.errors import NotFoundError, PostponedError
from petrel.protocol.messages import RoundState
from petrel.protocol.votes import Rows
from petrel.rpc.connection import Payload
from petrel.rpc.peers import Peers
from petrel.server import methods
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.methods import ScanKey, ScanTask, SearchTask, SelectionTask
from petrel.server.node_load import NodeLoad
from petrel.server.processes.shared_memory import SharedValue
from petrel.server.publishing.closed_round import (
    get_statistics_purpose,
    read_statistics,
    read_statistics_blob,
)
from petrel.server.publishing.workspace import RoundWorkspace, ScanProgress, Workspaces
from petrel.storage.encryption import Keyring

Value = TypeVar("Value")


class ScanWorker:
    """Every method raises ApiError, and every result is encrypted.

    Selections stay in memory, so a scan that yields to a publication resumes afterwards. Each
    finding's are read by the node that searches it, so no node holds those of all owners.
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
        self._runs = SingleFlight[SelectionTask, methods.Empty]()

    async def load_scans(self, key: ScanKey) -> tuple[RoundWorkspace, dict[int, FindingScan]]:
        """Return the scans by finding index. Raises PostponedError too, unless sites wait."""
        if not key.precedes_publication and self._load.is_busy:
            raise PostponedError("publications and uploads take precedence over the collusion scan")
        state: RoundState = "closed" if key.precedes_publication else "published"
        workspace = await self._workspaces.open_workspace(key.round_number, state)
        return workspace, await workspace.scans.run(key, partial(self._plan_scans, workspace, key))

    async def fit_model(self, task: ScanTask) -> bytes:
        workspace, scans = await self.load_scans(task.key)
        index = task.finding_index
        return self._seal_value(
            task.key, await workspace.run_on_sample(index, _fit_model, scans[index])
        )

    async def select_images(self, task: SelectionTask) -> methods.Empty:
        return await self._runs.run(task, partial(self._scan_shards, task))

    async def read_selection(
        self, task: SearchTask, _: memoryview
    ) -> tuple[methods.Empty, Payload]:
        """Reply with this node's selection of the finding, from the shards of one owner."""
        workspace, _scans = await self.load_scans(task.key)
        [owner_index] = task.nodes_by_owner
        progress = workspace.selections.get(owner_index)
        if (
            not progress
            or progress.remaining_shards
            or task.finding_index not in progress.selections
        ):
            raise NotFoundError(f"no finished scan of round {task.key.round_number}")
        selection = await run_on_cpu(merge_selections, progress.selections[task.finding_index])
        return methods.Empty(), [await run_on_cpu(self._seal_value, task.key, selection)]

    async def search_groups(self, task: SearchTask) -> bytes:
        workspace, scans = await self.load_scans(task.key)
        index = task.finding_index
        merged: list[Selection] = []
        for owner_index, node_index in task.nodes_by_owner.items():
            request = SearchTask(task.key, index, {owner_index: node_index})
            _, payload = await self._peers.exchange(node_index, methods.READ_SELECTION, request)
            part = await run_on_cpu(self.unseal_value, task.key, payload, Selection)
            merged = [await run_on_cpu(merge_selections, [*merged, part])]
        groups = await workspace.run_on_sample(index, _search_groups, scans[index], merged[0])
        return self._seal_value(task.key, groups)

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
        return plan_scans(secret, inputs, statistics, geometry.vote_format, geometry.image_count)

    async def _scan_shards(self, task: SelectionTask) -> methods.Empty:
        """Scan the owner's shards that earlier calls have left; on one core, unless sites wait."""
        workspace, scans = await self.load_scans(task.key)
        placement, geometry = workspace.plan.placement, workspace.plan.geometry
        models = {i: self.unseal_value(task.key, model, ScanModel) for i, model in task.models}
        progress = workspace.selections.get(task.owner_index)
        if progress is None or progress.task != task:
            shards = placement.list_shards(
                placement.get_owner(task.owner_index), geometry.shard_count
            )
            progress = ScanProgress(task, {}, set(shards))
            workspace.selections[task.owner_index] = progress
        selections, shard_indices = progress.selections, iter(sorted(progress.remaining_shards))
        steps = SharedValue({index: (scans[index], model) for index, model in models.items()})
        merge_lock = asyncio.Lock()

        def merge_shard(added: dict[int, Selection]) -> None:
            for index, part in added.items():
                selections[index] = add_selection(selections.get(index, []), part)

        async def add_remaining_shards() -> None:
            for shard_index in shard_indices:
                await self.load_scans(task.key)  # It raises once the scan has to stop.
                images = geometry.get_image_range(shard_index)
                added = await workspace.run_on_tile(shard_index, _select_images, images, steps)
                async with merge_lock:
                    await run_on_cpu(merge_shard, added)
                progress.remaining_shards.discard(shard_index)

        count = workspace.concurrent_shard_count if task.key.precedes_publication else 1
        # A repeated call must not overlap with the shards that outlast another one's error.
        runs = (add_remaining_shards() for _ in range(count))
        for error in filter(None, await asyncio.gather(*runs, return_exceptions=True)):
            raise error
        return methods.Empty()


def _fit_model(sample: Rows, _: Rows, scan: FindingScan) -> ScanModel:
    return scan.fit_panel_model(sample)


def _select_images(
    tile: Rows, images: range, shared: SharedValue[dict[int, tuple[FindingScan, ScanModel]]]
) -> dict[int, Selection]:
    steps = shared.load_value()
    return {i: scan.select_images(model, images, tile[:, i]) for i, (scan, model) in steps.items()}


def _search_groups(
    sample: Rows, _: Rows, scan: FindingScan, selection: Selection
) -> list[FoundGroup]:
    return scan.search_groups(sample, selection)


def _encode_array(array: Any) -> bytes:
    np.save(buffer := io.BytesIO(), array, allow_pickle=False)
    return buffer.getvalue()


def _decode_array(_: type, content: bytes) -> Any:
    return np.load(io.BytesIO(content))
