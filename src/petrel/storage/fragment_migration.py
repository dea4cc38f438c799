"""Converting the files of releases up to 0.4.0, `<round>/<attempt ID>`, into segments."""

import os
import re

from petrel.files.directories import open_descriptor, sync_directory
from petrel.storage.disk import translate_disk_errors
from petrel.storage.fragment_index import INDEX_SUFFIX, LOG_SUFFIX, encode_entry
from petrel.storage.fragment_store import FragmentStore

ATTEMPT_ID_PATTERN = re.compile("[0-9a-f]{32}")


def migrate_attempt_files(store: FragmentStore) -> None:
    """Each file becomes a log with one run, so no fragment is copied. Raises ApiError.

    The rename comes last, so an interrupted call can be repeated.
    """
    with translate_disk_errors():
        (store.directory / "replacement").unlink(missing_ok=True)  # Of an interrupted repair.
        for directory in map(store.get_round_directory, store.list_rounds()):
            paths = [p for p in directory.glob("*") if ATTEMPT_ID_PATTERN.fullmatch(p.name)]
            for path in paths:
                with (
                    open_descriptor(path, os.O_RDONLY) as log,
                    path.with_suffix(INDEX_SUFFIX).open("wb") as index,
                ):
                    os.fdatasync(log)
                    index.write(encode_entry(path.name, 0, os.fstat(log).st_size, 0))
                    index.flush()
                    os.fdatasync(index.fileno())
            if paths:
                sync_directory(directory)
                for path in paths:
                    path.rename(path.with_suffix(LOG_SUFFIX))
                sync_directory(directory)
