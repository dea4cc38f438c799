"""Immutable, content-addressed files: teachers, smoothing states, statistics and archives.

A blob is hashed whole before its first use in a process. That pass leaves a checksum per block in
memory, so each later read is verified too. All methods block. A lack of descriptors or memory
raises UnavailableError, never BlobMissingError.
"""

import hashlib
import os
import re
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple, cast, get_args

import xxhash

from petrel.files.atomic_writes import TEMPORARY_SUFFIX
from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.protocol.errors import UnavailableError
from petrel.storage.disk import (
    create_reader,
    delete_paths,
    raise_if_exhausted,
    translate_disk_errors,
)

BLOCK_SIZE = 2**18
WRITEBACK_BYTES = 2**20

VersionKind = Literal["codes", "patch", "provisional", "residuals"]
ProxySetKind = Literal["image-ids", "image-keys"]
OldKind = Literal["state", "delta"]
"""Earlier releases wrote these, so data directories and backups may have them."""
BlobKind = Literal[
    VersionKind, OldKind, "statistics", "receipts", "index", "keys", "history", ProxySetKind
]
VERSION_KINDS: tuple[BlobKind, ...] = get_args(VersionKind)
FILE_NAME_PATTERN = re.compile(rf"({'|'.join(get_args(BlobKind))})-(\d+)-([0-9a-f]{{64}})")


class BlobName(NamedTuple):
    """`round_number` is the round whose transaction may refer to the blob."""

    kind: BlobKind
    round_number: int
    sha256: str

    def __str__(self) -> str:
        return f"{self.kind}-{self.round_number}-{self.sha256}"


def parse_blob_name(text: str) -> BlobName | None:
    match = FILE_NAME_PATTERN.fullmatch(text)
    return BlobName(cast(BlobKind, match[1]), int(match[2]), match[3]) if match else None


class BlobMissingError(UnavailableError):
    """This node has no intact copy of a blob."""


