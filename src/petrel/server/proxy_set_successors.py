"""Deriving a successor's record from its image IDs and findings, and from the earlier sets."""

import hashlib
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.keys import get_pool_size
from petrel.etcd.transaction import Snapshot
from petrel.metadata.proxy_sets.updates import select_used_sets
from petrel.metadata.records import ProxySet, Round
from petrel.metadata.rounds.queries import get_expected_sites, get_newest_round
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.errors import ConflictError, InvalidInputError
from petrel.protocol.operator.proxy_set_updates import ProxySetChange
from petrel.protocol.part_rows import list_range_rows
from petrel.protocol.proxy_set import MAX_FINDING_COUNT, CellMapping, Indices, match_keys
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.proxy_set_growth import check_growth
from petrel.server.proxy_sets import KEY_DTYPE, ProxySets, get_image_ids_name
from petrel.storage.blob_store import BlobName
from petrel.tables.options import TableError

if TYPE_CHECKING:
    from petrel.tables.image_keys import ImageKeyAssigner


@dataclass(frozen=True)
class Successor:
    record: ProxySet
    image_key_file: bytes
    change: ProxySetChange


@dataclass(frozen=True)
class SuccessorPlanner:
    proxy_sets: ProxySets
    blobs: ReplicatedBlobs
    rebuilt_keys: dict[int, Indices] = field(default_factory=dict)
    """By set number."""

    async def plan_successor(
        self,
        proxy_set_id: str,
        image_ids_name: BlobName,
        findings: list[str],
        open_round: Round,
        settings: AggregationSettings,
        part_count: int,
    ) -> Successor:
        """Raises ApiError, also for a set that would break a promise."""
        earlier_sets = self.proxy_sets.list_sets()
        newest, current = earlier_sets[-1], earlier_sets[open_round.proxy_set_number]
        if settings.has_classes and findings != current.findings:
            raise ConflictError(
                f"the classes of this {settings.label_type} task cannot change, because every "
                f"label depends on all of them; expected {', '.join(current.findings)}, in that "
                "order. For other classes, run `petrel task add`"
            )
        finding_keys = _assign_finding_keys(
            self.proxy_sets.list_findings_by_key(), current, findings
        )
        keys, was_range_image = await self._find_keys(earlier_sets, image_ids_name, open_round)
        is_new = keys < 0
        key_count = newest.image_key_count + int(is_new.sum())
        keys[is_new] = np.arange(newest.image_key_count, key_count)
        key_file = keys.astype(KEY_DTYPE).tobytes()
        current_keys = await self.proxy_sets.read_image_keys(current)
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
            not (await run_on_cpu(np.isin, current_keys, keys)).all(),
        )
        mapping = await self.compute_mapping(newest, keys, finding_keys)
        change = await run_on_cpu(
            _describe_change, newest, record, mapping, was_range_image, settings, part_count
        )
        return Successor(record, key_file, change)

    async def check_scored_sets(self, snapshot: Snapshot, successor: Successor) -> None:
        """Raise ApiError if kept images would lose their labels until the sites score the set."""
        record = successor.record
        if record.id == self.proxy_sets.get_current_set().id:
            return
        names = get_expected_sites(snapshot, get_newest_round(snapshot).number)
        numbers = {name: self.proxy_sets.get_scored_set(name).number for name in names}
        keys, counts = np.frombuffer(successor.image_key_file, KEY_DTYPE), {}
        for number in set(numbers.values()):
            scored = self.proxy_sets.get_set(number)
            scored_keys = await self._read_keys(scored, get_image_ids_name(scored))
            counts[number] = int((await run_on_cpu(np.isin, keys, scored_keys)).sum())
        kept_counts = {name: counts[number] for name, number in numbers.items()}
        check_growth(snapshot, record.image_count, kept_counts)

    async def supply_lost_image_ids(self, name: BlobName) -> None:
        """Let the stored blob replace each equal one that a restore has lost. Raises ApiError."""
        for each in self.proxy_sets.list_sets():
            if each.image_ids_sha256 == name.sha256 and self.proxy_sets.has_lost_image_ids(each):
                keys = await self._read_keys(each, name)
                await self.proxy_sets.replace_lost_files(each, name, keys.tobytes())

    async def _read_keys(self, proxy_set: ProxySet, image_ids_name: BlobName) -> Indices:
        """Assign the keys again if a restore has lost their file."""
        from petrel.tables.image_keys import ImageKeyAssigner

        if proxy_set.number in self.rebuilt_keys:
            return self.rebuilt_keys[proxy_set.number]
        with suppress(LostFileError):
            return await self.proxy_sets.read_image_keys(proxy_set)
        content = await self._read_image_ids(proxy_set, image_ids_name)
        assigner, min_key = await run_on_cpu(ImageKeyAssigner, content), 0
        for earlier in self.proxy_sets.list_sets()[: proxy_set.number]:
            if earlier.image_key_count > min_key:
                name = get_image_ids_name(earlier)
                keys = await self._read_keys(earlier, name)
                content = await self._read_image_ids(earlier, name)
                await run_on_cpu(assigner.copy_keys, content, keys, min_key)
            min_key = earlier.image_key_count
        assigner.keys[assigner.keys < 0] = np.arange(min_key, proxy_set.image_key_count)
        keys = self.rebuilt_keys[proxy_set.number] = assigner.keys.astype(KEY_DTYPE)
        return keys

    async def _read_image_ids(self, proxy_set: ProxySet, name: BlobName) -> bytes:
        try:
            return await self.blobs.read_range(name)
        except LostFileError as error:
            raise ConflictError(
                f"a restore has lost the {proxy_set.image_count:,} image IDs of proxy set "
                f"{proxy_set.id}; send them with `petrel proxy-set update --dry-run` and that "
                "set's table"
            ) from error

    async def compute_mapping(
        self, source: ProxySet, image_keys: Indices, finding_keys: list[int]
    ) -> CellMapping:
        source_keys = await self.proxy_sets.read_image_keys(source)
        columns = match_keys(np.array(source.finding_keys), np.array(finding_keys))
        return CellMapping(await run_on_cpu(match_keys, source_keys, image_keys), columns)

    async def _find_keys(
        self, earlier_sets: Sequence[ProxySet], image_ids_name: BlobName, open_round: Round
    ) -> tuple[Indices, NDArray[np.bool_]]:
        """Return each image's key or -1, and whether it has ever been a range image."""
        from petrel.tables.image_keys import ImageKeyAssigner  # pyarrow would enlarge every node.

        assigner = await run_on_cpu(ImageKeyAssigner, await self.blobs.read_range(image_ids_name))
        min_key, range_keys = 0, []
        was_used = np.zeros(earlier_sets[-1].image_key_count + 1, np.bool_)  # The last is key -1.
        used_sets = select_used_sets(earlier_sets, open_round)
        for earlier in earlier_sets:
            keys = await self._read_keys(earlier, get_image_ids_name(earlier))
            if earlier in used_sets:
                was_used[keys] = True
                image_count, finding_count = earlier.shape
                range_rows = await run_on_cpu(
                    list_range_rows, image_count, finding_count, open_round.part.count
                )
                range_keys.append(keys[range_rows])
            if earlier.image_key_count > min_key:
                content = await self._read_image_ids(earlier, get_image_ids_name(earlier))
                await run_on_cpu(assigner.copy_keys, content, keys, min_key)
            min_key = earlier.image_key_count
        current = earlier_sets[open_round.proxy_set_number]
        rows = await run_on_cpu(
            match_keys, await self.proxy_sets.read_image_keys(current), assigner.keys
        )
        is_withdrawn = (rows < 0) & was_used[assigner.keys]
        if is_withdrawn.any():
            raise ConflictError(
                f"{is_withdrawn.sum():,} of the images were withdrawn earlier, such as "
                f"{assigner.get_image_id(int(is_withdrawn.argmax()))!r}. A withdrawn image is in "
                "no later version: its labels would be released from scratch again, beyond the "
                "reported privacy loss"
            )
        await self._refuse_respellings(assigner, earlier_sets, was_used)
        is_range_image = await run_on_cpu(np.isin, assigner.keys, np.concatenate(range_keys))
        return assigner.keys, is_range_image

    async def _refuse_respellings(
        self,
        assigner: "ImageKeyAssigner",
        earlier_sets: Sequence[ProxySet],
        was_used: NDArray[np.bool_],
    ) -> None:
        """Raise ConflictError if an added ID respells a used one. `was_used` is by image key."""
        if not (is_added := ~was_used[assigner.keys]).any():
            return
        is_withdrawn = was_used.copy()
        is_withdrawn[assigner.keys] = False
        is_respelled, examples, min_key = np.zeros_like(is_added), list[str](), 0
        for earlier in earlier_sets:
            if was_used[min_key : earlier.image_key_count].any():
                name = get_image_ids_name(earlier)
                keys = await self._read_keys(earlier, name)
                content = await self._read_image_ids(earlier, name)
                is_compared = was_used[keys] & (keys >= min_key)
                masks = is_compared, is_compared & is_withdrawn[keys]
                rows, found = await run_on_cpu(assigner.find_respellings, is_added, content, *masks)
                is_respelled[rows], examples = True, examples or found
            min_key = earlier.image_key_count
        if examples:
            raise ConflictError(
                f"{is_respelled.sum():,} of the added image IDs are other spellings of earlier "
                f"ones, such as {', '.join(examples)}. Such an image would lose its labels or be "
                "released twice. Keep the spelling of `petrel proxy-set export`, and read its IDs "
                "as text, not as numbers. A different image needs a clearly different ID"
            )


