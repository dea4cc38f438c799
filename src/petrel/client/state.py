"""The state directory: what a site's job must remember across crashes and restarts.

    v1/tokens/<token hash>.json                 the site and proxy set last reported for a token
    v1/signing-keys/<CA hash>.json              the successors of the credentials' signing key
    v1/endpoints/<authority hash>.json          the newest endpoint list, once nodes have changed
    v1/receipts/<CA and site hash>.json         the site's last receipt; `.lost` marks a lost one
    v1/proxy-sets/<id>                          cached image IDs
    v1/proxy-sets/<id>.json                     the set's description
    v1/proxy-sets/<id>.other                    another set of its shape, listed under that default
    v1/clusters/<id>/newest.json                the newest manifest seen, as it was served
    v1/clusters/<id>/downloaded.json            the manifest of the newest complete download
    v1/clusters/<id>/<version>.codes            its codes, and those of a later, incomplete one
    v1/clusters/<id>/provisional                the cached provisional labels
    v1/clusters/<id>/lost/<signature hash>      an empty file for each version known to be lost
    v1/clusters/<id>/uploads/<site>/<sha256>    the idempotency key and progress of one upload
    v1/clusters/<id>/sites/<site>/              its known proxy sets, last teacher and warnings
    v1/clusters/<id>/delivered.json             the last teacher of a site that has no such record

Records are synced and replaced atomically. Caches are verified on use, so they are not synced.
"""

import hashlib
import logging
import os
import re
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import platformdirs

from petrel.client.errors import StateError
from petrel.client.paths import parse_path
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_atomically
from petrel.files.directories import create_directory, sync_directory
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.messages import Manifest, SiteInfo
from petrel.protocol.tasks import DEFAULT_TASK, check_task_name, get_task_directory

T = TypeVar("T")

STATE_DIRECTORY_VARIABLE = "PETREL_STATE_DIRECTORY"
FORMAT_VERSION = "v1"
MAX_TEMPORARY_AGE_SECONDS = 3600
LOCK_TIMEOUT_SECONDS = 60.0
SHA256_NAME = re.compile("[0-9a-f]{64}")
DOWNLOADED_FILE = "downloaded.json"
DELIVERED_FILE = "delivered.json"

logger = logging.getLogger(__name__)


def _hash_name(name: str) -> str:
    """Map a name that the server chose to a safe file name."""
    return hashlib.sha256(name.encode()).hexdigest()[:32]


def delete_old_temporary_files(directory: Path) -> None:
    """Delete what killed processes left. A recent file may belong to a running one."""
    for path in directory.glob(f".*{TEMPORARY_SUFFIX}"):
        with suppress(FileNotFoundError):
            if time.time() - path.stat().st_mtime > MAX_TEMPORARY_AGE_SECONDS:
                path.unlink()


