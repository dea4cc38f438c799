"""What a published round did with each enrolled site: one category for each finding.

The table can have five million cells, so no function here takes a Python step for each.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.levels import Mask
from petrel.aggregation.statistics import Category, SiteStatistics
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.server.blobs.receipts import read_sparse_findings
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.publishing.closed_round import read_statistics, unpack_masks
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    NO_UPLOAD,
    NOT_APPROVED,
    SPARSE,
    SUSPENDED,
    list_uploader_indices,
)
from petrel.storage.encryption import Keyring

UNKNOWN = ""
SUSPENDED_WITHOUT_VOTES = "suspended_without_votes"
"""A suspended site that did not upload or did not score the finding. It is never reported."""
CATEGORY_CODES = {category.name.lower(): category.value for category in Category} | {
    name: code
    for code, name in enumerate(
        (UNKNOWN, SPARSE, NOT_APPROVED, NO_UPLOAD, SUSPENDED, SUSPENDED_WITHOUT_VOTES),
        max(Category) + 1,
    )
}
"""They extend the combining rule's codes, and are never stored."""
CATEGORY_NAMES = {code: name for name, code in CATEGORY_CODES.items()}

CategoryCodes = NDArray[np.uint8]


@dataclass(frozen=True, eq=False)
class CategoryTable:
    """`codes` is [site, finding]."""

    site_names: Sequence[str]
    findings: Sequence[str]
    codes: CategoryCodes

    @classmethod
    def create_empty(cls) -> Self:
        return cls([], [], np.zeros((0, 0), np.uint8))

    def select_cells(self, site_names: Sequence[str], findings: Sequence[str]) -> "CategoryTable":
        """Return a copy, in which a site or finding that this table lacks is UNKNOWN."""
        padded = np.pad(self.codes, (0, 1), constant_values=CATEGORY_CODES[UNKNOWN])
        rows = padded[_find_indices(self.site_names, site_names)]
        columns = _find_indices(self.findings, findings)
        return CategoryTable(site_names, findings, rows.take(columns, axis=1))

    def iterate_rows(self) -> Iterator[list[str]]:
        """Yield the names of each site's categories."""
        names = np.array([CATEGORY_NAMES.get(code) for code in range(256)], object)
        return (names[row].tolist() for row in self.codes)

    def list_findings(self, category: str) -> list[str]:
        """Return those on which some site has `category`."""
        has_category = (self.codes == CATEGORY_CODES[category]).any(axis=0)
        return [self.findings[column] for column in np.flatnonzero(has_category).tolist()]

    def list_site_names(self, categories: Iterable[str], findings: Collection[str]) -> list[str]:
        """Return the sites that have one of `categories` on some of `findings`."""
        codes = self.codes.take(_find_indices(self.findings, findings), axis=1)
        rows = np.flatnonzero(match_categories(codes, categories).any(axis=1))
        return [self.site_names[row] for row in rows.tolist()]


class RoundCategories(NamedTuple):
    table: CategoryTable
    has_votes: Mask
    """[site, finding]: whether the site uploaded, and did not abstain."""


def match_categories(codes: CategoryCodes, categories: Iterable[str]) -> Mask:
    matches = np.zeros(codes.shape, np.bool_)
    for category in categories:
        matches |= codes == CATEGORY_CODES[category]
    return matches


def count_categories(codes: CategoryCodes) -> list[Counter[str]]:
    """Return the number of sites in each category, for each finding of `codes` [site, finding]."""
    counts = (np.bincount(column).tolist() for column in codes.T)
    return [Counter({CATEGORY_NAMES[c]: n for c, n in enumerate(each) if n}) for each in counts]


async def find_statistics(
    snapshot: Snapshot, number: int, blobs: ReplicatedBlobs, keyring: Keyring
) -> SiteStatistics | None:
    """Return None if a restore has lost them. Raises ApiError."""
    try:
        return await read_statistics(snapshot, number, blobs, keyring)
    except LostFileError:
        return None


async def read_categories(
    snapshot: Snapshot,
    number: int,
    findings: list[str],
    statistics: SiteStatistics,
    keyring: Keyring,
) -> RoundCategories:
    """Extend the combining rule's categories in a published round to every enrolled site."""
    sparse_findings = await read_sparse_findings(snapshot, number, keyring)
    return await run_on_cpu(
        build_categories, snapshot, number, findings, statistics.categories, sparse_findings
    )


def build_categories(
    snapshot: Snapshot,
    number: int,
    findings: list[str],
    uploader_codes: CategoryCodes,
    sparse_findings: Mapping[str, list[str]],
) -> RoundCategories:
    closure = snapshot.get_all(records.CLOSURES)[str(number)]
    sites, site_indices = snapshot.get_all(records.SITES), sorted(closure.roster_masks)
    rows = {site_index: row for row, site_index in enumerate(site_indices)}
    codes = np.full((len(rows), len(findings)), CATEGORY_CODES[NO_UPLOAD], np.uint8)
    codes[[rows[index] for index in list_uploader_indices(snapshot, number)]] = uploader_codes
    has_votes = ~match_categories(codes, (NO_UPLOAD, ABSTAINED))
    columns = {finding: column for column, finding in enumerate(findings)}
    is_sparse = np.zeros_like(has_votes)
    for name, sparse in sparse_findings.items():
        is_sparse[rows[sites[name].index], list(map(columns.__getitem__, sparse))] = True
    codes[is_sparse & ~has_votes] = CATEGORY_CODES[SPARSE]
    codes[np.isin(site_indices, list(closure.suspended_indices))] = CATEGORY_CODES[SUSPENDED]
    masks = [int(closure.roster_masks[index], 16) for index in site_indices]
    codes[~unpack_masks(masks, len(findings))] = CATEGORY_CODES[NOT_APPROVED]
    names = {site.index: name for name, site in sites.items()}
    table = CategoryTable([names[index] for index in site_indices], findings, codes)
    return RoundCategories(table, has_votes)


def _find_indices(names: Sequence[str], searched_names: Collection[str]) -> NDArray[np.intp]:
    """A name that is absent has the index -1."""
    indices = {name: index for index, name in enumerate(names)}
    return np.array([indices.get(name, -1) for name in searched_names], np.intp)
