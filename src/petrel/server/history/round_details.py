"""A round's missing sites and replay inputs, which its archival keeps beside its receipts."""

from contextlib import suppress
from dataclasses import dataclass

import msgspec
import numpy as np

from petrel.aggregation.collusion_scan.scan import MIN_GROUP_SIZE
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Closure
from petrel.metadata.rounds.ordinals import get_round_ordinal
from petrel.metadata.rounds.queries import get_enrolled_sites, get_finding_keys
from petrel.protocol.operator.rounds import RoundInputsReport
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.publishing.closed_round import read_statistics
from petrel.server.publishing.limited_groups import unseal_groups
from petrel.server.publishing.site_categories import list_uploader_indices
from petrel.storage.encryption import Keyring

ENCRYPTION_PURPOSE = "round-details"


class RoundDetails(msgspec.Struct, frozen=True):
    missing_sites: list[str] | None = None
    inputs: RoundInputsReport | None = None


def list_missing_sites(snapshot: Snapshot, number: int) -> list[str]:
    uploads = snapshot.get_all(records.UPLOADS.select_round(number))
    sites = get_enrolled_sites(snapshot, number)
    return sorted(name for name, site in sites.items() if not (name in uploads or site.is_revoked))


@dataclass(frozen=True)
class RoundDetailsReader:
    """Its methods raise ApiError."""

    archive: Archive
    blobs: ReplicatedBlobs
    keyring: Keyring

    async def read_details(self, snapshot: Snapshot, number: int) -> RoundDetails:
        """The result is empty if the round's archive is lost, or precedes metadata format 5."""
        if snapshot.get(records.ROUNDS, number) is not None:
            missing_sites = list_missing_sites(snapshot, number)
            return RoundDetails(missing_sites, await self._describe_inputs(snapshot, number))
        with suppress(LostFileError):
            if sealed := await self.archive.find_sealed_details(snapshot, number):
                content = self.keyring.unseal(ENCRYPTION_PURPOSE, sealed)
                return msgspec.msgpack.decode(content, type=RoundDetails)
        return RoundDetails()

    async def seal_details(self, snapshot: Snapshot, number: int) -> bytes:
        content = msgspec.msgpack.encode(await self.read_details(snapshot, number))
        return self.keyring.seal(ENCRYPTION_PURPOSE, content)

    async def _describe_inputs(self, snapshot: Snapshot, number: int) -> RoundInputsReport | None:
        round_ = snapshot.get_all(records.ROUNDS)[str(number)]
        if (closure := snapshot.get(records.CLOSURES, number)) is None:
            return None
        site_indices = list_uploader_indices(snapshot, number)
        uploads = snapshot.get_all(records.UPLOADS.select_round(number)).values()
        image_shares = {upload.site_index: upload.image_share for upload in uploads}
        return RoundInputsReport(
            round_.settings.aggregation,
            site_indices,
            closure.fault_budgets,
            await self._list_limited_pairs(snapshot, number, closure),
            round_.parent_state_sha256,
            [image_shares[index] for index in site_indices],
        )

    async def _list_limited_pairs(
        self, snapshot: Snapshot, number: int, closure: Closure
    ) -> list[tuple[int, int]]:
        """Return the scan's limited (site index, finding index) pairs. Raises ApiError."""
        ordinal = get_round_ordinal(snapshot, number)
        groups = unseal_groups(self.keyring, closure.sealed_group_limits, ordinal)
        round_ = snapshot.get_all(records.ROUNDS)[str(number)]
        keys = get_finding_keys(snapshot, round_)
        pairs = {(i, keys.index(group.finding_key)) for group in groups for i in group.site_indices}
        if round_.state == "published" and max(closure.fault_budgets) >= MIN_GROUP_SIZE:
            # Only the statistics record the scan that precedes a first release.
            try:
                statistics = await read_statistics(snapshot, number, self.blobs, self.keyring)
            except LostFileError:
                return sorted(pairs)
            site_indices = list_uploader_indices(snapshot, number)
            cells = np.argwhere(statistics.was_found_by_scan).tolist()
            pairs |= {(site_indices[row], finding_index) for row, finding_index in cells}
        return sorted(pairs)
