"""All retractions, although a manifest lists only the last ones, and what a new one restores."""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata.records import Version
from petrel.metadata.recovery import high_water_marks
from petrel.metadata.teachers import publication
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction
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


async def list_retractions(archive: Archive, snapshot: Snapshot) -> list[Retraction]:
    """Raises ApiError."""
    if (latest := publication.get_latest_teacher(snapshot)) is None:
        return []
    return (await complete_retractions(archive, snapshot, latest.manifest)).retractions


async def find_restored_version(
    archive: Archive, snapshot: Snapshot, latest: Manifest, first_version: int
) -> Version | None:
    """Return the last version before `first_version` that is not retracted, if any.

    If that one is pruned, return its last replacement, which has the same labels.
    """
    latest = await complete_retractions(archive, snapshot, latest)
    number: int | None = first_version
    while number is not None:
        if (version := await archive.find_version(snapshot, number)) is None:
            if high_water_marks.is_in_lost_page(snapshot, number):
                if first_version == 1:
                    return None
                raise ConflictError(
                    f"a restore has lost the record of version {number}; retract a later "
                    "version, or version 1 to withhold every label"
                )
            raise ApiError(ErrorCode.NO_TEACHER, f"version {number} is not published")
        if number < first_version and latest.find_retraction(number) is None:
            if number < (first_kept := publication.get_first_kept_version(snapshot)):
                replacement = await _find_last_replacement(archive, snapshot, latest, number)
                if replacement and replacement.manifest.version >= first_kept:
                    return replacement
                raise ConflictError(
                    f"version {number} would be restored, but the versions before "
                    f"{first_kept} are pruned; retract version 1 to withhold every label"
                )
            return version
        number = version.manifest.parent_version
    return None


async def _find_last_replacement(
    archive: Archive, snapshot: Snapshot, latest: Manifest, restored_number: int
) -> Version | None:
    for retraction in reversed(latest.retractions):
        if retraction.restored_version == restored_number:
            [child, *_] = await archive.list_manifests(snapshot, retraction.last_version + 1)
            if child.parent_version == retraction.last_version:
                return await archive.find_version(snapshot, child.version)
    return None
