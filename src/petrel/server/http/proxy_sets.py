"""The routes of the proxy sets, and of a site's enrolment, which names the set that it accepted."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import Annotated, Any

from aiohttp import web

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Table
from petrel.metadata import array_orders, records
from petrel.metadata.enrolment import get_current_round_number, get_site_state
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.records import ProxySet
from petrel.metadata.rounds import get_limits
from petrel.metadata.site_schedules import resolve_schedule
from petrel.protocol.errors import ApiError, ErrorCode, NotFoundError
from petrel.protocol.messages import ArrayOrder, ProxySetInfo, SiteStatus
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.votes import VOTE_VERSION, get_rounding_phase
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.http.access import ALL_ROLES, SITES, Caller
from petrel.server.http.files import RANGE_HEADER, describe_file_responses, send_file
from petrel.server.http.routes import route
from petrel.server.proxy_sets import ProxySets, get_image_ids_name
from petrel.storage.encryption import Keyring

ANONYMOUS_SDK_USER_AGENT = "python-urllib3/"
LOST_HISTORY_TABLES: list[Table[Any]] = [records.LOST_HISTORIES, records.FORK]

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
    get_time: Callable[[], datetime]

    @route("GET", "/v1/proxy-set", ALL_ROLES)
    async def get_current_proxy_set(self, request: web.Request, caller: Caller) -> ProxySetInfo:
        """The identity, size and findings of the open round's proxy set."""
        return self.proxy_sets.describe_set(self._select_current_set(request, caller))

    @image_ids_route("/v1/proxy-set/image-ids")
    async def get_current_image_ids(
        self, request: web.Request, caller: Caller
    ) -> web.StreamResponse:
        """That set's image IDs, in the row order of uploads and teachers."""
        proxy_set = self._select_current_set(request, caller)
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

    @route("POST", "/v1/proxy-sets/{id}/accept", SITES)
    async def accept_proxy_set(
        self, caller: Caller, id: ProxySetId, previous_timestamp: str | None = None
    ) -> SiteStatus:
        """Record that the caller's arrays now have the order of this later set.

        With `previous_timestamp`, it changes the set only if the `array_order` has that timestamp.
        """
        number = self._find_set(id).number
        await self.store.run_transaction(
            array_orders.accept_proxy_set, caller.name, number, self.get_time(), previous_timestamp
        )
        await self.store.read_snapshot()
        return await self.get_site(caller)

    @route("POST", "/v1/site/array-order", SITES)
    async def restore_array_order(self, caller: Caller, body: ArrayOrder) -> SiteStatus:
        """Present an `array_order` that `/v1/site` reported before a restore or a fork lost it."""
        number = self._find_set(body.proxy_set).number
        await self.store.run_transaction(
            array_orders.restore_array_order, caller.name, number, body
        )
        await self.store.read_snapshot()
        return await self.get_site(caller)

    @route("GET", "/v1/site", SITES)
    async def get_site(self, caller: Caller) -> SiteStatus:
        """The caller's enrolment, the open round's proxy set and the latest version's signature."""
        site = self.store.snapshot.get_all(records.SITES)[caller.name]
        site = resolve_schedule(self.store.snapshot, site)
        findings = self.proxy_sets.list_findings_by_key()
        approved = findings if site.roster is None else [findings[key] for key in site.roster]
        existing = self.proxy_sets.get_newest_set().findings  # An undone update's are not.
        approved = [finding for finding in approved if finding in existing]
        accepted = self.proxy_sets.get_accepted_set(caller.name)
        phase = get_rounding_phase(site.index)
        current = self.proxy_sets.describe_set(self.proxy_sets.get_current_set())
        latest = get_latest_teacher(self.store.snapshot)
        signature = latest.manifest.signature if latest else None
        proxy_sets = self.proxy_sets.list_sets()
        round_number = get_current_round_number(self.store.snapshot)
        # A retry after a rotation must have the same body, so the first secret applies.
        salts = self.keyring.compute_digests("upload salt", caller.name)
        return SiteStatus(
            *(caller.name, self.cluster_id, approved, accepted.id, phase, VOTE_VERSION),
            upload_salt=salts[min(salts)].hex(),
            current_proxy_set=current,
            latest_signature=signature,
            array_order=array_orders.get_array_order(self.store.snapshot, proxy_sets, caller.name),
            accepted_proxy_set=self.proxy_sets.describe_set(accepted),
            has_departed=get_site_state(site, round_number) == "departed",
            has_lost_history=any(map(self.store.snapshot.count_records, LOST_HISTORY_TABLES)),
            may_have_lost_acceptance=array_orders.may_have_lost_acceptance(
                self.store.snapshot, proxy_sets, caller.name
            ),
        )

    def _select_current_set(self, request: web.Request, caller: Caller) -> ProxySet:
        """Refuse the 0.1.0 SDK a set that its site has not accepted.

        That SDK would label an array in the order of the accepted set with the ID that it gets.
        """
        current = self.proxy_sets.get_current_set()
        if (
            request.headers.get("User-Agent", "").startswith(ANONYMOUS_SDK_USER_AGENT)
            and self.store.snapshot.get_all(records.TOKENS)[caller.token_sha256].role == "site"
            and self.proxy_sets.get_accepted_set(caller.name).id != current.id
        ):
            raise ApiError(
                ErrorCode.PROXY_SET_MISMATCH,
                f"the proxy set has changed to {current.id}, which the SDK of release 0.1.0 cannot "
                "follow. Upgrade the SDK; another urllib3 program must set its own User-Agent",
            )
        return current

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
