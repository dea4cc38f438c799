"""The paths that a site passes to the SDK and its commands."""

import os
from pathlib import Path

from petrel.protocol.errors import PetrelError


def expand_home(path: str | os.PathLike[str]) -> Path:
    """Unlike Path.expanduser, leave a name such as Excel's `~$scores.csv` unchanged."""
    return Path(os.path.expanduser(path))  # noqa: PTH111


def resolve_output_path(path: str | os.PathLike[str]) -> Path:
    """Return the file to replace. A rename would replace a symbolic link or a device itself."""
    expanded = expand_home(path)
    if os.path.exists(expanded) and not expanded.is_file():  # noqa: PTH110
        raise PetrelError(f"cannot write {path}: it is not a regular file")
    return Path(os.path.realpath(expanded))
