"""Deriving a successor's record from its image IDs and findings, and from the earlier sets."""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.keys import get_pool_size
from petrel.metadata.records import ProxySet, Round
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ConflictError, InvalidInputError
from petrel.protocol.proxy_set import CellMapping, Indices, match_keys
from petrel.protocol.proxy_set_updates import ProxySetChange
from petrel.protocol.votes import list_range_images
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.proxy_sets import KEY_DTYPE, ProxySets, get_image_ids_name
from petrel.storage.blob_store import BlobName
from petrel.tables.options import TableError


@dataclass(frozen=True)
class Successor:
    """`mapping` is from the newest set."""

    record: ProxySet
    image_key_file: bytes
    mapping: CellMapping
    change: ProxySetChange


@dataclass(frozen=True)
class SuccessorPlanner:
    proxy_sets: ProxySets
    blobs: ReplicatedBlobs

    async def plan_successor(
        self,
        proxy_set_id: str,
        image_ids_name: BlobName,
        findings: list[str],
        open_round: Round,
        settings: AggregationSettings,
    ) -> Successor:
        """Raises ApiError, also for a set that would break a promise."""
        earlier_sets = self.proxy_sets.list_sets()
        newest = earlier_sets[-1]
        finding_keys = _assign_finding_keys(newest, findings)
        keys, was_range_image = await self._find_keys(earlier_sets, image_ids_name, open_round)
        is_new = keys < 0
        key_count = newest.image_key_count + int(is_new.sum())
        keys[is_new] = np.arange(newest.image_key_count, key_count)
        key_file = keys.astype(KEY_DTYPE).tobytes()
        record = ProxySet(
            newest.number + 1,
            proxy_set_id,
            len(keys),
            findings,
            finding_keys,
            key_count,
            open_round.number + 1,
            image_ids_name.round_number,
            image_ids_name.sha256,
            hashlib.sha256(key_file).hexdigest(),
        )
        rows = await run_on_cpu(match_keys, await self.proxy_sets.read_image_keys(newest), keys)
        columns = match_keys(np.array(newest.finding_keys), np.array(finding_keys))
        mapping = CellMapping(rows, columns)
        change = await run_on_cpu(
            _describe_change, newest, record, mapping, was_range_image, settings
        )
        return Successor(record, key_file, mapping, change)

    async def _find_keys(
        self, earlier_sets: Sequence[ProxySet], image_ids_name: BlobName, open_round: Round
    ) -> tuple[Indices, NDArray[np.bool_]]:
        """Return each image's key or -1, and whether it has ever been a range image."""
        from petrel.tables.image_keys import ImageKeyAssigner  # pyarrow would enlarge every node.

        assigner = await run_on_cpu(ImageKeyAssigner, await self.blobs.read_range(image_ids_name))
        min_key, range_keys = 0, []
        for earlier in earlier_sets:
            keys = await self.proxy_sets.read_image_keys(earlier)
            range_keys.append(keys[list_range_images(*earlier.shape)])
            if earlier.image_key_count > min_key:
                content = await self.blobs.read_range(get_image_ids_name(earlier))
                await run_on_cpu(assigner.copy_keys, content, keys, min_key)
            min_key = earlier.image_key_count
        # A set that no round has opened with has withdrawn nothing yet.
        current = earlier_sets[open_round.proxy_set_number]
        rows = await run_on_cpu(
            match_keys, await self.proxy_sets.read_image_keys(current), assigner.keys
        )
        is_withdrawn = (rows < 0) & (assigner.keys >= 0) & (assigner.keys < current.image_key_count)
        if is_withdrawn.any():
            raise ConflictError(
                f"{is_withdrawn.sum():,} of the images were withdrawn earlier, such as "
                f"{assigner.get_image_id(int(is_withdrawn.argmax()))!r}. A withdrawn image is in "
                "no later version: its labels would be released from scratch again, beyond the "
                "reported privacy loss"
            )
        is_range_image = await run_on_cpu(np.isin, assigner.keys, np.concatenate(range_keys))
        return assigner.keys, is_range_image


def _assign_finding_keys(newest: ProxySet, findings: list[str]) -> list[int]:
    from petrel.tables.proxy_sets import check_finding_names

    try:
        check_finding_names(findings)
    except TableError as error:
        raise InvalidInputError(str(error)) from error
    keys = dict(zip(newest.findings, newest.finding_keys, strict=True))
    if missing := [name for name in keys if name not in findings]:
        raise ConflictError(
            f"the findings {', '.join(missing)} are missing. A finding cannot be removed or "
            "renamed, because rosters and privacy loss refer to it; to stop its labels, take it "
            "off the rosters with `petrel site approve`"
        )
    return [keys.setdefault(name, len(keys)) for name in findings]


def _describe_change(
    newest: ProxySet,
    successor: ProxySet,
    mapping: CellMapping,
    was_range_image: NDArray[np.bool_],
    settings: AggregationSettings,
) -> ProxySetChange:
    is_kept, is_range_image = mapping.rows >= 0, was_range_image.copy()
    is_range_image[list_range_images(*successor.shape)] = True
    return ProxySetChange(
        id=successor.id,
        predecessor=newest.id,
        first_round=successor.first_round,
        image_count=successor.image_count,
        added_image_count=int((~is_kept).sum()),
        withdrawn_image_count=newest.image_count - int(is_kept.sum()),
        moved_image_count=int((is_kept & (mapping.rows != np.arange(len(is_kept)))).sum()),
        added_findings=[name for name in successor.findings if name not in newest.findings],
        has_moved_findings=successor.findings[: len(newest.findings)] != newest.findings,
        new_range_image_count=int((is_kept & is_range_image & ~was_range_image).sum()),
        range_image_count=int(is_range_image.sum()),
        pool_image_count=get_pool_size(successor.image_count, settings),
    )
