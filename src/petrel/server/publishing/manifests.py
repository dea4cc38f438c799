"""The fields of a manifest that follow from a version's files."""

from typing import Any

from petrel.metadata.records import ProxySet
from petrel.server.methods import TeacherDigests


def describe_files(digests: TeacherDigests, proxy_set: ProxySet) -> dict[str, Any]:
    image_count = proxy_set.image_count
    return {
        "proxy_set": proxy_set.id,
        "image_count": image_count,
        "findings": proxy_set.findings,
        "sha256": digests.labels_sha256,
        "codes_sha256": digests.files["codes"],
        "delta_sha256": digests.files.get("delta"),
        "patch_sha256": digests.files.get("patch"),
        "provisional_sha256": digests.files["provisional"],
        "coverage": [count / image_count for count in digests.trusted_counts],
        "provisional_coverage": [count / image_count for count in digests.provisional_counts],
    }
