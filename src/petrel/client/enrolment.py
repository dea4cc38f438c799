"""What the cluster reports for a token, and the proxy sets that it names, with their caches."""

import logging
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.parse import quote

from petrel.client.array_order import Enrolment, check_default_acceptance, merge_enrolments
from petrel.client.errors import (
    ArrayOrderError,
    ProblemError,
    SiteDepartedError,
    StateError,
    TransportError,
)
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info, load_proxy_set
from petrel.client.state import StateDirectory
from petrel.client.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import ArrayOrder, ProxySetInfo, SiteInfo, SiteStatus
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.signing_keys import find_cluster_authority

ENROLMENT_FILE = "enrolment.json"
EXPORTED_SET_FILE = "exported-set.json"

logger = logging.getLogger(__name__)


def check_not_departed(transport: Transport) -> None:
    if transport.send_request("GET", "/v1/site").decode(SiteStatus).has_departed:
        raise SiteDepartedError(
            "this site's last round has passed, so it cannot upload; ask the operator to run "
            "`petrel site schedule` for its return"
        )


class EnrolmentReader:
    def __init__(self, transport: Transport, state: StateDirectory, token: str) -> None:
        self.latest_signature: str | None = None
        """That of the cluster's latest version at the last refresh, if the cluster answered."""
        self._transport = transport
        self._state = state
        self._path = state.get_token_path(token)
        self._proxy_set: ProxySet | None = None
        self._mappings: dict[tuple[str, str], CellMapping] = {}
        self._image_id_lists: dict[str, list[str]] = {}

    def read_stored(self) -> Enrolment | None:
        """Return the record for offline use. The site's survives a rotation of the token."""
        by_token = self._state.read_record(self._path, Enrolment)
        site = by_token.site if by_token else self._identify_site()
        by_site = self._state.read_record(self._get_site_path(site), Enrolment) if site else None
        if by_site and by_token and by_token.order is None:
            # A job with an earlier SDK records an acceptance only under the token.
            return max(by_site, by_token, key=lambda each: each.proxy_set.number)
        return by_site or by_token

    def refresh_enrolment(self) -> Enrolment:
        """Ask the cluster, and give it back an order that it has lost."""
        reported = self._fetch_enrolment()
        enrolment = self._store_enrolment(reported)
        is_lost = enrolment.order != reported.order and enrolment.conflicting_id is None
        if is_lost and enrolment.order and self._present_order(enrolment.order):
            return self._store_enrolment(self._fetch_enrolment())
        return enrolment

    def confirm_enrolment(self) -> Enrolment:
        """Like `refresh_enrolment`, but raise ArrayOrderError unless the order is certain."""
        enrolment = self.refresh_enrolment()
        enrolment.require_certain_order()
        return enrolment

    def find_enrolment(self) -> Enrolment:
        """Fall back to the stored record. Its order may be outdated, so no upload may use it."""
        if (stored := self.read_stored()) is None:
            return self.refresh_enrolment()
        try:
            with self._transport.override_retry_seconds(0):
                return self.refresh_enrolment()
        except (ProblemError, TransportError) as error:
            logger.info("Using the cached proxy set: %s", error)
            return stored

    def preload_sets(self) -> None:
        """Load what the next teacher will probably need."""
        if (stored := self.read_stored()) is not None:
            accepted = self.load_accepted_set(stored)
            if stored.current_id is not None:
                self.load_mapping(stored.current_id, accepted)

    def export_newest_set(self) -> ProxySet:
        """Return the newest set, and record it as the one that an acceptance without ID means."""
        site = self.refresh_enrolment().site
        info = fetch_proxy_set_info(self._transport)
        self._store_set_info(info)
        newest = self._load_described_set(info)
        if site is not None:
            self._state.write_record(self._get_site_path(site, EXPORTED_SET_FILE), info)
        return newest

    def accept_proxy_set(self, proxy_set_id: str | None) -> Enrolment:
        # The new acceptance must get a later timestamp than one that the cluster has lost.
        enrolment = self.refresh_enrolment()
        if not proxy_set_id:
            newest = fetch_proxy_set_info(self._transport)
            if enrolment.site is not None:
                check_default_acceptance(enrolment, newest, self._read_exported_id(enrolment.site))
            proxy_set_id = newest.id
        # The cluster refuses a copy of this request that arrives after a later acceptance.
        previous = self._fetch_enrolment().order
        self._transport.send_request(
            "POST",
            f"/v1/proxy-sets/{quote(proxy_set_id, '')}/accept",
            query={"previous_timestamp": previous.timestamp} if previous else None,
        )
        enrolment = self._store_enrolment(self._fetch_enrolment(), superseded=enrolment)
        if enrolment.proxy_set.id != proxy_set_id:
            raise ArrayOrderError(
                f"this site's proxy set changed to {enrolment.proxy_set.id} during the acceptance "
                f"of {proxy_set_id}; check whether another of its jobs accepted that set"
            )
        if enrolment.site is not None:
            with suppress(OSError, StateError):
                path = self._get_site_path(enrolment.site, EXPORTED_SET_FILE)
                if self._read_exported_id(enrolment.site) == proxy_set_id:
                    path.unlink()
        return enrolment

    def load_accepted_set(self, enrolment: Enrolment) -> ProxySet:
        if self._proxy_set is None or self._proxy_set.id != enrolment.proxy_set.id:
            self._proxy_set = self._load_described_set(enrolment.proxy_set)
        return self._proxy_set

    def load_set(self, proxy_set_id: str) -> ProxySet:
        """Return any set of the cluster; one that is cached needs no connection."""
        if self._proxy_set is not None and self._proxy_set.id == proxy_set_id:
            return self._proxy_set
        path = self._state.get_proxy_set_info_path(proxy_set_id)
        if (info := self._state.read_record(path, ProxySetInfo)) is None:
            info = fetch_proxy_set_info(self._transport, proxy_set_id)
            self._store_set_info(info)
        return self._load_described_set(info)

    def _load_described_set(self, info: ProxySetInfo) -> ProxySet:
        proxy_set = load_proxy_set(info, self._transport, self._state)
        proxy_set.share_image_ids(self._image_id_lists)
        return proxy_set

    def list_cached_set_ids(self) -> list[str]:
        """Releases before 0.4.0 cached an accepted set without its ID, which the cluster has."""
        if self._state.has_undescribed_proxy_set():
            for info in self._fetch_set_infos():
                if self._state.get_proxy_set_path(info.id).exists():
                    self._store_set_info(info)
        return self._state.list_proxy_set_ids()

    def load_later_sets(self, accepted: ProxySetInfo) -> list[ProxySet]:
        """Return the other sets of the same shape that follow `accepted`, the newest first."""
        set_ids = [
            info.id
            for info in reversed(self._fetch_set_infos())
            if (info.number > accepted.number or info.id == accepted.successor)
            and info.id != accepted.id
            and info.image_count == accepted.image_count
            and len(info.findings) == len(accepted.findings)
        ]
        return list(map(self.load_set, dict.fromkeys(set_ids)))

    def _fetch_set_infos(self) -> list[ProxySetInfo]:
        """Clusters before 0.4.0 lack the route."""
        try:
            return self._transport.send_request("GET", "/v1/proxy-sets").decode(list[ProxySetInfo])
        except ProblemError as error:
            if error.status != 404:
                raise
            return []

    def load_mapping(self, source_id: str, target: ProxySet) -> CellMapping:
        if (key := (source_id, target.id)) not in self._mappings:
            self._mappings = {key: self.load_set(source_id).build_mapping(target)}
        return self._mappings[key]

    def _identify_site(self) -> SiteInfo | None:
        """Return the site that the credentials name, for a token that has not been used yet."""
        credentials = self._transport.credentials
        authority = find_cluster_authority(credentials.ca_certificate)
        if authority is None or not credentials.name:
            return None
        return SiteInfo(credentials.name, authority.cluster_id, [])

    def _find_earlier_token_record(self, site: SiteInfo) -> Enrolment | None:
        """Releases before 0.4.0 stored a site's order only under its token."""
        for path in self._state.list_token_paths():
            stored = self._state.read_record(path, Enrolment)
            other = stored.site if stored else None
            if other and (other.cluster_id, other.site) == (site.cluster_id, site.site):
                return stored
        return None

    def _get_site_path(self, site: SiteInfo, file_name: str = ENROLMENT_FILE) -> Path:
        return self._state.get_site_directory(site.cluster_id, site.site) / file_name

    def _read_exported_id(self, site: SiteInfo) -> str | None:
        info = self._state.read_record(self._get_site_path(site, EXPORTED_SET_FILE), ProxySetInfo)
        return info.id if info else None

    def _store_set_info(self, info: ProxySetInfo) -> None:
        path = self._state.get_proxy_set_info_path(info.id)
        with suppress(StateError):
            if self._state.read_record(path, ProxySetInfo) is not None:
                return
        self._state.write_record(path, info)

    def _store_enrolment(
        self, reported: Enrolment, superseded: Enrolment | None = None
    ) -> Enrolment:
        """Merge `reported` into the stored record, or replace a record that equals `superseded`."""
        site = reported.site
        paths = [self._get_site_path(site), self._path] if site else [self._path]
        if all(self._state.read_record(path, Enrolment) == reported for path in paths):
            return reported
        with self._state.lock_directory(paths[0].parent):
            stored = self._state.read_record(paths[0], Enrolment)
            stored = stored or self._state.read_record(self._path, Enrolment)
            if stored is None and site and reported.has_lost_history:
                stored = self._find_earlier_token_record(site)
            enrolment = reported if stored == superseded else merge_enrolments(stored, reported)
            # A cached teacher or a pending upload may still have the previous set.
            for each in filter(None, [stored, enrolment]):
                self._store_set_info(each.proxy_set)
            for path in paths:
                if self._state.read_record(path, Enrolment) != enrolment:
                    self._state.write_record(path, enrolment)
        return enrolment

    def _present_order(self, order: ArrayOrder) -> bool:
        """Return False if the cluster has lost the order's proxy set too."""
        try:
            self._transport.send_request("POST", "/v1/site/array-order", json=order)
        except ProblemError as error:
            if error.status not in (404, 409):
                raise
            return False
        return True

    def _fetch_enrolment(self) -> Enrolment:
        send_get = partial(self._transport.send_request, "GET")
        self.latest_signature = None
        try:
            response = send_get("/v1/site")
        except ProblemError as error:
            if error.code is not ErrorCode.FORBIDDEN:
                raise
            return Enrolment(None, send_get("/v1/proxy-set").decode(ProxySetInfo))
        site, status = response.decode(SiteInfo), response.decode(SiteStatus)
        self.latest_signature = status.latest_signature
        current = status.current_proxy_set or send_get("/v1/proxy-set").decode(ProxySetInfo)
        is_current = site.proxy_set in (None, current.id)
        accepted = status.accepted_proxy_set or (
            current if is_current else fetch_proxy_set_info(self._transport, site.proxy_set)
        )
        later_ids = [current.successor] if current.successor else []
        if accepted.number > current.number and not is_current:
            later_ids.append(accepted.id)
        current_id = None if is_current else current.id
        return Enrolment(
            site,
            accepted,
            current_id,
            status.array_order,
            later_ids,
            has_lost_history=status.has_lost_history,
            may_have_lost_acceptance=status.may_have_lost_acceptance,
        )
