"""Reading, copying and replacing the files of a node that may create and delete some meanwhile."""

import ctypes
import os
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path

from petrel.files.atomic_writes import TEMPORARY_SUFFIX

ZERO_BLOCK = bytes(2**20)
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def read_written_bytes(path):
    """Return the file's content without the 64 MB of zeros that etcd preallocates."""
    with path.open("rb") as file:
        blocks = iter(partial(file.read, len(ZERO_BLOCK)), b"")
        return b"".join(block for block in blocks if block != ZERO_BLOCK).rstrip(b"\0")


def read_stored_files(directory):
    """Return the written bytes by path. Unlike `os.walk`, `rglob` fails on a deleted directory."""
    contents = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                contents[Path(parent, name)] = read_written_bytes(Path(parent, name))
    assert contents, f"{directory} has no file"
    return contents


def copy_without_data(source, destination):
    """Copy a cluster or node directory. A temporary file may be renamed during the copy."""
    ignore = shutil.ignore_patterns("data", f"*{TEMPORARY_SUFFIX}")
    return shutil.copytree(source, destination, ignore=ignore)


def replace_directory_with_file(path):
    """In one step, because a running node creates a missing directory again."""
    (other_path := path.with_name(f"{path.name}.replaced")).touch()
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(other_path), AT_FDCWD, bytes(path), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"cannot exchange {other_path} and {path}")
    shutil.rmtree(other_path)
