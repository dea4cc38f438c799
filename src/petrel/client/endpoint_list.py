"""The cluster's current endpoints, which replace the retired ones of a credentials file."""

import logging
from contextlib import suppress

from petrel.client.errors import StateError
from petrel.client.state import StateDirectory
from petrel.protocol.credentials import Credentials
from petrel.protocol.node_messages import EndpointList

logger = logging.getLogger(__name__)


class EndpointStore:
    """Remembers the newest verified list, for all credentials that trust the same authority."""

    def __init__(self, credentials: Credentials, state: StateDirectory) -> None:
        self._credentials = credentials
        self._state = state
        self._path = state.get_endpoint_list_path(credentials.ca_certificate)
        self._endpoint_list = self._read_list()

    @property
    def version(self) -> int:
        return self._endpoint_list.version if self._endpoint_list else 0

    def list_endpoints(self) -> list[str]:
        """Keep those of the credentials that the cluster does not know, such as a relay's."""
        own_urls = self._credentials.endpoints
        if (known := self._endpoint_list) is None:
            return own_urls
        urls = dict.fromkeys([*(url.rstrip("/") for url in own_urls), *known.endpoints])
        return [url for url in urls if url not in known.retired_endpoints]

    def record_list(self, endpoint_list: EndpointList) -> None:
        """Keep the list if it is newer. A failure to store it does not fail the request."""
        if endpoint_list.version <= self.version:
            return
        self._endpoint_list = endpoint_list
        try:
            with self._state.lock_directory(self._path.parent):
                stored = self._read_list()
                if stored is None or stored.version < endpoint_list.version:
                    self._state.write_record(self._path, endpoint_list)
        except StateError as error:
            logger.warning("Cannot remember the cluster's new endpoints: %s", error)

    def _read_list(self) -> EndpointList | None:
        with suppress(StateError):
            return self._state.read_record(self._path, EndpointList)
        return None