class StateDirectory:
    """Any number of processes, sites, tasks and clusters may share one directory."""

    def __init__(
        self, directory: str | os.PathLike[str] | None = None, task: str = DEFAULT_TASK
    ) -> None:
        default = os.environ.get(STATE_DIRECTORY_VARIABLE) or platformdirs.user_state_dir("petrel")
        self.root = parse_path(directory or default, "state_directory").absolute() / FORMAT_VERSION
        # Releases before 0.4.0 did not expand `~`, and their directory may have pending uploads.
        literal_root = Path(directory or default).absolute() / FORMAT_VERSION
        if literal_root != self.root and literal_root.is_dir():
            logger.warning("Using %s; move it to %s.", literal_root.parent, self.root.parent)
            self.root = literal_root
        self.shared_root, self.root = (
            self.root,
            get_task_directory(self.root, check_task_name(task)),
        )

    def get_token_path(self, token: str) -> Path:
        return self.root / "tokens" / f"{_hash_name(token)}.json"

    def get_endpoint_list_path(self, ca_certificate: str) -> Path:
        return self.shared_root / "endpoints" / f"{_hash_name(ca_certificate)}.json"

    def get_proxy_set_path(self, proxy_set_id: str) -> Path:
        return self.root / "proxy-sets" / _hash_name(proxy_set_id)

    def get_proxy_set_info_path(self, proxy_set_id: str) -> Path:
        return self.get_proxy_set_path(proxy_set_id).with_suffix(".json")

    def record_other_set(self, default_id: str, other_id: str) -> None:
        """Record that an array under the default `default_id` may have `other_id`'s order."""
        path = self.get_proxy_set_path(default_id).with_suffix(".other")
        self.write_record(path, msgspec.Raw(msgspec.json.encode(other_id)))

    def read_other_set(self, default_id: str) -> str | None:
        content = self.read_cache(self.get_proxy_set_path(default_id).with_suffix(".other"))
        return None if content is None else content.decode(errors="replace").strip('"')

    def get_site_directory(self, cluster_id: str, site_name: str) -> Path:
        return self._get_cluster_directory(cluster_id) / "sites" / _hash_name(site_name)

    def get_receipt_path(self, ca_certificate: str, site_name: str) -> Path:
        return self.root / "receipts" / f"{_hash_name(ca_certificate + site_name)}.json"

    def get_signing_keys_path(self, ca_certificate: str) -> Path:
        return self.root / "signing-keys" / f"{_hash_name(ca_certificate)}.json"

    def get_provisional_path(self, cluster_id: str) -> Path:
        return self._get_cluster_directory(cluster_id) / "provisional"

    def get_upload_directory(self, site: SiteInfo) -> Path:
        return self._get_cluster_directory(site.cluster_id) / "uploads" / _hash_name(site.site)

    def list_upload_paths(self, site: SiteInfo | None) -> list[Path]:
        """Return the upload records of `site`, or of every site if it is None."""
        with self._translate_errors():
            directories = (
                [self.get_upload_directory(site)]
                if site
                else self.root.glob("clusters/*/uploads/*")
            )
            paths = [path for each in directories if each.is_dir() for path in each.iterdir()]
        return sorted(path for path in paths if SHA256_NAME.fullmatch(path.name))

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
            delete_old_temporary_files(path.parent)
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
            self._migrate_download(manifest.cluster_id)
            self.write_record(directory / "newest.json", msgspec.Raw(document))
            return manifest

    def read_newest_manifest(self, cluster_id: str) -> Manifest | None:
        return self.read_record(self._get_cluster_directory(cluster_id) / "newest.json", Manifest)

    def read_newest_document(self, cluster_id: str) -> msgspec.Raw | None:
        return self.read_record(
            self._get_cluster_directory(cluster_id) / "newest.json", msgspec.Raw
        )

    def read_teacher_codes(self, cluster_id: str, max_version: int) -> tuple[int, bytes] | None:
        """Return the newest cached version up to `max_version`, and its unverified codes."""
        for version, path in sorted(self._list_teachers(cluster_id).items(), reverse=True):
            if version <= max_version and (content := self.read_cache(path)) is not None:
                return version, content
        return None

    def write_teacher_codes(self, manifest: Manifest, content: memoryview) -> None:
        directory = self._get_cluster_directory(manifest.cluster_id)
        self.write_cache(directory / f"{manifest.version}.codes", content)
        self._delete_unused_codes(manifest.cluster_id, manifest.version)

    def read_downloaded_manifest(self, cluster_id: str) -> Manifest | None:
        """Return the manifest of the newest complete download, or else the newest one seen."""
        content = self.read_cache(self._get_cluster_directory(cluster_id) / DOWNLOADED_FILE)
        with suppress(msgspec.DecodeError):
            manifest = msgspec.json.decode(content or b"", type=Manifest)
            # A job with an earlier SDK replaces the codes, and not this record.
            if manifest.version in self._list_teachers(cluster_id):
                return manifest
        return self.read_newest_manifest(cluster_id)

    def read_cached_version(self, cluster_id: str) -> int:
        """Return that manifest's version if its codes exist, and otherwise 0."""
        manifest = self.read_downloaded_manifest(cluster_id)
        version = manifest.version if manifest else 0
        return version if version in self._list_teachers(cluster_id) else 0

    def record_download(self, manifest: Manifest) -> None:
        """Make it the cached teacher, unless its codes are not cached or a later download is."""
        cluster_id = manifest.cluster_id
        directory = self._get_cluster_directory(cluster_id)
        with self.lock_directory(directory):
            is_newest = manifest.version >= self.read_cached_version(cluster_id)
            if is_newest and manifest.version in self._list_teachers(cluster_id):
                self.write_cache(directory / DOWNLOADED_FILE, msgspec.json.encode(manifest))
                self._delete_unused_codes(cluster_id)

    def replace_download(self, manifest: Manifest, codes: memoryview) -> None:
        """Delete an older cached teacher, and then try to cache this one in its space."""
        cluster_id = manifest.cluster_id
        with self.lock_directory(self._get_cluster_directory(cluster_id)):
            if self.read_cached_version(cluster_id) >= manifest.version:
                return
            self.delete_download(cluster_id)
            self.write_teacher_codes(manifest, codes)
        self.record_download(manifest)

    def delete_download(self, cluster_id: str) -> None:
        """It needs no disk space."""
        with suppress(StateError):
            self._migrate_download(cluster_id)
        path = self._get_cluster_directory(cluster_id) / DOWNLOADED_FILE
        with self._translate_errors():
            for each in [*self._list_teachers(cluster_id).values(), path]:
                each.unlink(missing_ok=True)

    def read_delivered_manifest(self, cluster_id: str, site_name: str) -> Manifest | None:
        """Return the manifest of the highest version that a call has returned to the site."""
        path = self.get_site_directory(cluster_id, site_name) / DELIVERED_FILE
        default_path = self._get_cluster_directory(cluster_id) / DELIVERED_FILE
        return self.read_record(path, Manifest) or self.read_record(default_path, Manifest)

    def list_delivered_manifests(self, cluster_id: str) -> list[Manifest]:
        """Return the readable delivery records of all sites."""
        directory = self._get_cluster_directory(cluster_id)
        manifests = []
        for path in [directory / DELIVERED_FILE, *directory.glob(f"sites/*/{DELIVERED_FILE}")]:
            with suppress(StateError):
                manifests.append(self.read_record(path, Manifest))
        return list(filter(None, manifests))

    def record_delivered_manifest(self, manifest: Manifest, site_name: str) -> None:
        directory = self.get_site_directory(manifest.cluster_id, site_name)
        with self.lock_directory(directory):
            delivered = self.read_delivered_manifest(manifest.cluster_id, site_name)
            if delivered is None or manifest.version > delivered.version:
                self.write_record(directory / DELIVERED_FILE, manifest)

    def record_lost_version(self, manifest: Manifest) -> None:
        path = self._get_lost_marker_path(manifest)
        with self._translate_errors():
            create_directory(path.parent)
            path.touch()
            sync_directory(path.parent)

    def is_recorded_as_lost(self, manifest: Manifest) -> bool:
        with self._translate_errors():
            return self._get_lost_marker_path(manifest).exists()

    def _get_lost_marker_path(self, manifest: Manifest) -> Path:
        directory = self._get_cluster_directory(manifest.cluster_id)
        return directory / "lost" / _hash_name(manifest.signature)

    def _migrate_download(self, cluster_id: str) -> None:
        """Before 0.4.0, `newest.json` also stood for the last download of every site."""
        directory = self._get_cluster_directory(cluster_id)
        if self.read_cache(directory / DOWNLOADED_FILE) is None:
            newest = self.read_newest_manifest(cluster_id)
            if newest is not None and newest.version in self._list_teachers(cluster_id):
                self.write_record(directory / DELIVERED_FILE, newest)
                self.write_record(directory / DOWNLOADED_FILE, newest)

    def _delete_unused_codes(self, cluster_id: str, written_version: int = 0) -> None:
        """Keep the newest codes, the cached teacher's, and those that may replace that teacher."""
        downloaded = self.read_downloaded_manifest(cluster_id)
        for version, path in sorted(self._list_teachers(cluster_id).items())[:-1]:
            if downloaded is None or version not in (
                downloaded.version,
                max(downloaded.version, written_version),
            ):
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