class BlobDigests:
    """The size, SHA-256 and block checksums of a byte stream."""

    def __init__(self) -> None:
        self.size = 0
        self.sha256 = hashlib.sha256()
        self._block_checksums = bytearray()
        self._last_block = xxhash.xxh3_64()

    def update(self, data: bytes | memoryview) -> None:
        self.sha256.update(data)
        remaining = memoryview(data)
        while remaining:
            part = remaining[: BLOCK_SIZE - self.size % BLOCK_SIZE]
            self._last_block.update(part)
            self.size += len(part)
            remaining = remaining[len(part) :]
            if self.size % BLOCK_SIZE == 0:
                self._block_checksums += self._last_block.digest()
                self._last_block.reset()

    def read_range(self, descriptor: int, start: int, stop: int) -> bytes | None:
        """Return those bytes of the stream's file, or None if they differ. Raises OSError."""
        indices = range(start // BLOCK_SIZE, -(-min(stop, self.size) // BLOCK_SIZE))
        blocks = [os.pread(descriptor, BLOCK_SIZE, index * BLOCK_SIZE) for index in indices]
        if not all(map(self.matches_block, indices, blocks)):
            return None
        base = indices.start * BLOCK_SIZE
        return b"".join(blocks)[start - base : stop - base]

    def matches_block(self, block_index: int, block: bytes) -> bool:
        expected = self._block_checksums[8 * block_index : 8 * block_index + 8]
        return xxhash.xxh3_64_digest(block) == (expected or self._last_block.digest())


class BlobWriter:
    """A temporary file that `BlobStore.commit` turns into a blob. Dropping it deletes the file."""

    def __init__(self, directory: Path) -> None:
        self.digests = BlobDigests()
        self._writeback_offset = 0
        with translate_disk_errors():
            create_directory(directory)
            self.file = tempfile.NamedTemporaryFile(  # noqa: SIM115
                dir=directory, suffix=TEMPORARY_SUFFIX
            )

    def append(self, data: bytes | memoryview) -> None:
        with translate_disk_errors():
            self.file.write(data)
            if (stop := self.file.tell()) - self._writeback_offset >= WRITEBACK_BYTES:
                # On dirty pages this starts the writeback and evicts nothing; `commit` waits less.
                start, self._writeback_offset = self._writeback_offset, stop
                os.posix_fadvise(self.file.fileno(), start, stop - start, os.POSIX_FADV_DONTNEED)
        self.digests.update(data)

    def read_range(self, start: int, stop: int) -> bytes:
        """Return verified bytes of what was appended. Raises ApiError."""
        with translate_disk_errors():
            self.file.flush()
            if (content := self.digests.read_range(self.file.fileno(), start, stop)) is None:
                raise UnavailableError("the disk has damaged a temporary file")
        return content


class BlobStore:
    # Bounds the memory for checksums; an evicted blob is hashed again on its next use.
    MAX_VERIFIED_COUNT = 512

    def __init__(self, directory: Path, temporary_directory: Path) -> None:
        self._directory = directory
        self._temporary_directory = temporary_directory
        self._verified: dict[BlobName, BlobDigests] = {}
        create_directory(directory)

    def __reduce__(self) -> tuple[object, ...]:
        """Another process verifies each blob itself."""
        return BlobStore, (self._directory, self._temporary_directory)

    def create_writer(self) -> BlobWriter:
        return BlobWriter(self._temporary_directory)

    def commit(self, writer: BlobWriter, kind: BlobKind, round_number: int) -> BlobName:
        """Sync the content of `writer` and give it its name, atomically. Raises ApiError."""
        name = BlobName(kind, round_number, writer.digests.sha256.hexdigest())
        with translate_disk_errors(), writer.file as file:
            file.flush()
            os.fdatasync(file.fileno())
            create_directory(self._directory)
            link = Path(f"{file.name}.link{TEMPORARY_SUFFIX}")
            link.hardlink_to(file.name)
            link.replace(self._get_path(name))
            sync_directory(self._directory)
        self._mark_verified(name, writer.digests)
        return name

    def write_blob(
        self, kind: BlobKind, round_number: int, content: bytes | memoryview
    ) -> BlobName:
        writer = self.create_writer()
        writer.append(content)
        return self.commit(writer, kind, round_number)

    def get_verified_size(self, name: BlobName) -> int | None:
        """Return the size if this process has verified the blob. Does not block."""
        digests = self._verified.get(name)
        return None if digests is None else digests.size

    def verify_blob(self, name: BlobName, bypass_cache: bool = False) -> BlobDigests:
        """Hash the whole file; raise BlobMissingError unless it matches its name."""
        digests = BlobDigests()
        try:
            with open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
                read_range = create_reader(descriptor, bypass_cache)
                while block := read_range(BLOCK_SIZE, digests.size):
                    digests.update(block)
        except OSError as error:
            raise_if_exhausted(error)
            raise self._report_missing(name) from error
        if digests.sha256.hexdigest() != name.sha256:
            raise self._report_missing(name)
        self._mark_verified(name, digests)
        return digests

    def scrub_blob(self, name: BlobName) -> bool:
        """Verify the copy on the disk; return whether it was rewritten from the page cache.

        Raises BlobMissingError if neither is intact, and ApiError if the write fails.
        """
        with suppress(BlobMissingError):
            self.verify_blob(name, bypass_cache=True)
            return False
        size, writer = self.verify_blob(name).size, self.create_writer()
        for start in range(0, size, BLOCK_SIZE):
            writer.append(self.read_range(name, start, start + BLOCK_SIZE))
        self.commit(writer, name.kind, name.round_number)
        return True

    def read_range(self, name: BlobName, start: int, stop: int) -> bytes:
        """Return verified bytes, fewer at the end of the blob; raise BlobMissingError."""
        digests = self._verified.get(name) or self.verify_blob(name)
        try:
            with open_descriptor(self._get_path(name), os.O_RDONLY) as descriptor:
                content = digests.read_range(descriptor, start, stop)
        except OSError as error:
            raise_if_exhausted(error)
            raise self._report_missing(name) from error
        if content is None:
            raise self._report_missing(name)
        return content

    def list_blobs(self) -> set[BlobName]:
        with translate_disk_errors(), suppress(FileNotFoundError, NotADirectoryError):
            # A Path interns its name, and the table of interned strings never shrinks.
            names = map(parse_blob_name, os.listdir(self._directory))  # noqa: PTH208
            return set(filter(None, names))
        return set()

    def delete_blob(self, name: BlobName) -> None:
        self._verified.pop(name, None)
        delete_paths([self._get_path(name)])

    def _mark_verified(self, name: BlobName, digests: BlobDigests) -> None:
        self._verified[name] = digests
        for evicted_name in list(self._verified)[: -self.MAX_VERIFIED_COUNT]:
            self._verified.pop(evicted_name, None)

    def _report_missing(self, name: BlobName) -> BlobMissingError:
        self._verified.pop(name, None)
        return BlobMissingError(f"the {name.kind} file of round {name.round_number} is unavailable")

    def _get_path(self, name: BlobName) -> Path:
        return self._directory / str(name)
