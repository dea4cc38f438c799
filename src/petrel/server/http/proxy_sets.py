"""The routes of the proxy sets, and of a site's enrolment."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.access.enrolment import get_current_round_number, get_site_state
from petrel.metadata.cluster.task_views import is_task_closed
from petrel.metadata.records import ProxySet
from petrel.metadata.rounds.queries import get_limits, get_newest_round
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.errors import ApiError, NotFoundError
from petrel.protocol.messages import ProxySetInfo, Receipt, SiteStatus, UnacceptedOrder
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.votes import VOTE_VERSION, get_rounding_phase
from petrel.server.blobs.receipts import ENCRYPTION_PURPOSE
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.history.upload_checks import UploadChecker
from petrel.server.http.access import ALL_ROLES, SITES, Caller
from petrel.server.http.files import RANGE_HEADER, describe_file_responses, send_file
from petrel.server.http.routes import route
from petrel.server.proxy_sets import ProxySets, get_image_ids_name
from petrel.storage.encryption import Keyring

PROBLEM_TIMEOUT_SECONDS = 0.5

ProxySetId = Annotated[str, "A proxy set's `id`."]
image_ids_route = partial(
    route,
    "GET",
    roles=ALL_ROLES,
    responses=describe_file_responses("One ID per line.", "text/plain"),
    raw_headers=[RANGE_HEADER],
)


@dataclass(frozen=True)
class ProxySetHandlers:
    cluster_id: str
    store: MetadataStore
    proxy_sets: ProxySets
    blobs: ReplicatedBlobs
    keyring: Keyring
    checker: UploadChecker

    @route("GET", "/v1/proxy-set", ALL_ROLES)
    async def get_current_proxy_set(self) -> ProxySetInfo:
        """The identity, size and findings of the open round's proxy set."""
        return self.proxy_sets.describe_set(self.proxy_sets.get_current_set())

    @image_ids_route("/v1/proxy-set/image-ids")
    async def get_current_image_ids(self, request: web.Request) -> web.StreamResponse:
        """That set's image IDs, in the row order of uploads and teachers."""
        proxy_set = self.proxy_sets.get_current_set()
        return await self._send_image_ids(request, proxy_set, is_immutable=False)

    @route("GET", "/v1/proxy-set/description", ALL_ROLES)
    async def get_description(self) -> ProxySetDescription:
        """Where the images are, how to prepare them, and what the findings mean.

        Every field is empty until the operator sets a description.
        """
        snapshot = await self.store.read_snapshot()
        return snapshot.get(records.PROXY_SET_DESCRIPTION) or ProxySetDescription()

    @route("GET", "/v1/proxy-sets", ALL_ROLES)
    async def list_proxy_sets(self) -> list[ProxySetInfo]:
        """All proxy sets of the cluster, by number."""
        return list(map(self.proxy_sets.describe_set, self.proxy_sets.list_sets()))

    @route("GET", "/v1/proxy-sets/{id}", ALL_ROLES)
    async def get_proxy_set(self, id: ProxySetId) -> ProxySetInfo:
        """Any proxy set that the cluster has had, or will have from the next round."""
        return self.proxy_sets.describe_set(self._find_set(id))

    @image_ids_route("/v1/proxy-sets/{id}/image-ids")
    async def get_image_ids(self, request: web.Request, id: ProxySetId) -> web.StreamResponse:
        """That set's image IDs."""
        return await self._send_image_ids(request, self._find_set(id), is_immutable=True)

    @route("GET", "/v1/site", SITES)
    async def get_site(self, caller: Caller) -> SiteStatus:
        """The caller's enrolment, the open round's proxy set and the latest version's signature."""
        may_have_problems = True
        with suppress(ApiError, TimeoutError):  # A missing history file must not delay an upload.
            async with asyncio.timeout(PROBLEM_TIMEOUT_SECONDS):
                problems = await self.checker.list_problems(self.store.snapshot, caller.name)
                may_have_problems = bool(problems)
        site = self.store.snapshot.get_all(records.SITES)[caller.name]
        findings = self.proxy_sets.list_findings_by_key()
        approved = findings if site.roster is None else [findings[key] for key in site.roster]
        existing = self.proxy_sets.get_newest_set().findings  # An undone update's are not.
        approved = [finding for finding in approved if finding in existing]
        scored = self.proxy_sets.get_scored_set(caller.name)
        phase = get_rounding_phase(site.index)
        current = self.proxy_sets.describe_set(self.proxy_sets.get_current_set())
        latest = get_latest_teacher(self.store.snapshot)
        signature = latest.manifest.signature if latest else None
        round_number = get_current_round_number(self.store.snapshot)
        site_salts = self.keyring.compute_digests("upload salt", caller.name)
        has_lost_history = self.store.snapshot.count_records(records.LOST_HISTORIES) > 0
        return SiteStatus(
            *(caller.name, self.cluster_id, approved, scored.id, phase, VOTE_VERSION),
            upload_salt=site_salts[min(site_salts)].hex(),
            rotating_salt=self.keyring.compute_digest("rotating salt", caller.token_sha256).hex(),
            current_proxy_set=current,
            latest_signature=signature,
            proxy_set_ids=[each.id for each in self.proxy_sets.list_sets()],
            is_download_only=site.is_download_only,
            has_departed=get_site_state(site, round_number) == "departed",
            has_lost_history=has_lost_history,
            receipt_signature=self._find_receipt_signature(caller.name),
            may_have_problems=may_have_problems,
            round_part=self.proxy_sets.get_round_part_id(),
            is_task_closed=is_task_closed(self.store.snapshot),
            array_order=UnacceptedOrder(scored.id) if has_lost_history else None,
            may_have_lost_acceptance=has_lost_history,
        )

    def _find_receipt_signature(self, site_name: str) -> str | None:
        snapshot = self.store.snapshot
        open_number = get_newest_round(snapshot).number
        for number in (open_number, open_number - 1):
            if upload := snapshot.get(records.UPLOADS.select_round(number), site_name):
                document = self.keyring.unseal(ENCRYPTION_PURPOSE, upload.encrypted_receipt)
                return msgspec.json.decode(document, type=Receipt).signature
        return None

    def _find_set(self, proxy_set_id: str) -> ProxySet:
        if (proxy_set := self.proxy_sets.find_set(proxy_set_id)) is None:
            raise NotFoundError(f"the cluster has no proxy set {proxy_set_id[:64]}")
        return proxy_set

    async def _send_image_ids(
        self, request: web.Request, proxy_set: ProxySet, is_immutable: bool
    ) -> web.StreamResponse:
        if proxy_set.image_ids_sha256 is None:
            await self.proxy_sets.supply_first_image_ids()
            await self.store.read_snapshot()
        name = get_image_ids_name(self.proxy_sets.get_set(proxy_set.number))
        size, read_block = await self.blobs.ensure_blob(name), partial(self.blobs.read_block, name)
        timeout_seconds = get_limits(self.store.snapshot).idle_timeout_seconds
        return await send_file(
            request, size, proxy_set.id, read_block, timeout_seconds, "text/plain", is_immutable
        )
