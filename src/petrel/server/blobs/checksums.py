"""Comparing the blobs on a disk with the referenced ones, without keeping the names in memory."""

from collections import Counter
from collections.abc import Iterable

from petrel.metadata.teachers.publication import get_page_index
from petrel.storage.blob_store import BlobName

Checksums = Counter[int]
"""By the index of the archive page of a blob's round: the sum of the names' hashes."""


def compute_checksums(names: Iterable[BlobName]) -> Checksums:
    """The result is valid only in this process."""
    checksums = Checksums()
    for name in set(names):
        checksums[get_page_index(name.round_number)] += hash(str(name))
    return checksums


def find_differing_pages(present: set[BlobName], expected: Iterable[Checksums]) -> set[int]:
    """Return the pages whose rounds may lack a blob or have another.

    A blob that is in two of `expected` also makes its page differ.
    """
    differences = compute_checksums(present)
    for checksums in expected:
        differences.subtract(checksums)
    return {index for index, difference in differences.items() if difference}
