"""The operator's request for a successor of the proxy set, and the description of its effect."""

from typing import Annotated

from msgspec import Meta, Struct

from petrel.protocol.operator.fields import Request
from petrel.protocol.proxy_set import MAX_FINDING_COUNT
from petrel.protocol.recovery.backups import FileName

MAX_IMAGE_ID_FILE_BYTES = 2**30


class StoredImageIds(Struct, frozen=True):
    """The name under which the cluster keeps an image ID file, for at least 100 rounds."""

    name: FileName


class ProxySetUpdate(Request, frozen=True):
    """`image_ids` names a stored file. `predecessor` is the `id` of the set that it replaces."""

    predecessor: str
    image_ids: FileName
    findings: Annotated[list[str], Meta(min_length=1, max_length=MAX_FINDING_COUNT)]
    is_preview: bool = False


class ProxySetChange(Struct, frozen=True):
    """How set `id` differs from `predecessor`. They are equal if the request changes nothing.

    `moved_image_count` counts the kept images in another row. `new_range_image_count` counts the
    kept images that become range images for the first time, and `range_image_count` the set's
    images that are or ever were one.
    """

    id: str
    predecessor: str
    first_round: int
    image_count: int
    added_image_count: int = 0
    withdrawn_image_count: int = 0
    moved_image_count: int = 0
    added_findings: list[str] = []
    has_moved_findings: bool = False
    new_range_image_count: int = 0
    range_image_count: int = 0
    pool_image_count: int = 0
    withdrawn_reference_image_count: int = 0
    removed_findings: list[str] = []
    """Only an update that no round has used can have added these."""
