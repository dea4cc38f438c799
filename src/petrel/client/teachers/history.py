"""Checking that the site's last receipt is not lost, nor its newest version lost or retracted."""

import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

import msgspec

from petrel.client.errors import HistoryForkError, ProblemError, StateError, TransportError
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.teachers.wait import ServedManifest
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import MAX_LISTED_RETRACTION_COUNT, Manifest, Receipt, Retraction

RECENT_RECEIPT_SECONDS = 1.0
"""No cluster loses a receipt and serves again within this time of issuing it."""
WARNINGS_FILE = "logged-warnings"
LOST_UPLOAD_WARNING = (
    "The cluster has lost this site's upload to round %d, so it counts in no version. Upload again "
    "to take part in the open round."
)

logger = logging.getLogger(__name__)


class _SeenDocument(msgspec.Struct):
    """The common field of SeenVersion and SeenReceipt."""

    is_lost: bool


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
        self._receipt_path = state.get_receipt_path(
            transport.credentials.ca_certificate, self._site_name
        )
        self._settled_receipt: Receipt | None = None
        self._recent_receipt: tuple[str, float] = "", 0.0
        """The signature of the last recorded receipt, and until when it needs no check."""

    def record_receipt(self, receipt: Receipt) -> None:
        """Keep it for `check_receipt`. The upload is saved, so a failure is only logged."""
        self._recent_receipt = receipt.signature, time.monotonic() + RECENT_RECEIPT_SECONDS
        try:
            self._state.write_record(self._receipt_path, receipt)
        except StateError as error:
            logger.warning("Cannot record the receipt of round %d: %s", receipt.round, error)

    def check_receipt(
        self,
        seen_round: int = 0,
        retry_seconds: float | None = None,
        saved_signature: str | None = None,
    ) -> None:
        """Present the site's last receipt, and warn once if a recovery has given it up.

        Raises HistoryForkError if the cluster lacks it, and no operator has acknowledged that.
        `seen_round` is that of a recorded manifest, which stands for the receipts up to its round.
        `saved_signature` is that of a receipt which the cluster has just reported as saved.
        """
        receipt, marker_path = None, self._receipt_path.with_suffix(".lost")
        with suppress(StateError):
            receipt = self._state.read_record(self._receipt_path, Receipt)
        if receipt is None or receipt == self._settled_receipt:
            return
        signature, expires_at = self._recent_receipt
        is_recent = receipt.signature == signature and time.monotonic() < expires_at
        if is_recent or receipt.signature == saved_signature:
            return
        if self._state.read_cache(marker_path) == receipt.signature.encode():
            return
        try:
            document = msgspec.json.encode(receipt)
            is_lost = self._present_document(document, retry_seconds, "/v1/receipts/seen")
        except ProblemError as error:
            if error.is_retryable:
                raise
            return  # Downloads must not depend on the right to upload.
        if is_lost:
            logger.warning(LOST_UPLOAD_WARNING, receipt.round)
            self._state.write_cache(marker_path, receipt.signature.encode())
        elif receipt.round <= seen_round:
            self._settled_receipt = receipt

    def warn_of_lost_receipt(self, saved_signature: str | None = None) -> None:
        """Like `check_receipt`, but raise nothing, so that the site can upload again."""
        try:
            with suppress(ProblemError, TransportError):
                self.check_receipt(retry_seconds=0, saved_signature=saved_signature)
        except HistoryForkError as error:
            logger.warning("The last upload counts in no version: %s", error)

    def _warn_of_unusable_versions(self, cluster_id: str) -> None:
        """Warn once if a teacher that this site received is known to be lost or retracted."""
        newest = self._state.read_newest_manifest(cluster_id)
        delivered = self._state.read_delivered_manifest(cluster_id, self._site_name)
        if not (newest and delivered):
            return
        path = self._state.get_site_directory(cluster_id, self._site_name) / WARNINGS_FILE
        if not (warnings := self._list_warnings(newest, delivered)):
            return
        logged = (self._state.read_cache(path) or b"").splitlines()
        lines = [f"{delivered.signature} {warning}".encode() for warning in warnings]
        for warning, line in zip(warnings, lines, strict=True):
            if line not in logged:
                logger.warning("%s", warning)
        if lines != logged:
            self._state.write_cache(path, b"\n".join(lines))

    def _list_warnings(self, newest: Manifest, delivered: Manifest) -> list[str]:
        version, warnings = delivered.version, []
        if self._state.is_recorded_as_lost(delivered):
            warnings.append(
                f"The cluster has lost teacher version {version}, which this site received, and "
                "possibly earlier ones. Discard what was trained on them."
            )
        # A retraction after a restore ends at the backup's last version, before a lost `version`.
        for each in newest.retractions:
            if each.last_version < version and each not in delivered.retractions:
                warnings.append(describe_retraction(each.last_version, each))
        try:
            with self._transport.override_retry_seconds(0):
                if retraction := self.find_retraction(newest, version):
                    warnings.append(describe_retraction(version, retraction))
        except (ProblemError, TransportError) as error:
            logger.warning("Cannot check whether version %d is retracted: %s", version, error)
        return warnings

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
        self._warn_of_unusable_versions(manifest.cluster_id)
        try:
            self._state.record_delivered_manifest(manifest, self._site_name)
        except StateError as error:
            logger.warning("Cannot record the use of version %d: %s", manifest.version, error)

    def may_be_outdated(self, served: ServedManifest) -> bool:
        """An empty state directory cannot show whether an earlier job saw a later version."""
        cluster_id = served.manifest.cluster_id
        return served.is_uncertain and self._state.read_newest_manifest(cluster_id) is None

    def record_latest(self, served: ServedManifest) -> None:
        """Like `record_answer`, but only log a failure."""
        try:
            self.record_answer(served, retry_seconds=0)
        except PetrelError as error:
            logger.info("Cannot record version %d: %s", served.manifest.version, error)

    def record_answer(
        self, served: ServedManifest, retry_seconds: float | None = None
    ) -> Manifest | None:
        """Record the cluster's answer, and return the newest version seen, unless that is lost.

        Raises PetrelError. The retractions of `served` apply to the cached teacher regardless.
        """
        with self.apply_retractions(latest := served.manifest):
            if self.may_be_outdated(served):
                return None
            if self.get_lost_version(latest.cluster_id, latest, retry_seconds) is not None:
                return None
            return self._state.record_manifest(latest, served.document)

    @contextmanager
    def apply_retractions(self, manifest: Manifest) -> Iterator[None]:
        """Delete a cached teacher that `manifest` retracts, unless the block records that."""
        try:
            yield
        finally:
            with suppress(StateError):
                self._delete_retracted_download(manifest)

    def _delete_retracted_download(self, manifest: Manifest) -> None:
        """It needs no disk space. With a recorded retraction, the codes remain a patch's base."""
        if not manifest.retractions:
            return
        version = self._state.read_cached_version(manifest.cluster_id)
        newest = self._state.read_newest_manifest(manifest.cluster_id)
        retraction = manifest.find_retraction(version)
        if retraction and not (newest and newest.find_retraction(version)):
            logger.warning("%s", describe_retraction(version, retraction))
            self._state.delete_download(manifest.cluster_id)

    def read_min_version(self, cluster_id: str) -> int:
        """Return the highest version that the site has received, or 0 if that is unusable."""
        delivered = self._state.read_delivered_manifest(cluster_id, self._site_name)
        if delivered is None or self._state.is_recorded_as_lost(delivered):
            return 0
        newest = self._state.read_newest_manifest(cluster_id)
        return 0 if newest and newest.find_retraction(delivered.version) else delivered.version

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
            self._lost_signature = seen.signature
        return None if latest and latest.version > seen.version else seen.version

    def present_newest(self, cluster_id: str, retry_seconds: float | None = None) -> bool:
        """Return whether the newest version seen is acknowledged as lost; see get_lost_version."""
        if (document := self._state.read_newest_document(cluster_id)) is None:
            return False
        if is_lost := self._present_document(bytes(document), retry_seconds):
            self._discard_lost_versions(msgspec.json.decode(document, type=Manifest), retry_seconds)
        return is_lost

    def is_version_lost(self, manifest: Manifest) -> bool:
        """Raises HistoryForkError. A failure of the state directory does not hide the answer."""
        if is_lost := self._present_document(msgspec.json.encode(manifest)):
            try:
                self._discard_lost_versions(manifest, retry_seconds=0)
            except PetrelError as error:
                logger.warning("Cannot check the cached teacher for a lost version: %s", error)
        return is_lost

    def _discard_lost_versions(self, lost: Manifest, retry_seconds: float | None) -> None:
        """No later manifest names a lost version, so check each stored one once `lost` is known."""
        answers = {lost.signature: True}

        def is_lost(manifest: Manifest) -> bool:
            if manifest.signature not in answers:
                document = msgspec.json.encode(manifest)
                answers[manifest.signature] = self._state.is_recorded_as_lost(
                    manifest
                ) or self._present_document(document, retry_seconds)
            return answers[manifest.signature]

        lost_manifests = [lost]
        cached = self._state.read_downloaded_manifest(lost.cluster_id)
        if cached and self._state.read_cached_version(lost.cluster_id) and is_lost(cached):
            self._state.delete_download(lost.cluster_id)
            lost_manifests.append(cached)
        lost_manifests += filter(is_lost, self._state.list_delivered_manifests(lost.cluster_id))
        try:
            for manifest in lost_manifests:
                self._state.record_lost_version(manifest)
        except StateError as error:
            logger.warning("Cannot record the loss of version %d: %s", lost.version, error)

    def _present_document(
        self, document: bytes, retry_seconds: float | None = None, path: str = "/v1/teachers/seen"
    ) -> bool:
        """Return whether the document is acknowledged as lost. Raises HistoryForkError."""
        send = partial(
            self._transport.send_once,
            method="POST",
            path=path,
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
        if is_lost := response.decode(_SeenDocument).is_lost:
            self._transport.verifier.present_known_keys()
        return is_lost
