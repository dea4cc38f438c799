"""What a published round did with each enrolled site: one category for each finding."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Closure
from petrel.server.blobs.receipts import read_sparse_findings
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.publishing.closed_round import read_statistics
from petrel.storage.encryption import Keyring

ELIGIBLE = "eligible"
COUNTED_CATEGORIES = (ELIGIBLE, "correlated_group")
ABSTAINED = "abstained"
SPARSE = "sparse"
"""The combining rule calls this an abstention, although the site scored some images."""
NOT_APPROVED = "not_approved"
NO_UPLOAD = "no_upload"
SUSPENDED = "suspended"


async def read_site_categories(
    snapshot: Snapshot, number: int, findings: list[str], blobs: ReplicatedBlobs, keyring: Keyring
) -> dict[str, list[str]]:
    """Return each enrolled site's categories in a published round, by name. Raises ApiError."""
    names = {site.index: name for name, site in snapshot.get_all(records.SITES).items()}
    uploader_indices = list_uploader_indices(snapshot, number)
    try:
        statistics = await read_statistics(snapshot, number, blobs, keyring)
    except LostFileError:
        return {}
    rows = dict(zip(uploader_indices, statistics.get_categories(), strict=True))
    sites = snapshot.get_all(records.SITES)
    for name, sparse in (await read_sparse_findings(snapshot, number, keyring)).items():
        row = rows[sites[name].index]
        for index in map(findings.index, sparse):
            row[index] = SPARSE if row[index] == ABSTAINED else row[index]
    categories = categorize_sites(snapshot.get_all(records.CLOSURES)[str(number)], rows)
    return {names[index]: row for index, row in categories.items()}


def list_uploader_indices(snapshot: Snapshot, round_number: int) -> list[int]:
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number))
    return sorted(upload.site_index for upload in uploads.values())


def categorize_sites(
    closure: Closure, uploader_categories: dict[int, list[str]]
) -> dict[int, list[str]]:
    """Extend the combining rule's categories, by site index, to every enrolled site."""
    categories = {}
    for site_index, mask_text in sorted(closure.roster_masks.items()):
        mask = int(mask_text, 16)
        row = uploader_categories.get(site_index) or [NO_UPLOAD] * len(closure.fault_budgets)
        if site_index in closure.suspended_indices:
            row = [SUSPENDED] * len(row)
        categories[site_index] = [
            category if mask >> index & 1 else NOT_APPROVED for index, category in enumerate(row)
        ]
    return categories
