"""The tasks that a coordinator assigns. Each is a function of the round's recorded inputs."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel import aggregation
from petrel.aggregation import SiteStatistics
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds import list_backlog
from petrel.protocol.codes import Codes
from petrel.protocol.errors import NotDurableError
from petrel.protocol.teacher_files import compress_delta
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import FanOut, SingleFlight, run_on_cpu
from petrel.server.fragments.reader import FragmentReader
from petrel.server.peer import methods
from petrel.server.peer.methods import RoundTask
from petrel.server.peer.peers import Peers
from petrel.server.publishing.closed_round import (
    get_sealing_purpose,
    load_closed_round,
    read_statistics,
)
from petrel.server.publishing.parent_state import ParentState
from petrel.server.publishing.round_job import RoundJob
from petrel.server.publishing.teacher_builder import STATE_DTYPE
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class _Release:
    """What all shards of a round share."""

    statistics: SiteStatistics
    noise_key: bytes
    parent: ParentState


@dataclass(frozen=True)
class _ParentSample:
    """What all findings' analyses share, beside the sampled votes."""

    version: int
    state: NDArray[np.uint16]


class Worker:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
    ) -> None:
        self._peers = peers
        self._store = store
        self._planner = planner
        self._reader = reader
        self._blobs = blobs
        self._keyring = keyring
        self._jobs: dict[int, RoundJob] = {}
        self._releases: dict[int, _Release] = {}
        self._preparations = SingleFlight[int, _Release]()
        self._parent_samples: dict[int, _ParentSample] = {}
        self._parent_reads = SingleFlight[int, _ParentSample]()

    def release_finished_rounds(self) -> None:
        backlog = {round_.number for round_ in list_backlog(self._store.snapshot)}
        self._jobs = {number: job for number, job in self._jobs.items() if number in backlog}
        self._releases = {n: release for n, release in self._releases.items() if n in backlog}
        self._parent_samples = {n: s for n, s in self._parent_samples.items() if n in backlog}

    async def analyze_finding(self, task: RoundTask) -> bytes:
        number = task.round_number
        job = await self._get_job(number)
        votes = await job.get_sample()
        parent = self._parent_samples.get(number) or await self._parent_reads.run(
            number, lambda: self._read_parent_sample(job)
        )
        analysis = await run_on_cpu(
            aggregation.analyze_finding,
            self._keyring.cluster_secret,
            job.closed.inputs,
            parent.version + 1,
            task.index,
            aggregation.FindingSample(votes[:, task.index], parent.state[:, task.index]),
        )
        return self._keyring.seal(get_sealing_purpose(task.round_number), analysis)

    async def combine_shard(self, task: RoundTask) -> methods.Empty:
        """Compute a shard's state, and send it to every node; return once f + 1 have it."""
        job = await self._get_job(task.round_number)
        async with job.read_tile(task.index) as tile:
            payload = await self._compute_slice(job, task.index, tile)
        request = methods.StateSlice(task, len(payload[0]))
        nodes = self._peers.list_operational_nodes()
        sends = FanOut(
            {i: self._peers.call(i, methods.STORE_STATE_SLICE, request, payload) for i in nodes}
        )
        copy_count = job.closed.round.membership.copy_count
        if not await sends.wait_until(lambda: len(sends.results) >= copy_count):
            raise NotDurableError(
                f"{len(sends.results)} nodes accepted shard {task.index} of round "
                f"{task.round_number}; expected at least {copy_count}"
            )
        return methods.Empty()

    async def _compute_slice(self, job: RoundJob, shard_index: int, votes: Codes) -> list[bytes]:
        """Return the shard's state and, if it has a parent, its delta frame."""
        number = job.closed.round.number
        release = self._releases.get(number) or await self._preparations.run(
            number, lambda: self._prepare_release(job)
        )
        images = job.geometry.get_image_range(shard_index)
        parent = await release.parent.read_range(images)

        def compute_payload() -> list[bytes]:
            state = aggregation.combine_shard(
                job.closed.inputs,
                release.statistics,
                release.noise_key,
                images.start,
                votes,
                parent,
            )
            payload = [state.astype(STATE_DTYPE, copy=False).tobytes()]
            if release.parent.teacher is not None:
                payload.append(compress_delta(*map(aggregation.get_teacher_codes, (state, parent))))
            return payload

        return await run_on_cpu(compute_payload)

    async def _get_job(self, round_number: int) -> RoundJob:
        """A closure never changes, so the mirror suffices once it has one."""
        if self._store.snapshot.get(records.CLOSURES, round_number) is None:
            await self._store.read_snapshot()
        if round_number not in self._jobs:
            closed = load_closed_round(self._store.snapshot, round_number, self._keyring)
            self._jobs[round_number] = RoundJob(closed, self._planner, self._reader)
        return self._jobs[round_number]

    async def _read_parent_sample(self, job: RoundJob) -> _ParentSample:
        round_, snapshot = job.closed.round, await self._store.read_snapshot()
        parent = ParentState.from_snapshot(
            snapshot, round_.number, self._blobs, job.geometry.finding_count
        )
        state = await parent.read_images(self._planner.get_plan(round_).sample_indices)
        self._parent_samples[round_.number] = sample = _ParentSample(parent.version, state)
        return sample

    async def _prepare_release(self, job: RoundJob) -> _Release:
        number = job.closed.round.number
        snapshot = await self._store.read_snapshot()
        parent = ParentState.from_snapshot(
            snapshot, number, self._blobs, job.geometry.finding_count
        )
        statistics = await read_statistics(snapshot, number, self._blobs, self._keyring)
        noise_key = aggregation.derive_noise_key(
            self._keyring.cluster_secret,
            job.closed.inputs,
            statistics,
            [upload.vote_digest for upload in job.closed.uploads],
            parent.teacher.state_sha256 if parent.teacher else None,
        )
        release = _Release(statistics, noise_key, parent)
        self._releases[number] = release
        return release
