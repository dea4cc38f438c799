"""What the cluster reports for a token, and the proxy sets that it names, with their caches."""

import logging
import math
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from petrel.client.array_order import Enrolment, add_lost_sets
from petrel.client.errors import (
    ProblemError,
    SiteDepartedError,
    StateError,
    TaskClosedError,
    TransportError,
)
from petrel.client.network.transport import Transport
from petrel.client.predictions import Predictions
from petrel.client.proxy_set import ProxySet, ReturnedIdLists, fetch_proxy_set_info, load_proxy_set
from petrel.client.state import StateDirectory
from petrel.client.uploads.records import add_missing_salts
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import ProxySetInfo, SiteInfo, SiteStatus
from petrel.protocol.parts import parse_part_id
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.signing_keys import find_cluster_authority

ENROLMENT_FILE = "enrolment.json"

logger = logging.getLogger(__name__)


def check_open_task(transport: Transport) -> SiteStatus:
    """Raises TaskClosedError."""
    status = transport.send_request("GET", "/v1/site").decode(SiteStatus)
    if status.is_task_closed:
        raise TaskClosedError(f"the task {transport.task} is closed, so it has no further rounds")
    return status


def check_not_departed(transport: Transport) -> None:
    """Raises SiteDepartedError or TaskClosedError."""
    if check_open_task(transport).has_departed:
        raise SiteDepartedError(
            "this site's last round has passed, so it cannot upload; ask the operator to run "
            "`petrel site schedule` for its return"
        )


