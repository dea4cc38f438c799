"""The state directory: what a site's job must remember across crashes and restarts.

    v1/tokens/<token hash>.json                 the site and proxy set last reported for a token
    v1/signing-keys/<CA hash>.json              the successors of the credentials' signing key
    v1/endpoints/<authority hash>.json          the newest endpoint list, once nodes have changed
    v1/proxy-sets/<id>                          cached image IDs
    v1/proxy-sets/<id>.json                     the description of a set other than the accepted one
    v1/clusters/<id>/newest.json                the newest manifest seen, as it was served
    v1/clusters/<id>/<version>.codes            the cached teacher
    v1/clusters/<id>/provisional                the cached provisional labels
    v1/clusters/<id>/uploads/<site>/<sha256>    the idempotency key and progress of one upload

Records are synced and replaced atomically. Caches are verified on use, so they are not synced.
"""

import hashlib
import logging
import os
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import platformdirs

from petrel.client.errors import StateError
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_atomically
from petrel.files.directories import create_directory
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.messages import Manifest, SiteInfo

T = TypeVar("T")

STATE_DIRECTORY_VARIABLE = "PETREL_STATE_DIRECTORY"
FORMAT_VERSION = "v1"
MAX_TEMPORARY_AGE_SECONDS = 3600
LOCK_TIMEOUT_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _hash_name(name: str) -> str:
    """Map a name that the server chose to a safe file name."""
    return hashlib.sha256(name.encode()).hexdigest()[:32]


class StateDirectory:
    """Any number of processes, sites and clusters may share one directory."""

    def __init__(self, directory: Path | None = None) -> None:
        default = os.environ.get(STATE_DIRECTORY_VARIABLE) or platformdirs.user_state_dir("petrel")
        self.root = Path(directory or default).absolute() / FORMAT_VERSION

    def get_token_path(self, token: str) -> Path:
        return self.root / "tokens" / f"{_hash_name(token)}.json"

    def get_endpoint_list_path(self, ca_certificate: str) -> Path:
        return self.root / "endpoints" / f"{_hash_name(ca_certificate)}.json"

    def get_proxy_set_path(self, proxy_set_id: str) -> Path:
        return self.root / "proxy-sets" / _hash_name(proxy_set_id)

    def get_signing_keys_path(self, ca_certificate: str) -> Path:
        return self.root / "signing-keys" / f"{_hash_name(ca_certificate)}.json"

    def get_provisional_path(self, cluster_id: str) -> Path:
        return self._get_cluster_directory(cluster_id) / "provisional"

    def get_upload_directory(self, site: SiteInfo) -> Path:
        return self._get_cluster_directory(site.cluster_id) / "uploads" / _hash_name(site.site)

    def read_record(self, path: Path, record_type: type[T]) -> T | None:
        with self._translate_errors():
            try:
                return msgspec.json.decode(path.read_bytes(), type=record_type)
            except FileNotFoundError:
                return None
            except msgspec.DecodeError as error:
                raise StateError(f"{path} is damaged ({error}); delete it to go on") from error

    def write_record(self, path: Path, record: msgspec.Struct | msgspec.Raw) -> None:
        with self._translate_errors():
            create_directory(path.parent)
            with replace_atomically(path) as file:
                file.write(msgspec.json.encode(record))

    def read_cache(self, path: Path) -> bytes | None:
        with suppress(OSError):
            return path.read_bytes()
        return None

    def write_cache(self, path: Path, content: bytes | memoryview) -> None:
        """Cache `content`. A failure costs a later download, so it is only logged."""
        try:
            create_directory(path.parent)
            for leftover in path.parent.glob(f".*{TEMPORARY_SUFFIX}"):
                with suppress(FileNotFoundError):
                    if time.time() - leftover.stat().st_mtime > MAX_TEMPORARY_AGE_SECONDS:
                        leftover.unlink()
            with replace_atomically(path, should_sync=False) as file:
                file.write(content)
        except OSError as error:
            logger.warning("Cannot cache %s: %s", path, error)

    @contextmanager
    def lock_directory(
        self,
        directory: Path,
        waiting_message: str = "",
        timeout_seconds: float = LOCK_TIMEOUT_SECONDS,
    ) -> Iterator[Callable[[], None]]:
        """Exclude other threads and processes; yield a function that tells them of progress.

        Raises StateError once the holder has reported none for `timeout_seconds`.
        """
        path = directory / ".lock"

        def report_contention() -> None:
            if waiting_message:
                logger.warning("%s", waiting_message)

        def report_progress() -> None:
            with suppress(OSError):
                path.touch()

        with ExitStack() as stack:
            try:
                with self._translate_errors():
                    create_directory(directory)
                    stack.enter_context(lock_file(path, report_contention, timeout_seconds))
            except LockTimeoutError as error:
                raise StateError(
                    f"{error} after {timeout_seconds:g} s without progress; wait for that process, "
                    "or end it"
                ) from error
            yield report_progress

    def record_manifest(self, manifest: Manifest, document: bytes) -> Manifest:
        """Durably record the signed `document` unless a newer one was seen; return the newest."""
        directory = self._get_cluster_directory(manifest.cluster_id)
        with self.lock_directory(directory):
            newest = self.read_newest_manifest(manifest.cluster_id)
            if newest is not None and newest.version >= manifest.version:
                return newest
            self.write_record(directory / "newest.json", msgspec.Raw(document))
            return manifest

    def read_newest_manifest(self, cluster_id: str) -> Manifest | None:
        return self.read_record(self._get_cluster_directory(cluster_id) / "newest.json", Manifest)

    def read_newest_document(self, cluster_id: str) -> msgspec.Raw | None:
        return self.read_record(
            self._get_cluster_directory(cluster_id) / "newest.json", msgspec.Raw
        )

    def read_teacher_codes(self, cluster_id: str) -> tuple[int, bytes] | None:
        """Return the newest cached version and its unverified codes."""
        for version, path in sorted(self._list_teachers(cluster_id).items(), reverse=True):
            if (content := self.read_cache(path)) is not None:
                return version, content
        return None

    def write_teacher_codes(self, manifest: Manifest, content: memoryview) -> None:
        directory = self._get_cluster_directory(manifest.cluster_id)
        self.write_cache(directory / f"{manifest.version}.codes", content)
        for _, path in sorted(self._list_teachers(manifest.cluster_id).items())[:-1]:
            with suppress(OSError):
                path.unlink()

    def _list_teachers(self, cluster_id: str) -> dict[int, Path]:
        paths = self._get_cluster_directory(cluster_id).glob("*.codes")
        return {int(path.stem): path for path in paths if path.stem.isdecimal()}

    def _get_cluster_directory(self, cluster_id: str) -> Path:
        return self.root / "clusters" / _hash_name(cluster_id)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise StateError(
                f"cannot use the state directory: {error}; choose a writable, persistent one with "
                f"--state-directory or {STATE_DIRECTORY_VARIABLE}"
            ) from error
