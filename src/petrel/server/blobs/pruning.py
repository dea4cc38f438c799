"""Which versions a prune must keep, so that every retraction that the status offers succeeds."""

from contextlib import suppress
from typing import NamedTuple

from petrel.etcd.transaction import Snapshot
from petrel.metadata.teachers import history
from petrel.metadata.teachers.publication import get_first_kept_version
from petrel.metadata.teachers.retention import list_pending_retractions
from petrel.protocol.errors import ConflictError
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.retractions import find_restored_version


class PruneLimit(NamedTuple):
    """The highest permitted first kept version, and a clause that gives the cause."""

    version: int
    reason: str


async def find_prune_limit(archive: Archive, snapshot: Snapshot) -> PruneLimit:
    """`snapshot` must have a version. Raises ApiError."""
    # A history that is stuck must not fill the disks.
    recent = await archive.list_last_manifests(snapshot, history.MAX_HELD_ROUND_COUNT + 1, 2**31)
    assessed_version = max(
        history.get_last_number(snapshot, history.BASELINE_FILE),
        get_first_kept_version(snapshot),
        recent[0].version,
    )
    limits = [PruneLimit(assessed_version, "the later versions are not yet checked for alerts")]
    for number in list_pending_retractions(snapshot):
        # A retraction whose version is already pruned or lost needs no other one.
        with suppress(ConflictError):
            if restored := await find_restored_version(archive, snapshot, recent[-1], number):
                reason = f"`petrel status` offers to retract version {number}, which restores it"
                limits.append(PruneLimit(restored.manifest.version, reason))
    return min(limits)
