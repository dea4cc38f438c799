"""A node's part of an audit: summarizing one owner's shards, and serving that summary."""

from petrel import aggregation
from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds import list_backlog
from petrel.protocol.codes import Codes
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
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


class AuditWorker:
    """Summaries wait here, so that a coordinator never holds those of all owners at once."""

    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        reader: FragmentReader,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
    ) -> None:
        self._node_count = peers.node_count
        self._store = store
        self._planner = planner
        self._reader = reader
        self._blobs = blobs
        self._keyring = keyring
        self._summaries: dict[RoundTask, list[bytes]] = {}
        """Sealed, one per audited finding."""

    def release_finished_rounds(self) -> None:
        for task in list(self._summaries):
            round_ = self._store.snapshot.get(records.ROUNDS, task.round_number)
            if round_ is None or not round_.needs_fragments:
                del self._summaries[task]

    async def summarize_shards(self, task: RoundTask) -> methods.Empty:
        """Summarize the shards of owner `task.index`."""
        number, secret = task.round_number, self._keyring.cluster_secret
        snapshot = await self._store.read_snapshot()
        closed = load_closed_round(snapshot, number, self._keyring)
        job = RoundJob(closed, self._planner, self._reader)
        statistics = await read_statistics(snapshot, number, self._blobs, self._keyring)
        findings = aggregation.select_audit_findings(secret, number, job.geometry.finding_count)
        summaries: dict[int, list[bytes]] = {finding: [] for finding in findings}
        sample = await job.get_sample()
        models = {
            f: await run_on_cpu(aggregation.fit_audit_model, statistics, f, sample[:, f])
            for f in findings
        }

        def add_summaries(votes: Codes) -> None:
            for finding, merged in summaries.items():
                summary = aggregation.summarize_shard(models[finding], votes[:, finding])
                merged[:] = [aggregation.merge_summaries([*merged, summary])]

        for shard_index in range(task.index, job.geometry.shard_count, self._node_count):
            if list_backlog(self._store.snapshot):
                raise ApiError(ErrorCode.CONFLICT, "a publication takes precedence over the audit")
            async with job.read_tile(shard_index) as tile:
                await run_on_cpu(add_summaries, tile)
        purpose = get_sealing_purpose(number)
        self._summaries[task] = [self._keyring.seal(purpose, s) for [s] in summaries.values()]
        return methods.Empty()

    async def read_summaries(self, task: RoundTask, _: memoryview) -> tuple[list[int], Payload]:
        if (summaries := self._summaries.get(task)) is None:
            raise ApiError(ErrorCode.NOT_FOUND, f"no audit summary of round {task.round_number}")
        return list(map(len, summaries)), summaries
