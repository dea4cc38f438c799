"""Giving a new file the permissions of the one that it replaces, and never wider ones."""

import os
import stat
import sys
from contextlib import suppress
from pathlib import Path

ACL_ATTRIBUTE = "system.posix_acl_access"
DEFAULT_MODE = 0o666


def open_replacement(replaced_path: Path, path: str, flags: int) -> int:
    """Create `path` with the owner, group, ACL and mode of `replaced_path`, if that exists.

    A user outside the group, or a file system without chown or chmod, gets no error. The new
    file's group then has only the access that both the former group and all other users had.
    """
    if sys.platform != "win32":  # There, a new file inherits its directory's ACL.
        try:
            replaced = replaced_path.stat()
        except FileNotFoundError:
            return os.open(path, flags, DEFAULT_MODE)
        mode = replaced.st_mode & 0o777
        descriptor = os.open(path, flags, mode & (~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3))
        with suppress(OSError):
            if os.fstat(descriptor).st_gid != replaced.st_gid:
                os.fchown(descriptor, -1, replaced.st_gid)
            _copy_acl(replaced_path, descriptor)
            os.fchmod(descriptor, mode)
            os.fchown(descriptor, replaced.st_uid, -1)
        return descriptor
    return os.open(path, flags, DEFAULT_MODE)


def _copy_acl(source: Path, descriptor: int) -> None:
    """With an ACL, the mode's group bits are its mask, so the mode alone could widen access."""
    if _has_acl(source):
        os.setxattr(descriptor, ACL_ATTRIBUTE, os.getxattr(source, ACL_ATTRIBUTE))
    elif _has_acl(descriptor):
        os.removexattr(descriptor, ACL_ATTRIBUTE)


def _has_acl(file: Path | int) -> bool:
    with suppress(OSError):
        return sys.platform == "linux" and ACL_ATTRIBUTE in os.listxattr(file)
    return False
