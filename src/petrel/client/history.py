"""Checking that the newest version that this site saw is neither lost nor retracted."""

import logging
from functools import partial

import msgspec

from petrel.client.errors import HistoryForkError, ProblemError, StateError, TransportError
from petrel.client.state import StateDirectory
from petrel.client.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Retraction, SeenVersion

logger = logging.getLogger(__name__)


def describe_retraction(version: int, retraction: Retraction) -> str:
    return (
        f"Teacher version {version} is retracted, as are all from {retraction.first_version} to "
        f"{retraction.last_version}: {retraction.reason!r}. Discard what was trained on them."
    )


class HistoryChecker:
    def __init__(self, transport: Transport, state: StateDirectory) -> None:
        self._transport = transport
        self._state = state
        self._site_name = transport.credentials.name or transport.credentials.token
        self._lost_signature: str | None = None

    def warn_of_retraction(self, cluster_id: str) -> None:
        """Warn if the newest manifest seen retracts the last teacher that this site received."""
        newest = self._state.read_newest_manifest(cluster_id)
        version = self._state.read_delivered_version(cluster_id, self._site_name)
        if not (newest and version):
            return
        try:
            with self._transport.override_retry_seconds(0):
                if retraction := self.find_retraction(newest, version):
                    logger.warning("%s", describe_retraction(version, retraction))
        except (ProblemError, TransportError) as error:
            logger.warning("Cannot check whether version %d is retracted: %s", version, error)

    def find_retraction(self, manifest: Manifest, version: int) -> Retraction | None:
        """Ask the cluster only if `version` precedes the retractions that `manifest` can list."""
        listed = manifest.retractions
        retraction = manifest.find_retraction(version)
        if (
            retraction
            or len(listed) < MAX_LISTED_RETRACTION_COUNT
            or version >= listed[0].last_version
        ):
            return retraction
        response = self._transport.send_request("GET", f"/v1/teachers/{listed[0].last_version}")
        earlier = self._transport.verifier.verify_document(response.body, Manifest)
        return (
            self.find_retraction(earlier, version) if earlier.version < manifest.version else None
        )

    def record_delivery(self, manifest: Manifest) -> None:
        """Call it before a teacher is returned to the site, which may then train on it."""
        self.warn_of_retraction(manifest.cluster_id)
        try:
            self._state.record_delivered_version(manifest, self._site_name)
        except StateError as error:
            logger.warning("Cannot record the use of version %d: %s", manifest.version, error)

    def get_lost_version(
        self, cluster_id: str, latest: Manifest | None, retry_seconds: float | None = None
    ) -> int | None:
        """Return the newest version seen if it is acknowledged as lost, and `latest` is no newer.

        `latest` is the cluster's answer, if it has any version. Raises HistoryForkError if the
        cluster lacks the version seen, and no operator has acknowledged that.
        """
        seen = self._state.read_newest_manifest(cluster_id)
        if seen is None or (
            latest and seen.signature in (latest.signature, latest.parent_signature)
        ):
            return None
        if seen.signature != self._lost_signature:
            if not self.present_newest(cluster_id, retry_seconds):
                return None
            # No later manifest can retract a lost version, so it must not stay cached beside one.
            cached = self._state.read_downloaded_manifest(cluster_id)
            if cached == seen or self.present_manifest(msgspec.json.encode(cached), retry_seconds):
                self._state.delete_download(cluster_id)
            self._lost_signature = seen.signature
        return None if latest and latest.version > seen.version else seen.version

    def present_newest(self, cluster_id: str, retry_seconds: float | None = None) -> bool:
        """Return whether the newest version seen is acknowledged as lost; see get_lost_version."""
        if (document := self._state.read_newest_document(cluster_id)) is None:
            return False
        return self.present_manifest(bytes(document), retry_seconds)

    def present_manifest(self, document: bytes, retry_seconds: float | None = None) -> bool:
        """Return whether the version is acknowledged as lost. Raises HistoryForkError."""
        send = partial(
            self._transport.send_once,
            method="POST",
            path="/v1/teachers/seen",
            headers={"Content-Type": "application/json"},
            body=document,
            may_duplicate=True,
        )
        call = partial(self._transport.call_with_retries, send, retry_seconds=retry_seconds)
        try:
            try:
                response = call()
            except ProblemError as error:
                if error.code is not ErrorCode.INVALID_SIGNATURE:
                    raise
                # The cluster may have lost the signing key too, and then learns it from this site.
                self._transport.verifier.present_newest_key()
                response = call()
        except ProblemError as error:
            if error.code in (ErrorCode.HISTORY_FORKED, ErrorCode.INVALID_SIGNATURE):
                raise HistoryForkError(error.detail) from error
            raise
        if is_lost := response.decode(SeenVersion).is_lost:
            self._transport.verifier.present_known_keys()
        return is_lost
