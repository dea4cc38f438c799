"""Obtaining the codes of a manifest with the fewest bytes: from the cache, by patch, or whole."""

import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import numpy as np

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.download import (
    ProgressCallback,
    StartedDownload,
    download_file,
    ignore_progress,
    stream_bounded_file,
)
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.teachers.teacher import PatchVerifier, add_provisional_codes, verify_codes
from petrel.protocol.codes import Codes
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Manifest
from petrel.protocol.teacher_files import build_withheld_codes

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
        self._cached: CachedCodes | None = None

    def read_cached_codes(self, manifest: Manifest) -> Codes | None:
        """Return the verified codes of `manifest` if they need no download."""
        cached = self._load_cache(manifest)
        try:
            return verify_codes(manifest, cached.codes) if cached else None
        except VerificationError:
            return None

    def prepare_base(self, manifest: Manifest) -> bool:
        """Bring an older cache up to `manifest`, during the wait for its successor.

        Return whether the successor's patch applies to the cache.
        """
        cached = self._load_cache(manifest)
        if cached is not None and cached.version < manifest.version:
            with suppress(TransportError):
                self._patch_cache(manifest, cached, retry_seconds=0)
        return self._cached is not None and self._cached.version == manifest.version

    def fetch_codes(
        self,
        manifest: Manifest,
        on_progress: ProgressCallback,
        patch: StartedDownload | None = None,
    ) -> Codes:
        """Return the verified codes of `manifest`, and cache them. `patch` is from its parent."""
        cached, codes = self._cached, None
        if cached is not None and cached.version == manifest.parent_version:
            codes = self._patch_cache(manifest, cached, on_progress, patch)
        elif (cached := self._load_cache(manifest)) and cached.version < manifest.version:
            codes = self._patch_cache(manifest, cached, on_progress)
        elif cached is not None:
            codes = self.read_cached_codes(manifest)
        if codes is None:
            shape = manifest.image_count, len(manifest.findings)
            codes = self._patch_cache(
                manifest, CachedCodes(0, build_withheld_codes(shape)), on_progress
            )
        if codes is None:
            download = partial(self._download, manifest, "codes", on_progress)
            codes = self._try_endpoints(lambda: verify_codes(manifest, download()))
            self._write_cache(manifest, codes)
        return codes

    def record_download(self, manifest: Manifest, codes: Codes) -> None:
        """Make it the cached teacher. If the disk lacks space, first delete the older one."""
        self._state.record_download(manifest)
        if self._state.read_cached_version(manifest.cluster_id) < manifest.version:
            self._state.replace_download(manifest, codes.data)

    def add_provisional_codes(
        self, manifest: Manifest, trusted_codes: Codes, on_progress: ProgressCallback
    ) -> Codes:
        """Return the verified codes of both tiers."""
        path = self._state.get_provisional_path(manifest.cluster_id)
        with suppress(VerificationError):
            return add_provisional_codes(
                manifest, trusted_codes, self._state.read_cache(path) or b""
            )

        def download_codes() -> Codes:
            content = self._download(manifest, "provisional", on_progress)
            codes = add_provisional_codes(manifest, trusted_codes, content)
            if self._will_be_cached(manifest):
                self._state.write_cache(path, content)
            return codes

        return self._try_endpoints(download_codes)

    def _will_be_cached(self, manifest: Manifest) -> bool:
        """An older or retracted version must not replace the cached teacher's files."""
        newest = self._state.read_newest_manifest(manifest.cluster_id)
        is_retracted = newest is not None and newest.find_retraction(manifest.version) is not None
        cached_version = self._state.read_cached_version(manifest.cluster_id)
        return manifest.version >= cached_version and not is_retracted

    def _load_cache(self, manifest: Manifest) -> CachedCodes | None:
        """Another job may have cached a later version than this one has in memory."""
        if (self._cached is None or self._cached.version != manifest.version) and (
            stored := self._state.read_teacher_codes(manifest.cluster_id, manifest.version)
        ):
            self._cached = CachedCodes(stored[0], np.frombuffer(stored[1], np.uint8))
        return self._cached

    def _write_cache(self, manifest: Manifest, codes: Codes) -> None:
        self._cached = CachedCodes(manifest.version, codes)
        self._state.write_teacher_codes(manifest, codes.data)

    def _patch_cache(
        self,
        manifest: Manifest,
        cached: CachedCodes,
        on_progress: ProgressCallback = ignore_progress,
        started: StartedDownload | None = None,
        retry_seconds: float | None = None,
    ) -> Codes | None:
        path, max_size = _describe_file(manifest, f"patch?base={cached.version}")
        verifier = PatchVerifier(manifest, cached.codes)
        try:
            stream_bounded_file(
                self._transport,
                path,
                max_size,
                verifier.consume_chunk,
                on_progress,
                started,
                retry_seconds,
            )
            codes = verifier.get_codes()
        except (VerificationError, ProblemError) as error:
            logger.info("Cannot start from cached version %d: %s", cached.version, error)
            return None
        self._write_cache(manifest, codes)
        return codes

    def _try_endpoints(self, download_codes: Callable[[], Codes]) -> Codes:
        """After a digest mismatch, try the next endpoint."""
        for _ in self._transport.endpoints[1:]:
            with suppress(VerificationError):
                return download_codes()
            self._transport.demote_endpoint(self._transport.endpoints[0])
        return download_codes()

    def _download(self, manifest: Manifest, file_name: str, on_progress: ProgressCallback) -> bytes:
        return download_file(self._transport, *_describe_file(manifest, file_name), on_progress)


def _describe_file(manifest: Manifest, file_name: str) -> tuple[str, int]:
    """Return its path and its largest possible size."""
    max_size = 2 * manifest.image_count * len(manifest.findings) + 2**24
    return f"/v1/teachers/{manifest.version}/{file_name}", max_size
