"""The cluster's proxy sets: their records, their files, and the mappings between them."""

import math
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import numpy as np
import structlog
from cachetools import LRUCache
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster.task_views import is_task_closed
from petrel.metadata.proxy_sets.scored_sets import get_scored_set_number
from petrel.metadata.proxy_sets.updates import (
    list_proxy_sets,
    record_first_proxy_set,
    replace_lost_files,
)
from petrel.metadata.records import ProxySet
from petrel.metadata.rounds.queries import get_newest_round, get_settings, list_rounds
from petrel.protocol.errors import UnavailableError
from petrel.protocol.label_types import get_label_type
from petrel.protocol.messages import ProxySetInfo
from petrel.protocol.parts import parse_part_id
from petrel.protocol.proxy_set import (
    CellMapping,
    Indices,
    compute_proxy_set_id,
    create_synthetic_image_ids,
    match_keys,
)
from petrel.protocol.tasks import get_task_route
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.concurrency import SingleFlight, run_on_cpu, run_on_disk, run_with_fsync
from petrel.server.config import IMAGE_IDS_FILE, NodeDirectory
from petrel.storage.blob_store import BlobName

KEY_DTYPE = np.dtype("<i4")
CACHED_MAPPING_COUNT = 3
CACHED_SHARE_COUNT = 1024
STAGING_ROUND_COUNT = 100

logger = structlog.get_logger()


def get_image_ids_name(proxy_set: ProxySet) -> BlobName:
    """Raises UnavailableError while the cluster lacks the first set's image IDs."""
    if proxy_set.image_ids_sha256 is None:
        raise UnavailableError(
            "the cluster does not have its image IDs yet; an operator must run `petrel proxy-set "
            "update` with the table that `petrel cluster init` read"
        )
    return BlobName("image-ids", proxy_set.blob_round, proxy_set.image_ids_sha256)


def list_proxy_set_blobs(proxy_set: ProxySet) -> list[BlobName]:
    return list(filter(None, [get_image_ids_name(proxy_set), _get_keys_name(proxy_set)]))


