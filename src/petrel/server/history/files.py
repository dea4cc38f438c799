"""The histories' files: compressed, encrypted blobs, each replaced as a whole."""

import zlib
from functools import partial
from typing import Any, TypeVar

import msgspec
from cachetools import LRUCache

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata.records import HISTORY_FILES, HistoryFile
from petrel.metadata.teachers.history import FileChange
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.server.blobs.reconciler import get_history_name
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import CancellableSingleFlight, run_on_cpu
from petrel.storage.encryption import Keyring

PURPOSE = "history/1"
"""It ends with the version of the files' format."""
CACHED_FILE_COUNT = 6

Content = TypeVar("Content")


class HistoryFiles:
    """Its methods raise ApiError. Callers must not modify what they read."""

    def __init__(self, store: MetadataStore, blobs: ReplicatedBlobs, keyring: Keyring) -> None:
        self._store = store
        self._blobs = blobs
        self._keyring = keyring
        self._contents = LRUCache[str, tuple[HistoryFile, Any]](CACHED_FILE_COUNT)
        self._loads = CancellableSingleFlight[str, Any]()
        """At the start of a burst, every site asks for the same file."""

    async def read_file(
        self, snapshot: Snapshot, name: str, content_type: type[Content]
    ) -> Content | None:
        file = snapshot.get(HISTORY_FILES, name)
        if file is None or self._blobs.is_lost(get_history_name(file)):
            return None
        if (cached := self._contents.get(name)) is None or cached[0] != file:
            decoded = await self._loads.run(
                file.sha256, partial(self._load_content, file, content_type)
            )
            cached = self._contents[name] = file, decoded
        content: Content = cached[1]
        return content

    async def _load_content(self, file: HistoryFile, content_type: type[Content]) -> Content:
        sealed = await self._blobs.read_range(get_history_name(file))
        return await run_on_cpu(_decode, self._keyring.unseal(PURPOSE, sealed), content_type)

    async def write_file(
        self, snapshot: Snapshot, name: str, content: object, last_number: int
    ) -> FileChange:
        """Replicate the successor of the file in `snapshot`. A transaction must then record it."""
        sealed = self._keyring.seal(PURPOSE, await run_on_cpu(_encode, content))
        latest = get_latest_teacher(self._store.snapshot)
        assert latest is not None, "a history begins with a version"
        # That round is archived after the next version, and a superseded file is deleted with it.
        round_number = latest.manifest.round
        blob, acknowledgements = await self._blobs.replicate_blob("history", round_number, sealed)
        file = HistoryFile(round_number, blob.sha256, last_number)
        return FileChange(snapshot.get(HISTORY_FILES, name), file, acknowledgements)


def _encode(content: object) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(content), 1)


def _decode(compressed: bytes, content_type: type[Content]) -> Content:
    return msgspec.msgpack.decode(zlib.decompress(compressed), type=content_type)
