"""The bytes of an upload, as a transfer reads them."""

from collections.abc import Iterator
from typing import Protocol

from petrel.protocol.upload_body import get_media_type


class UploadBody(Protocol):
    """Any range can be read repeatedly, and always has the same bytes."""

    size: int
    media_type: str

    def iterate_range(self, start: int, stop: int) -> Iterator[memoryview]: ...


class BufferedBody:
    """An UploadBody that is in memory as a whole."""

    def __init__(self, content: bytes) -> None:
        self.size = len(content)
        self.media_type = get_media_type(content)
        self._content = memoryview(content)

    def iterate_range(self, start: int, stop: int) -> Iterator[memoryview]:
        yield self._content[start:stop]
