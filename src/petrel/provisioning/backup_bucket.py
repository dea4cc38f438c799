"""A backup's files in S3-compatible storage.

A lock there would need an expiry, which a paused process outlives. So concurrent backups all copy
files, and conditional writes keep an older backup from replacing the index or its copy.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from petrel.client.operator.backup_directory import BackupError
from petrel.client.operator.backup_storage import LOCK_FILE, FileStatus
from petrel.storage.buckets import Bucket, ObjectStatus, WriteConflictError


class BucketStorage:
    """A `BackupStorage`. The store checks its own objects, and charges for each read."""

    routine_check_bytes = 0

    def __init__(self, url: str) -> None:
        self._bucket = Bucket(url)
        self._expected_etags: dict[str, str | None] = {}

    def get_location(self, key: str = "") -> str:
        return f"{self._bucket.url}/{key}".removesuffix("/")

    def get_status(self, key: str) -> FileStatus | None:
        status = self._bucket.list_objects(key).get(key)
        return _convert_status(status) if status else None

    def list_entries(self, directory: str) -> dict[str, FileStatus | None]:
        prefix, entries = f"{directory}/" if directory else "", dict[str, FileStatus | None]()
        for key, status in self._bucket.list_objects(prefix).items():
            name, separator, _ = key.removeprefix(prefix).partition("/")
            if name:  # Consoles mark a directory with an object whose key ends in a slash.
                entries[name] = None if separator else _convert_status(status)
        return entries

    def read_file(self, key: str) -> bytes:
        return self._bucket.read_object(key)[0]

    def write_file(self, key: str, content: bytes) -> None:
        if key not in self._expected_etags:
            self._bucket.write_object(key, content)
            return
        try:
            etag = self._bucket.replace_object(key, content, self._expected_etags[key])
        except WriteConflictError as error:
            raise self._create_conflict_error(key) from error
        self._expected_etags[key] = etag

    def delete_file(self, key: str) -> None:
        self._bucket.delete_object(key)

    @contextmanager
    def exclude_other_writers(self, *index_keys: str) -> Iterator[None]:
        self._bucket.require_conditional_writes(LOCK_FILE)
        self._expected_etags = {key: self._fetch_etag(key) for key in index_keys}
        try:
            yield
        except BackupError as error:
            # The backup that finished first deletes superseded files, which this one then misses.
            for key, expected_etag in self._expected_etags.items():
                if self._fetch_etag(key) != expected_etag:
                    raise self._create_conflict_error(key) from error
            raise
        finally:
            self._expected_etags.clear()

    def _fetch_etag(self, key: str) -> str | None:
        try:
            return self._bucket.read_object(key)[1]
        except FileNotFoundError:
            return None

    def _create_conflict_error(self, key: str) -> BackupError:
        return BackupError(
            f"another backup changed {self.get_location(key)} meanwhile; repeat the command"
        )


def _convert_status(status: ObjectStatus) -> FileStatus:
    return FileStatus(status.size, round(status.modified_at.timestamp() * 1000) * 10**6)
