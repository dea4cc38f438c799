"""Reading this node's slices shortly before the close, so that the page cache has them.

Uploads arrive over many minutes, and a virtual machine may evict pages after one idle minute.
Reading them from the disk after the close would double teacher wait.
"""

from datetime import datetime, timedelta

import psutil

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import get_enrolled_sites, get_newest_round, list_backlog
from petrel.server.concurrency import run_on_disk
from petrel.server.round_plans import RoundPlanner, StoredUpload
from petrel.storage.fragment_store import FragmentStore

LEAD_TIME = timedelta(seconds=45)
MIN_UPLOADED_FRACTION = 0.9
MAX_IDLE_TIME = timedelta(seconds=40)
# Beyond this share of the memory, later reads would evict earlier ones.
MAX_MEMORY_FRACTION = 0.5


def is_close_near(snapshot: Snapshot, round_: Round, now: datetime) -> bool:
    """Return whether the deadline, or the last site's receipt, may soon close the round."""
    if not round_.is_open or now < round_.window_start - LEAD_TIME:
        return False
    upload_count = snapshot.count_records(records.UPLOADS.select_round(round_.number))
    site_count = len(get_enrolled_sites(snapshot, round_.number))
    return now >= round_.deadline - LEAD_TIME or upload_count >= MIN_UPLOADED_FRACTION * site_count


class PageCacheWarmer:
    def __init__(
        self,
        node_index: int,
        store: MetadataStore,
        planner: RoundPlanner,
        fragments: FragmentStore,
    ) -> None:
        self._node_index = node_index
        self._store = store
        self._planner = planner
        self._fragments = fragments
        self._max_bytes = MAX_MEMORY_FRACTION * psutil.virtual_memory().total
        self._used_at: dict[str, datetime] = {}
        """Attempt ID -> when its slices were last written or read."""

    async def read_idle_slices(self, now: datetime) -> None:
        snapshot = self._store.snapshot
        round_ = get_newest_round(snapshot)
        uploads = snapshot.get_all(records.UPLOADS.select_round(round_.number)).values()
        self._used_at = {u.attempt_id: self._used_at.get(u.attempt_id, now) for u in uploads}
        if not uploads or not is_close_near(snapshot, round_, now):
            return
        geometry = self._planner.get_plan(round_).geometry
        own_bytes = (
            len(uploads)
            * geometry.image_count
            * geometry.finding_count
            / round_.membership.node_count
        )
        if own_bytes > self._max_bytes:
            return
        for saved in uploads:
            if list_backlog(self._store.snapshot):
                return
            if now - self._used_at[saved.attempt_id] > MAX_IDLE_TIME:
                upload = self._planner.describe_upload(round_, saved)
                await run_on_disk(self._read_own_slices, upload)
                self._used_at[saved.attempt_id] = now

    def _read_own_slices(self, upload: StoredUpload) -> None:
        """Read the sample and the slices of this node's shards."""
        layout = upload.layout
        shard_count = layout.geometry.shard_count
        for index in range(shard_count + 1):
            stripe, position = layout.locate_slice(index)
            is_own = index == shard_count or layout.placement.get_owner(index) == self._node_index
            if is_own and stripe.has_fragment(self._node_index, position):
                self._fragments.read_fragment(upload.name, stripe.extent)
