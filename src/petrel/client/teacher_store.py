"""Obtaining the codes of a manifest with the fewest bytes: from the cache, by delta, or whole."""

import logging
from dataclasses import dataclass

import numpy as np

from petrel.client.download import ProgressCallback, download_file
from petrel.client.errors import ProblemError
from petrel.client.state import StateDirectory
from petrel.client.teacher import verify_codes, verify_deltas
from petrel.client.transport import Transport
from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest

MAX_DELTA_COUNT = 2
"""A delta has about a third of the size of the codes."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class CachedCodes:
    """Unverified codes of one version: whatever is derived from them is verified."""

    version: int
    codes: Codes


class TeacherStore:
    def __init__(self, transport: Transport, state: StateDirectory) -> None:
        self._transport = transport
        self._state = state
        self._cached_codes: CachedCodes | None = None

    def load_cache(self, cluster_id: str) -> None:
        """Read the cached version into memory, unless the newest one seen is already there."""
        newest = self._state.read_newest_manifest(cluster_id)
        if (
            self._cached_codes is not None
            and newest is not None
            and self._cached_codes.version >= newest.version
        ):
            return
        if (cached := self._state.read_teacher_codes(cluster_id)) is not None:
            self._cached_codes = CachedCodes(cached[0], np.frombuffer(cached[1], np.uint8))

    def read_cached_codes(self, manifest: Manifest) -> Codes | None:
        """Return the verified codes of `manifest` if they need no download."""
        self.load_cache(manifest.cluster_id)
        try:
            return verify_codes(manifest, self._cached_codes.codes) if self._cached_codes else None
        except VerificationError:
            return None

    def fetch_codes(self, manifest: Manifest, on_progress: ProgressCallback) -> Codes:
        """Return the verified codes of `manifest`, and cache them."""
        if self._cached_codes is None or self._cached_codes.version < manifest.version - 1:
            self.load_cache(manifest.cluster_id)
        held, codes = self._cached_codes, None
        if held is not None and 0 <= manifest.version - held.version <= MAX_DELTA_COUNT:
            deltas = (
                self._download(manifest, version, "delta", on_progress)
                for version in range(held.version + 1, manifest.version + 1)
            )
            try:
                codes = verify_deltas(manifest, held.codes.reshape(-1), deltas)
            except (VerificationError, ProblemError) as error:
                logger.info("Cannot start from cached version %d: %s", held.version, error)
        if codes is None:
            codes = self._download_codes(manifest, on_progress)
        elif held is not None and held.version == manifest.version:
            return codes
        self._cached_codes = CachedCodes(manifest.version, codes)
        self._state.write_teacher_codes(manifest, codes.data)
        return codes

    def _download_codes(self, manifest: Manifest, on_progress: ProgressCallback) -> Codes:
        """Download whole; after a digest mismatch, try the next endpoint."""
        remaining_count = len(self._transport.endpoints)
        while True:
            content = self._download(manifest, manifest.version, "codes", on_progress)
            try:
                return verify_codes(manifest, content)
            except VerificationError:
                remaining_count -= 1
                if not remaining_count:
                    raise
                self._transport.demote_endpoint(self._transport.endpoints[0])

    def _download(
        self, manifest: Manifest, version: int, name: str, on_progress: ProgressCallback
    ) -> bytes:
        max_size = 2 * manifest.image_count * len(manifest.findings) + 2**24
        path = f"/v1/teachers/{version}/{name}"
        return download_file(self._transport, path, max_size, on_progress)
