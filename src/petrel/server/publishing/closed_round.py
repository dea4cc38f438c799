"""The inputs that the close of a round has fixed, and its encrypted site statistics."""

from dataclasses import dataclass, fields
from operator import attrgetter

import numpy as np

from petrel.aggregation import RoundInputs, SiteStatistics
from petrel.aggregation.inputs import ALGORITHM_VERSION, COMPATIBLE_ALGORITHM_VERSIONS
from petrel.aggregation.levels import Mask
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Closure, Round, SavedUpload
from petrel.metadata.rounds.ordinals import get_round_ordinal
from petrel.metadata.rounds.queries import get_finding_keys
from petrel.protocol.errors import (
    ConflictError,
    IncompatibleError,
)
from petrel.protocol.vote_formats import VOTE_FORMATS
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.publishing.limited_groups import unseal_groups
from petrel.storage.blob_store import BlobName
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class ClosedRound:
    """`uploads` is in the row order of `inputs`."""

    round: Round
    uploads: list[SavedUpload]
    inputs: RoundInputs
    rosters: Mask | None = None
    """[enrolled site, finding], in a partial round."""

    def has_inputs_of(self, other: "ClosedRound") -> bool:
        """Return whether every finding has the same analysis in both, for one parent version."""
        get_fields = attrgetter(
            "proxy_set_number", "reference_labels_id", "algorithm_version", "code_table_version"
        )
        return (
            get_fields(self.round) == get_fields(other.round)
            and self.uploads == other.uploads
            and all(
                np.array_equal(getattr(self.inputs, field.name), getattr(other.inputs, field.name))
                for field in fields(RoundInputs)
            )
        )


def load_closed_round(snapshot: Snapshot, number: int, keyring: Keyring) -> ClosedRound:
    """`number` must be the active round. Raises ApiError if this release cannot combine it."""
    round_, closure = snapshot.get(records.ROUNDS, number), snapshot.get(records.CLOSURES, number)
    if round_ is None or closure is None:
        raise ConflictError(f"round {number} is not closed, or is archived")
    return apply_closure(snapshot, round_, closure, keyring)


def apply_closure(
    snapshot: Snapshot, round_: Round, closure: Closure, keyring: Keyring
) -> ClosedRound:
    number = round_.number
    if (
        round_.algorithm_version not in COMPATIBLE_ALGORITHM_VERSIONS
        or round_.code_table_version not in VOTE_FORMATS
    ):
        raise IncompatibleError(
            f"round {number} has algorithm version {round_.algorithm_version} and code table "
            f"version {round_.code_table_version}; expected one of "
            f"{COMPATIBLE_ALGORITHM_VERSIONS}, and of {tuple(VOTE_FORMATS)}. "
            "Upgrade this node, or abandon the round"
        )
    uploads = snapshot.get_all(records.UPLOADS.select_round(number)).values()
    ordered = sorted(uploads, key=lambda upload: upload.site_index)
    site_indices = [upload.site_index for upload in ordered]
    finding_count = len(closure.fault_budgets)
    may_vote = unpack_masks(list(map(closure.get_vote_mask, site_indices)), finding_count)
    is_limited = np.zeros_like(may_vote)
    finding_keys = get_finding_keys(snapshot, round_)
    ordinal = get_round_ordinal(snapshot, number)
    sealed = (
        closure.sealed_group_limits if round_.is_published else snapshot.get(records.GROUP_LIMITS)
    )
    for group in unseal_groups(keyring, sealed, ordinal):
        is_member = np.isin(site_indices, group.site_indices)
        is_limited[is_member, finding_keys.index(group.finding_key)] = True
    inputs = RoundInputs(
        number,
        round_.settings.aggregation,
        site_indices,
        may_vote,
        closure.fault_budgets,
        is_limited,
        [upload.image_share for upload in ordered],
        round_.part,
    )
    if round_.part.is_whole:
        return ClosedRound(round_, ordered, inputs)
    rosters = unpack_masks([int(m, 16) for m in closure.roster_masks.values()], finding_count)
    return ClosedRound(round_, ordered, inputs, rosters)


def unpack_masks(masks: list[int], finding_count: int) -> Mask:
    """Return [site, finding]."""
    size = -(-finding_count // 8)
    content = b"".join(mask.to_bytes(size, "little") for mask in masks)
    rows = np.frombuffer(content, np.uint8).reshape(-1, size)
    return np.unpackbits(rows, axis=1, count=finding_count, bitorder="little").view(np.bool_)


def require_algorithm_version(algorithm_version: int) -> None:
    """Refuse a job of a coordinator with another rule, so that no version mixes two rules."""
    if algorithm_version != ALGORITHM_VERSION:
        raise IncompatibleError(
            f"a job has algorithm_version {algorithm_version}; expected {ALGORITHM_VERSION}. "
            "Install one release on every node"
        )


def get_statistics_purpose(round_number: int) -> str:
    """Return the key purpose of a round's analyses, statistics and selected images."""
    return f"statistics/{round_number}"


async def read_statistics(
    snapshot: Snapshot, number: int, blobs: ReplicatedBlobs, keyring: Keyring
) -> SiteStatistics:
    sha256 = snapshot.get(records.STATISTICS, number)
    if sha256 is None:
        raise ConflictError(f"round {number} has no site statistics")
    return await read_statistics_blob(number, sha256, blobs, keyring)


async def read_statistics_blob(
    number: int, sha256: str, blobs: ReplicatedBlobs, keyring: Keyring
) -> SiteStatistics:
    encrypted = await blobs.read_range(BlobName("statistics", number, sha256))
    content = await run_on_cpu(
        keyring.unseal, get_statistics_purpose(number), memoryview(encrypted)
    )
    return await run_on_cpu(SiteStatistics.from_bytes, content)
