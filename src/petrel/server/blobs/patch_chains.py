"""Which old versions are stored as patches only, and how their codes follow from the others."""

import hashlib
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from petrel.metadata.records import Version
from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import apply_patch
from petrel.server.blobs.teacher_blobs import get_teacher_blobs
from petrel.storage.blob_store import BlobName

WHOLE_VERSION_INTERVAL = 24
"""A version whose number is a multiple of this keeps its `codes` file."""


class PatchChain(NamedTuple):
    """The codes of `base`, plus or minus each of the `patches`, modulo 256."""

    base: BlobName
    patches: list[BlobName]
    is_reversed: bool


def list_chain_versions(number: int) -> range:
    """Return the numbers of all versions that the chain of version `number` can have."""
    first_number = number - number % WHOLE_VERSION_INTERVAL
    return range(first_number, first_number + WHOLE_VERSION_INTERVAL + 1)


def find_child_chain(parent: Manifest, child: Manifest) -> PatchChain | None:
    """Return the chain that may replace the parent's codes.

    It starts from the later version, so that the pruning of earlier ones never breaks it. A
    version without a patch stays whole, so that its successors have a chain from either side.
    """
    is_kept_whole = parent.version % WHOLE_VERSION_INTERVAL == 0 or not _find_patch(parent)
    if is_kept_whole or not (patch := _find_patch(child)):
        return None
    return PatchChain(get_teacher_blobs(child)["codes"], [patch], is_reversed=True)


def find_chain(
    versions: Mapping[int, Version], number: int, is_lost: Callable[[BlobName], bool]
) -> PatchChain | None:
    """Return the shortest chain to version `number` from `versions`, which are not pruned.

    A chain may start on either side, so that one lost file of a backup loses no other version.
    """
    chains = []
    for step in (1, -1):
        current, patches = number, list[BlobName]()
        while neighbor := versions.get(current + step):
            patch = _find_patch(versions[max(current, current + step)].manifest)
            if patch is None or is_lost(patch):
                break
            current, base = current + step, get_teacher_blobs(neighbor.manifest)["codes"]
            patches.append(patch)
            if neighbor.has_codes and not is_lost(base):
                chains.append(PatchChain(base, patches, is_reversed=step > 0))
                break
    return min(chains, key=lambda chain: len(chain.patches), default=None)


def apply_chain(chain: PatchChain, name: BlobName, read_file: Callable[[BlobName], bytes]) -> Codes:
    """Return the codes `name`. Raises VerificationError if `chain` leads to others."""
    base = np.frombuffer(read_file(chain.base), np.uint8)
    differences = np.zeros_like(base)
    for patch in chain.patches:
        apply_patch(differences, read_file(patch))
    codes: Codes = (np.subtract if chain.is_reversed else np.add)(
        base, differences, out=differences
    )
    if hashlib.sha256(codes.data).hexdigest() != name.sha256:
        raise VerificationError(f"the patches from {chain.base} do not lead to {name}")
    return codes


def _find_patch(manifest: Manifest) -> BlobName | None:
    """Return the patch from the version with the preceding number."""
    is_consecutive = manifest.parent_version == manifest.version - 1
    return get_teacher_blobs(manifest).get("patch") if is_consecutive else None
