"""The identity and the limits of a proxy set."""

import hashlib
import json
from collections.abc import Iterable, Sequence

MAX_FINDING_COUNT = 256
MAX_IMAGE_COUNT = 10_000_000


def join_image_ids(image_ids: Iterable[str]) -> bytes:
    """Return the image ID file: UTF-8, with a newline after each ID."""
    return "".join(f"{image_id}\n" for image_id in image_ids).encode()


def compute_proxy_set_id(image_id_file: bytes, findings: Sequence[str]) -> str:
    digest = hashlib.sha256(json.dumps(list(findings)).encode() + b"\n")
    digest.update(image_id_file)
    return digest.hexdigest()
