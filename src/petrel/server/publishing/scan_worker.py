"""A node's part of a collusion scan: selecting images from one owner's shards, and serving them."""

from dataclasses import dataclass
from functools import partial

from petrel.aggregation.collusion_scan import ImageSelector, RoundScan
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds import list_backlog
from petrel.protocol.errors import NotFoundError, PostponedError
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.fragments.reader import FragmentReader
from petrel.server.peer import methods
from petrel.server.peer.connection import Payload
from petrel.server.peer.methods import RoundTask
from petrel.server.peer.peers import Peers
from petrel.server.publishing.closed_round import (
    get_sealing_purpose,
    load_closed_round,
    read_statistics,
)
from petrel.server.publishing.round_job import RoundJob
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring


@dataclass
class _Progress:
    selector: ImageSelector
    remaining_shards: list[int]


class ScanWorker:
    """Keeps its progress in memory, so a scan that yields to a publication resumes afterwards.

    Selections wait here, so that a coordinator never holds those of all owners at once.
    """

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
    ) -> None:
        self._store = store
        self._planner = planner
        self._reader = reader
        self._blobs = blobs
        self._keyring = keyring
        self._progress: dict[RoundTask, _Progress] = {}
        self._runs = SingleFlight[RoundTask, methods.Empty]()

    def release_finished_rounds(self) -> None:
        for task in list(self._progress):
            round_ = self._store.snapshot.get(records.ROUNDS, task.round_number)
            if round_ is None or not round_.needs_fragments:
                del self._progress[task]

    def yield_to_publication(self) -> None:
        """Raises PostponedError while a closed round awaits publication."""
        if list_backlog(self._store.snapshot):
            raise PostponedError("a publication takes precedence over the collusion scan")

    async def load_scan(self, round_number: int) -> tuple[RoundScan, RoundJob]:
        """Raises ApiError."""
        snapshot = await self._store.read_snapshot()
        closed = load_closed_round(snapshot, round_number, self._keyring)
        job = RoundJob(closed, self._planner, self._reader)
        statistics = await read_statistics(snapshot, round_number, self._blobs, self._keyring)
        secret, sample = self._keyring.cluster_secret, await job.get_sample()
        return RoundScan(secret, closed.inputs, statistics.is_eligible, sample), job

    async def select_images(self, task: RoundTask) -> methods.Empty:
        return await self._runs.run(task, partial(self._scan_shards, task))

    async def _scan_shards(self, task: RoundTask) -> methods.Empty:
        """Scan the remaining shards of the owner of shard `task.index`."""
        self.yield_to_publication()
        scan, job = await self.load_scan(task.round_number)
        if (progress := self._progress.get(task)) is None:
            shards = job.placement.list_shards(
                job.placement.get_owner(task.index), job.geometry.shard_count
            )
            progress = _Progress(await run_on_cpu(ImageSelector, scan), shards)
            self._progress[task] = progress
        while progress.remaining_shards and task in self._progress:
            self.yield_to_publication()
            async with job.read_tile(progress.remaining_shards[0]) as tile:
                await run_on_cpu(progress.selector.add_tile, tile)
            del progress.remaining_shards[0]
        return methods.Empty()

    async def read_selections(self, task: RoundTask, _: memoryview) -> tuple[list[int], Payload]:
        progress, purpose = self._progress.get(task), get_sealing_purpose(task.round_number)
        if progress is None or progress.remaining_shards:
            raise NotFoundError(f"no finished scan of round {task.round_number}")
        selections = progress.selector.selections.values()
        parts = await run_on_cpu(
            lambda: [self._keyring.seal(purpose, part.to_bytes()) for part in selections]
        )
        return list(map(len, parts)), parts
