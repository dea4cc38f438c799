"""Every retraction of a history, although a manifest lists only the last ones."""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest
from petrel.server.blobs.archive import Archive


async def complete_retractions(
    archive: Archive, snapshot: Snapshot, manifest: Manifest
) -> Manifest:
    """Return `manifest` with all retractions, and so without a valid signature. Raises ApiError."""
    retractions = listed = manifest.retractions
    while len(listed) >= MAX_LISTED_RETRACTION_COUNT:
        earlier = await archive.find_manifest(snapshot, listed[0].last_version)
        listed = earlier.retractions if earlier else []
        retractions = [*listed, *retractions]
    return replace(manifest, retractions=retractions)
