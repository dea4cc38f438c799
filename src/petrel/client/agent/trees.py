"""Directory trees that a learner wrote. They may have read-only entries and symbolic links."""

import os
import shutil
import stat
import sys
from pathlib import Path

from petrel.files.directories import open_descriptor, sync_directory


def make_writable(path: Path) -> None:
    if not (mode := path.stat().st_mode) & stat.S_IWUSR:
        path.chmod(mode | stat.S_IWUSR)


def delete_tree(root: Path) -> None:
    if root.is_symlink():
        root.unlink()
    elif root.exists():
        for path in _list_tree(root):
            # A file may be a hard link to one of the site's, and only Windows needs it writable.
            if path.is_dir() or sys.platform == "win32":
                make_writable(path)
        shutil.rmtree(root)


def sync_tree(root: Path) -> None:
    for path in [*_list_tree(root), root.parent]:
        if path.is_dir():
            sync_directory(path)
            continue
        flags = os.O_RDONLY
        if sys.platform == "win32":  # It syncs only a descriptor that can write.
            make_writable(path)
            flags = os.O_RDWR
        with open_descriptor(path, flags) as descriptor:
            os.fsync(descriptor)


def _list_tree(root: Path) -> list[Path]:
    """Return the files and directories, but no symbolic link: its target is not the agent's."""
    return [path for path in [*root.rglob("*"), root] if not path.is_symlink()]
