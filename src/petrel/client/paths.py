"""The paths that a site passes to the SDK and its commands."""

import os
from pathlib import Path

from petrel.files.local_paths import parse_local_path
from petrel.protocol.errors import PetrelError


def parse_path(path: str | os.PathLike[str], parameter_name: str = "path") -> Path:
    """Expand `~`, but not in a name such as Excel's `~$scores.csv`. A URL raises PetrelError."""
    try:
        return parse_local_path(os.path.expanduser(path))  # noqa: PTH111
    except ValueError as error:
        raise PetrelError(f"{parameter_name}: {error}") from error


def resolve_output_path(path: str | os.PathLike[str]) -> Path:
    """Return the file to replace. A rename would replace a symbolic link or a device itself."""
    expanded = parse_path(path)
    if os.path.exists(expanded) and not expanded.is_file():  # noqa: PTH110
        raise PetrelError(f"cannot write {path}: it is not a regular file")
    return Path(os.path.realpath(expanded))
