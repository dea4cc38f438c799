"""The fields of a manifest that follow from a version's files."""

from typing import Any

from petrel.server.methods import TeacherDigests


def describe_files(digests: TeacherDigests, image_count: int) -> dict[str, Any]:
    return {
        "sha256": digests.labels_sha256,
        "codes_sha256": digests.files["codes"],
        "delta_sha256": digests.files.get("delta"),
        "patch_sha256": digests.files.get("patch"),
        "provisional_sha256": digests.files["provisional"],
        "coverage": [count / image_count for count in digests.trusted_counts],
        "provisional_coverage": [count / image_count for count in digests.provisional_counts],
    }
