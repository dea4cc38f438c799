"""The cluster's current endpoints, which replace the retired ones of a credentials file."""

import logging
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from petrel.client.errors import StateError
from petrel.client.state import StateDirectory
from petrel.protocol.credentials import Credentials, hash_token
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signing_keys import find_cluster_authority

ROLLBACK_REVIEW_SECONDS = 3600

logger = logging.getLogger(__name__)


class _RollbackReview(msgspec.Struct):
    version: int
    expires_at: float
    retired_endpoints: list[str] = []


class EndpointStore:
    """Remembers the newest verified list, for all credentials that trust the same authority."""

    def __init__(self, credentials: Credentials, state: StateDirectory) -> None:
        self._credentials = credentials
        self._state = state
        self._authority = find_cluster_authority(credentials.ca_certificate)
        self._path = state.get_endpoint_list_path(
            credentials.ca_certificate or "".join(credentials.signing_public_keys)
        )
        self._review_path = self._path.with_suffix(f".{hash_token(credentials.token)[:16]}.review")
        self.distances_path = self._path.with_suffix(".distances")
        self.endpoint_list = self._read_list()
        self.regions = (self.endpoint_list and self.endpoint_list.regions) or None
        """The endpoints by region, or None if unknown. They only select the nodes to poll."""

    @property
    def version(self) -> int:
        return self.endpoint_list.version if self.endpoint_list else 0

    def get_required_version(self) -> int:
        """Return the version below which a node must refuse this client's requests."""
        return 0 if self._read_review() else self.version

    def begin_rollback_review(self, retired_endpoints: list[str]) -> None:
        """Let this token use stale nodes and `retired_endpoints`, for ROLLBACK_REVIEW_SECONDS."""
        expires_at = time.time() + ROLLBACK_REVIEW_SECONDS
        review = _RollbackReview(self.version, expires_at, retired_endpoints)
        self._state.write_record(self._review_path, review)

    def adopt_rollback_review(self) -> list[str]:
        """Take over another token's review, and return its retired endpoints. Raises StateError."""
        for path in self._path.parent.glob(f"{self._path.stem}.*.review"):
            if review := self._read_review(path):
                self._state.write_record(self._review_path, review)
                return review.retired_endpoints
        return []

    def list_endpoints(self) -> list[str]:
        """Keep those of the credentials that the cluster does not know, such as a relay's."""
        own_urls = self._credentials.endpoints
        if (known := self.endpoint_list) is None:
            return own_urls
        urls = dict.fromkeys([*(url.rstrip("/") for url in own_urls), *known.endpoints])
        current_urls = [url for url in urls if url not in known.retired_endpoints]
        review = self._read_review()
        return current_urls + (review.retired_endpoints if review else [])

    def list_region_endpoints(self, url: str) -> list[str]:
        """Return the endpoints in the region of `url`, or none if that is unknown."""
        return next((urls for urls in (self.regions or {}).values() if url in urls), [])

    def record_list(self, endpoint_list: EndpointList) -> None:
        """Keep the list if it is newer. A failure to store it does not fail the request."""
        if endpoint_list.version <= self.version or not self._is_own_cluster(endpoint_list):
            return
        self.endpoint_list, self.regions = endpoint_list, endpoint_list.regions or None
        try:
            with self._state.lock_directory(self._path.parent):
                stored = self._read_list()
                if stored is None or stored.version < endpoint_list.version:
                    self._state.write_record(self._path, endpoint_list)
        except StateError as error:
            logger.warning("Cannot remember the cluster's new endpoints: %s", error)

    def reload_list(self) -> bool:
        """Return whether another client of the state directory has stored a newer list."""
        stored = self._read_list()
        if stored is None or stored.version <= self.version:
            return False
        self.endpoint_list, self.regions = stored, stored.regions or None
        return True

    def read_newest_document(self) -> bytes | None:
        """Return the newest manifest seen of the list's cluster. Raises StateError."""
        known = self.endpoint_list
        document = self._state.read_newest_document(known.cluster_id) if known else None
        return None if document is None else bytes(document)

    def _is_own_cluster(self, endpoint_list: EndpointList) -> bool:
        return self._authority is None or endpoint_list.cluster_id == self._authority.cluster_id

    def _read_review(self, path: Path | None = None) -> _RollbackReview | None:
        with suppress(StateError):
            review = self._state.read_record(path or self._review_path, _RollbackReview)
            if review and review.version == self.version and time.time() < review.expires_at:
                return review
        return None

    def _read_list(self) -> EndpointList | None:
        with suppress(StateError):
            stored = self._state.read_record(self._path, EndpointList)
            return stored if stored and self._is_own_cluster(stored) else None
        return None
