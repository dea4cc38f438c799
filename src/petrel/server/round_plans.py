"""What follows from a round's record and the cluster secret: shards, sample, layouts and keys."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache, partial

import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from petrel import aggregation
from petrel.aggregation import partial_rounds
from petrel.aggregation.network_size import compute_default_min_uploads
from petrel.metadata.records import Attempt, ProxySet, Round, SavedUpload
from petrel.metadata.rounds.queries import RoundRule
from petrel.placement.geometry import Geometry, StratumGeometry
from petrel.placement.membership import Membership
from petrel.placement.placement import Placement
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ConflictError
from petrel.protocol.part_rows import list_part_rows
from petrel.protocol.parts import WHOLE_SET, Part
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.protocol.vote_formats import VOTE_FORMATS
from petrel.server.concurrency import SingleFlight, run_on_cpu
from petrel.server.proxy_sets import ProxySets
from petrel.storage.encryption import Keyring, SliceCipher
from petrel.storage.fragment_store import AttemptKey
from petrel.storage.layout import Layout, get_layout
from petrel.storage.sparse_slices import restore_rows

CACHED_ROUND_COUNT = 5
REFERENCE_LABELS_PURPOSE = "reference-labels"


@dataclass(frozen=True)
class RoundPlan:
    """The image indices of `geometry` and `reference_labels` count only the rows of `part`."""

    geometry: Geometry
    placement: Placement
    proxy_set: ProxySet
    reference_labels: ReferenceLabels | None
    part: Part = WHOLE_SET
    part_rows: NDArray[np.int64] | None = field(default=None, compare=False)
    """The rows of `proxy_set` that a partial round scores."""

    @property
    def teacher_geometry(self) -> Geometry:
        """The rows of `proxy_set` that each shard's teacher slice has."""
        if self.part.is_whole:
            return self.geometry
        size, count = self.geometry.shard_image_count * self.part.count, self.geometry.shard_count
        return StratumGeometry(*self.proxy_set.shape, size, 0, part_shard_count=count)

    def get_set_rows(self, image_indices: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the rows in `proxy_set` of images of `geometry`."""
        return image_indices if self.part_rows is None else self.part_rows[image_indices]

    def get_shard_rows(self, shard_index: int) -> slice | NDArray[np.int64]:
        """Return the rows in `proxy_set` of the shard's images."""
        images = self.geometry.get_image_range(shard_index)
        indices = slice(images.start, images.stop)
        return indices if self.part_rows is None else self.part_rows[indices]


@dataclass(frozen=True)
class StoredUpload:
    """All that is needed to write or read one attempt's fragments."""

    name: AttemptKey
    layout: Layout
    cipher: SliceCipher

    def select_rows(self, stored_row_count: int | None) -> "StoredUpload":
        return StoredUpload(self.name, self.layout.select_rows(stored_row_count), self.cipher)

    def decrypt_slice(
        self, slice_index: int, ciphertext: bytes | memoryview, output: memoryview
    ) -> None:
        """Fill `output` with the rows of all findings. Raises InvalidTag."""
        if self.layout.stored_row_count is None:
            self.cipher.decrypt_slice(slice_index, ciphertext, output)
            return
        plaintext = np.empty(self.layout.get_stored_size(slice_index), np.uint8)
        self.cipher.decrypt_slice(slice_index, ciphertext, plaintext.data)
        restore_rows(self.layout.geometry, slice_index, plaintext, output)


class RoundPlanner:
    def __init__(
        self,
        proxy_sets: ProxySets,
        keyring: Keyring,
        find_encrypted_labels: Callable[[str], bytes | None],
        task: str = DEFAULT_TASK,
        get_regions: Callable[[Iterable[int]], dict[int, str]] = lambda node_ids: {},
    ) -> None:
        """`find_encrypted_labels` looks up a record of REFERENCE_LABELS."""
        self.rule = RoundRule(
            aggregation.ALGORITHM_VERSION,
            compute_default_min_uploads,
            aggregation.compute_fault_budgets,
        )
        self._proxy_sets = proxy_sets
        self._keyring = keyring
        self._task = task
        self._get_regions = get_regions
        self._find_encrypted_labels = find_encrypted_labels
        self._uploads = LRUCache[int, dict[str, StoredUpload]](CACHED_ROUND_COUNT)
        """By round number and attempt ID."""
        self._get_cached_plan = lru_cache(CACHED_ROUND_COUNT)(self._create_plan)
        self._samples = LRUCache[int, NDArray[np.int64]](CACHED_ROUND_COUNT)
        self._sample_loads = SingleFlight[int, NDArray[np.int64]]()

    def get_plan(self, round_: Round) -> RoundPlan:
        return self._get_cached_plan(
            round_.proxy_set_number,
            round_.settings.aggregation,
            round_.membership,
            round_.code_table_version,
            round_.reference_labels_id,
            round_.algorithm_version,
            tuple(self._get_regions(round_.membership.node_ids).items()),
            round_.part,
        )

    async def load_sample_indices(self, round_: Round) -> NDArray[np.int64]:
        """Return the round's secret sample, as images of its geometry. Raises ApiError."""
        if (indices := self._samples.get(round_.number)) is None:
            indices = await self._sample_loads.run(
                round_.number, partial(self._select_sample, round_)
            )
            self._samples[round_.number] = indices
        return indices

    async def _select_sample(self, round_: Round) -> NDArray[np.int64]:
        proxy_set = self._proxy_sets.get_set(round_.proxy_set_number)
        secret, settings = self._keyring.get_secret(round_.number), round_.settings.aggregation
        arguments = (
            secret,
            round_.number,
            await self._proxy_sets.read_image_keys(proxy_set),
            settings,
        )
        if not round_.part.is_whole:
            return await run_on_cpu(partial_rounds.select_part_sample, *arguments, round_.part)
        return await run_on_cpu(
            aggregation.select_sample_indices, *arguments, round_.algorithm_version
        )

    def describe_attempt(self, round_: Round, site_index: int, attempt: Attempt) -> StoredUpload:
        placement, redundancy = self.get_plan(round_).placement, round_.settings.storage.redundancy
        data_fragment_count = placement.choose_data_fragment_count(redundancy, len(attempt.holders))
        return self._describe_file(
            round_, site_index, attempt.id, attempt.holders, data_fragment_count
        )

    def _describe_file(
        self,
        round_: Round,
        site_index: int,
        attempt_id: str,
        holders: Sequence[int],
        data_fragment_count: int,
        stored_row_count: int | None = None,
    ) -> StoredUpload:
        plan = self.get_plan(round_)
        return StoredUpload(
            AttemptKey(round_.number, attempt_id, self._task),
            get_layout(
                plan.geometry, plan.placement, tuple(holders), data_fragment_count, stored_row_count
            ),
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
                upload.stored_row_count,
            )
        return stored

    def _create_plan(
        self,
        proxy_set_number: int,
        settings: AggregationSettings,
        membership: Membership,
        code_table_version: int,
        reference_labels_id: str | None,
        algorithm_version: int,
        regions: tuple[tuple[int, str], ...],
        part: Part,
    ) -> RoundPlan:
        proxy_set = self._proxy_sets.get_set(proxy_set_number)
        image_count, finding_count = proxy_set.shape
        vote_format = VOTE_FORMATS[code_table_version]
        labels = self._load_reference_labels(reference_labels_id) if reference_labels_id else None
        sample_size = partial_rounds.get_part_sample_size(
            image_count, settings, part, algorithm_version
        )
        if (rows := None if part.is_whole else list_part_rows(part, image_count)) is not None:
            image_count, labels = len(rows), labels.select_rows(rows) if labels else None
        shard_image_count = vote_format.get_shard_image_count(
            image_count, finding_count, partial_rounds.limit_shard_size(settings, part)
        )
        geometry = Geometry(
            image_count,
            finding_count,
            shard_image_count,
            sample_size,
            vote_format,
            len(labels.image_indices) if labels else 0,
        )
        placement = Placement(membership, dict(regions), geometry.shard_count)
        return RoundPlan(geometry, placement, proxy_set, labels, part, rows)

    def _load_reference_labels(self, labels_id: str) -> ReferenceLabels:
        if (encrypted := self._find_encrypted_labels(labels_id)) is None:
            raise ConflictError("the round is archived, and its reference labels are deleted")
        return ReferenceLabels.from_bytes(self._keyring.unseal(REFERENCE_LABELS_PURPOSE, encrypted))