def _assign_finding_keys(known: list[str], current: ProxySet, findings: list[str]) -> list[int]:
    """`known` is by key. It includes findings of updates that were undone before any round."""
    from petrel.tables.proxy_sets import check_finding_names

    try:
        check_finding_names(findings)
    except TableError as error:
        raise InvalidInputError(str(error)) from error
    keys = {name: key for key, name in enumerate(known)}
    if missing := [name for name in current.findings if name not in findings]:
        raise ConflictError(
            f"the findings {', '.join(missing)} are missing. A finding that a round has used "
            "cannot be removed or renamed, because rosters and privacy loss refer to it; to stop "
            "its labels, take it off the rosters with `petrel site approve`"
        )
    finding_keys = [keys.setdefault(name, len(keys)) for name in findings]
    if len(keys) > MAX_FINDING_COUNT:
        raise ConflictError(
            f"the cluster would have had {len(keys)} findings, with those of undone updates; "
            f"expected at most {MAX_FINDING_COUNT}"
        )
    return finding_keys


def _describe_change(
    newest: ProxySet,
    successor: ProxySet,
    mapping: CellMapping,
    was_range_image: NDArray[np.bool_],
    settings: AggregationSettings,
    part_count: int,
) -> ProxySetChange:
    is_kept, is_range_image = mapping.rows >= 0, was_range_image.copy()
    is_range_image[list_range_rows(*successor.shape, part_count)] = True
    return ProxySetChange(
        id=successor.id,
        predecessor=newest.id,
        first_round=successor.first_round,
        image_count=successor.image_count,
        added_image_count=int((~is_kept).sum()),
        withdrawn_image_count=newest.image_count - int(is_kept.sum()),
        moved_image_count=int((is_kept & (mapping.rows != np.arange(len(is_kept)))).sum()),
        added_findings=[name for name in successor.findings if name not in newest.findings],
        removed_findings=[name for name in newest.findings if name not in successor.findings],
        has_moved_findings=bool(
            ((mapping.columns >= 0) & (mapping.columns != np.arange(len(mapping.columns)))).any()
        ),
        new_range_image_count=int((is_kept & is_range_image & ~was_range_image).sum()),
        range_image_count=int(is_range_image.sum()),
        pool_image_count=get_pool_size(successor.image_count, settings),
    )
