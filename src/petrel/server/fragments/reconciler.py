"""Keeping this node's fragments of one task's saved uploads complete: repair and scrubbing."""

import time
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.rounds.attempts import list_needed_attempts, needs_round
from petrel.metadata.rounds.queries import list_rounds
from petrel.protocol.errors import UnavailableError
from petrel.protocol.tasks import RoundKey
from petrel.server.concurrency import run_on_disk, run_with_fsync
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.reader import FragmentRead, FragmentReader
from petrel.server.fragments.rebuilding import rebuild_fragments
from petrel.server.round_plans import RoundPlanner, StoredUpload
from petrel.storage.fragment_index import RoundIndex
from petrel.storage.fragment_store import AttemptKey, Extent, Extents

SCRUB_INTERVAL_SECONDS = 300
VERIFICATION_BATCH_BYTES = 2**25
"""`scrub_fragments` reads one batch per call."""
VERIFICATION_BATCH_UPLOAD_COUNT = 256
# A receipt does not wait for the spare holder, whose write may still arrive.
LATE_WRITE_SECONDS = 3.0
# While other late writes arrive, this node only lags, and a rebuild would add k times the bytes.
MAX_LATE_WRITE_SECONDS = 90.0

logger = structlog.get_logger()


@dataclass
class _RoundState:
    index: RoundIndex | None = None
    snapshot: Snapshot = field(default_factory=Snapshot)
    """That of the last step."""
    uploads: dict[AttemptKey, StoredUpload] = field(default_factory=dict)
    """Those of which this node is a holder."""


