"""What the cluster reports for a token, and the proxy sets that it names, with their caches."""

import logging
from functools import partial
from urllib.parse import quote

import msgspec

from petrel.client.errors import ProblemError, TransportError
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info, load_proxy_set
from petrel.client.state import StateDirectory
from petrel.client.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import ProxySetInfo, SiteInfo, SiteStatus
from petrel.protocol.proxy_set import CellMapping

logger = logging.getLogger(__name__)


class Enrolment(msgspec.Struct, frozen=True):
    """`proxy_set` is the site's accepted set. An operator has no `site`, and the current set."""

    site: SiteInfo | None
    proxy_set: ProxySetInfo
    current_id: str | None = None
    """The open round's set, if that is another one."""

    def list_warnings(self) -> list[str]:
        if self.proxy_set.successor is None or self.site is None:
            return []
        return [
            "The cluster has a new proxy set. This site's uploads and teachers keep the order of "
            "the set that it accepted, so it abstains on what is new. Score `petrel proxy-set "
            "export --newest`, and then run `petrel proxy-set accept`."
        ]


class EnrolmentReader:
    def __init__(self, transport: Transport, state: StateDirectory, token: str) -> None:
        self.latest_signature: str | None = None
        """That of the cluster's latest version at the last refresh, if the cluster answered."""
        self._transport = transport
        self._state = state
        self._path = state.get_token_path(token)
        self._has_fetched = False
        self._proxy_set: ProxySet | None = None
        self._mappings: dict[tuple[str, str], CellMapping] = {}

    def read_stored(self) -> Enrolment | None:
        return self._state.read_record(self._path, Enrolment)

    def refresh_enrolment(self) -> Enrolment:
        """Ask the cluster, and fall back to the stored answer.

        Files can then be checked offline, and a retried upload always reaches its record.
        """
        stored = self.read_stored()
        try:
            enrolment = self._fetch_enrolment(retry_seconds=0 if stored else None)
            if stored and stored.site and stored.proxy_set.number > enrolment.proxy_set.number:
                # A restore has lost the acceptance, but the site's arrays keep their order.
                return self.accept_proxy_set(stored.proxy_set.id)
        except (ProblemError, TransportError) as error:
            if stored is None:
                raise
            logger.info("Using the cached proxy set: %s", error)
            return stored
        self._has_fetched = True
        if enrolment != stored:
            self._state.write_record(self._path, enrolment)
        return enrolment

    def confirm_enrolment(self, proxy_set_id: str) -> Enrolment:
        """Return the enrolment for a teacher of that set; ask the cluster only if it may differ.

        Another machine of the site may have accepted a successor that the stored record lacks.
        """
        stored = self.read_stored()
        if self._has_fetched and stored and stored.proxy_set.id == proxy_set_id:
            return self.refresh_enrolment() if stored.proxy_set.successor else stored
        return self.refresh_enrolment()

    def preload_sets(self) -> None:
        """Load what the next teacher will need."""
        if (stored := self.read_stored()) is not None:
            enrolment = self.confirm_enrolment(stored.proxy_set.id)
            accepted = self.load_accepted_set(enrolment)
            if enrolment.current_id is not None:
                self.load_mapping(enrolment.current_id, accepted)

    def accept_proxy_set(self, proxy_set_id: str) -> Enrolment:
        self._transport.send_request("POST", f"/v1/proxy-sets/{quote(proxy_set_id, '')}/accept")
        enrolment = self._fetch_enrolment(retry_seconds=None)
        self._state.write_record(self._path, enrolment)
        return enrolment

    def load_accepted_set(self, enrolment: Enrolment) -> ProxySet:
        if self._proxy_set is None or self._proxy_set.id != enrolment.proxy_set.id:
            self._proxy_set = load_proxy_set(enrolment.proxy_set, self._transport, self._state)
        return self._proxy_set

    def load_set(self, proxy_set_id: str) -> ProxySet:
        """Return any set of the cluster; one that is cached needs no connection."""
        if self._proxy_set is not None and self._proxy_set.id == proxy_set_id:
            return self._proxy_set
        path = self._state.get_proxy_set_path(proxy_set_id).with_suffix(".json")
        if (info := self._state.read_record(path, ProxySetInfo)) is None:
            info = fetch_proxy_set_info(self._transport, proxy_set_id)
            self._state.write_record(path, info)
        return load_proxy_set(info, self._transport, self._state)

    def load_mapping(self, source_id: str, target: ProxySet) -> CellMapping:
        if (key := (source_id, target.id)) not in self._mappings:
            self._mappings = {key: self.load_set(source_id).build_mapping(target)}
        return self._mappings[key]

    def _fetch_enrolment(self, retry_seconds: float | None) -> Enrolment:
        send_get = partial(self._transport.send_request, "GET", retry_seconds=retry_seconds)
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
        if site.proxy_set in (None, current.id):
            return Enrolment(site, current)
        accepted = send_get(f"/v1/proxy-sets/{site.proxy_set}").decode(ProxySetInfo)
        return Enrolment(site, accepted, current.id)
