"""Keeping this node's fragments equal to what the metadata requires: repair and deletion."""

import time
from collections.abc import AsyncIterator, Iterable, Set

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.attempts import list_needed_attempts
from petrel.metadata.rounds import get_newest_round, list_rounds
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.server.epoch import StorageEpoch
from petrel.server.fragments.local import LocalFragments
from petrel.server.fragments.reader import READ_BATCH_FRAGMENT_COUNT, FragmentRead, FragmentReader
from petrel.server.round_plans import RoundPlanner, StoredUpload
from petrel.storage.fragment_store import AttemptKey, FragmentWrite
from petrel.storage.layout import Stripe

SCRUB_INTERVAL_SECONDS = 300

logger = structlog.get_logger()


class FragmentReconciler:
    def __init__(
        self,
        node_index: int,
        store: MetadataStore,
        planner: RoundPlanner,
        epoch: StorageEpoch,
        local: LocalFragments,
        reader: FragmentReader,
    ) -> None:
        self.repair_backlog = 1
        """Not 0 before the first scan: operators wait for 0 before they replace another disk."""
        self._node_index = node_index
        self._store = store
        self._planner = planner
        self._epoch = epoch
        self._local = local
        self._reader = reader
        self._scrubbed_at = time.monotonic()

    async def delete_unneeded_files(self) -> None:
        """A nearly full disk also gives up published rounds, which only the scan still reads."""
        names = await self._local.list_files()
        snapshot = self._store.snapshot
        needed = _select_needed_files(snapshot, names)
        if needed != names:
            snapshot = await self._store.read_snapshot()  # Must follow the listing.
            needed = _select_needed_files(snapshot, names)
        published = {round_.number for round_ in list_rounds(snapshot) if round_.is_published}
        optional = {name for name in needed if name.round_number in published}
        if optional and await self._local.is_nearly_full():
            logger.warning("fragments deleted before their scan", count=len(optional))
            needed -= optional
        await self._local.delete_files(names - needed, get_newest_round(snapshot).number)

    async def repair_files(self) -> None:
        """Complete this node's file of every saved upload that is not published yet."""
        await self._local.list_files()
        await self._report_losses()
        await self._epoch.increment_if_due()
        is_scrub_due = time.monotonic() > self._scrubbed_at + SCRUB_INTERVAL_SECONDS
        if is_scrub_due:
            self._scrubbed_at = time.monotonic()
        complete_files = self._local.get_complete_files()
        uploads = self._list_uploads(
            self._store.snapshot, set() if is_scrub_due else complete_files
        )
        pending_names = {upload.name for upload in uploads} - complete_files
        self.repair_backlog = len(pending_names)
        last_error = None
        for upload in sorted(uploads, key=lambda upload: upload.name in complete_files):
            round_ = self._store.snapshot.get(records.ROUNDS, upload.name.round_number)
            try:
                if round_ is not None and not round_.is_finished:
                    await self._repair_file(upload)
                self.repair_backlog -= upload.name in pending_names
            except ApiError as error:
                last_error = error
        if last_error is not None:
            raise last_error

    async def _report_losses(self) -> None:
        """A new epoch fails every pending commit, so a deleted file must not count as lost."""
        if names := self._local.get_lost_files():
            for name in _select_needed_files(await self._store.read_snapshot(), names):
                self._epoch.report_loss(f"fragments of round {name.round_number}")
            self._local.clear_losses(names)

    def _list_uploads(self, snapshot: Snapshot, skipped: Set[AttemptKey]) -> list[StoredUpload]:
        return [
            self._planner.describe_upload(round_, upload)
            for round_ in list_rounds(snapshot)
            if not round_.is_finished
            for upload in snapshot.get_all(records.UPLOADS.select_round(round_.number)).values()
            if self._node_index in upload.holders
            and AttemptKey(round_.number, upload.attempt_id) not in skipped
        ]

    async def _repair_file(self, upload: StoredUpload) -> None:
        stripes = {stripe.extent: stripe for stripe in upload.layout.list_stripes(self._node_index)}
        missing = await self._local.sync_file(upload.name, list(stripes))
        if not missing:
            return
        # The missing extents come first, so that a repair without a source fails early.
        extents = list(dict.fromkeys([*missing, *stripes]))
        batches = self._read_fragments(upload.name, [stripes[extent] for extent in extents])
        await self._local.replace_file(upload.name, extents, batches)
        if await self._local.sync_file(upload.name, extents):
            raise UnavailableError(f"a rebuilt file of round {upload.name.round_number} is damaged")
        logger.info("fragments rebuilt", round=upload.name.round_number, count=len(missing))

    async def _read_fragments(
        self, name: AttemptKey, stripes: list[Stripe]
    ) -> AsyncIterator[Iterable[FragmentWrite]]:
        """This node is a source too: its page cache may have what its disk has lost."""
        for start in range(0, len(stripes), READ_BATCH_FRAGMENT_COUNT):
            reads = [
                FragmentRead(name, stripe, stripe.nodes.index(self._node_index))
                for stripe in stripes[start : start + READ_BATCH_FRAGMENT_COUNT]
            ]
            await self._reader.complete_reads(reads)
            yield ((name, read.stripe.extent.offset, read.get_fragment()) for read in reads)


def _select_needed_files(snapshot: Snapshot, names: Set[AttemptKey]) -> set[AttemptKey]:
    """Delete the other `names` only if `snapshot` is from a linearizable read after listing."""
    numbers = {name.round_number for name in names}
    needed_ids = {number: list_needed_attempts(snapshot, number) for number in numbers}
    return {name for name in names if name.attempt_id in needed_ids[name.round_number]}