class ProxySets:
    """Lookups use the mirror. Records are never deleted, so it has those of all its rounds."""

    def __init__(
        self, directory: NodeDirectory, store: MetadataStore, blobs: ReplicatedBlobs
    ) -> None:
        task = store.snapshot.get(records.TASKS, store.task)
        first = task.first_proxy_set if task else directory.config.proxy_set
        finding_keys, count = list(range(len(first.findings))), first.image_count
        self._first = ProxySet(0, first.id, count, first.findings, finding_keys, count, 1)
        self._directory = directory
        self._store = store
        self._blobs = blobs
        self._mappings = LRUCache[tuple[int, int], CellMapping](CACHED_MAPPING_COUNT)
        self._mapping_loads = SingleFlight[tuple[int, int], CellMapping]()
        self._image_shares = LRUCache[tuple[str, str], float](CACHED_SHARE_COUNT)
        self._supply = SingleFlight[None, None]()
        self._may_have_first_image_ids = True

    def list_sets(self) -> Sequence[ProxySet]:
        """Return the sets by number."""
        return self._store.snapshot.derive_value(records.PROXY_SETS, list_proxy_sets) or [
            self._first
        ]

    def get_set(self, number: int) -> ProxySet:
        return self.list_sets()[number]

    def get_current_set(self) -> ProxySet:
        """Return the set of the open round."""
        return self.get_set(get_newest_round(self._store.snapshot).proxy_set_number)

    def get_round_part_id(self) -> str | None:
        """Return the ID of the open round's part, or None if the round scores the whole set."""
        part = get_newest_round(self._store.snapshot).part
        return None if part.is_whole else part.format_id(self.get_current_set().id)

    def get_current_cell_count(self) -> int:
        return math.prod(self.get_current_set().shape)

    def count_unpublished_cells(self) -> int:
        """Return the cells of the teachers that the open round and the closed ones will get."""
        snapshot = self._store.snapshot
        takes_uploads = snapshot.count_records(records.SITES) and not is_task_closed(snapshot)
        rounds = (
            round_
            for round_ in list_rounds(snapshot)
            if round_.awaits_publication or (round_.is_open and takes_uploads)
        )
        return sum(math.prod(self.get_set(round_.proxy_set_number).shape) for round_ in rounds)

    def get_newest_set(self) -> ProxySet:
        """Return the set of the next round."""
        return self.list_sets()[-1]

    def get_scored_set(self, site_name: str) -> ProxySet:
        return self.get_set(get_scored_set_number(self._store.snapshot, site_name))

    def get_staging_round(self) -> int:
        """Return the round number for a new set's blobs; nodes keep them until it is archived."""
        return get_newest_round(self._store.snapshot).number + STAGING_ROUND_COUNT

    def find_set(self, proxy_set_id: str) -> ProxySet | None:
        """Sets with one ID have equal keys; return the newest of them."""
        return next((each for each in reversed(self.list_sets()) if each.id == proxy_set_id), None)

    def find_whole_set(self, part_id: str) -> ProxySet | None:
        """Like `find_set`, but also for the ID of a part."""
        return self.find_set(parse_part_id(part_id)[0])

    def list_findings_by_key(self) -> list[str]:
        """Return every finding of any set, in the order that the indices of rosters refer to."""
        names: dict[int, str] = {}
        for proxy_set in self.list_sets():
            names.update(zip(proxy_set.finding_keys, proxy_set.findings, strict=True))
        return [names[key] for key in range(len(names))]

    def describe_set(self, proxy_set: ProxySet) -> ProxySetInfo:
        newest_id = self.get_newest_set().id
        return ProxySetInfo(
            proxy_set.id,
            proxy_set.image_count,
            proxy_set.findings,
            get_task_route(self._store.task, f"/v1/proxy-sets/{proxy_set.id}/image-ids"),
            proxy_set.number,
            proxy_set.first_round,
            None if newest_id == proxy_set.id else newest_id,
            get_label_type(get_settings(self._store.snapshot).aggregation),
        )

    async def read_image_keys(self, proxy_set: ProxySet) -> Indices:
        """Return the key of each row. Raises ApiError."""
        if (name := _get_keys_name(proxy_set)) is None:
            return np.arange(proxy_set.image_count, dtype=KEY_DTYPE)
        return np.frombuffer(await self._blobs.read_range(name), KEY_DTYPE)

    async def load_mapping(self, source: ProxySet, target: ProxySet) -> CellMapping:
        """Raises ApiError."""
        key = (source.number, target.number)
        if (mapping := self._mappings.get(key)) is None:
            compute = partial(self._compute_mapping, source, target)
            mapping = self._mappings[key] = await self._mapping_loads.run(key, compute)
        return mapping

    async def load_image_share(self, source: ProxySet, target: ProxySet) -> float:
        """Return the share of the images of `target` that `source` has. Raises ApiError.

        It is 1 if a restore has lost the keys of `source`.
        """
        if source.id == target.id:
            return 1.0
        if (share := self._image_shares.get((source.id, target.id))) is None:
            try:
                rows = (await self.load_mapping(source, target)).rows
            except LostFileError:
                return 1.0
            share = self._image_shares[source.id, target.id] = float((rows >= 0).mean())
        return share

    async def _compute_mapping(self, source: ProxySet, target: ProxySet) -> CellMapping:
        keys = await self.read_image_keys(source), await self.read_image_keys(target)
        columns = match_keys(np.array(source.finding_keys), np.array(target.finding_keys))
        return CellMapping(await run_on_cpu(match_keys, *keys), columns)

    async def supply_first_image_ids(self) -> None:
        """Give the cluster the first set's image IDs, if it lacks them and this node has them."""
        if self.get_set(0).image_ids_sha256 is None and self._may_have_first_image_ids:
            await self._supply.run(None, self._store_first_image_ids)

    async def _store_first_image_ids(self) -> None:
        if (content := await run_on_disk(self._find_first_image_ids)) is None:
            self._may_have_first_image_ids = False
            logger.warning("proxy set incomplete", remedy="run `petrel proxy-set update FILE`")
            return
        number = self.get_staging_round()
        name = await run_with_fsync(self._blobs.store.write_blob, "image-ids", number, content)
        await self.record_first_image_ids(name)

    async def record_first_image_ids(self, name: BlobName) -> None:
        """`name` is a blob that matches the first set's ID. Idempotent. Raises ApiError."""
        first = replace(self._first, blob_round=name.round_number, image_ids_sha256=name.sha256)
        acknowledgements = await self._blobs.distribute_blobs([name])
        await self._store.run_transaction(record_first_proxy_set, first, acknowledgements)

    def has_lost_image_ids(self, proxy_set: ProxySet) -> bool:
        return self._blobs.is_lost(get_image_ids_name(proxy_set))

    async def replace_lost_files(self, proxy_set: ProxySet, name: BlobName, keys: bytes) -> None:
        """`name` is a stored blob with the set's lost image IDs. Idempotent. Raises ApiError."""
        moved = replace(proxy_set, blob_round=name.round_number)
        if proxy_set.image_keys_sha256:
            write_blob = self._blobs.store.write_blob
            await run_with_fsync(write_blob, "image-keys", name.round_number, keys)
        acknowledgements = await self._blobs.distribute_blobs(list_proxy_set_blobs(moved))
        lost_name = str(get_image_ids_name(proxy_set))
        await self._store.run_transaction(replace_lost_files, moved, lost_name, acknowledgements)

    def _find_first_image_ids(self) -> bytes | None:
        """They are in the node directory or in the cluster directory, or the set is synthetic."""
        directory = self._directory.path.absolute()
        for path in (directory / IMAGE_IDS_FILE, directory.parent / IMAGE_IDS_FILE):
            with suppress(OSError):
                if self._matches_first_set(content := path.read_bytes()):
                    return content
        content = create_synthetic_image_ids(self._first.image_count)
        return content if self._matches_first_set(content) else None

    def _matches_first_set(self, image_id_file: bytes) -> bool:
        return compute_proxy_set_id(image_id_file, self._first.findings) == self._first.id


def _get_keys_name(proxy_set: ProxySet) -> BlobName | None:
    sha256 = proxy_set.image_keys_sha256
    return BlobName("image-keys", proxy_set.blob_round, sha256) if sha256 else None
