"""Replacing a small JSON file atomically and durably, also on a full disk.

The content overwrites a spare file, which then takes the file's name. The former file becomes the
next spare, so no block is allocated or freed. Spaces pad each content to RESERVED_BYTES.
"""

import os
from contextlib import suppress
from pathlib import Path

from petrel.files.directories import sync_directory

RESERVED_BYTES = 32 * 2**10


def reserve_space(path: Path) -> None:
    """Create the spare files of `path`, as far as the disk has space for them."""
    with suppress(OSError):
        for spare_path in _prepare_spare_paths(path):
            if not spare_path.exists():
                _overwrite_file(spare_path, b"")


def replace_reserved_file(path: Path, content: bytes) -> None:
    """Raises OSError. Calls for one `path` must not overlap."""
    source_path, next_path = sorted(_prepare_spare_paths(path), key=Path.exists, reverse=True)
    _overwrite_file(source_path, content)
    with suppress(OSError):  # The file is new, the other spare exists, or there are no hard links.
        next_path.hardlink_to(path)
    source_path.replace(path)
    sync_directory(path.parent)


def _prepare_spare_paths(path: Path) -> list[Path]:
    """Return the two paths of spare files, and delete any unusable file there.

    There are two, because the first write has no former file of the reserved size.
    """
    spare_paths = [path.with_name(f"{path.name}.spare-{index}") for index in range(2)]
    for spare_path in filter(Path.exists, spare_paths):
        status = spare_path.stat()
        # After a crash between the link and the rename, a spare is the file itself.
        if status.st_nlink > 1 or status.st_size < RESERVED_BYTES:
            spare_path.unlink()
    return spare_paths


def _overwrite_file(path: Path, content: bytes) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:  # noqa: PTH123
        file.write(content.ljust(RESERVED_BYTES))
        file.truncate()
        os.fsync(file.fileno())
