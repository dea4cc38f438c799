"""Telling a local path from a URL, which `Path` would turn into a directory such as `s3:`."""

import os
import re
from pathlib import Path

# `Path` reduces `s3://` to `s3:/`. One letter before the colon is a Windows drive, and two
# digits after it are part of a time.
REMOTE_PREFIX = re.compile(r"[^/\\]{2,}:[/\\]+|[^/\\:]+@[^/\\:]+:|[^/\\:]{2,}:(?!\d\d)")


def parse_local_path(path: str | os.PathLike[str]) -> Path:
    """Raise ValueError for `SCHEME://...` and `HOST:...`. The result passes a second call."""
    if prefix := REMOTE_PREFIX.match(os.fspath(path)):
        # The remainder of a URL may have a password or a signature.
        raise ValueError(
            f"{prefix[0]}... is a URL; expected a local or mounted path (write a local name with a "
            "colon as ./NAME)"
        )
    return Path(path).absolute() if REMOTE_PREFIX.match(str(Path(path))) else Path(path)
