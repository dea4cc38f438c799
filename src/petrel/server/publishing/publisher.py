"""A coordinator's pass over one closed round: statistics, shards, seal, publish."""

import secrets
import time
from collections import Counter
from datetime import UTC, datetime

import msgspec
import structlog
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from petrel import aggregation
from petrel.aggregation.inputs import ALGORITHM_VERSION
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import publication, records
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.records import LatestTeacher
from petrel.protocol.errors import NotDurableError
from petrel.protocol.messages import Manifest
from petrel.protocol.privacy_settings import get_privacy_settings
from petrel.protocol.signatures import sign_document
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import FanOut, run_on_cpu
from petrel.server.config import NodeConfig
from petrel.server.peer import methods
from petrel.server.peer.methods import RoundTask, SealOutcome, TeacherDigests
from petrel.server.peer.peers import Peers
from petrel.server.publishing.closed_round import (
    ClosedRound,
    get_sealing_purpose,
    load_closed_round,
)
from petrel.server.publishing.round_job import get_tile_count
from petrel.server.publishing.task_board import distribute_tasks
from petrel.server.resources import ResourceBudget
from petrel.server.round_plans import RoundPlanner
from petrel.storage.encryption import Keyring

MAX_SEAL_ATTEMPTS = 3

logger = structlog.get_logger()


class Publisher:
    def __init__(
        self,
        config: NodeConfig,
        peers: Peers,
        store: MetadataStore,
        planner: RoundPlanner,
        blobs: ReplicatedBlobs,
        keyring: Keyring,
        signing_key: Ed25519PrivateKey,
        budget: ResourceBudget,
    ) -> None:
        self._budget = budget
        self._config = config
        self._peers = peers
        self._store = store
        self._planner = planner
        self._blobs = blobs
        self._keyring = keyring
        self._signing_key = signing_key

    async def publish_round(self, snapshot: Snapshot, number: int) -> None:
        """Publish the oldest closed round of `snapshot`. After an ApiError it can be repeated."""
        publication.require_single_history(Transaction(snapshot))
        started_at = time.monotonic()
        closed = load_closed_round(snapshot, number, self._keyring)
        parent = snapshot.get(records.LATEST_TEACHER)
        if snapshot.get(records.STATISTICS, number) is None:
            await self._record_statistics(closed)
        statistics_seconds = time.monotonic() - started_at
        digests, acknowledgements = await self._build_teacher(closed)
        manifest = self._create_manifest(closed, parent.manifest if parent else None, digests)
        manifest_json = msgspec.json.encode(sign_document(manifest, self._signing_key))
        teacher = LatestTeacher(msgspec.Raw(manifest_json), digests.state_sha256)
        await self._store.run_transaction(publication.publish_teacher, teacher, acknowledgements)
        logger.info(
            "teacher published",
            round=number,
            version=manifest.version,
            statistics_seconds=round(statistics_seconds, 3),
            total_seconds=round(time.monotonic() - started_at, 3),
        )

    async def _record_statistics(self, closed: ClosedRound) -> None:
        """Fix the only floating-point results of the round before any shard uses them."""
        number, peers = closed.round.number, self._peers
        findings = range(len(closed.inputs.fault_budgets))
        sealed = await distribute_tasks(
            findings,
            peers.list_operational_nodes(),
            self._planner.get_plan(closed.round).placement,
            len(findings),
            lambda node, index: peers.call(node, methods.ANALYZE_FINDING, RoundTask(number, index)),
        )
        purpose = get_sealing_purpose(number)
        analyses = [self._keyring.unseal(purpose, sealed[index]) for index in findings]
        statistics = await run_on_cpu(aggregation.merge_analyses, closed.inputs, analyses)
        content = self._keyring.seal(purpose, statistics.to_bytes())
        name, acknowledgements = await self._blobs.replicate_blob("statistics", number, content)
        await self._store.run_transaction(
            publication.record_statistics, number, name.sha256, acknowledgements
        )

    async def _build_teacher(self, closed: ClosedRound) -> tuple[TeacherDigests, Acknowledgements]:
        """Return the digests of files that f + 1 nodes have assembled identically and synced."""
        number, peers, build_id = closed.round.number, self._peers, secrets.token_hex(8)
        geometry = self._planner.get_plan(closed.round).geometry
        copy_count = closed.round.membership.copy_count
        shards = set(range(geometry.shard_count))
        for _ in range(MAX_SEAL_ATTEMPTS):
            await distribute_tasks(
                shards,
                peers.list_operational_nodes(),
                self._planner.get_plan(closed.round).placement,
                get_tile_count(self._budget, len(closed.uploads) * geometry.max_slice_size) + 1,
                lambda node, i: peers.call(
                    node, methods.COMBINE_SHARD, RoundTask(number, i, build_id, peers.node_index)
                ),
            )
            outcomes = await self._seal_teacher(
                RoundTask(number, 0, build_id, peers.node_index), copy_count
            )
            if digests := _find_agreement(outcomes, copy_count):
                return digests, {i: o.epoch for i, o in outcomes.items() if o.digests == digests}
            shards = {shard for outcome in outcomes.values() for shard in outcome.missing_shards}
        raise NotDurableError(f"fewer than {copy_count} nodes synced the teacher of round {number}")

    async def _seal_teacher(self, task: RoundTask, copy_count: int) -> dict[int, SealOutcome]:
        peers = self._peers
        nodes = peers.list_operational_nodes()
        seals = FanOut({index: peers.call(index, methods.SEAL_TEACHER, task) for index in nodes})
        await seals.wait_until(lambda: _find_agreement(seals.results, copy_count) is not None)
        return seals.results

    def _create_manifest(
        self, closed: ClosedRound, parent: Manifest | None, digests: TeacherDigests
    ) -> Manifest:
        proxy_set, inputs = self._config.proxy_set, closed.inputs
        snapshot = self._store.snapshot
        privacy = aggregation.describe_privacy(
            inputs.settings, parent.version + 1 if parent else 1, parent.privacy if parent else None
        )
        return Manifest(
            cluster_id=self._config.cluster_id,
            version=publication.get_next_version(snapshot),
            round=closed.round.number,
            parent_version=parent.version if parent else None,
            proxy_set=proxy_set.id,
            image_count=proxy_set.image_count,
            findings=proxy_set.findings,
            sha256=digests.labels_sha256,
            codes_sha256=digests.codes_sha256,
            delta_sha256=digests.delta_sha256,
            coverage=[count / proxy_set.image_count for count in digests.published_counts],
            privacy=publication.add_lost_privacy(snapshot, privacy),
            parent_signature=parent.signature if parent else None,
            published_at=datetime.now(UTC),
            privacy_settings=get_privacy_settings(closed.round.settings),
            algorithm_version=ALGORITHM_VERSION,
        )


def _find_agreement(outcomes: dict[int, SealOutcome], copy_count: int) -> TeacherDigests | None:
    counts = Counter(outcome.digests for outcome in outcomes.values() if outcome.digests)
    return next((digests for digests, count in counts.items() if count >= copy_count), None)
