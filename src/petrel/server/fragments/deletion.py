"""Deleting the fragments of one task's finished rounds and aborted attempts."""

from collections.abc import Callable

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.rounds.attempts import list_live_attempts, list_needed_attempts, needs_round
from petrel.protocol.tasks import RoundKey
from petrel.server.concurrency import run_on_disk
from petrel.storage.fragment_store import FragmentStore

Listing = dict[RoundKey, set[str]]
"""The IDs of attempts, by round."""

MIN_LIVE_ATTEMPT_COUNT = 4
MAX_POSTPONED_FRACTION = 1 / 8
"""Of a round's stored attempts."""


class FragmentDeleter:
    """While `has_free_space` and uploads are in progress, it keeps a few aborted attempts.

    Deleting one modifies the logs, so every upload in progress must be read back from the disk.
    """

    def __init__(
        self, store: MetadataStore, fragments: FragmentStore, has_free_space: Callable[[], bool]
    ) -> None:
        self._has_free_space = has_free_space
        self._store = store
        self._fragments = fragments
        self._saved: dict[RoundKey, tuple[Snapshot, set[str]]] = {}
        """The IDs of the round's saved attempts, as of that snapshot."""

    async def delete_unneeded_fragments(self) -> None:
        """Raises ApiError."""
        listing = await run_on_disk(self._list_attempts, self._store.snapshot.task)
        if not self._may_have_unneeded(self._store.snapshot, listing):
            return
        snapshot = await self._store.read_snapshot()  # Must follow the listing.
        unneeded = _select_unneeded(snapshot, listing)
        finished = {key for key in unneeded if not needs_round(snapshot, key.round_number)}
        try:
            await run_on_disk(self._fragments.delete_rounds, finished)
        finally:
            for key in unneeded.keys() - finished:
                await run_on_disk(self._fragments.delete_attempts, key, unneeded[key])

    def _may_have_unneeded(self, snapshot: Snapshot, listing: Listing) -> bool:
        """Like `_select_unneeded`, but it reads only the uploads since its last call."""
        previous, self._saved = self._saved, {}
        for key in listing:
            last_snapshot, saved_ids = previous.get(key, (Snapshot(), set[str]()))
            table = records.UPLOADS.select_round(key.round_number)
            uploads = snapshot.get_changes(table, last_snapshot).values()
            saved_ids.update(upload.attempt_id for upload in uploads if upload)
            self._saved[key] = snapshot, saved_ids
        for key, ids in listing.items():
            live_ids = list_live_attempts(snapshot, key.round_number)
            may_postpone = len(live_ids) >= MIN_LIVE_ATTEMPT_COUNT and self._has_free_space()
            kept_count = MAX_POSTPONED_FRACTION * len(ids) if may_postpone else 0
            aborted_count = len(ids - self._saved[key][1] - live_ids)
            if aborted_count > kept_count or not needs_round(snapshot, key.round_number):
                return True
        return False

    def _list_attempts(self, task: str) -> Listing:
        keys = [key for key in self._fragments.list_rounds() if key.task == task]
        return {key: self._fragments.load_index(key).list_attempts() for key in keys}


def _select_unneeded(snapshot: Snapshot, listing: Listing) -> Listing:
    """The result has every finished round, even without attempts."""
    unneeded = {}
    for key, attempt_ids in listing.items():
        unneeded_ids = attempt_ids - list_needed_attempts(snapshot, key.round_number)
        if unneeded_ids or not needs_round(snapshot, key.round_number):
            unneeded[key] = unneeded_ids
    return unneeded
