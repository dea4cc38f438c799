"""The operator API that replaces the proxy set."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np
from aiohttp import web
from msgspec.structs import replace

from petrel.aggregation.partial_rounds import check_image_fraction
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.proxy_sets.last_change import apply_and_record_change, find_committed_change
from petrel.metadata.proxy_sets.updates import LabelConversion, confirm_newest_set, record_image_ids
from petrel.metadata.records import LabelOrigin, ReferenceLabelSet
from petrel.metadata.rounds.queries import get_newest_round, get_settings
from petrel.protocol.errors import ApiError, ConflictError, ErrorCode, InvalidInputError
from petrel.protocol.operator.fields import Sha256
from petrel.protocol.operator.proxy_set_updates import (
    MAX_IMAGE_ID_FILE_BYTES,
    ProxySetChange,
    ProxySetUpdate,
    StoredImageIds,
)
from petrel.protocol.parts import get_part_count
from petrel.protocol.proxy_set import compute_proxy_set_id
from petrel.protocol.reference_labels import ReferenceLabels
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu, run_on_disk, run_with_fsync
from petrel.server.http.access import OPERATORS, Caller
from petrel.server.http.openapi import Content
from petrel.server.http.operator.actions import (
    PROOF_PARAMETER,
    OperatorActions,
    operator_route,
    require_cluster_key,
)
from petrel.server.http.operator.findings import seal_reference_labels
from petrel.server.http.routes import route
from petrel.server.proxy_set_successors import Successor, SuccessorPlanner
from petrel.server.proxy_sets import KEY_DTYPE, ProxySets, list_proxy_set_blobs
from petrel.server.round_plans import REFERENCE_LABELS_PURPOSE
from petrel.storage.blob_store import BlobName, parse_blob_name
from petrel.storage.encryption import Keyring

MAX_UNUSED_FILE_COUNT = 100


@dataclass(frozen=True)
class ProxySetUpdateHandlers:
    store: MetadataStore
    proxy_sets: ProxySets
    blobs: ReplicatedBlobs
    keyring: Keyring
    actions: OperatorActions
    update_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """An update holds two sets' image IDs in memory."""
    unsigned_staging_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Concurrent requests would each get the whole quota."""

    @route(
        "PUT",
        "/v1/admin/proxy-set/image-ids",
        OPERATORS,
        raw_body=Content("UTF-8, with a newline after each ID.", media_types=["text/plain"]),
        raw_headers=[PROOF_PARAMETER],
        checks_proof=True,
    )
    async def store_image_ids(
        self, request: web.Request, caller: Caller, sha256: Sha256 | None = None
    ) -> StoredImageIds:
        """Store the image IDs of a successor. It changes nothing yet.

        Unused files have a quota, unless a proof of the cluster key covers the body's `sha256`.
        """
        if request.content_length is None or request.content_length > MAX_IMAGE_ID_FILE_BYTES:
            raise ApiError(
                ErrorCode.BODY_TOO_LARGE,
                f"expected a Content-Length of at most {MAX_IMAGE_ID_FILE_BYTES}",
            )
        if caller.signed_challenge is not None and sha256:
            await self._check_staging_quota(caller, request.content_length)
            return await self._receive_image_ids(request, caller, sha256)
        async with self.unsigned_staging_lock:
            token_only = Caller(caller.name, caller.token_sha256)
            await self._check_staging_quota(token_only, request.content_length)
            return await self._receive_image_ids(request, caller, sha256)

    async def _check_staging_quota(self, caller: Caller, byte_count: int) -> None:
        snapshot = self.store.snapshot
        names = await run_on_disk(self.blobs.store.list_blobs)
        used = map(list_proxy_set_blobs, snapshot.get_all(records.PROXY_SETS).values())
        unused = [name for name in names.difference(*used) if name.kind == "image-ids"]
        byte_count += sum([await self.blobs.ensure_blob(name) for name in unused])
        if byte_count > MAX_IMAGE_ID_FILE_BYTES or len(unused) >= MAX_UNUSED_FILE_COUNT:
            reason = (
                f"the nodes would keep over {MAX_IMAGE_ID_FILE_BYTES} bytes or "
                f"{MAX_UNUSED_FILE_COUNT} files of unused image IDs"
            )
            require_cluster_key(caller, snapshot, reason)

    async def _receive_image_ids(
        self, request: web.Request, caller: Caller, sha256: str | None
    ) -> StoredImageIds:
        writer, is_terminated = await run_on_disk(self.blobs.store.create_writer), False
        while chunk := await request.content.readany():
            await run_on_disk(writer.append, chunk)
            is_terminated = chunk.endswith(b"\n")
        if not is_terminated:
            raise InvalidInputError("the body must have a newline after each image ID")
        if sha256 not in (None, body_sha256 := writer.digests.sha256.hexdigest()):
            raise ApiError(ErrorCode.DIGEST_MISMATCH, "sha256 is not that of the body")
        await self.actions.run_action(caller, record_image_ids, body_sha256)
        number = self.proxy_sets.get_staging_round()
        name = await run_with_fsync(self.blobs.store.commit, writer, "image-ids", number)
        await self.blobs.distribute_blobs([name])
        return StoredImageIds(str(name))

    @operator_route("POST", "proxy-set")
    async def update_proxy_set(self, caller: Caller, body: ProxySetUpdate) -> ProxySetChange:
        """Replace the proxy set from the next round, or with `is_preview` only describe that.

        The newest set itself changes nothing, but supplies image IDs that a new cluster lacks.
        """
        if (name := parse_blob_name(body.image_ids)) is None or name.kind != "image-ids":
            raise InvalidInputError(f"image_ids is {body.image_ids}; expected stored image IDs")
        async with self.update_lock:
            new_id = await run_on_cpu(
                compute_proxy_set_id, await self.blobs.read_range(name), body.findings
            )
            await self.proxy_sets.supply_first_image_ids()
            await SuccessorPlanner(self.proxy_sets, self.blobs).supply_lost_image_ids(name)
            snapshot = await self.store.read_snapshot()
            if (newest := self.proxy_sets.get_newest_set()).id == new_id:
                if newest.image_ids_sha256 is None:
                    await self.proxy_sets.record_first_image_ids(name)
                if not body.is_preview:
                    await self.actions.run_action(caller, confirm_newest_set, new_id)
                    change = find_committed_change(self.store.snapshot, caller.request_id)
                    if change and (change.predecessor, change.id) == (body.predecessor, new_id):
                        return change
                return ProxySetChange(new_id, new_id, newest.first_round, newest.image_count)
            if body.predecessor != newest.id:
                raise ConflictError(f"predecessor is not the newest proxy set, {newest.id}")
            return await self._add_successor(caller, body, new_id, name, snapshot)

    async def _add_successor(
        self, caller: Caller, body: ProxySetUpdate, new_id: str, name: BlobName, snapshot: Snapshot
    ) -> ProxySetChange:
        # The preview's count and the error for unfit labels both tell which images have labels.
        origin = await self._find_label_origin(snapshot)
        if origin.label_set_id or snapshot.get(records.NEXT_REFERENCE_LABELS):
            require_cluster_key(caller, snapshot, "the answer depends on the reference labels")
        planner = SuccessorPlanner(self.proxy_sets, self.blobs)
        successor = await planner.plan_successor(
            new_id,
            name,
            body.findings,
            get_newest_round(snapshot),
            get_settings(snapshot).aggregation,
            get_part_count(get_settings(snapshot).round.image_fraction),
        )
        check_image_fraction(successor.record.image_count, get_settings(snapshot))
        await planner.check_scored_sets(snapshot, successor)
        previous = snapshot.get(records.NEXT_REFERENCE_LABELS)
        label_set, encrypted = await self._convert_labels(snapshot, origin, successor)
        counts = [each.image_count if each else 0 for each in (previous, label_set)]
        withdrawn_count = max(0, counts[0] - counts[1])
        change = replace(successor.change, withdrawn_reference_image_count=withdrawn_count)
        if body.is_preview:
            return change
        keys_name = await run_with_fsync(
            self.blobs.store.write_blob, "image-keys", name.round_number, successor.image_key_file
        )
        acknowledgements = await self.blobs.distribute_blobs([name, keys_name])
        labels = LabelConversion(previous, label_set, encrypted, origin)
        return await self.actions.run_action(
            caller, apply_and_record_change, successor.record, acknowledgements, change, labels
        )

    async def _find_label_origin(self, snapshot: Snapshot) -> LabelOrigin:
        """A pending update may have withdrawn the labels of some images, which can still return."""
        round_, origin = get_newest_round(snapshot), snapshot.get(records.LABEL_ORIGIN)
        if origin is not None and origin.round_number == round_.number:
            return origin
        next_labels = snapshot.get(records.NEXT_REFERENCE_LABELS)
        label_set_id = next_labels.id if next_labels else None
        # An update that is pending since format 3 has no recorded origin.
        if await self._are_labels_of_open_round(snapshot, label_set_id):
            return LabelOrigin(round_.number, round_.reference_labels_id, round_.proxy_set_number)
        return LabelOrigin(round_.number, label_set_id, self.proxy_sets.get_newest_set().number)

    async def _convert_labels(
        self, snapshot: Snapshot, origin: LabelOrigin, successor: Successor
    ) -> tuple[ReferenceLabelSet | None, bytes]:
        if (label_set_id := origin.label_set_id) is None:
            return None, b""
        mapping = await SuccessorPlanner(self.proxy_sets, self.blobs).compute_mapping(
            self.proxy_sets.get_set(origin.proxy_set_number),
            np.frombuffer(successor.image_key_file, KEY_DTYPE),
            successor.record.finding_keys,
        )
        try:
            labels = self._read_labels(snapshot, label_set_id).convert_labels(mapping)
            return seal_reference_labels(self.keyring, labels, successor.record)
        except InvalidInputError as error:
            raise ConflictError(
                f"the reference labels do not fit the new set: {error}. Replace or clear them first"
            ) from error

    async def _are_labels_of_open_round(self, snapshot: Snapshot, label_set_id: str | None) -> bool:
        """Whether the next round's labels are the open round's, converted by a pending update."""
        round_, newest = get_newest_round(snapshot), self.proxy_sets.get_newest_set()
        if round_.reference_labels_id is None or round_.proxy_set_number == newest.number:
            return False
        current = self.proxy_sets.get_set(round_.proxy_set_number)
        mapping = await self.proxy_sets.load_mapping(current, newest)
        with suppress(InvalidInputError):
            labels = self._read_labels(snapshot, round_.reference_labels_id).convert_labels(mapping)
            converted, _ = seal_reference_labels(self.keyring, labels, newest)
            return label_set_id == (converted.id if converted else None)
        return False

    def _read_labels(self, snapshot: Snapshot, label_set_id: str) -> ReferenceLabels:
        encrypted = snapshot.get_all(records.REFERENCE_LABELS)[label_set_id]
        return ReferenceLabels.from_bytes(self.keyring.unseal(REFERENCE_LABELS_PURPOSE, encrypted))
