"""The names of what a published round can do with a site's votes on a finding."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records

ELIGIBLE = "eligible"
COUNTED_CATEGORIES = (ELIGIBLE, "correlated_group")
ABSTAINED = "abstained"
SPARSE = "sparse"
"""The combining rule calls this an abstention, although the site scored some images."""
NOT_APPROVED = "not_approved"
NO_UPLOAD = "no_upload"
SUSPENDED = "suspended"


def list_uploader_indices(snapshot: Snapshot, round_number: int) -> list[int]:
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number))
    return sorted(upload.site_index for upload in uploads.values())
