"""`index.json`: each image's digest, and its byte range in a tar shard."""

import hashlib
import re
from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from petrel.client.images.files import ESCAPING_PATH, ImageError
from petrel.protocol.proxy_images import SignedIndex

INDEX_FILE_NAME = "index.json"
SHARD_NAME_PATTERN = r"^shard-[0-9a-f]{32}\.tar$"
MAX_IMAGE_BYTES = 2**30
IRREGULAR_PATH = re.compile(rf"(^|/)([./]|$)|[\x00-\x1f\x7f-\x9f]|{ESCAPING_PATH.pattern}")
"""Also an empty or hidden component, which could name the directory's own records."""


class IndexedImage(Struct, frozen=True, array_like=True, gc=False):
    image_id: str
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    offset: Annotated[int, Meta(ge=0)]
    size: Annotated[int, Meta(ge=1, le=MAX_IMAGE_BYTES)]

    @property
    def end_offset(self) -> int:
        return self.offset + self.size


class Shard(Struct, frozen=True):
    """`name` has the first half of the file's SHA-256. `images` are in the order of the file."""

    name: Annotated[str, Meta(pattern=SHARD_NAME_PATTERN)]
    images: list[IndexedImage]


class ImageIndex(Struct, frozen=True):
    format_version: Literal[1]
    shards: list[Shard]

    def iterate_images(self) -> Iterator[IndexedImage]:
        return (image for shard in self.shards for image in shard.images)


def decode_index(content: bytes) -> ImageIndex:
    """Raises ImageError, also for an image ID that is not a path inside a directory."""
    try:
        index = msgspec.json.decode(content, type=ImageIndex)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ImageError(f"{INDEX_FILE_NAME} is malformed: {error}") from error
    for image in index.iterate_images():
        if IRREGULAR_PATH.search(image.image_id):
            raise ImageError(
                f"{INDEX_FILE_NAME} has the image ID {image.image_id!r}; expected a relative path "
                "inside the directory"
            )
    return index


def is_signed_content(content: bytes, signed: SignedIndex) -> bool:
    return hashlib.sha256(content).hexdigest() == signed.index_sha256
