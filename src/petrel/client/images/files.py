"""Finding image files, and reading one together with its digest."""

import hashlib
import os
import re
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from petrel.protocol.errors import PetrelError

IMAGE_SUFFIXES = (".png", ".jpg", ".jpeg", ".dcm", ".dicom")
SYSTEM_DIRECTORY_NAMES = {
    *("#recycle", "$recycle.bin", "@recycle", "recycler", "recycled", "network trash folder"),
    *("#snapshot", "~snapshot", "@recently-snapshot", "@sharesnap", "system volume information"),
    *("@eadir", "@__thumb", "@transcode", "__macosx", "lost+found", "dfsrprivate"),
}
"""File servers and operating systems keep deleted files, snapshots and thumbnails in these."""
DICOM_PREAMBLE_BYTES = 128
DICOM_MAGIC = b"DICM"
MAX_LISTED_ERROR_COUNT = 20
ESCAPING_PATH = re.compile(
    r"^/|(^|/)\.\.(/|$)|[\\\x00]" + (r"|:|[. ](/|$)" if sys.platform == "win32" else "")
)


class ImageError(PetrelError):
    """An image, a directory of images or their index cannot be used. The message names it."""


class ImageFile(Struct, frozen=True, gc=False):
    """`sha256` is the signed digest, if any. `refusal` says why the file must not be read."""

    image_id: str
    path: str
    sha256: bytes | None = None
    refusal: str | None = None

    def read_verified(self) -> tuple[bytes, bytes]:
        """Return the content and its SHA-256. Raises ImageError."""
        if self.refusal:
            raise ImageError(f"the image {self.image_id!r} {self.refusal}")
        try:
            with open(self.path, "rb", buffering=0) as file:  # noqa: PTH123
                content = file.read()
        except OSError as error:
            raise ImageError(f"cannot read the image {self.path}: {error.strerror}") from error
        digest = hashlib.sha256(content).digest()
        if self.sha256 not in (None, digest):
            raise ImageError(
                f"the image {self.path} is changed or truncated: its SHA-256 differs from the "
                "signed one; run `petrel proxy-set fetch`"
            )
        return content, digest


def list_image_ids(directory: Path) -> list[str]:
    """Return the sorted relative paths of the PNG, JPEG and DICOM files. Raises ImageError."""
    return classify_files(directory)[0]


def classify_files(directory: Path) -> tuple[list[str], list[str]]:
    """Return the sorted relative paths of the images, and of all else. Raises ImageError.

    A file that cannot be opened counts as an image, so that its reader reports the cause.
    """
    image_ids, skipped_names = list[str](), list[str]()
    for name, entry in walk_files(directory):
        is_image = True
        with suppress(ImageError):
            is_image = is_image_file(entry)
        (image_ids if is_image else skipped_names).append(name)
    return sorted(image_ids), sorted(skipped_names)


def walk_files(directory: Path) -> Iterator[tuple[str, os.DirEntry[str]]]:
    """Yield each file that is not hidden, with its relative path. Raises ImageError.

    A system directory is yielded instead of its files, with a final slash.
    """
    pending: list[tuple[Path, str, tuple[Path, ...]]] = [(directory, "", ())]
    try:
        while pending:
            path, prefix, ancestors = pending.pop()
            if (resolved := path.resolve()) in ancestors:  # A symbolic link forms a cycle.
                continue
            with os.scandir(path) as entries:
                for entry in entries:
                    if entry.name.startswith("."):
                        continue
                    name = prefix + entry.name
                    if entry.is_dir() and entry.name.lower() in SYSTEM_DIRECTORY_NAMES:
                        yield f"{name}/", entry
                    elif entry.is_dir():
                        pending.append((Path(entry.path), f"{name}/", (*ancestors, resolved)))
                    elif entry.is_file() or entry.is_symlink():
                        yield name, entry
    except OSError as error:
        raise ImageError(f"cannot list {error.filename}: {error.strerror}") from error


def is_image_file(entry: os.DirEntry[str]) -> bool:
    """Archives export DICOM files without a suffix, or named by a UID. Raises ImageError."""
    if entry.is_dir():
        return False
    if entry.name.lower().endswith(IMAGE_SUFFIXES):
        return True
    try:
        with Path(entry.path).open("rb", buffering=0) as file:
            header = file.read(DICOM_PREAMBLE_BYTES + len(DICOM_MAGIC))
    except OSError as error:
        raise ImageError(f"cannot read {entry.path}: {error.strerror}") from error
    return header[DICOM_PREAMBLE_BYTES:] == DICOM_MAGIC and entry.name.upper() != "DICOMDIR"


def format_listing(lines: Sequence[str]) -> str:
    """Return the first lines, each indented after a newline, and the count of the others."""
    listed = list(lines[:MAX_LISTED_ERROR_COUNT])
    if len(lines) > len(listed):
        listed.append(f"and {len(lines) - len(listed):,} more")
    return "".join(f"\n  {line}" for line in listed)
