"""The names of the blobs that a teacher version refers to."""

from petrel.metadata.records import Version
from petrel.protocol.messages import Manifest
from petrel.storage.blob_store import BlobKind, BlobName


def get_teacher_blobs(manifest: Manifest) -> dict[BlobKind, BlobName]:
    """Return the files that sites download, the one that most of them need first."""
    digests: dict[BlobKind, str | None] = {
        "patch": manifest.patch_sha256,
        "codes": manifest.codes_sha256,
        "provisional": manifest.provisional_sha256,
    }
    return {kind: BlobName(kind, manifest.round, sha) for kind, sha in digests.items() if sha}


def list_stored_blobs(version: Version) -> list[BlobName]:
    """Return those of `get_teacher_blobs` that the nodes keep."""
    names = get_teacher_blobs(version.manifest).values()
    return [name for name in names if version.has_codes or name.kind != "codes"]


def get_state_name(version: Version) -> BlobName | None:
    if version.state_sha256 is None:
        return None
    return BlobName(version.state_kind, version.manifest.round, version.state_sha256)