class FragmentReconciler:
    """An upload is *complete* while it is in neither `_unwritten` nor `_unverified`."""

    def __init__(
        self,
        node_index: int,
        store: MetadataStore,
        planner: RoundPlanner,
        epoch: StorageEpoch,
        local: LocalFragments,
        reader: FragmentReader,
    ) -> None:
        self._node_index = node_index
        self._store = store
        self._planner = planner
        self._epoch = epoch
        self._local = local
        self._reader = reader
        self._has_scanned = False
        self._rounds: dict[int, _RoundState] = {}
        self._unwritten: dict[AttemptKey, float] = {}
        """New uploads that the index may lack, with the time at which they were seen."""
        self._late: dict[AttemptKey, int] = {}
        """Those of `_unwritten` that the index did lack, with the number of missing extents."""
        self._late_write_at = 0.0
        self._unverified: set[AttemptKey] = set()
        self._scrub_queue = deque[AttemptKey]()
        self._scrubbed_at = time.monotonic()

    @property
    def repair_backlog(self) -> int:
        """Not 0 before the first scan: operators wait for 0 before they replace another disk."""
        return len(self._late) + len(self._unverified) if self._has_scanned else 1

    def is_scrubbing(self) -> bool:
        return bool(self._scrub_queue)

    async def repair_fragments(self) -> None:
        """Complete every saved upload that a publication or a scan needs. Raises ApiError."""
        await self._local.migrate_files()
        await self._find_losses()
        await self._epoch.increment_if_due()
        self._add_new_uploads()
        await self._check_new_uploads()
        names, incomplete_count = deque(sorted(self._unverified)), 0
        while names:
            incomplete_count += await self._repair_batch(self._take_batch(names))
        if incomplete_count:
            raise UnavailableError(f"too few fragments of {incomplete_count} uploads are reachable")

    async def scrub_fragments(self) -> None:
        """Verify the next batch of complete uploads on the disk. Raises ApiError."""
        if not self._scrub_queue and time.monotonic() > self._scrubbed_at + SCRUB_INTERVAL_SECONDS:
            self._scrubbed_at = time.monotonic()
            self._scrub_queue.extend(n for state in self._rounds.values() for n in state.uploads)
        await self._verify_complete_uploads(self._take_batch(self._scrub_queue))

    async def _find_losses(self) -> None:
        task = self._store.snapshot.task
        for number, state in self._rounds.items():
            index = await run_on_disk(self._local.store.load_index, RoundKey(task, number))
            names = {AttemptKey(number, lost_id, task) for lost_id in index.take_lost_attempts()}
            if state.index not in (None, index):  # The store forgets a missing directory's index.
                names |= state.uploads.keys() - self._unwritten.keys() - self._unverified
            state.index = index
            if names:
                # A new epoch fails every pending commit, so a deletion must not count as a loss.
                needed_ids = list_needed_attempts(self._store.snapshot, number)
                self._record_losses(name for name in names if name.attempt_id in needed_ids)
        unreadable = deque(self._local.take_unreadable_attempts(task))
        while unreadable:
            await self._verify_complete_uploads(self._take_batch(unreadable))

    async def _verify_complete_uploads(self, extents: Extents) -> None:
        complete = extents.keys() - self._unwritten.keys() - self._unverified
        self._record_losses(await self._find_damage({name: extents[name] for name in complete}))

    def _record_losses(self, lost_names: Iterable[AttemptKey]) -> None:
        names = set(lost_names)
        self._unverified.update(name for name in names if self._find_upload(name))
        for number in {name.round_number for name in names}:
            self._epoch.report_loss(f"fragments of round {number}")

    def _add_new_uploads(self) -> None:
        """The first scan verifies every upload on the disk, and later ones only in the index."""
        snapshot, previous_states, self._rounds = self._store.snapshot, self._rounds, {}
        now = time.monotonic()
        for round_ in list_rounds(snapshot):
            if not round_.needs_fragments:
                continue
            state = self._rounds[round_.number] = previous_states.get(round_.number, _RoundState())
            table = records.UPLOADS.select_round(round_.number)
            for record in snapshot.get_changes(table, state.snapshot).values():
                if record is not None and self._node_index in record.holders:
                    upload = self._planner.describe_upload(round_, record)
                    if upload.name in state.uploads:
                        continue
                    state.uploads[upload.name] = upload
                    if self._has_scanned:
                        self._unwritten[upload.name] = now
                    else:
                        self._unverified.add(upload.name)
            state.snapshot = snapshot
        self._has_scanned = True

    async def _check_new_uploads(self) -> None:
        if extents := {name: self._list_extents(name) for name in self._unwritten}:
            missing = await run_on_disk(self._local.store.find_unwritten_extents, extents)
            now = time.monotonic()
            if any(len(missing.get(name, ())) < count for name, count in self._late.items()):
                self._late_write_at = now
            is_lagging = now < self._late_write_at + LATE_WRITE_SECONDS
            delay_seconds = MAX_LATE_WRITE_SECONDS if is_lagging else LATE_WRITE_SECONDS
            missing = {name: missing[name] for name in missing if self._find_upload(name)}
            due = {name for name in missing if self._unwritten[name] + delay_seconds <= now}
            self._unverified |= due
            self._unwritten = {name: self._unwritten[name] for name in missing.keys() - due}
            self._late = {name: len(missing[name]) for name in self._unwritten}

    async def _repair_batch(self, extents: Extents) -> int:
        """Return the number of uploads that remain incomplete."""
        if damaged := await self._find_damage(extents):
            reads = (read for item in damaged.items() for read in self._list_reads(*item))
            if await rebuild_fragments(self._local, self._reader, reads):
                remaining = await self._find_damage(damaged)
                rebuilt = damaged.keys() - remaining.keys()
                counts = Counter(name.round_number for name in rebuilt for _ in damaged[name])
                for number, count in counts.items():
                    logger.info("fragments rebuilt", round=number, count=count)
                damaged = remaining
        self._unverified -= extents.keys() - damaged.keys()
        return len(damaged)

    async def _find_damage(self, extents: Extents) -> Extents:
        """The result omits the rounds that have finished meanwhile, which may be deleted."""
        if not extents:
            return {}
        damaged = await run_with_fsync(self._local.store.find_damaged_extents, extents)
        return {name: missing for name, missing in damaged.items() if self._find_upload(name)}

    def _take_batch(self, names: deque[AttemptKey]) -> Extents:
        batch: dict[AttemptKey, list[Extent]] = {}
        free_bytes = VERIFICATION_BATCH_BYTES
        while names and free_bytes > 0 and len(batch) < VERIFICATION_BATCH_UPLOAD_COUNT:
            name = names.popleft()
            batch[name] = self._list_extents(name)
            free_bytes -= sum(extent.size for extent in batch[name])
        return batch

    def _find_upload(self, name: AttemptKey) -> StoredUpload | None:
        state = self._rounds.get(name.round_number)
        is_needed = needs_round(self._store.snapshot, name.round_number)
        return state.uploads.get(name) if state and is_needed else None

    def _list_extents(self, name: AttemptKey) -> list[Extent]:
        upload = self._find_upload(name)
        return [s.extent for s in upload.layout.list_stripes(self._node_index)] if upload else []

    def _list_reads(self, name: AttemptKey, extents: list[Extent]) -> list[FragmentRead]:
        upload, missing = self._find_upload(name), set(extents)
        return [
            FragmentRead(name, stripe, stripe.nodes.index(self._node_index))
            for stripe in (upload.layout.stripes if upload else [])
            if stripe.extent in missing
        ]
