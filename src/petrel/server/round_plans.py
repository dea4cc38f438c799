"""What follows from a round's record and the cluster secret: shards, sample, layouts and keys."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from petrel import aggregation
from petrel.aggregation.vote_formats import VOTE_FORMATS
from petrel.metadata.records import Attempt, Round, SavedUpload
from petrel.metadata.rounds import RoundRule
from petrel.placement.geometry import Geometry
from petrel.placement.membership import Membership
from petrel.placement.placement import Placement
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ConflictError
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.server.config import ProxySetConfig
from petrel.storage.encryption import Keyring, SliceCipher
from petrel.storage.fragment_store import FileName
from petrel.storage.layout import Layout, get_layout

CACHED_ROUND_COUNT = 5
REFERENCE_LABELS_PURPOSE = "reference-labels"


@dataclass(frozen=True)
class RoundPlan:
    geometry: Geometry
    placement: Placement
    sample_indices: NDArray[np.int64]
    reference_labels: ReferenceLabels | None


@dataclass(frozen=True)
class StoredUpload:
    """All that is needed to write or read one attempt's fragments."""

    name: FileName
    layout: Layout
    cipher: SliceCipher


class RoundPlanner:
    def __init__(
        self,
        proxy_set: ProxySetConfig,
        keyring: Keyring,
        find_encrypted_labels: Callable[[str], bytes | None],
    ) -> None:
        """`find_encrypted_labels` looks up a record of REFERENCE_LABELS."""
        self.rule = RoundRule(
            aggregation.ALGORITHM_VERSION,
            len(proxy_set.findings),
            _compute_default_min_uploads,
            self._compute_fault_budgets,
        )
        self._proxy_set = proxy_set
        self._keyring = keyring
        self._find_encrypted_labels = find_encrypted_labels
        self._uploads = LRUCache[int, dict[str, StoredUpload]](CACHED_ROUND_COUNT)
        """By round number and attempt ID."""
        self._get_cached_plan = lru_cache(CACHED_ROUND_COUNT)(self._create_plan)

    def get_plan(self, round_: Round) -> RoundPlan:
        return self._get_cached_plan(
            round_.number,
            round_.settings.aggregation,
            round_.membership,
            round_.code_table_version,
            round_.reference_labels_id,
        )

    def describe_attempt(self, round_: Round, site_index: int, attempt: Attempt) -> StoredUpload:
        placement, redundancy = self.get_plan(round_).placement, round_.settings.storage.redundancy
        data_count = placement.choose_data_count(redundancy, len(attempt.holders))
        return self._describe_file(round_, site_index, attempt.id, attempt.holders, data_count)

    def _describe_file(
        self,
        round_: Round,
        site_index: int,
        attempt_id: str,
        holders: Sequence[int],
        data_count: int,
    ) -> StoredUpload:
        plan = self.get_plan(round_)
        return StoredUpload(
            FileName(round_.number, attempt_id),
            get_layout(plan.geometry, plan.placement, tuple(holders), data_count),
            self._keyring.create_slice_cipher(round_.number, site_index, attempt_id),
        )

    def describe_upload(self, round_: Round, upload: SavedUpload) -> StoredUpload:
        uploads = self._uploads.setdefault(round_.number, {})
        if (stored := uploads.get(upload.attempt_id)) is None:
            stored = uploads[upload.attempt_id] = self._describe_file(
                round_,
                upload.site_index,
                upload.attempt_id,
                upload.holders,
                upload.data_fragment_count,
            )
        return stored

    def _create_plan(
        self,
        round_number: int,
        settings: AggregationSettings,
        membership: Membership,
        code_table_version: int,
        reference_labels_id: str | None,
    ) -> RoundPlan:
        image_count, finding_count = self._proxy_set.image_count, self.rule.finding_count
        sample_indices = aggregation.select_sample_indices(
            self._keyring.get_secret(round_number), round_number, image_count, settings
        )
        vote_format = VOTE_FORMATS[code_table_version]
        shard_image_count = vote_format.get_shard_image_count(image_count, finding_count, settings)
        labels = self._load_reference_labels(reference_labels_id) if reference_labels_id else None
        geometry = Geometry(
            image_count,
            finding_count,
            shard_image_count,
            len(sample_indices),
            vote_format,
            len(labels.image_indices) if labels else 0,
        )
        return RoundPlan(geometry, Placement(membership), sample_indices, labels)

    def _load_reference_labels(self, labels_id: str) -> ReferenceLabels:
        if (encrypted := self._find_encrypted_labels(labels_id)) is None:
            raise ConflictError("the round is archived, and its reference labels are deleted")
        return ReferenceLabels.from_bytes(self._keyring.unseal(REFERENCE_LABELS_PURPOSE, encrypted))

    def _compute_fault_budgets(
        self, rosters: list[list[int]], settings: AggregationSettings
    ) -> list[int]:
        is_approved = build_roster_matrix(rosters, self.rule.finding_count)
        return aggregation.compute_fault_budgets(is_approved, settings)


def build_roster_matrix(rosters: list[list[int]], finding_count: int) -> NDArray[np.bool_]:
    """Return [site, finding]: whether the site's roster has the finding."""
    is_approved = np.zeros((len(rosters), finding_count), np.bool_)
    for row, roster in zip(is_approved, rosters, strict=True):
        row[roster] = True
    return is_approved


@lru_cache(maxsize=8)
def _compute_default_min_uploads(site_count: int, settings: AggregationSettings) -> int:
    [fault_budget] = aggregation.compute_fault_budgets(np.ones((site_count, 1), np.bool_), settings)
    return aggregation.get_min_vote_count(fault_budget, settings)
