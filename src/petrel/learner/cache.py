"""A model's outputs on disk, by the SHA-256 of each image's bytes.

The SQLite database lies beside the model, in the directory that the model's digest names. So an
entry is valid for any image ID, proxy set and site, and a kill loses only the last few seconds.
"""

import logging
import os
import sqlite3
import time
import zlib
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from petrel.client.errors import StateError
from petrel.client.images.files import ImageError, ImageFile
from petrel.learner.inference import ImageModel, process_files

DATABASE_NAME = "outputs.sqlite"
SCHEMA = """
CREATE TABLE IF NOT EXISTS outputs (sha256 BLOB PRIMARY KEY, crc32 INTEGER, content BLOB);
CREATE TABLE IF NOT EXISTS files (path BLOB PRIMARY KEY, status TEXT, sha256 BLOB) WITHOUT ROWID;
"""
"""`files` saves reading a file whose digest is not signed, while its status is unchanged."""
COMMIT_INTERVAL_SECONDS = 2
LOCK_TIMEOUT_SECONDS = 120
DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

Entry = tuple[ImageFile, str | None, bytes, bytes]
"""(file, status, sha256, content)."""

Keys = NDArray[np.uint64]
"""Results of `compute_key`."""

logger = logging.getLogger(__name__)


def compute_key(sha256: bytes) -> int:
    return int.from_bytes(sha256[:8])


class OutputCache:
    """Several processes may share the database."""

    def __init__(self, model: ImageModel) -> None:
        self.model = model
        self.computed_count = 0
        """The images that this instance ran the model on."""
        self._path = model.path.with_name(DATABASE_NAME)

    def load_outputs(
        self,
        files: Sequence[ImageFile],
        on_progress: Callable[[int], None] = lambda _: None,
        image_keys: Keys | None = None,
    ) -> tuple[NDArray[np.float16], dict[int, ImageError]]:
        """Return [file, value], and by row the errors of the files whose rows are zero instead.

        Missing outputs are computed. `on_progress` receives the number of finished files, and
        `image_keys` the key of each readable one. Raises StateError if the database cannot be
        written.
        """
        image_keys = np.zeros(len(files), np.uint64) if image_keys is None else image_keys
        try:
            try:
                return self._load_outputs(files, on_progress, image_keys)
            except sqlite3.DatabaseError as error:
                if error.sqlite_errorcode & 0xFF not in DAMAGE_CODES:
                    raise
                logger.warning("%s is damaged, and is computed again: %s", self._path, error)
                self._path.unlink(missing_ok=True)
                return self._load_outputs(files, on_progress, image_keys)
        except (sqlite3.Error, OSError) as error:
            raise StateError(f"cannot use the embedding cache {self._path}: {error}") from error

    def _load_outputs(
        self, files: Sequence[ImageFile], on_progress: Callable[[int], None], image_keys: Keys
    ) -> tuple[NDArray[np.float16], dict[int, ImageError]]:
        outputs = np.zeros((len(files), self.model.output_size), "<f2")
        errors: dict[int, ImageError] = {}
        # The status precedes the read, so a change during the read invalidates the entry.
        statuses = [None if file.sha256 or file.refusal else read_status(file) for file in files]
        with closing(sqlite3.connect(self._path, LOCK_TIMEOUT_SECONDS)) as database:
            database.executescript(SCHEMA)
            missing_rows = []
            with database:
                database.execute("BEGIN")
                for row, (file, status) in enumerate(zip(files, statuses, strict=True)):
                    if found := _find_output(database, file, status):
                        image_keys[row] = compute_key(found[0])
                        outputs[row] = np.frombuffer(found[1], "<f2")
                    else:
                        missing_rows.append(row)
            entries: list[Entry] = []
            committed_at = time.monotonic()
            with closing(process_files(self.model, (files[i] for i in missing_rows))) as results:
                for index, (row, result) in enumerate(zip(missing_rows, results, strict=True)):
                    if isinstance(result, ImageError):
                        errors[row] = result
                    else:
                        image_keys[row] = compute_key(result.image_sha256)
                        outputs[row] = result.values
                        self.computed_count += 1
                        content = outputs[row].tobytes()
                        entries.append((files[row], statuses[row], result.image_sha256, content))
                    if time.monotonic() - committed_at >= COMMIT_INTERVAL_SECONDS:
                        store_entries(database, entries)
                        entries, committed_at = [], time.monotonic()
                        on_progress(len(files) - len(missing_rows) + index + 1)
            store_entries(database, entries)
        return outputs, errors


def list_cached_paths(directory: Path) -> list[str]:
    """Return the unsigned files that the cache in `directory` has read; none if it is unusable."""
    uri = f"{(directory / DATABASE_NAME).absolute().as_uri()}?mode=ro"
    try:
        with closing(sqlite3.connect(uri, LOCK_TIMEOUT_SECONDS, uri=True)) as database:
            return [os.fsdecode(path) for [path] in database.execute("SELECT path FROM files")]
    except sqlite3.Error:
        return []


def read_status(file: ImageFile) -> str | None:
    try:
        status = os.stat(file.path)  # noqa: PTH116
    except (OSError, ValueError):
        return None
    return f"{status.st_ino} {status.st_size} {status.st_mtime_ns} {status.st_ctime_ns}"


def _find_output(
    database: sqlite3.Connection, file: ImageFile, status: str | None
) -> tuple[bytes, bytes] | None:
    """Return the image's SHA-256 and its output."""
    query = "SELECT sha256, crc32, content FROM outputs WHERE sha256 = "
    if status is None:
        cursor = database.execute(query + "?", [file.sha256])
    else:
        query += "(SELECT sha256 FROM files WHERE path = ? AND status = ?)"
        cursor = database.execute(query, [os.fsencode(file.path), status])
    for sha256, crc32, content in cursor:
        if isinstance(content, bytes) and zlib.crc32(sha256 + content) == crc32:
            return sha256, content
    return None


def store_entries(database: sqlite3.Connection, entries: list[Entry]) -> None:
    with database:
        for file, status, sha256, content in entries:
            values = sha256, zlib.crc32(sha256 + content), content
            database.execute("REPLACE INTO outputs VALUES (?, ?, ?)", values)
            if status is not None:
                path = os.fsencode(file.path)
                database.execute("REPLACE INTO files VALUES (?, ?, ?)", (path, status, sha256))