class EnrolmentReader:
    def __init__(self, transport: Transport, state: StateDirectory, token: str) -> None:
        self.status: SiteStatus | None = None
        """The cluster's answer to the last refresh, if there was one."""
        self._transport = transport
        self._state = state
        self._path = state.get_token_path(token)
        self._proxy_set: ProxySet | None = None
        self._mappings: dict[tuple[str, str], CellMapping] = {}
        self._image_id_lists: ReturnedIdLists = {}

    @property
    def round_part_id(self) -> str | None:
        """The ID of the open round's part at the last refresh, if that round is partial."""
        return self.status.round_part if self.status else None

    def read_stored(self) -> Enrolment | None:
        """Return the record for offline use. The site's survives a rotation of the token."""
        by_token = self._state.read_record(self._path, Enrolment)
        site = by_token.site if by_token else self._identify_site()
        by_site = self._state.read_record(self._get_site_path(site), Enrolment) if site else None
        return by_site or by_token

    def refresh_enrolment(self) -> Enrolment:
        """Ask the cluster, and store its answer."""
        reported = self._fetch_enrolment()
        site = reported.site
        paths = [self._get_site_path(site), self._path] if site else [self._path]
        copies = [self._state.read_record(path, Enrolment) for path in paths]
        if copies == [enrolment := add_lost_sets(reported, copies[0])] * len(paths):
            return enrolment
        with self._state.lock_directory(paths[0].parent):
            stored = self._state.read_record(paths[0], Enrolment) or copies[-1]
            if stored and stored.site:
                add_missing_salts(self._state, stored.site)
            enrolment = add_lost_sets(reported, stored)
            for path in paths:
                self._state.write_record(path, enrolment)
        return enrolment

    def find_enrolment(self) -> Enrolment:
        """Fall back to the stored record. It may lack a new set, so no upload may use it."""
        if (stored := self.read_stored()) is None:
            return self.refresh_enrolment()
        try:
            with self._transport.override_retry_seconds(0):
                return self.refresh_enrolment()
        except (ProblemError, TransportError) as error:
            logger.info("Using the cached proxy set: %s", error)
            return stored

    def preload_sets(self, proxy_set_id: str | None) -> None:
        """Load what the next teacher on that set will probably need."""
        stored = self.read_stored()
        if set_id := proxy_set_id or (stored.proxy_set.id if stored else None):
            target = self.load_set(set_id)
            if stored and stored.round_set_id != set_id:
                self.load_mapping(stored.round_set_id, target)

    def list_candidate_set_ids(self, enrolment: Enrolment) -> list[str]:
        """Return the sets that a table may have: the likely ones, and those that are cached."""
        likely_ids = enrolment.list_likely_set_ids()
        return [
            set_id
            for set_id in enrolment.list_known_set_ids()
            if set_id in likely_ids or self._state.get_proxy_set_path(set_id).exists()
        ]

    def load_set(self, proxy_set_id: str) -> ProxySet:
        """Return any set of the cluster; one that is cached needs no connection."""
        if self._proxy_set is None or self._proxy_set.id != proxy_set_id:
            self._proxy_set = self._read_set(proxy_set_id)
        return self._proxy_set

    def _read_set(self, proxy_set_id: str) -> ProxySet:
        whole_id, part = parse_part_id(proxy_set_id)
        if not part.is_whole:
            cached = self._proxy_set and (self._proxy_set.whole_set or self._proxy_set)
            whole_set = cached if cached and cached.id == whole_id else self._read_set(whole_id)
            subset = whole_set.select_part(part)
            subset.share_image_ids(self._image_id_lists)
            return subset
        if self._proxy_set and (whole := self._proxy_set.whole_set) and whole.id == whole_id:
            return whole
        stored = self.read_stored()
        infos = [*stored.lost_sets, *stored.proxy_sets, stored.proxy_set] if stored else []
        info = (
            {each.id: each for each in infos}.get(proxy_set_id)
            or self._read_cached_info(proxy_set_id)
            or fetch_proxy_set_info(self._transport, proxy_set_id)
        )
        if self._read_cached_info(proxy_set_id) is None:
            path = self._state.get_proxy_set_info_path(proxy_set_id)
            self._state.write_cache(path, msgspec.json.encode(info))
        proxy_set = load_proxy_set(info, self._transport, self._state)
        proxy_set.share_image_ids(self._image_id_lists)
        return proxy_set

    def convert_predictions(self, predictions: Predictions, target_id: str) -> Predictions:
        """The cluster could do this too, at three times the cost of an upload."""
        if target_id == predictions.proxy_set.id:
            return predictions
        target = self._read_set(target_id)
        mapping = predictions.proxy_set.build_mapping(target)
        converted = mapping.convert_cells(predictions.probabilities.T.copy(), math.nan)
        return Predictions(target, converted.T.copy())

    def load_mapping(self, source_id: str, target: ProxySet) -> CellMapping:
        if (key := (source_id, target.id)) not in self._mappings:
            self._mappings = {key: self._read_set(source_id).build_mapping(target)}
        return self._mappings[key]

    def _identify_site(self) -> SiteInfo | None:
        """Return the site that the credentials name, for a token that has not been used yet."""
        credentials = self._transport.credentials
        authority = find_cluster_authority(credentials.ca_certificate)
        if authority is None or not credentials.name:
            return None
        return SiteInfo(credentials.name, authority.cluster_id, [])

    def _get_site_path(self, site: SiteInfo) -> Path:
        return self._state.get_site_directory(site.cluster_id, site.site) / ENROLMENT_FILE

    def _read_cached_info(self, proxy_set_id: str) -> ProxySetInfo | None:
        with suppress(StateError):
            path = self._state.get_proxy_set_info_path(proxy_set_id)
            return self._state.read_record(path, ProxySetInfo)
        return None

    def _fetch_enrolment(self) -> Enrolment:
        send_get = partial(self._transport.send_request, "GET")
        self.status = None
        try:
            response = send_get("/v1/site")
        except ProblemError as error:
            if error.code is not ErrorCode.FORBIDDEN:
                raise
            current = send_get("/v1/proxy-set").decode(ProxySetInfo)
            return Enrolment(None, current, proxy_sets=self._fetch_sets())
        site, status = response.decode(SiteInfo), response.decode(SiteStatus)
        self.status = status
        if status.current_proxy_set is None or not site.upload_salt:
            raise PetrelError("the cluster is older than this command; upgrade its nodes")
        current, proxy_sets = status.current_proxy_set, [status.current_proxy_set]
        if status.proxy_set_ids != [current.id]:
            stored = self._state.read_record(self._path, Enrolment)
            proxy_sets = stored.proxy_sets if stored else []
            if current not in proxy_sets or [s.id for s in proxy_sets] != status.proxy_set_ids:
                proxy_sets = self._fetch_sets()
        scored = {each.id: each for each in proxy_sets}.get(site.proxy_set or "", current)
        current_id = None if scored.id == current.id else current.id
        return Enrolment(site, scored, current_id, proxy_sets, [], status.has_lost_history)

    def _fetch_sets(self) -> list[ProxySetInfo]:
        return self._transport.send_request("GET", "/v1/proxy-sets").decode(list[ProxySetInfo])
